package score

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// A chain closes one epoch after another on a real catalog.
type chain struct {
	*catalogtest.Mesh
	tb    testing.TB
	items []catalog.Item
	last  *verdict.Table
	set   *inputs.Set // of last
}

// newChain has 7 auditors, and 4 providers with 10 items each.
func newChain(t *testing.T) *chain { return newChainWith(t, func(*mesh.Genesis) {}) }

// newChainWith is newChain with an edited genesis.
func newChainWith(t *testing.T, edit func(*mesh.Genesis)) *chain {
	items, founders := catalogtest.Items(40, 4, 1), meshtest.New(7)
	edit(founders.Genesis)
	m := catalogtest.Found(t, founders, catalogtest.Providers(4), items)
	return &chain{Mesh: m, tb: t, items: items, last: verdict.Origin(m.Genesis)}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c *chain) plan(seq uint64) *challenge.Plan {
	return must(challenge.NewPlan(must(c.Store.At(seq)), c.last.Epoch+1))
}

// heldBy returns a provider's items in the first version.
func (c *chain) heldBy(p mesh.ProviderID) (held []mesh.ItemID) {
	for _, it := range c.items {
		if it.Holders[0].Provider == p {
			held = append(held, it.ID)
		}
	}
	return held
}

// sign returns a batch for the next epoch.
func (c *chain) sign(seat, slot int, seq uint64, results batch.Results) *batch.Batch {
	body := batch.Body{Results: results, Evidence: batch.Evidence{Tickets: day.Tickets(results)}}
	h := batch.Header{Epoch: c.last.Epoch + 1, Slot: mesh.Slot(slot), Author: mesh.AuditorID(seat), Catalog: seq}
	return batch.Sign(c.Auditors[seat], c.last.Mesh, h, body)
}

// shorten packs the next results of an auditor that has a receipt for all before.
func shorten(s *batch.Series, seq uint64, results []batch.Result) batch.Results {
	packed := s.Shorten(seq, batch.Compress(results))
	s.Next(seq, &packed)
	return packed
}

// audit returns the given seats' batches under a catalog version, from providers
// that serve what served says.
func (c *chain) audit(seq uint64, served func(batch.Target) bool, seats ...int) []*batch.Batch {
	return c.auditEnding(mesh.BadData, seq, served, seats...)
}

func (c *chain) auditEnding(failure mesh.Outcome, seq uint64, served func(batch.Target) bool, seats ...int) (batches []*batch.Batch) {
	plan := c.plan(seq)
	for _, seat := range seats {
		ended, series := make([]bool, plan.Runs()), new(batch.Series)
		for slot := range slots {
			seed, results := batch.Seed(c.Auditors[seat], c.last.Mesh, plan.Epoch, mesh.Slot(slot)), make([]batch.Result, plan.Runs())
			for run := range results {
				switch {
				case ended[run]:
				case served(must(plan.Draw(plan.Provider(run), challenge.Cast(seed, run, 0)))):
					results[run] = batch.Passed
				default:
					ended[run], results[run].End = true, failure
				}
			}
			batches = append(batches, c.sign(seat, slot, seq, shorten(series, seq, results)))
		}
	}
	return batches
}

var everyone = []int{0, 1, 2, 3, 4, 5, 6}

func always(batch.Target) bool { return true }

func (c *chain) input(batches []*batch.Batch, forks ...inputs.Fork) Input {
	return Input{Genesis: c.Genesis, Prev: c.last, Set: inputs.New(c.last.Epoch+1, c.Version.Ref(), batches, forks), Catalogs: c.Store}
}

// finish closes the next epoch, adopting the newest change, and returns its providers.
func (c *chain) finish(batches []*batch.Batch, forks ...inputs.Fork) []verdict.ProviderRow {
	c.tb.Helper()
	in := c.input(batches, forks...)
	table, err := Compute(in)
	if err != nil {
		c.tb.Fatal(err)
	}
	c.last, c.set = must(verdict.DecodeTable(table.Encode())), in.Set
	return must(c.last.ProviderRows())
}

func standings(rows []verdict.ProviderRow) (all []verdict.Standing) {
	for _, row := range rows {
		all = append(all, row.Standing)
	}
	return all
}

