package score

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/judge"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/v1to4"
)

// steady is a report in which the given providers never answer, and the rest always do.
func steady(layout Layout, silent ...int) said {
	return honest(rand.New(rand.NewPCG(0, 0)), layout, func(p int) float64 {
		if slices.Contains(silent, p) {
			return 1
		}
		return 0
	})
}

// evenly lays out providers with the same number of runs.
func evenly(providers, runs int) Layout {
	return tally.NewLayout(providers, func(mesh.ProviderID) int { return runs })
}

// established returns the rows after an epoch in which all was well.
func established(n int, layout Layout) *Rows {
	rows := grade(freshRows(n, layout.Providers()), layout, slices.Repeat([]said{steady(layout)}, n))
	rows.Seen, rows.Earned = nil, nil // The next epoch may be under other rules.
	return rows
}

func TestPromise6WhatFLiarsSayAloneChangesNothing(t *testing.T) {
	fromRules6(t, func(t *testing.T, grade grader) {
		layout := evenly(3, 2)
		for n := 4; n <= 40; n++ {
			rows, all := established(n, layout), make([]said, n)
			for seat := range mesh.Faulty(n) {
				all[seat] = steady(layout, 0, 1, 2)
			}
			for p, row := range grade(rows, layout, all).Providers {
				if !row.Standing.Passes() || !row.Unverified || row.Score != unit || row.Share != 0 || !isKeptWhole(rows, p) {
					t.Fatalf("%d auditors: %d is held for a provider with the row %+v", n, rows.Held[p], row)
				}
			}
			if i := slices.IndexFunc(rows.Auditors, func(a verdict.AuditorRow) bool { return a.Trust != unit }); i >= 0 || !rows.Coverage.Thin() {
				t.Fatalf("%d auditors: seat %d lost trust, or the coverage %+v is not thin", n, i, rows.Coverage)
			}
		}
	})
}

func TestTroubleForTheWholeMeshCostsNoTrust(t *testing.T) {
	layout := evenly(3, 2)
	for usual, falls := range map[int]bool{3: false, slots: true} {
		all := slices.Repeat([]said{steady(layout)}, 7)
		for seat := range all {
			clear(all[seat][usual:])
		}
		clear(all[0][1:])
		if trust := grade(established(7, layout), layout, all).Auditors[0].Trust; trust < unit/4 != falls || !falls && trust != unit {
			t.Errorf("after one slot where most reported %d, trust is %d", usual, trust)
		}
	}
}

// Any number of honest auditors miss any slots, or lose all their providers.
func TestPromise6AGoodProviderIsAtWorstDisputedHoweverManyAreMissing(t *testing.T) {
	fromRules6(t, func(t *testing.T, grade grader) {
		disputed := 0
		for seed := range uint64(3000) {
			r := rand.New(rand.NewPCG(seed, 7))
			n, layout := 4+r.IntN(20), evenly(4, 1+r.IntN(3))
			f, all, away := mesh.Faulty(n), make([]said, n), r.Float64()
			for seat := range all {
				all[seat] = steady(layout)
				switch {
				case seat < f && seed%2 == 0:
					all[seat] = anything(r, layout)
				case seat < f:
					all[seat] = steady(layout, 0)
				case seat > 2*f && seed%3 == 0 && r.IntN(2) == 0:
					all[seat] = steady(layout, 0, 1, 2, 3)
				case seat > 2*f || seed%3 > 0:
					for slot := range slots {
						if r.Float64() < away {
							all[seat][slot] = nil
						}
					}
				}
			}
			if seed%3 == 0 && f > 0 { // Those that lost their providers are known by the f+1 that did not.
				all[0] = all[f]
			}
			rows := established(n, layout)
			row := grade(rows, layout, all).Providers[0]
			if row.ProvenFailed() || row.FailedEpochs > 0 || row.Disputed && (row.Score != unit || !isKeptWhole(rows, 0)) {
				t.Fatalf("seed %d: %d is held for a perfect provider with the row %+v", seed, rows.Held[0], row)
			}
			if row.Disputed {
				disputed++
			}
		}
		if disputed < 500 {
			t.Fatalf("only %d failures were disputed, so the test proves little", disputed)
		}
	})
}

