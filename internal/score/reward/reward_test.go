package reward

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// add counts an epoch in which what rows leave over is unallocated.
func add(t *testing.T, ledger *Ledger, epoch mesh.Epoch, rows []verdict.ProviderRow) {
	unallocated := uint64(verdict.Whole)
	for _, row := range rows {
		unallocated -= row.Share
	}
	if err := ledger.Add(&Epoch{Number: epoch, Charter: auditors, Rows: rows, Unallocated: unallocated}); err != nil {
		t.Fatal(err)
	}
}

func TestPaymentsSumToTheBudgetAndAreWithinAUnitOfExact(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, units := range []uint64{0, 1, 7, 250_000, math.MaxUint64} {
		const epochs = 50
		var ledger Ledger
		earned := map[string]int64{}
		for epoch := range mesh.Epoch(epochs) {
			rows := make([]verdict.ProviderRow, 30)
			for i := range rows {
				rows[i] = verdict.ProviderRow{Name: fmt.Sprint("p", i), Payee: fmt.Sprint(r.IntN(9)), Share: r.Uint64N(verdict.Whole / 30)}
				earned[rows[i].Payee] += int64(rows[i].Share)
			}
			add(t, &ledger, 100+epoch, rows)
		}
		payout, err := ledger.Split(Amount{units, 2})
		if err != nil || len(payout.Payments) != len(earned) {
			t.Fatalf("%+v, %v", payout, err)
		}
		total := new(big.Int).SetUint64(payout.Unallocated.units)
		for _, p := range payout.Payments {
			total.Add(total, new(big.Int).SetUint64(p.Amount.units))
			off := big.NewRat(earned[p.Payee], epochs*verdict.Whole)
			off.Mul(off, new(big.Rat).SetUint64(units)).Sub(off, new(big.Rat).SetUint64(p.Amount.units))
			if off.Abs(off).Cmp(big.NewRat(1, 1)) >= 0 {
				t.Errorf("budget %d: payee %s is off by %s units", units, p.Payee, off.FloatString(2))
			}
		}
		if total.Cmp(new(big.Int).SetUint64(units)) != 0 {
			t.Errorf("budget %d: paid %s", units, total)
		}
	}
}

func TestAProviderWithoutPayeeIsPaidByName(t *testing.T) {
	rows := []verdict.ProviderRow{{Name: "a", Share: verdict.Whole / 2}, {Name: "b", Payee: "a", Share: verdict.Whole / 4}, {Name: "failed"}}
	var ledger Ledger
	add(t, &ledger, 1, rows)
	payout, _ := ledger.Split(Amount{100, 2})
	if got := fmt.Sprint(payout.Payments, payout.Unallocated); got != "[{a 0.75}] 0.25" {
		t.Error(got)
	}
}

func TestHeldPayIsSettledByTheNextVerifiedVerdict(t *testing.T) { underBothRules(t, heldPayIsSettled) }

func heldPayIsSettled(t *testing.T, auditors *mesh.Charter) {
	const tenth = verdict.Whole / 10
	var (
		unverified = verdict.ProviderRow{Runs: 1, Standing: verdict.Passing, Unverified: true}
		disputed   = verdict.ProviderRow{Runs: 1, Standing: verdict.FailedRate, Disputed: true}
		passing    = verdict.ProviderRow{Runs: 1, Standing: verdict.Passing}
		failed     = verdict.ProviderRow{Runs: 1, Standing: verdict.FailedRuns}
		emptied    = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true}
	)
	named := func(names string, rows ...verdict.ProviderRow) []verdict.ProviderRow {
		for i := range rows {
			rows[i].Name = names[i : i+1]
		}
		return rows
	}
	var ledger Ledger
	expect := func(want string, waiting bool) {
		t.Helper()
		payout, _ := ledger.Split(Amount{units: 20})
		if got := fmt.Sprint(payout.Payments, payout.Unallocated, payout.Held); got != want || ledger.Waiting() != waiting {
			t.Errorf("got %s, want %s; waiting is %v", got, want, ledger.Waiting())
		}
	}
	// The range is two epochs. The first provider changes its payee in the second.
	err := errors.Join(
		ledger.Add(&Epoch{Number: 1, Charter: auditors, Rows: named("abcde", unverified, disputed, unverified, unverified, unverified), Held: []uint64{tenth, tenth, tenth, tenth, tenth}, Unallocated: verdict.Whole}),
		ledger.Add(&Epoch{Number: 2, Charter: auditors, Rows: named("zbcde", disputed, passing, unverified, unverified, unverified), Held: []uint64{tenth, 0, tenth, tenth, tenth}, Unallocated: verdict.Whole}))
	if err != nil {
		t.Fatal(err)
	}
	expect("[{b 1}] 19 8", true)
	ledger.Settle(&Epoch{Charter: auditors, Rows: named("zbcde", passing, failed, failed, emptied, disputed)})
	expect("[{a 1} {b 1} {z 1}] 17 4", true)
	ledger.Settle(&Epoch{Charter: auditors, Rows: named("zbcde", passing, passing, passing, passing, passing)})
	expect("[{a 1} {b 1} {d 2} {e 2} {z 1}] 13 0", false)
	if ledger.Add(&Epoch{Number: 3, Charter: auditors, Rows: []verdict.ProviderRow{{Share: verdict.Whole}}, Held: []uint64{1}, Unallocated: 0}) == nil {
		t.Error("more was held than is unallocated")
	}
}

