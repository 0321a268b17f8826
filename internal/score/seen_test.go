package score_test

import (
	"strconv"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// What an auditor can report of one planned challenge.
var (
	right   = batch.Passed
	wrong   = batch.Result{End: mesh.NoAnswer}
	unasked = batch.Result{}
)

// A crowd is ten auditors, of which three may lie and seven make a slot seen, and eight providers with equal bytes and one run each.
type crowd struct{ *paidMesh }

const (
	crowdProviders = 8
	// fullPay is what one of them earns for storage in a calm epoch.
	fullPay = verdict.Whole * 8 / 10 / crowdProviders
)

func newCrowd(t *testing.T) crowd { return newCrowdWith(t, 1) }

// newCrowdWith gives each provider so many runs.
func newCrowdWith(t *testing.T, runs uint64) crowd {
	founders, items := meshtest.New(10), catalogtest.Items(crowdProviders, crowdProviders, 1)
	founders.Genesis.Charter.Params.MinRuns = 10 * runs
	for i := range items {
		items[i].Size = items[0].Size
	}
	c := crowd{&paidMesh{publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(crowdProviders), items)), t, items}}
	c.pass(1)
	return c
}

// report closes an epoch in which each auditor says something of each run in each slot.
func (c crowd) report(says func(auditor, slot, run int) batch.Result, silent ...mesh.AuditorID) *reward.Epoch {
	c.Close(publishtest.Epoch{Silent: silent, NoReceipts: true, Results: func(a mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			results[run] = says(int(a), int(slot), run)
		}
		return results
	}})
	return c.lastEpoch()
}

func wrongIf(fails bool) batch.Result {
	if fails {
		return wrong
	}
	return right
}

// split divides 1,000 for each of some epochs, and returns what each payee gets.
func split(t *testing.T, epochs ...*reward.Epoch) (paid map[string]int) {
	t.Helper()
	var ledger reward.Ledger
	for _, e := range epochs {
		if err := ledger.Add(e); err != nil {
			t.Fatal(err)
		}
	}
	payout, paid := must(ledger.Split(must(reward.ParseAmount(strconv.Itoa(1000*len(epochs)))))), map[string]int{}
	for _, p := range payout.Payments {
		paid[p.Payee] = must(strconv.Atoi(p.Amount.String()))
	}
	return paid
}

// This is the first example of docs/concepts/scoring.md.
func TestALateReturnIsDisputedAndLosesOnlyTheSlotsThatItMissed(t *testing.T) {
	e := newCrowd(t).report(func(_, slot, p int) batch.Result {
		if slot < 2 {
			return unasked
		}
		return wrongIf(p == 0 && slot == 2)
	})
	if row := e.Rows[0]; !row.Disputed || e.Seen.Count() != 8 || e.Earned[0].Served != verdict.Unit*7/8 || row.Share != fullPay*7/10 {
		t.Errorf("with %+v seen it earns %+v by the row %+v", e.Seen, e.Earned[0], row)
	}
	if row := e.Rows[1]; !row.Unverified || row.Share != fullPay*8/10 {
		t.Errorf("a sound provider has the row %+v", row)
	}
	if paid := split(t, e); paid["provider-0"] != 87 && paid["provider-0"] != 88 || paid["provider-1"] != 100 {
		t.Errorf("the epoch pays %v", paid)
	}
}

// Counting every failure would let the same liars fail a perfect provider.
func TestPromise6LaterFailuresBearOnNoStandingAndNoScore(t *testing.T) {
	slandered := func(later bool) verdict.ProviderRow {
		return newCrowd(t).report(func(a, slot, p int) batch.Result {
			if a < 3 && p == 0 && slot > 0 && !later {
				return unasked
			}
			return wrongIf(a < 3 && p == 0)
		}).Rows[0]
	}
	if once, always := slandered(false), slandered(true); once != always || !always.Standing.Passes() {
		t.Errorf("one failure a run gives the row %+v, and ten give %+v", once, always)
	}
}

// The trimmed mean would pay both in full.
func TestAVerifiedPassEarnsByItsScore(t *testing.T) {
	e := newCrowd(t).report(func(a, slot, p int) batch.Result {
		return wrongIf(p == 0 && a < 3 || p == 1 && a < 2 && slot == 5)
	})
	for p, row := range e.Rows[:2] {
		if !row.Verified() || !row.Standing.Passes() || row.Score == verdict.Unit || row.Share != fullPay/verdict.Unit*uint64(row.Score) {
			t.Errorf("provider %d has the row %+v", p, row)
		}
	}
}

// If a seen slot took a quorum, the liars' friend would be paid for the five slots that it slept through.
func TestLiarsAndOneAbsentAuditorCannotVoidASlot(t *testing.T) {
	founders := meshtest.New(31) // f is 10, a link takes 19, and a quorum 21.
	founders.Genesis.Charter.Params.MinRuns = 31
	c := crowd{&paidMesh{Mesh: publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(8), catalogtest.Items(8, 8, 1))), t: t}}
	e := c.report(func(a, slot, p int) batch.Result {
		if a < 10 && slot >= 5 {
			return unasked
		}
		return wrongIf(p == 0 && slot >= 5)
	}, 30)
	if e.Seen.Unseen != 0 || e.Rows[0].Share != 0 {
		t.Errorf("with %+v seen, the friend has the row %+v", e.Seen, e.Rows[0])
	}
}