// Accusers add most to the failure rate by failing every run at its first
// challenge. Runs multiply both sides alike, and extra challenges only add passes.
func TestPromise4AFailureThatAQuorumSawIsNeverDisputed(t *testing.T) {
	for n := 4; n <= mesh.MaxAuditors; n++ {
		for _, runs := range []int64{1, 2, 43, 75, batch.MaxRuns} {
			f, clean := int64(mesh.Faulty(n)), int64(mesh.Quorum(n)-mesh.Faulty(n))
			if (Tally{Challenges: runs * (f + clean*mesh.StandardSlots), Failures: runs * f}).Fails() {
				t.Fatalf("%d auditors with %d runs: f accusers can fail a tenth of a quorum's challenges", n, runs)
			}
		}
	}
	layout := evenly(3, 1)
	for _, n := range []int{4, 5, 6, 7, 10, 31, 300, 1000} {
		// The fewest honest accusers that reach the line, with the liars covering.
		q := mesh.Quorum(n)
		accusers := (q*slots + slots + mesh.FailLine - 2) / (slots + mesh.FailLine - 1)
		all := slices.Concat(slices.Repeat([]said{steady(layout, 0)}, accusers), slices.Repeat([]said{steady(layout)}, n-accusers))
		if row := grade(established(n, layout), layout, all).Providers[0]; !row.ProvenFailed() || n == 300 && accusers != 106 {
			t.Errorf("%d auditors, %d accusers: the row is %+v", n, accusers, row)
		}
	}
}

func TestAPassIsVerifiedOnlyIfALinkOfAuditorsAskedThroughTheEpoch(t *testing.T) {
	fromRules6(t, func(t *testing.T, grade grader) {
		layout, link := evenly(1, 2), mesh.LinkSize(7)
		missing := func(slots ...int) said {
			s := steady(layout)
			for _, slot := range slots {
				s[slot] = make([]batch.Result, 2)
			}
			s[len(s)-1] = slices.Repeat([]batch.Result{{Passes: 1 + uint8(len(slots))}}, 2) // made up for
			return s
		}
		for name, c := range map[string]struct {
			all      []said
			verified bool
			seen     int // slots
		}{
			"a link of them":          {slices.Repeat([]said{missing()}, link), true, 10},
			"one fewer":               {slices.Repeat([]said{missing()}, link-1), false, 0},
			"all missed one slot":     {slices.Repeat([]said{missing(4)}, 7), true, 9},
			"all missed two slots":    {slices.Repeat([]said{missing(4, 5)}, 7), false, 8},
			"each missed another two": {[]said{missing(0, 1), missing(2, 3), missing(4, 5), missing(), missing(), missing(), missing()}, false, 10},
		} {
			rows := freshRows(7, 1)
			row := grade(rows, layout, append(c.all, make([]said, 7-len(c.all))...)).Providers[0]
			paid := (row.Share > 0) == c.verified && row.Share+rows.Held[0] == verdict.Whole*8/10
			if rows.Seen != nil {
				paid = isKeptWhole(rows, 0) && rows.Seen.Count() == c.seen
			}
			if !row.Standing.Passes() || row.Verified() != c.verified || !paid {
				t.Errorf("%s: %d is held, and the row is %+v", name, rows.Held[0], row)
			}
		}
	})
}