func TestAVerdictCarriesItsStateForward(t *testing.T) {
	c := newChain(t)
	notThird := func(target batch.Target) bool { return target.Provider != 2 }
	c.finish(c.audit(1, notThird, everyone...))
	rows := c.finish(c.audit(1, notThird, everyone...))
	if want := []verdict.Standing{verdict.Passing, verdict.Passing, verdict.FailedRate, verdict.Passing}; !slices.Equal(standings(rows), want) {
		t.Fatalf("the standings are %v", standings(rows))
	}
	if bad := rows[2]; bad.FailedEpochs != 2 || bad.Share != 0 || bad.BadData != 7*43 || bad.Disputed || bad.URL != "http://provider-2.invalid" {
		t.Errorf("the failed provider has the row %+v", bad)
	}
	passing, paid := rows[0].PassingBytes+rows[1].PassingBytes+rows[3].PassingBytes, rows[0].Share+rows[1].Share+rows[3].Share
	theirPart := arith.MulDiv(verdict.Whole*8/10, passing, passing+c.plan(1).Holdings(2).Bytes)
	if arith.Distance(paid, theirPart) > 3 || c.last.Unallocated != verdict.Whole-paid {
		t.Errorf("with no jobs, %d is paid and %d unallocated", paid, c.last.Unallocated)
	}
	value, _ := c.last.Section(verdict.TotalsSection).Get([]byte("totals"))
	want := verdict.Totals{
		Copies: 40, PassingCopies: 30, PassingBytes: passing,
		Challenges: 7 * 43 * 31, Failures: 7 * 43, StorageShare: paid,
	}
	want.Standings[verdict.Passing], want.Standings[verdict.FailedRate], want.Scores[19], want.Scores[0] = 3, 1, 3, 1
	if got := must(verdict.DecodeTotals(value)); got != want {
		t.Errorf("the totals are %+v, want %+v", got, want)
	}
	if id := must(verdict.FindName(c.last, "provider-3")); id == nil || *id != 3 {
		t.Errorf("provider-3 is found as %v", id)
	}
	if back := c.finish(c.audit(1, always, everyone...))[2]; !back.Standing.Passes() || back.FailedEpochs != 0 || back.Score != unit {
		t.Errorf("a provider that came back has the row %+v", back)
	}
}

func TestPromise3TheSameInputsGiveTheSameRoot(t *testing.T) {
	c, r := newChain(t), rand.New(rand.NewPCG(1, 1))
	batches := c.audit(1, func(batch.Target) bool { return r.IntN(20) > 0 }, everyone...)
	want := must(Compute(c.input(batches))).Root()
	r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	for i, b := range batches {
		batches[i] = must(batch.Reopen(c.last.Mesh, b.Bytes()))
	}
	if got := must(Compute(c.input(batches))).Root(); got != want {
		t.Errorf("the root is %s, and %s from the batches' bytes", want, got)
	}
	if must(Compute(c.input(batches[1:]))).Root() == want {
		t.Error("the root does not depend on every batch")
	}
}

func TestAForkCostsAllTrust(t *testing.T) {
	c := newChain(t)
	one, other := c.audit(1, always, 0), c.audit(1, func(batch.Target) bool { return false }, 0)
	rows := c.finish(append(c.audit(1, always, everyone[1:]...), other...), inputs.Fork{Proof: [2]batch.Signed{one[0].Signed, other[0].Signed}})
	forked := c.last.Epoch
	if a := must(c.last.AuditorRows())[0]; a.Doubt != verdict.Forked || a.Weight != 0 || rows[0].Accusers != 0 {
		t.Errorf("the author has the row %+v, and a provider %+v", a, rows[0])
	}
	c.finish(c.audit(1, always, everyone...))
	if a := must(c.last.AuditorRows())[0]; a.Doubt != verdict.NoDoubt || a.Trust != unit/8 || a.ForkedAt != forked {
		t.Errorf("an epoch later the author has the row %+v", a)
	}
}

func TestBatchesAreReadUnderTheVersionTheyName(t *testing.T) {
	c := newChain(t)
	// Version 2 takes provider 0's runs away, which shifts everyone else's.
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
	c.finish(c.audit(1, always, everyone...))
	c.finish(c.audit(1, always, everyone...))

	notThird := func(target batch.Target) bool { return target.Provider != 2 }
	unreadable := c.sign(6, 0, 99, batch.Compress(slices.Repeat([]batch.Result{{End: mesh.NoAnswer}}, 200)))
	rows := c.finish(slices.Concat(c.audit(2, notThird, 0, 1, 2, 3), c.audit(1, notThird, 4, 5), []*batch.Batch{unreadable}))
	if c.last.Plan != 2 || !rows[0].Unverified || rows[0].PassingBytes != 0 {
		t.Errorf("the plan is %d, and the provider without runs has the row %+v", c.last.Plan, rows[0])
	}
	for p, accusers := range map[int]uint32{1: 0, 2: 6, 3: 0} {
		if rows[p].Reporters != 6 || rows[p].Accusers != accusers {
			t.Errorf("provider %d has the row %+v", p, rows[p])
		}
	}
}