// auditors has the last rules that hold pay for storage.
var auditors = charterOf(6)

func underBothRules(t *testing.T, test func(*testing.T, *mesh.Charter)) {
	t.Run("rules 3", func(t *testing.T) { test(t, charterOf(3)) })
	t.Run("rules 6", func(t *testing.T) { test(t, auditors) })
}

func charterOf(rules uint64) *mesh.Charter {
	return &mesh.Charter{Roster: make(mesh.Roster, 7), Params: mesh.Params{Rules: rules}}
}

func TestPromise6TheLastReportsSettleForAProviderThatLeaves(t *testing.T) {
	underBothRules(t, lastReportsSettle)
}

func lastReportsSettle(t *testing.T, auditors *mesh.Charter) {
	reported := func(standing verdict.Standing, reporters, accusers uint32) verdict.ProviderRow {
		return verdict.ProviderRow{
			Name: "p", Runs: 1, Standing: standing, Reporters: reporters, Accusers: accusers,
			Unverified: standing.Passes(), Disputed: standing.Failed(),
			HarshChallenges: uint64(reporters), HarshFailures: uint64(accusers),
		}
	}
	var (
		seen, unseen    = reported(verdict.Passing, 4, 0), reported(verdict.Passing, 2, 0)
		slandered       = reported(verdict.FailedRate, 5, 2)
		silentToAll     = reported(verdict.FailedRate, 7, 7)
		retiredAlive    = reported(verdict.Retired, 7, 2)
		retiredDead     = reported(verdict.Retired, 7, 5)
		retiredUnseen   = reported(verdict.Retired, 2, 0)
		emptied         = verdict.ProviderRow{Name: "p", Standing: verdict.Unproven, Unverified: true}
		passes, failure = verdict.ProviderRow{Name: "p", Runs: 1, Standing: verdict.Passing}, verdict.ProviderRow{Name: "p", Runs: 1, Standing: verdict.FailedRuns}
	)
	// From rules 4 on, a report on a retired provider counts for as long as auditors ask it.
	unasked, stillAsked := verdict.ProviderRow{Name: "p", Standing: verdict.Retired}, uint64(0)
	if auditors.Rules().HoldsLeaversPay {
		stillAsked = 1
	}
	type rows = []verdict.ProviderRow
	for name, c := range map[string]struct {
		held, later rows
		paid, waits uint64 // in epochs
	}{
		"unverified, then emptied":               {rows{seen, seen}, rows{emptied}, 2, 0},
		"disputed, then emptied":                 {rows{slandered, slandered}, rows{emptied}, 2, 0},
		"disputed, then retired in a split":      {rows{unseen, slandered}, rows{retiredUnseen}, 2, 0},
		"unseen, then alive as it is retired":    {rows{unseen, unseen}, rows{retiredAlive, retiredDead}, 2, 0},
		"dead as it is retired":                  {rows{seen, unseen}, rows{retiredDead, retiredAlive}, 0, 0},
		"silent to all, then emptied":            {rows{seen, silentToAll}, rows{emptied, passes}, 0, 0},
		"never seen again, and retired":          {rows{seen, unseen}, rows{retiredUnseen, passes}, 1 + stillAsked, 0},
		"never seen again, nor asked":            {rows{seen, unseen}, rows{retiredUnseen, unasked, passes}, 1, 0},
		"never seen again, and emptied":          {rows{seen, unseen}, rows{emptied, emptied}, 1, 1},
		"emptied unseen, and passes with others": {rows{seen, unseen}, rows{emptied, passes}, 2, 0},
		"emptied unseen, and fails with others":  {rows{seen, unseen}, rows{emptied, failure}, 1, 0},
		"a verified failure comes first":         {rows{seen, slandered}, rows{failure, emptied}, 0, 0},
	} {
		var ledger Ledger
		for i, row := range c.held {
			if err := ledger.Add(&Epoch{Number: mesh.Epoch(i + 1), Charter: auditors, Rows: rows{row}, Held: []uint64{verdict.Whole}, Unallocated: verdict.Whole}); err != nil {
				t.Fatal(err)
			}
		}
		for _, row := range c.later {
			ledger.Settle(&Epoch{Charter: auditors, Rows: rows{row}})
		}
		payout, _ := ledger.Split(Amount{units: 2})
		if paid := 2 - payout.Unallocated.units; paid != c.paid || payout.Held.units != c.waits || ledger.Waiting() != (c.waits > 0) {
			t.Errorf("%s: %d epochs are paid and %s wait, want %d and %d", name, paid, payout.Held, c.paid, c.waits)
		}
	}
}