func TestAuditorsAreCutOffOnlyFromProvidersThatOthersReach(t *testing.T) {
	four, one, many := evenly(4, 1), evenly(1, 1), evenly(20, 1)
	mixed := func(layout Layout, silent ...int) []said {
		return append(slices.Repeat([]said{steady(layout, silent...)}, 4), slices.Repeat([]said{steady(layout)}, 3)...)
	}
	for name, c := range map[string]struct {
		layout Layout
		all    []said
		cutOff int
	}{
		"four lose every provider":        {four, mixed(four, 0, 1, 2, 3), 4},
		"three providers shut four out":   {four, mixed(four, 0, 1, 2), 0},
		"a lone provider shuts four out":  {one, mixed(one, 0), 0},
		"one provider among many is down": {many, slices.Repeat([]said{steady(many, 1)}, 7), 0},
		"every provider is down":          {four, slices.Repeat([]said{steady(four, 0, 1, 2, 3)}, 7), 0},
	} {
		rows := grade(established(7, c.layout), c.layout, c.all)
		if row := rows.Providers[min(1, len(rows.Providers)-1)]; !row.Standing.Failed() || row.Disputed != (c.cutOff > 0) || len(rows.Coverage.CutOff) != c.cutOff {
			t.Errorf("%s: %v are cut off, and the row is %+v", name, rows.Coverage.CutOff, row)
		}
	}
}

// All 31 auditors miss slots 1 to 6, and then meet silence in slot 7.
func TestSilenceOnReturnFromABreakIsDisputedOnlyIfItIsWidespread(t *testing.T) {
	const n, providers = 31, 100
	layout, r := evenly(providers, 1), rand.New(rand.NewPCG(7, 7))
	for name, c := range map[string]struct {
		silent       func(p int) bool
		liars        int
		noBreak      bool
		neverAsked   int // providers, which have lost every copy
		failedBefore int
		disputed     bool
	}{
		"the providers return a slot late":            {silent: func(int) bool { return true }, disputed: true},
		"they return in half a slot":                  {silent: func(int) bool { return r.IntN(2) == 0 }, disputed: true},
		"they return in two-thirds":                   {silent: func(int) bool { return r.IntN(3) > 0 }, disputed: true},
		"they return in a quarter, and liars slander": {silent: func(int) bool { return r.IntN(4) == 0 }, liars: 10, disputed: true},
		"all but one have died":                       {silent: func(p int) bool { return p < 99 }},
		"most had failed before":                      {silent: func(p int) bool { return p < 80 }, failedBefore: 70},
		"a third are never asked":                     {silent: func(int) bool { return true }, noBreak: true, neverAsked: 33},
		"all fall silent with no break":               {silent: func(int) bool { return true }, noBreak: true},
	} {
		rows, all := established(n, layout), make([]said, n)
		for p := range c.failedBefore {
			rows.Providers[p].Standing = verdict.FailedRate
		}
		for seat := range all {
			s := steady(layout)
			for p := range providers {
				if seat < c.liars || c.silent(p) {
					s[7][p], s[8][p], s[9][p] = batch.Result{End: mesh.NoAnswer}, batch.Result{}, batch.Result{}
				}
			}
			for slot := 1; slot < 7 && !c.noBreak; slot++ {
				clear(s[slot])
			}
			for slot := range s {
				clear(s[slot][:c.neverAsked])
			}
			all[seat] = s
		}
		failed := 0
		revised := grade(&Rows{Providers: slices.Clone(rows.Providers), Auditors: slices.Clone(rows.Auditors)}, layout, all).Providers
		for p, row := range gradeUnder(3, rows, layout, all).Providers {
			if row.Standing.Failed() {
				// From rules 4 on it need not be widespread, for a provider that passed before.
				if failed++; row.Disputed != c.disputed || revised[p].Disputed != (!c.noBreak && p >= c.failedBefore) {
					t.Errorf("%s: provider %d has %+v, and under rules 4 %+v", name, p, row, revised[p])
				}
			}
		}
		if failed == 0 {
			t.Errorf("%s: nobody is marked failed", name)
		}
	}
}