func TestAProviderThatAFirewallLetsThroughGetsOnlyItsOwnPart(t *testing.T) {
	c := newCrowd(t)
	e := c.report(func(_, _, p int) batch.Result { return wrongIf(p != 0) })
	if paid := split(t, e); len(paid) != 1 || paid["provider-0"] != 100 || e.Rows[0].Share != fullPay {
		t.Errorf("the epoch pays %v", paid)
	}
}

func TestPromise6AuditorsThatAreCutOffCostNobodyPay(t *testing.T) {
	e := newCrowd(t).report(func(a, _, _ int) batch.Result { return wrongIf(a < 6) })
	for _, row := range e.Rows {
		if !row.Disputed || row.Share != fullPay {
			t.Errorf("with six auditors behind a firewall, a provider has the row %+v", row)
		}
	}
}

// Each provider fails six auditors in two slots of its own. Three liars and a lucky auditor see no failure.
func TestFlakyProvidersThatMakeAllHonestAuditorsLookCutOffAreNotPaidByTheLiarsWord(t *testing.T) {
	c := newCrowd(t)
	e := c.report(func(a, slot, p int) batch.Result { return wrongIf(a > 3 && (slot == p || slot == (p+3)%8)) })
	if cutOff := must(verdict.FindCoverage(c.Last)).CutOff; len(cutOff) != 6 || !e.Rows[0].Disputed || e.Earned[0].Served != verdict.Unit*85/100 {
		t.Errorf("with the auditors %v cut off, a provider earns %+v by the row %+v", cutOff, e.Earned[0], e.Rows[0])
	}
}

// Three auditors are behind a firewall. Four others each meet a failure at provider 0, in one of its four runs, which fails nobody in a calm epoch.
func TestPromise6CutOffAuditorsMakeNoFailureUndisputed(t *testing.T) {
	e := newCrowdWith(t, 4).report(func(a, slot, run int) batch.Result {
		return wrongIf(a < 3 || run < 1 && a >= 6 && slot == 5 || run/4 == 1)
	})
	if !e.Rows[0].Disputed || e.Rows[0].Share < fullPay*9/10 || !e.Rows[1].ProvenFailed() {
		t.Errorf("the rows are %+v", e.Rows[:2])
	}
}

// Every auditor counts as cut off here, since most providers were silent when it came back, and a quorum reached none.
func TestProvidersThatReturnLateFromAPowerCutCostTheOthersNothing(t *testing.T) {
	c := newCrowd(t)
	e := c.report(func(a, slot, p int) batch.Result {
		if slot < 2 {
			return unasked
		}
		return wrongIf(p < 6 && slot < 6 || slot == 9 && p >= 6 && a/4 == p%2)
	})
	paid := split(t, e)
	if cutOff := must(verdict.FindCoverage(c.Last)).CutOff; len(cutOff) != 10 || paid["provider-0"] != 50 || paid["provider-7"] < 96 {
		t.Errorf("with the auditors %v cut off, the epoch pays %v", cutOff, paid)
	}
}

// Of ten auditors three may lie. Only the first few report on provider 0, and the last of those may see it fail.
func TestARowWithFewReportsEarnsWhatMoreThanFAuditorsSaw(t *testing.T) {
	for name, c := range map[string]struct {
		reporters, accusers int
		want                uint64
	}{
		"liars alone report":                  {3, 0, 0},
		"liars say nothing of a sound one":    {4, 0, fullPay},
		"half report on a sound one":          {5, 0, fullPay},
		"over half report on a sound one":     {6, 0, fullPay},
		"liars cover against one honest word": {4, 1, 0},
		"liars cover against two":             {5, 2, 0},
		"one liar slanders among five":        {5, 1, fullPay},
	} {
		e := newCrowd(t).report(func(a, _, p int) batch.Result {
			if p == 0 && a >= c.reporters {
				return unasked
			}
			return wrongIf(p == 0 && a >= c.reporters-c.accusers)
		})
		if e.Rows[0].Share != c.want || e.Rows[1].Share != fullPay {
			t.Errorf("%s: the rows are %+v", name, e.Rows[:2])
		}
	}
}

func TestTheJobsOfAnUnseenEpochArePaidAndOnlyItsStorageBudgetIsSpread(t *testing.T) {
	m := newJobTwins(t)
	calm := must(reward.EpochOf(m.Last, m.Genesis.Charter))
	m.close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}, true)
	unseen := must(reward.EpochOf(m.Last, m.Genesis.Charter))
	m.close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}, false)
	idle := must(reward.EpochOf(m.Last, m.Genesis.Charter))
	if paid := split(t, unseen); unseen.Seen.Budget != 0 || paid["provider-0"] != 100 {
		t.Errorf("with %+v seen, the epoch alone pays %v", unseen.Seen, paid)
	}
	if paid := split(t, calm, unseen, idle); paid["provider-0"] != 3*400+2*100 {
		t.Errorf("three epochs, of which two had jobs, pay %v", paid)
	}
}