func TestRulesChangeAtTheEpochThatTheCharterDoes(t *testing.T) {
	c := newChainWith(t, firstRules)
	c.finish(c.audit(1, always, everyone...))
	charter := *c.Genesis.Charter
	charter.Params.Rules = 2
	c.Change(t, catalog.Draft{Charter: &charter})

	// Adopted in the first of these epochs, the change is in force in the third.
	score := uint64(unit)
	for _, memory := range []uint64{4, 4, 48} {
		score -= (score + memory - 1) / memory
		rows := c.finish(c.audit(c.last.Next.Catalog.Seq, func(batch.Target) bool { return false }, everyone...))
		if uint64(rows[0].Score) != score {
			t.Fatalf("epoch %d: the score is %d, want %d", c.last.Epoch, rows[0].Score, score)
		}
	}

	// Rules 3 go on from those rows.
	charter.Params.Rules = 3
	c.Change(t, catalog.Draft{Charter: &charter})
	c.finish(nil)
	c.finish(nil)
	row := c.finish(c.audit(c.last.Next.Catalog.Seq, always, everyone...))[0]
	if uint64(row.Score) != arith.Approach(score, unit, 4) || must(verdict.FindCoverage(c.last)).Verified != 4 {
		t.Fatalf("the first row under rules 3 is %+v", row)
	}

	charter.Params.Rules = rules.Last() + 1
	c.Change(t, catalog.Draft{Charter: &charter})
	c.finish(nil)
	c.finish(nil)
	if _, err := Compute(c.input(nil)); !errors.Is(err, ErrUnknownRules) {
		t.Errorf("under rules that this build lacks, the error is %v", err)
	}
}

func TestAChangeIsNotAdoptedBeforeItIsDue(t *testing.T) {
	c := newChain(t)
	before := c.Version.Ref()
	c.Change(t, catalog.Draft{NotBefore: 4})
	if c.finish(nil); c.last.After.Catalog != before {
		t.Errorf("verdict 1 adopted a change that is due in epoch 4")
	}
	if c.finish(nil); c.last.After.Catalog != c.Version.Ref() {
		t.Errorf("verdict 2 did not adopt a change that is due in epoch 4")
	}
}

func TestAnotherCatalogWithTheSameNumberIsRefused(t *testing.T) {
	c := newChain(t)
	in := c.input(nil)
	in.Catalogs = catalogtest.New(t, 7, catalogtest.Providers(3), nil).Store
	if _, err := Compute(in); err == nil {
		t.Error("a verdict was computed from another catalog")
	}
}

func TestExplainAddsUpToTheRow(t *testing.T) {
	c, r := newChain(t), rand.New(rand.NewPCG(2, 2))
	flaky := func(target batch.Target) bool { return r.IntN(100) >= 4*int(target.Provider) }
	for _, row := range c.finish(c.audit(1, flaky, everyone[1:]...)) {
		b := Explain(c.set, &c.last.Header, &row, c.Genesis.Charter.Roster, slots)
		var believed Tally
		for _, w := range b.Witnesses {
			if !w.Disbelieved {
				believed = Tally{Challenges: believed.Challenges + w.Tally().Challenges, Failures: believed.Failures + w.Tally().Failures}
			}
		}
		if !b.Exact || believed != (Tally{Challenges: int64(row.HarshChallenges), Failures: int64(row.HarshFailures)}) || b.Slots[0].Tally().Challenges != 6*43 {
			t.Errorf("the row %+v is explained as %+v", row, b)
		}
	}
}

func TestAVerdictAdoptsAProviderThatNoPlanHasYet(t *testing.T) {
	c := newChain(t)
	batches := c.audit(1, always, everyone...)
	c.Change(t, catalog.Draft{Providers: catalogtest.Providers(5)[4:]})
	if rows := c.finish(batches); len(rows) != 5 || rows[4].Standing != verdict.Unproven {
		t.Errorf("the rows are %+v", rows)
	}
}
