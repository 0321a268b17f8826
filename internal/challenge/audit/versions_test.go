package audit

import (
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// These tests have a desk meet numbers from other catalog versions than its plan's.

// playSlot runs a slot to its end, and returns its report and the number of challenges.
// It checks that every read's view has its provider.
func playSlot(t *testing.T, d *Desk, epoch mesh.Epoch, slot mesh.Slot, answer func(batch.Target) mesh.Outcome) (body batch.Body, asked int) {
	t.Helper()
	s, end := must(d.Open(epoch, slot)), d.Genesis.Schedule.SlotStart(epoch, slot+1)
	for ask, ok := s.Next(end); ok; ask, ok = s.Next(end) {
		if target, err := s.Target(ask); err == nil {
			s.Record(ask, answer(target), 0)
			asked++
		}
	}
	for at := d.Genesis.Schedule.SlotStart(epoch, slot); !at.After(end); at = at.Add(d.Genesis.Schedule.SlotLength() / 10) {
		for r, ok := d.NextRead(at); ok; r, ok = d.NextRead(at) {
			if int(r.Provider) >= len(r.View.Catalog.Providers()) {
				t.Fatalf("a read of provider %d has a view with %d", r.Provider, len(r.View.Catalog.Providers()))
			}
			d.FinishRead(r, Answer{Outcome: answer(r.Target)})
		}
	}
	return d.Close(s), asked
}

func passing(batch.Target) mesh.Outcome { return mesh.Pass }

func firstChunk(p mesh.ProviderID, item catalog.Item) batch.Target {
	return batch.Target{Provider: p, Item: item.ID, Size: item.Size}.Around(0, 1)
}

// withNewcomer returns a mesh that plans under a version with one provider, and a later
// version in which a second holds the items too.
func withNewcomer(t *testing.T) (m *catalogtest.Mesh, later *catalog.Version, items []catalog.Item) {
	return withNewcomerUnder(t, mesh.DefaultParams().Rules)
}

func withNewcomerUnder(t *testing.T, rules uint64) (m *catalogtest.Mesh, later *catalog.Version, items []catalog.Item) {
	founders := meshtest.New(7)
	founders.Genesis.Charter.Params.Rules = rules
	items = catalogtest.Items(40, 1, 1)
	m = catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(1)), items)
	for i := range items {
		items[i].Holders = []catalog.Holder{{Provider: 0}, {Provider: 1}}
	}
	planned := m.Version
	later = m.Change(t, catalog.Draft{Providers: catalogtest.Providers(2)[1:], Items: slices.Values(items)})
	m.Version = planned
	return m, later, items
}

func accusation(m *catalogtest.Mesh, epoch mesh.Epoch, claims ...batch.Claim) *batch.Batch {
	h := batch.Header{Version: batch.V2, Epoch: epoch, Author: 6, Catalog: m.Version.Ref().Seq}
	return batch.Sign(m.Auditors[6], m.Genesis.ID(), h, batch.Body{Evidence: batch.Evidence{Claims: claims}})
}

func TestLossesAtAProviderThatThePlanLacksAreNotRead(t *testing.T) {
	m, later, items := withNewcomer(t)
	d, state := NewDesk(setup(m, 0)), new(docket.State)
	for _, item := range items {
		state.Placements = append(state.Placements, verdict.PlacementRow{Target: firstChunk(1, item), Lost: true, Since: 1, Confirmers: 3})
	}
	d.learnLosses(1, later.Ref(), state)
	for slot := range mesh.Slot(4) {
		playSlot(t, d, 2, slot, passing)
	}
}

func TestAClockThatStepsBackReadsNoProviderThatItsEpochLacks(t *testing.T) {
	for _, signed := range []bool{false, true} {
		m, later, _ := withNewcomer(t)
		config := setup(m, 0)
		config.View = func(epoch mesh.Epoch, _ uint64) (View, error) {
			return View{Catalog: []*catalog.Version{m.Version, later}[epoch-1], Charter: m.Genesis.Charter}, nil
		}
		d := NewDesk(config)
		if s := must(d.Open(1, 9)); signed {
			d.Hear(must(d.Sign(s, d.Close(s))))
		}
		s := must(d.Open(2, 0))
		for ask, ok := s.Next(m.Genesis.Schedule.Start(3)); ok; ask, ok = s.Next(m.Genesis.Schedule.Start(3)) {
			s.Record(ask, outcomeIf(ask.Provider == 1, mesh.NoAnswer), 0)
		}
		d.Close(s) // which queues follow-ups of the newcomer
		if _, err := d.Open(1, 9); (err != nil) != signed || signed && d.now.plan.Epoch != 2 {
			t.Fatalf("signed %v: the desk is in epoch %d (%v)", signed, d.now.plan.Epoch, err)
		}
		for r, ok := d.NextRead(m.Genesis.Schedule.SlotStart(2, 2)); ok; r, ok = d.NextRead(m.Genesis.Schedule.SlotStart(2, 2)) {
			if int(r.Provider) >= len(r.View.Catalog.Providers()) {
				t.Fatalf("signed %v: a read's view lacks provider %d", signed, r.Provider)
			}
		}
	}
}

func TestTheProviderNumberInAClaimSizesNothing(t *testing.T) {
	m, _, items := withNewcomer(t)
	for _, p := range []mesh.ProviderID{9, 1 << 25, math.MaxUint32} {
		d := NewDesk(setup(m, 0))
		d.Hear(accusation(m, 1, docket.ClaimOn(batch.Lost, firstChunk(p, items[0])), docket.ClaimOn(batch.Restored, firstChunk(p, items[1]))))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		body, _ := playSlot(t, d, 1, 8, passing)
		runtime.ReadMemStats(&after)
		if votes := slices.Collect(body.Votes.All()); after.TotalAlloc-before.TotalAlloc > 32<<20 || len(votes) != 1 || votes[0].Refuted&1 == 0 {
			t.Fatalf("provider %d: %d bytes were allocated, and the votes are %+v", p, after.TotalAlloc-before.TotalAlloc, votes)
		}
	}
}