// Under rules 6 each of these lost the pay that an earlier epoch held.
func TestALeaverThatAllAccuseInItsLastEpochKeepsWhatItEarned(t *testing.T) {
	unheard, accused := publishtest.Epoch{Silent: []mesh.AuditorID{1, 2, 3}}, newPaidMesh(t).lateSilences(4, 1)
	for name, c := range map[string]struct {
		epochs       []publishtest.Epoch
		leastPercent int
	}{
		"it returns late":             {[]publishtest.Epoch{{}, afterABreak(0)}, 88}, // It serves three challenges of four in its last epoch.
		"auditors restart in a split": {[]publishtest.Epoch{{}, restartInASplit(t)}, 100},
		"it was unproven":             {[]publishtest.Epoch{unheard, {}, unheard, accused}, 99},
	} {
		m := newPaidMesh(t)
		var epochs []*reward.Epoch
		for i, e := range append(c.epochs, publishtest.Epoch{}) {
			if i == len(c.epochs)-2 {
				m.setRetired(true)
			}
			m.Close(e)
			epochs = append(epochs, m.lastEpoch())
		}
		paid, last := split(t, epochs[:len(c.epochs)]...), epochs[len(c.epochs)-1].Rows[0]
		if last.Standing != verdict.Retired || last.Accusers != last.Reporters || 100*paid["provider-0"] < c.leastPercent*paid["provider-1"] {
			t.Errorf("if %s, the pay is %v after the row %+v", name, paid, last)
		}
	}
}

func TestPayThatIsHeldAtTheSwitchToRules7IsSettled(t *testing.T) {
	unheard, thin := publishtest.Epoch{Silent: []mesh.AuditorID{1, 2, 3}}, publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}
	dead := publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}}
	for name, c := range map[string]struct {
		after  []publishtest.Epoch
		leaves bool
		want   int
	}{
		"it passes":                        {[]publishtest.Epoch{{}}, false, 400},
		"it passes after a split":          {[]publishtest.Epoch{unheard, thin, {}}, false, 400},
		"it is dead":                       {[]publishtest.Epoch{dead}, false, 0},
		"it leaves":                        {[]publishtest.Epoch{{}, {}}, true, 400},
		"it leaves, accused by all":        {[]publishtest.Epoch{unheard, newPaidMesh(t).lateSilences(4, 1)}, true, 400},
		"it leaves after a late return":    {[]publishtest.Epoch{unheard, afterABreak(0)}, true, 400},
		"it leaves, and its end is unseen": {[]publishtest.Epoch{unheard, unheard}, true, 400},
		"it leaves dead":                   {[]publishtest.Epoch{dead, dead}, true, 0},
	} {
		m := newPaidMeshUnder(t, holdingRules)
		charter := *m.Genesis.Charter
		charter.Params.Rules = 7
		m.Change(t, catalog.Draft{Charter: &charter})
		m.pass(1)
		m.Close(thin)
		var ledger reward.Ledger
		if err := ledger.Add(m.lastEpoch()); err != nil || !ledger.Waiting() {
			t.Fatalf("the last epoch of rules 6 holds nothing: %v", err)
		}
		if c.leaves {
			m.setRetired(true)
		}
		for _, e := range append(c.after, publishtest.Epoch{}, publishtest.Epoch{}) {
			m.Close(e)
			if m.lastEpoch().Seen == nil {
				t.Fatalf("epoch %d is not under rules 7", m.Last.Epoch)
			}
			ledger.Settle(m.lastEpoch())
		}
		payout, got := must(ledger.Split(must(reward.ParseAmount("1000")))), 0
		if len(payout.Payments) == 2 {
			got = must(strconv.Atoi(payout.Payments[0].Amount.String()))
		}
		if got != c.want || ledger.Waiting() {
			t.Errorf("if %s, the epoch pays %+v", name, payout)
		}
	}
}

func TestARangeOverBothRulesPaysEachEpochOnce(t *testing.T) {
	m, thin := newPaidMeshUnder(t, holdingRules), publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}
	charter := *m.Genesis.Charter
	charter.Params.Rules = 7
	m.Change(t, catalog.Draft{Charter: &charter})
	var epochs []*reward.Epoch
	for _, e := range []publishtest.Epoch{{}, thin, thin, {}} {
		m.Close(e)
		epochs = append(epochs, m.lastEpoch())
	}
	if paid := split(t, epochs...); epochs[1].Held[0] == 0 || epochs[2].Seen.Unseen == 0 || paid["provider-0"] != 4*400 {
		t.Errorf("a held and an unseen epoch between two calm ones pay %v", paid)
	}
}
