package batch

import (
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestADecodedBatchTakesLittleBesidesItsBytes(t *testing.T) {
	var varied []Result
	for code := range codes {
		if res := resultOf(code); res.End != mesh.Pass {
			varied = append(varied, res)
		}
	}
	wordy := job.Record{Job: job.Job{Args: make([]string, job.MaxArgBytes)}}
	body := Body{Results: Compress(varied), Evidence: Evidence{Jobs: NewJobList(slices.Repeat([]job.Record{wordy}, 64)...)}}
	raw := Sign(meshtest.Key("liar"), mesh.Hash{}, Header{}, body).Bytes()
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	held, before := make([]*Batch, 990), live()
	for i := range held {
		var err error
		if held[i], err = decode(raw); err != nil {
			t.Fatal(err)
		}
	}
	each := (live() - before) / len(held)
	if t.Logf("a batch of %d bytes takes %d more", len(raw), each); each > len(raw)/4 {
		t.Fail()
	}
	runtime.KeepAlive(held)
}
