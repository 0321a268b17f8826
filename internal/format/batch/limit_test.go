package batch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func charterOf(auditors int, minRuns uint64) *mesh.Charter {
	c := &mesh.Charter{Roster: make(mesh.Roster, auditors), Params: mesh.DefaultParams()}
	c.Params.MinRuns = minRuns
	return c
}

// The patterns are of single batches, as from an auditor that has no receipts.
func TestHonestResultsFitTheLimit(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	pick := func(of ...Result) Result { return of[r.IntN(len(of))] }
	silent, bad := Result{End: mesh.NoAnswer}, Result{End: mesh.BadData}
	contest := func(drop float64) Result {
		if passes := math.Log(r.Float64()) / math.Log(1-drop); passes < 21 {
			return Result{uint8(passes), mesh.NoAnswer}
		}
		return Result{Passes: 21}
	}
	patterns := map[string]func(provider int) Result{
		"a fifth dead":               func(p int) Result { return [...]Result{silent, Passed}[min(p*p%10007%5, 1)] },
		"every outcome, at random":   func(int) Result { return pick(Result{}, Passed, silent, bad) },
		"all contested, dropping 1%": func(int) Result { return contest(0.01) },
	}
	for _, m := range []struct{ auditors, minRuns int }{{4, 300}, {30, 300}, {299, 300}, {300, 300}, {1000, 300}, {300, 4500}} {
		c, base := charterOf(m.auditors, uint64(m.minRuns)), (m.minRuns+m.auditors-1)/m.auditors
		for name, result := range patterns {
			var all []Result
			for p := range 40_000 {
				for range base + (p%20+11)/22 { // large providers add 0.45 runs on average
					all = append(all, result(p))
				}
			}
			packed := Compress(all)
			size, room := packed.Size(), Limit(c)-Reserved(c)
			t.Logf("%+v, %s: %d runs take %d of %d bytes", m, name, len(all), size, room)
			if size > room {
				t.Error("that does not fit")
			}
		}
	}
}

func TestLiarsThatFillEveryBatchCostUnder35MB(t *testing.T) {
	if total := mesh.Faulty(300) * mesh.StandardSlots * Limit(charterOf(300, 300)); total > 35e6 {
		t.Errorf("they cost %d bytes", total)
	}
}

func TestOnlyRules5AllowOver256JobRecords(t *testing.T) {
	m, one := meshtest.New(4), someEvidence().Jobs.Records()[:1]
	for _, c := range []struct {
		rules   uint64
		records int
		valid   bool
	}{{4, 256, true}, {4, 257, false}, {5, 1024, true}, {5, 1025, false}} {
		m.Genesis.Charter.Params.Rules = c.rules
		sc := Scope{m.Genesis.ID(), mesh.StandardSlots, m.Genesis.Charter}
		body := Body{Evidence: Evidence{Jobs: NewJobList(slices.Repeat(one, c.records)...)}}
		b := Sign(m.Auditors[0], sc.Mesh, Header{Version: V2, Epoch: 3}, body)
		if _, err := sc.Open(b.Bytes()); (err == nil) != c.valid {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestHeaderBytesIsTheLargestHeader(t *testing.T) {
	var w wire.Writer
	(&Signed{Header: Header{Epoch: math.MaxUint64, Slot: mesh.MaxSlots - 1, Author: math.MaxUint32, Catalog: math.MaxUint64}}).Write(&w)
	if len(w.Buf) != HeaderBytes {
		t.Errorf("it has %d bytes", len(w.Buf))
	}
}
