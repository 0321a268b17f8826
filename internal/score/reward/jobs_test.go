package reward

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestHeldJobPayNeedsItsOwnEpochsPassAndAHoldThatEndsWell(t *testing.T) {
	type step struct {
		row verdict.ProviderRow
		pay verdict.JobPays
	}
	var (
		passing    = verdict.ProviderRow{Name: "a", Standing: verdict.Passing, Runs: 1}
		unverified = verdict.ProviderRow{Name: "a", Standing: verdict.Passing, Runs: 1, Unverified: true}
		failed     = verdict.ProviderRow{Name: "a", Standing: verdict.FailedRate, Runs: 1}
		emptied    = verdict.ProviderRow{Name: "a", Standing: verdict.Unproven, Unverified: true}
		retired    = verdict.ProviderRow{Name: "a", Standing: verdict.Retired}

		earns, waits = verdict.JobPays{0: {Share: verdict.Whole / 10}}, verdict.JobPays{0: {}}
		forfeits     = verdict.JobPays{0: {Forfeits: true}}
		beginsAgain  = verdict.JobPays{0: {Share: verdict.Whole / 10, Forfeits: true}}
	)
	for name, c := range map[string]struct {
		steps []step
		want  string // in tenths of an epoch: the payments, and what is still held
	}{
		"still held":               {[]step{{passing, earns}, {passing, earns}}, "[] 2"},
		"freed":                    {[]step{{passing, earns}, {passing, earns}, {passing, nil}}, "[{a 2}] 0"},
		"freed as it fails":        {[]step{{passing, earns}, {failed, waits}, {failed, nil}}, "[{a 1}] 0"},
		"freed as it is emptied":   {[]step{{passing, earns}, {emptied, nil}}, "[{a 1}] 0"},
		"freed as it is retired":   {[]step{{passing, earns}, {retired, nil}}, "[{a 1}] 0"},
		"retired, and forfeited":   {[]step{{passing, earns}, {retired, waits}, {retired, forfeits}, {retired, nil}}, "[] 0"},
		"forfeited":                {[]step{{passing, earns}, {passing, forfeits}, {passing, nil}}, "[] 0"},
		"forfeited, and held anew": {[]step{{passing, earns}, {passing, earns}, {passing, beginsAgain}, {passing, nil}}, "[{a 1}] 0"},
		"verified, not freed":      {[]step{{unverified, earns}, {passing, waits}}, "[] 1"},
		"freed, not verified":      {[]step{{unverified, earns}, {unverified, nil}}, "[] 1"},
		"freed, then verified":     {[]step{{unverified, earns}, {unverified, nil}, {passing, nil}}, "[{a 1}] 0"},
		"freed, then failed":       {[]step{{unverified, earns}, {unverified, nil}, {failed, nil}}, "[] 0"},
		"forfeited, not verified":  {[]step{{unverified, earns}, {unverified, forfeits}}, "[] 0"},
		"forfeited, then verified": {[]step{{unverified, earns}, {unverified, forfeits}, {passing, nil}}, "[] 0"},
	} {
		var ledger Ledger
		for i, s := range c.steps {
			if err := ledger.Add(&Epoch{Number: mesh.Epoch(i + 1), Charter: auditors, Rows: []verdict.ProviderRow{s.row}, JobPay: s.pay, Unallocated: verdict.Whole}); err != nil {
				t.Fatal(err)
			}
		}
		payout, _ := ledger.Split(Amount{units: uint64(10 * len(c.steps))})
		if got := fmt.Sprint(payout.Payments, payout.Held); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
