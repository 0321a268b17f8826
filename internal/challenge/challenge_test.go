package challenge_test

import (
	"crypto/sha256"
	"errors"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// found returns a mesh whose provider i holds counts[i] items.
func found(t *testing.T, auditors int, counts ...int) (*catalogtest.Mesh, []catalog.Item) {
	total := 0
	for _, n := range counts {
		total += n
	}
	items, next := catalogtest.Items(total, 1, 1), 0
	for p, n := range counts {
		for range n {
			items[next].Holders = []catalog.Holder{{Provider: mesh.ProviderID(p)}}
			next++
		}
	}
	return catalogtest.New(t, auditors, catalogtest.Providers(len(counts)), items), items
}

func plan(t *testing.T, m *catalogtest.Mesh, epoch mesh.Epoch) *challenge.Plan {
	p, err := challenge.NewPlan(m.Version, epoch)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestLargeProvidersAndSmallMeshesGetMoreRuns(t *testing.T) {
	m, _ := found(t, 7, 1, 0, 2000, 2001, 6500)
	for minRuns, want := range map[uint64][]int{7: {1, 0, 1, 2, 4}, 15: {3, 0, 3, 3, 7}, 300: {43, 0, 43, 43, 140}} {
		m.SetParams(t, func(p *mesh.Params) { p.MinRuns, p.PlacementsPerRun = minRuns, 2000 })
		p, next := plan(t, m, 1), 0
		for id, runs := range want {
			id := mesh.ProviderID(id)
			if p.RunsOf(id) != runs || p.First(id) != next || runs > 0 && (p.Provider(next) != id || p.Provider(next+runs-1) != id) {
				t.Errorf("min_runs %d: provider %d has %d runs from %d, want %d from %d", minRuns, id, p.RunsOf(id), p.First(id), runs, next)
			}
			next += runs
		}
		if p.Runs() != next || p.RunsOf(99) != 0 {
			t.Errorf("%d runs, want %d and none for an unknown provider", p.Runs(), next)
		}
	}
}

func TestAPlanNeverOutgrowsABatch(t *testing.T) {
	m, _ := found(t, 4, slices.Repeat([]int{1}, 2000)...)
	m.SetParams(t, func(p *mesh.Params) { p.MinRuns = 10_000 })
	if p := plan(t, m, 1); p.Runs() > batch.MaxRuns || p.RunsOf(1999) != batch.MaxRuns/2000 {
		t.Fatalf("%d runs, %d for the last provider", p.Runs(), p.RunsOf(1999))
	}
}

func TestACopyIsNotAskedForBeforeItIsDue(t *testing.T) {
	items := catalogtest.Items(2, 1, 1)
	items[0].Holders, items[1].Holders = []catalog.Holder{{Due: 3}}, []catalog.Holder{{Due: 2}}
	m := catalogtest.New(t, 4, catalogtest.Providers(1), items)
	if runs := plan(t, m, 1).Runs(); runs != 0 {
		t.Fatalf("%d runs with nothing due", runs)
	}
	p := plan(t, m, 2)
	for run := range 200 {
		if target, err := p.Draw(0, challenge.Cast(challenge.Seed{}, run, 0)); err != nil || target.Item != items[1].ID {
			t.Fatalf("drew %v, %v", target, err)
		}
	}
}

// slowDraw follows docs/concepts/challenges.md word for word.
func slowDraw(v batch.Version, items []catalog.Item, seed challenge.Seed, run, attempt int) batch.Target {
	lot := sha256.Sum256(slices.Concat([]byte("auditmesh/challenge\x00"), seed[:],
		[]byte{byte(run >> 24), byte(run >> 16), byte(run >> 8), byte(run), byte(attempt)}))
	scale := func(at int, n uint64) uint64 {
		v := new(big.Int).SetBytes(lot[at : at+8])
		return v.Rsh(v.Mul(v, new(big.Int).SetUint64(n)), 64).Uint64()
	}
	item := items[scale(8, uint64(len(items)))]
	at := scale(16, item.Size)
	if lot[4]%2 == 1 {
		total := uint64(0)
		for _, it := range items {
			total += it.Size
		}
		at = scale(8, total)
		for _, item = range items {
			if at < item.Size {
				break
			}
			at -= item.Size
		}
	}
	offset, chunks := at/1024*1024, map[batch.Version]byte{batch.V1: lot[4]/2%4 + 1, batch.V2: 1}[v]
	return batch.Target{Item: item.ID, Size: item.Size, Offset: offset, Length: min(uint64(chunks)*1024, item.Size-offset)}
}

func TestDrawsFollowTheWrittenRule(t *testing.T) {
	m, items := found(t, 4, 300)
	for rules, version := range map[uint64]batch.Version{1: batch.V1, 3: batch.V2} {
		m.SetParams(t, func(p *mesh.Params) { p.Rules = rules })
		p, seed := plan(t, m, 1), challenge.Seed{7}
		for i := range 3000 {
			got, err := p.Draw(0, challenge.Cast(seed, i*977, i%21))
			if want := slowDraw(version, items, seed, i*977, i%21); err != nil || got != want {
				t.Fatalf("rules %d: draw %d is %v, %v; want %v", rules, i, got, err, want)
			}
		}
	}
}

func TestHalfTheDrawsFollowItemsAndHalfBytes(t *testing.T) {
	items := catalogtest.Items(4, 1, 1)
	for i, size := range []uint64{1, 1025, 1 << 20, 3 << 20} {
		items[i].Size = size
	}
	p, drawn := plan(t, catalogtest.New(t, 4, catalogtest.Providers(1), items), 1), map[mesh.ItemID]float64{}
	const draws = 40_000
	for run := range draws {
		target, err := p.Draw(0, challenge.Cast(challenge.Seed{}, run, 0))
		if err != nil || target.Length == 0 || target.Offset+target.Length > target.Size {
			t.Fatalf("drew %v, %v", target, err)
		}
		drawn[target.Item] += 1.0 / draws
	}
	for i, want := range []float64{0.125, 0.125, 0.25, 0.5} {
		if got := drawn[items[i].ID]; math.Abs(got-want) > 0.01 {
			t.Errorf("the item of %d bytes got %.3f of draws, want %.3f", items[i].Size, got, want)
		}
	}
}

func TestMomentsCoverTheWholeEpochButTheHush(t *testing.T) {
	for _, length := range []time.Duration{5 * time.Second, 37 * time.Second, 5 * time.Minute, time.Hour} {
		s := mesh.NewSchedule(time.Unix(1_800_000_000, 0), length)
		hushFrom, hushTo := challenge.Hush(s, 3)
		last, gaps := s.Start(3), time.Duration(0)
		for slot := range mesh.Slot(s.Slots) {
			for phase := uint64(0); phase < 1<<32; phase += 1 << 20 {
				at := challenge.NewWindow(s, 3, slot).Moment(uint32(phase))
				if e, in, _ := s.At(at); e != 3 || in != slot || at.Before(last) || !at.Before(hushFrom) && at.Before(hushTo) {
					t.Fatalf("epoch of %v: slot %d has a moment at %v", length, slot, at.Sub(s.Start(3)))
				}
				if gap := at.Sub(last); gap > s.SlotLength()/1000 {
					gaps += gap
				}
				last = at
			}
		}
		if gaps += s.Start(4).Sub(last); gaps > length*102/10_000 {
			t.Errorf("epoch of %v: no challenge can fall in %v of it", length, gaps)
		}
	}
}

func TestAnyoneCanExpandAPosition(t *testing.T) {
	m, items := found(t, 4, 30)
	p := plan(t, m, 2)
	results := slices.Repeat([]batch.Result{batch.Passed}, p.Runs())
	results[5] = batch.Result{Passes: 2, End: mesh.BadData}
	header := batch.Header{Epoch: 2, Slot: 9, Author: 1, Catalog: m.Version.Ref().Seq}
	b := batch.Sign(m.Auditors[1], m.Genesis.ID(), header, batch.Body{Results: batch.Compress(results)})
	for attempt, want := range []mesh.Outcome{mesh.Pass, mesh.Pass, mesh.BadData, mesh.NotAsked} {
		o, err := p.Expand(m.Genesis.Schedule, []*batch.Batch{b}, 5, attempt, nil)
		_, slot, _ := m.Genesis.Schedule.At(o.Moment)
		if err != nil || o.Outcome != want || o.Auditor != 1 || slot != 9 || o.Target != slowDraw(batch.V2, items, b.Seed(), 5, attempt) {
			t.Errorf("attempt %d is %+v, %v", attempt, o, err)
		}
	}
	if _, err := p.Expand(m.Genesis.Schedule, []*batch.Batch{b}, p.Runs(), 0, nil); !errors.Is(err, challenge.ErrNoSuchPosition) {
		t.Errorf("a run past the plan gave %v", err)
	}
	if _, err := plan(t, m, 3).Expand(m.Genesis.Schedule, []*batch.Batch{b}, 0, 0, nil); err == nil {
		t.Error("a batch was expanded under another epoch's plan")
	}
}

func TestAskingAgreesWithDraw(t *testing.T) {
	m, items := found(t, 4, 40, 1)
	late := catalogtest.Items(12, 1, 1)
	for i := range late {
		late[i].Holders[0].Due = mesh.Epoch(1 + i%3) // some are not due in epoch 2
	}
	m.Change(t, catalog.Draft{Items: slices.Values(late)})
	p := plan(t, m, 2)
	for _, item := range slices.Concat(items, late, []catalog.Item{{}}) {
		asks, err := p.Asking(0, item.ID)
		if err != nil {
			t.Fatal(err)
		}
		for run := range 2000 {
			lot := challenge.Cast(challenge.Seed{}, run, 0)
			if target, err := p.Draw(0, lot); err != nil || asks(lot) != (target.Item == item.ID) {
				t.Fatalf("item %v, run %d: the draw is %v, %v", item.ID, run, target, err)
			}
		}
	}
}
