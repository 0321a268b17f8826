// Package codings compares ways to compress a slot's outcomes.
package codings

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const runs = 58_000

func TestRiceCodeIsNearTheEntropy(t *testing.T) {
	fmt.Println("| runs that fail | entropy | DEFLATE | zstd | varint gaps | Rice gaps |\n|---|---|---|---|---|---|")
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range []float64{0.002, 0.02, 0.2, 0.5} {
		rng := rand.New(rand.NewPCG(1, 2))
		var failed []int
		var gaps []byte
		packed, next := make([]byte, runs/4), 0
		for run := range runs {
			if rng.Float64() < p {
				failed = append(failed, run)
				packed[run/4] |= 2 << (run % 4 * 2)
				gaps, next = binary.AppendUvarint(gaps, uint64(run-next)), run+1
			}
		}
		var deflated bytes.Buffer
		w, _ := flate.NewWriter(&deflated, flate.BestCompression)
		if _, err := w.Write(packed); err != nil || w.Close() != nil {
			t.Fatal(err)
		}
		var rice wire.Writer
		batch.NewSet(failed).Write(&rice)
		entropy := -runs * (p*math.Log2(p) + (1-p)*math.Log2(1-p)) / 8
		fmt.Printf("| %g%% | %.0f | %d | %d | %d | %d |\n", 100*p, entropy, deflated.Len(), len(encoder.EncodeAll(packed, nil)), len(gaps), len(rice.Buf))
		if float64(len(rice.Buf)) > 1.15*entropy {
			t.Errorf("the Rice code takes %d bytes where %.0f would do", len(rice.Buf), entropy)
		}
	}
}
