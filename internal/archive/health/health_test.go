package health

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
