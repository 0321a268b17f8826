package grounds

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var example = Test{time.Unix(1_800_000_000, 0).UTC(), "pause", "went dark", true, mesh.ItemID{7}, 64, 3, 19_500}

// web/verifier/test/inspection.test.ts has the same bytes.
func TestARecordKeepsItsBytes(t *testing.T) {
	want := "0180a4a7da060570617573650977656e74206461726b0107" + strings.Repeat("00", 31) + "4003ac9801"
	data := kind.Encode([]Test{example})
	if got, err := kind.Decode(data); hex.EncodeToString(data) != want || err != nil || !slices.Equal(got, []Test{example}) {
		t.Errorf("%x gives %v: %v", data, got, err)
	}
}

func TestTheLongestRecordFitsAndCanBeRead(t *testing.T) {
	name := strings.Repeat("x", maxName)
	longest := Test{time.Unix(math.MaxInt64/2, 0), name, name, true, mesh.ItemID{}, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	data := kind.Encode(slices.Repeat([]Test{longest}, MostTests))
	if _, err := kind.Decode(data); err != nil || len(data) > catalog.MaxRecordBytes {
		t.Errorf("%d bytes: %v", len(data), err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(kind.Encode([]Test{example, example}))
	f.Add(kind.Encode([]Test{{Kind: "\x1b[2J"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		tests, err := kind.Decode(data)
		unsafe := func(test Test) bool { return strings.ContainsAny(test.Kind+test.Outcome, "\x1b\n\t") }
		if err == nil && (!bytes.Equal(kind.Encode(tests), data) || slices.ContainsFunc(tests, unsafe)) {
			t.Errorf("%x gives %v", data, tests)
		}
	})
}