func TestARangeWithAGapIsRefused(t *testing.T) {
	var ledger Ledger
	if _, err := ledger.Split(Amount{}); err == nil {
		t.Error("an empty range was split")
	}
	add(t, &ledger, 5, nil)
	for _, epoch := range []mesh.Epoch{4, 5, 7} {
		if err := ledger.Add(&Epoch{Number: epoch, Charter: auditors, Unallocated: verdict.Whole}); !errors.Is(err, ErrGap) {
			t.Errorf("epoch %d after 5: %v", epoch, err)
		}
	}
	if err := ledger.Add(&Epoch{Number: 6, Charter: auditors, Rows: []verdict.ProviderRow{{Share: 1}}, Unallocated: verdict.Whole}); err == nil {
		t.Error("shares above one whole were accepted")
	}
}

func FuzzAmount(f *testing.F) {
	for _, text := range []string{"0", "0.05", "2500.00", "1,000", "-1", "1e3", ".5", "18446744073709551616"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		amount, err := ParseAmount(text)
		if err != nil {
			return
		}
		given, ok := new(big.Rat).SetString(text)
		printed, _ := new(big.Rat).SetString(amount.String())
		if !ok || given.Cmp(printed) != 0 {
			t.Errorf("%q prints as %s", text, amount)
		}
	})
}

func TestPromise6HeldPayWaitsForReportsOnAProviderRetiredInASplit(t *testing.T) {
	type rows = []verdict.ProviderRow
	retired := func(runs, reporters, accusers uint32) verdict.ProviderRow {
		return verdict.ProviderRow{
			Name: "p", Standing: verdict.Retired, Runs: runs, Reporters: reporters, Accusers: accusers,
			HarshChallenges: uint64(reporters), HarshFailures: uint64(accusers),
		}
	}
	silent := retired(1, 7, 7)
	silent.Challenges, silent.Silences = 7, 7
	unseen := verdict.ProviderRow{Name: "p", Runs: 1, Standing: verdict.Passing, Unverified: true}
	seen := verdict.ProviderRow{Name: "peer", Runs: 1, Standing: verdict.Passing, Reporters: 7}
	for name, c := range map[string]struct {
		rules uint64
		after []rows // the split, in which it was retired
		paid  uint64
	}{
		"it is alive":            {4, []rows{{retired(1, 7, 0), seen}}, 1},
		"it is dead":             {4, []rows{{retired(1, 7, 7), seen}, {retired(1, 7, 0), seen}}, 0},
		"it returns late":        {4, []rows{{silent, seen}, {retired(1, 7, 0), seen}}, 1},
		"it stays silent":        {4, []rows{{silent, seen}, {silent, seen}, {retired(1, 7, 0), seen}}, 0},
		"it is never seen alive": {4, []rows{{silent, seen}, {retired(0, 0, 0), seen}}, 0},
		"nobody asks it again":   {4, []rows{{retired(0, 0, 0), seen}}, 0},
		"past payouts stay put":  {3, []rows{{retired(1, 7, 0), seen}}, 0},
	} {
		var ledger Ledger
		if err := ledger.Add(&Epoch{Number: 1, Charter: charterOf(c.rules), Rows: rows{unseen, unseen}, Held: []uint64{verdict.Whole}, Unallocated: verdict.Whole}); err != nil {
			t.Fatal(err)
		}
		for _, later := range append([]rows{{retired(1, 0, 0), unseen}, {retired(0, 0, 0), unseen}}, c.after...) {
			ledger.Settle(&Epoch{Charter: charterOf(c.rules), Rows: later})
		}
		if payout, _ := ledger.Split(Amount{units: 1}); 1-payout.Unallocated.units != c.paid || ledger.Waiting() {
			t.Errorf("%s: the payout is %+v, and waiting is %v", name, payout, ledger.Waiting())
		}
	}
}

func TestPromise6ALeaverThatIsOnlyDisputedIsPaid(t *testing.T) {
	for _, passingBytes := range []uint64{0, 1} { // undisputed, and disputed
		row := verdict.ProviderRow{Name: "p", Runs: 1, Standing: verdict.Retired, Reporters: 7, Accusers: 4, HarshChallenges: 14, HarshFailures: 4, PassingBytes: passingBytes, Disputed: passingBytes > 0}
		var ledger Ledger
		if err := ledger.Add(&Epoch{Number: 1, Charter: auditors, Rows: []verdict.ProviderRow{row}, Held: []uint64{verdict.Whole}, Unallocated: verdict.Whole}); err != nil {
			t.Fatal(err)
		}
		budget, _ := ParseAmount("10")
		if payout, err := ledger.Split(budget); err != nil || uint64(len(payout.Payments)) != passingBytes {
			t.Errorf("with %d passing bytes the payout is %+v, %v", passingBytes, payout, err)
		}
	}
}