func TestADisputedNewcomerStartsWithItsOwnScore(t *testing.T) {
	fromRules6(t, func(t *testing.T, grade grader) {
		layout, rows := evenly(3, 1), freshRows(7, 3)
		grade(rows, layout, []said{steady(layout, 0), steady(layout, 0), steady(layout), {}, {}, {}, {}})
		if row := rows.Providers[0]; !row.Disputed || rows.Held[0] < rows.Held[1] || !isKeptWhole(rows, 0) {
			t.Fatalf("%v is held, and the row is %+v", rows.Held, row)
		}
		if row := grade(rows, layout, slices.Repeat([]said{steady(layout)}, 7)).Providers[0]; row.Score != unit || !row.Verified() {
			t.Errorf("an epoch later the row is %+v", row)
		}
	})
}

func TestPromise4AReleaseExcusesNoFailureWhileMostAuditorsDrawTheCopy(t *testing.T) {
	c, r := newChain(t), rand.New(rand.NewPCG(8, 8))
	flaky := func(target batch.Target) bool { return target.Provider != 0 || r.IntN(100) >= 30 }
	c.Change(t, catalog.Draft{Drop: c.heldBy(0)[1:]})
	for range 4 { // In the last two, late verdicts have kept everyone on the old version.
		if row := c.finish(c.audit(1, flaky, everyone...))[0]; !row.ProvenFailed() || row.Share != 0 {
			t.Fatalf("epoch %d: a provider that drops 30%% has the row %+v", c.last.Epoch, row)
		}
	}
}

func rules3(g *mesh.Genesis) { g.Charter.Params.Rules = 3 }

func TestAReleaseInForceVoidsPassesAndFailuresTogether(t *testing.T) {
	voidsTogether(t, newChainWith(t, rules3), 2)
	voidsTogether(t, newChain(t), 3) // once the copies may be pruned
}

func voidsTogether(t *testing.T, c *chain, after int) {
	gone := c.heldBy(0)[:5]
	c.Change(t, catalog.Draft{Drop: gone})
	for range after {
		c.finish(c.audit(1, always, everyone...))
	}
	// Provider 0 has deleted them, and two auditors still draw them. Provider 1 is down.
	served := func(target batch.Target) bool { return !slices.Contains(gone, target.Item) && target.Provider != 1 }
	rows := c.finish(append(c.audit(2, served, everyone[2:]...), c.audit(1, served, 0, 1)...))
	if row := rows[0]; !row.Standing.Passes() || !row.Verified() || row.Challenges != 5*43*slots || row.Score != unit || rows[1].Accusers != 7 {
		t.Errorf("the providers have the rows %+v and %+v", row, rows[1])
	}
}

func TestAnEmptiedProviderIsPaidWhileAuditedAndThenStartsAfresh(t *testing.T) {
	startsAfresh(t, newChainWith(t, rules3), false)
	startsAfresh(t, newChain(t), true)
}

func startsAfresh(t *testing.T, c *chain, failureStays bool) {
	secondIsDown := func() (batches []*batch.Batch) {
		said := steady(evenly(4, 43), 1)
		for _, seat := range everyone {
			for slot, results := range said {
				batches = append(batches, c.sign(seat, slot, 1, batch.Compress(results)))
			}
		}
		return batches
	}
	before := c.finish(secondIsDown())[0].Share
	c.Change(t, catalog.Draft{Drop: append(c.heldBy(0), c.heldBy(1)...)})
	for range 2 {
		if rows := c.finish(secondIsDown()); rows[0].Share != before || !rows[1].ProvenFailed() {
			t.Fatalf("epoch %d: the providers have the rows %+v and %+v", c.last.Epoch, rows[0], rows[1])
		}
	}
	for _, row := range c.finish(c.audit(2, always, everyone...))[:2] {
		right := row.Standing == verdict.Unproven && row.FailedEpochs == 0
		if failureStays && row.ID == 1 {
			right = row.ProvenFailed() && row.Unverified
		}
		if !right || row.Share != 0 || row.Runs != 0 {
			t.Errorf("an empty provider has the row %+v", row)
		}
	}
	if a := must(verdict.FindAccount(&c.last.Header, c.last, 2)); a.Copies != 10 || c.last.Thin() {
		t.Errorf("a provider with 10 copies has the account %+v, or the verdict is thin", a)
	}
}

