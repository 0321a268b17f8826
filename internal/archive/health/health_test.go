package health

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

func TestTheStateOfACopy(t *testing.T) {
	type row = verdict.ProviderRow
	passing, placed := row{Standing: verdict.Passing}, Placed{}
	failed := func(epochs uint32) row { return row{Standing: verdict.FailedRate, FailedEpochs: epochs} }
	unavailable := func(since mesh.Epoch) map[Placed]mesh.Epoch { return map[Placed]mesh.Epoch{placed: since} }
	for name, c := range map[string]struct {
		row  row
		h    Health
		due  mesh.Epoch
		want plan.State
	}{
		"passing":                   {passing, Health{}, 0, plan.Good},
		"by a late verdict":         {passing, Health{Late: true}, 0, plan.Unverified},
		"verified by a thin one":    {passing, Health{Thin: true}, 0, plan.Good},
		"an unverified pass":        {row{Standing: verdict.Passing, Unverified: true}, Health{}, 0, plan.Unverified},
		"never passed":              {row{Unverified: true, Runs: 1}, Health{}, 0, plan.Unverified},
		"before any verdict":        {row{}, Health{Unaudited: true}, 0, plan.Good},
		"lapsed":                    {row{Unverified: true, Runs: 1, Score: 1}, Health{}, 0, plan.Lapsed},
		"due":                       {passing, Health{}, 1000, plan.Good},
		"not due":                   {passing, Health{}, 1001, plan.Assigned},
		"postponed":                 {passing, Health{Postponed: verdict.Postponed{9: 1001}}, 9, plan.Assigned},
		"a reboot":                  {failed(2), Health{}, 0, plan.Failing},
		"away":                      {failed(3), Health{}, 0, plan.Absent},
		"away for under 3 weeks":    {failed(503), Health{}, 0, plan.Absent},
		"away for 3 weeks":          {failed(504), Health{}, 0, plan.Abandoned},
		"as many short epochs":      {failed(504), Health{EpochLength: time.Minute}, 0, plan.Absent},
		"convicted":                 {row{Standing: verdict.FailedInspection, Inspection: verdict.Inspection{Failed: mesh.Keeping}}, Health{}, 0, plan.Abandoned},
		"downloads used up":         {row{Standing: verdict.FailedDownloads, Inspection: verdict.Inspection{LimitedSince: 1000, CutPercent: 100}}, Health{}, 0, plan.Absent},
		"disputed":                  {row{Standing: verdict.FailedRate, FailedEpochs: 999, Disputed: true}, Health{}, 0, plan.Failing},
		"an unverified failure":     {row{Standing: verdict.FailedRate, FailedEpochs: 999, Unverified: true}, Health{}, 0, plan.Failing},
		"disputed and unreachable":  {row{Standing: verdict.FailedRate, Disputed: true}, Health{Unreachable: map[mesh.ProviderID]bool{0: true}}, 0, plan.Absent},
		"lost":                      {passing, Health{Lost: map[Placed]bool{placed: true}}, 0, plan.Lost},
		"unavailable for 2 epochs":  {passing, Health{Unavailable: unavailable(999)}, 0, plan.Failing},
		"unavailable for 3":         {passing, Health{Unavailable: unavailable(998)}, 0, plan.Absent},
		"unavailable for weeks":     {passing, Health{Unavailable: unavailable(1)}, 0, plan.Abandoned},
		"missed by a thin verdict":  {row{Unverified: true}, Health{Thin: true, Unavailable: unavailable(1)}, 0, plan.Failing},
		"unverified in a whole one": {row{Unverified: true}, Health{Unavailable: unavailable(998)}, 0, plan.Absent},
	} {
		c.h.Epoch, c.h.Providers = 1000, []row{c.row}
		if got := c.h.Judge(Policy{}).Copy(&placed.Item, catalog.Holder{Due: c.due}).State; got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheArchivesPolicySaysAfterWhichEpochACopyIsGivenUp(t *testing.T) {
	for failed, want := range map[uint32]plan.State{47: plan.Absent, 48: plan.Abandoned} {
		h := NewHealth(600, []verdict.ProviderRow{{Standing: verdict.FailedRate, FailedEpochs: failed}}, nil, nil)
		h.Away.GiveUp = 48 * time.Hour
		if got := h.Judge(Policy{}).Copy(new(mesh.ItemID), catalog.Holder{}).State; got != want {
			t.Errorf("after %d epochs the copy is %v", failed, got)
		}
	}
}

// A provider hides a copy for two epochs at a time, so that it is never unavailable for three in a row.
func TestAbsencesAddUpToARepairAndKeepACopyFromCountingForARelease(t *testing.T) {
	passing := []verdict.ProviderRow{{Standing: verdict.Passing, Score: verdict.Unit}}
	hidden := []verdict.PlacementRow{{Unavailable: true, Since: 600}}
	for _, c := range []struct {
		findings []verdict.PlacementRow
		missed   uint32
		want     plan.State
	}{{hidden, 1, plan.Failing}, {hidden, 3, plan.Absent}, {hidden, 504, plan.Abandoned}, {nil, 4, plan.Good}} {
		h := NewHealth(600, passing, c.findings, nil)
		h.SetAbsences(verdict.Absences{{Epochs: c.missed}}, nil, rules.Copies{})
		h.PassedEpochs = []uint64{600}
		if got := h.Judge(Policy{}).Copy(new(mesh.ItemID), catalog.Holder{}).State; got != c.want {
			t.Errorf("after %d missed epochs the copy is %v, want %v", c.missed, got, c.want)
		}
		if h.auditedSince(AuditStart{Epoch: 500, Passed: []uint64{500}, Needed: 18}, mesh.ItemID{}, catalog.Holder{}) {
			t.Errorf("after %d missed epochs the copy counts as audited", c.missed)
		}
	}
}