func TestAClaimThatOnlyALaterVersionExplainsIsNotRefuted(t *testing.T) {
	m, later, items := withNewcomer(t)
	for name, tc := range map[string]struct {
		epoch   mesh.Epoch
		adopted mesh.CatalogRef
		p       mesh.ProviderID
		refuted bool
	}{
		"the adopted version has the copy":   {1, later.Ref(), 1, false},
		"it lacks the copy too":              {1, later.Ref(), 2, true},
		"only a rival of it is at hand":      {1, mesh.CatalogRef{Seq: later.Ref().Seq}, 2, false},
		"no later version has been adopted":  {1, m.Version.Ref(), 1, true},
		"the accuser may know more verdicts": {3, m.Version.Ref(), 1, false},
	} {
		d := NewDesk(setup(m, 0))
		d.learnLosses(0, tc.adopted, new(docket.State))
		d.Hear(accusation(m, tc.epoch, docket.ClaimOn(batch.Lost, firstChunk(tc.p, items[0]))))
		if body, _ := playSlot(t, d, tc.epoch, 8, passing); (len(slices.Collect(body.Votes.All())) > 0) != tc.refuted {
			t.Errorf("%s: the votes are %+v", name, slices.Collect(body.Votes.All()))
		}
	}
}

// repaired returns a desk in epoch 3 whose one provider lost all but some of its copies.
// Those are released, and the plan has only the others.
func repaired(t *testing.T, kept, lost int) *Desk {
	items := catalogtest.Items(kept+lost, 1, 1)
	m, state := catalogtest.New(t, 7, catalogtest.Providers(1), items), new(docket.State)
	var dropped []mesh.ItemID
	for _, item := range items[kept:] {
		dropped = append(dropped, item.ID)
		state.Placements = append(state.Placements, verdict.PlacementRow{Target: firstChunk(0, item), Lost: true, Since: 1})
	}
	d := NewDesk(setup(m, 0))
	d.learnLosses(1, m.Version.Ref(), state)
	must(d.Open(2, 0))
	d.learnLosses(2, m.Change(t, catalog.Draft{Drop: dropped}).Ref(), new(docket.State))
	return d
}

func TestAProviderUnderRepairIsChallengedInFull(t *testing.T) {
	for _, kept := range []int{1, 5, 30} {
		d := repaired(t, kept, 30)
		if _, asked := playSlot(t, d, 3, 0, passing); asked != d.now.plan.Runs() || asked == 0 {
			t.Errorf("%d copies kept: %d of %d runs were asked", kept, asked, d.now.plan.Runs())
		}
	}
}

func TestABatchThatNoVerdictWillReadStopsNoDraw(t *testing.T) {
	m, later, items := withNewcomerUnder(t, lastAdmitting)
	planned, adopted := m.Version.Ref().Seq, later.Ref().Seq
	table := verdict.Origin(m.Genesis)
	table.Epoch, table.After.Catalog = 1, later.Ref()
	for _, tc := range []struct {
		epoch   mesh.Epoch
		catalog uint64
		read    bool
	}{{2, planned, true}, {2, adopted, false}, {3, adopted, true}, {3, adopted + 1, false}, {4, adopted + 1, true}, {4, 0, false}} {
		d := NewDesk(setup(m, 0))
		d.Learn(table, new(docket.State))
		admission := batch.Admission{Epoch: tc.epoch, Items: []mesh.ItemID{items[0].ID}}
		admission.Sign(catalogtest.ProviderKey(0), m.Genesis.ID())
		h := batch.Header{Version: batch.V2, Epoch: tc.epoch, Author: 6, Catalog: tc.catalog}
		d.Hear(batch.Sign(m.Auditors[6], m.Genesis.ID(), h, batch.Body{Admissions: batch.NewAdmissionList(admission)}))
		if must(d.Open(tc.epoch, 1)); d.agenda.Lost(firstChunk(0, items[0])) != tc.read {
			t.Errorf("%+v: the admission was taken the other way", tc)
		}
	}
}

func TestAStatementInBatchesThatNoVerdictWillReadHasNothingSkipped(t *testing.T) {
	m, later, items := withNewcomerUnder(t, rules.Newest)
	planned, adopted := m.Version.Ref().Seq, later.Ref().Seq
	table := verdict.Origin(m.Genesis)
	table.Epoch, table.After.Catalog = 1, later.Ref()
	var body batch.Body
	parts := batch.NewStatementParts(0, planned, []uint64{0})
	body.SetStatements(parts)
	for named, read := range map[uint64]bool{planned: true, adopted: false} {
		d, copyOf := NewDesk(setup(m, 0)), firstChunk(0, items[0])
		d.Learn(table, new(docket.State))
		must(d.Open(2, 1))
		d.agenda.Receipted(2, parts[0], []batch.Target{copyOf})
		for seat := 1; seat < len(m.Auditors); seat++ {
			d.Hear(batch.Sign(m.Auditors[seat], m.Genesis.ID(), batch.Header{Version: batch.V5, Epoch: 2, Author: mesh.AuditorID(seat), Catalog: named}, body))
		}
		if must(d.Open(2, 2)); d.agenda.Skipped(copyOf) != read {
			t.Errorf("with batches that name version %d, the copy is skipped: %v", named, !read)
		}
	}
}