func TestAProviderMayDeleteItsCopiesOnceAllAreReleased(t *testing.T) {
	mayDelete(t, newChainWith(t, rules3), 0)
	mayDelete(t, newChain(t), 1) // once a verdict has adopted the release
}

func mayDelete(t *testing.T, c *chain, after int) {
	c.finish(c.audit(1, always, everyone...))
	c.Change(t, catalog.Draft{Drop: append(c.heldBy(0), c.heldBy(1)...)})
	for range after {
		c.finish(c.audit(1, always, everyone...))
	}
	// Provider 0 deletes them, and two liars say the same of provider 1.
	rows := c.finish(append(
		c.audit(1, func(target batch.Target) bool { return target.Provider > 1 }, 0, 1),
		c.audit(1, func(target batch.Target) bool { return target.Provider > 0 }, everyone[2:]...)...))
	if row := rows[0]; row.Standing != verdict.Unproven || row.Challenges != 0 || row.Score != unit || row.Share+must(c.last.HeldShares())[0] != 0 {
		t.Errorf("the one that deleted them has the row %+v", row)
	}
	if row := rows[1]; !row.Standing.Passes() || row.Share == 0 {
		t.Errorf("the one that kept them has the row %+v", row)
	}
}

// Three honest auditors have not heard of a change that doubles the runs.
func TestPromise6ALateChangeOfRunsCostsASlanderedProviderNothing(t *testing.T) {
	c := newChain(t)
	heavier := *c.Genesis.Charter
	heavier.Params.MinRuns *= 4
	c.Change(t, catalog.Draft{Charter: &heavier})
	c.finish(c.audit(1, always, everyone...))
	c.finish(c.audit(1, always, everyone...))
	slander := c.audit(2, func(target batch.Target) bool { return target.Provider != 0 }, 0, 1)
	row := c.finish(slices.Concat(slander, c.audit(2, always, 2, 3), c.audit(1, always, 4, 5, 6)))[0]
	// The three leave most runs unasked, so no slot is seen, and every provider's pay for the epoch is spread.
	if seen := must(verdict.FindSeen(c.last)); !row.Disputed || row.Score != unit || row.FailedEpochs != 0 || seen.Unseen != verdict.Whole*8/10 {
		t.Errorf("with %+v seen, the row is %+v", seen, row)
	}
}

func TestScoresAndTrustFollowTheClock(t *testing.T) {
	for epoch, memory := range map[time.Duration]uint64{2 * time.Hour: 4, time.Hour: 4, 5 * time.Minute: 48, time.Minute: 240} {
		g := &mesh.Genesis{Schedule: mesh.NewSchedule(time.Unix(0, 0), epoch)}
		if r := judge.For(g); r.ScoreMemory != memory || r.Trust.Return != unit/2/memory {
			t.Errorf("epochs of %v have the rules %+v", epoch, r)
		}
		if r := v1to4.Versions[3].Paced(g); r.ScoreMemory != memory || r.Trust.Return != unit/2/memory || v1to4.Versions[1].Paced(g).ScoreMemory != 4 {
			t.Errorf("epochs of %v have the rules %+v", epoch, r)
		}
	}
}

// The mesh is split for four slots, and one auditor's link returns three slots after the others'.
func TestTrustStandsStillInAThinVerdict(t *testing.T) {
	layout := evenly(3, 2)
	all := make([]said, 4)
	for seat, from := range []int{4, 4, 4, 7} {
		all[seat] = steady(layout)
		for slot := range from {
			clear(all[seat][slot])
		}
	}
	if rows := grade(established(4, layout), layout, all); !rows.Coverage.Thin() || rows.Auditors[3].Trust != unit {
		t.Errorf("with the coverage %+v, the last to return has the row %+v", rows.Coverage, rows.Auditors[3])
	}
}
