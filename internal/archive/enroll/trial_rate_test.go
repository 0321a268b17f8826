package enroll

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/request"
)

func TestAProviderOrTheArchiveStatesARateOfTrials(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	want := func(rate uint32) {
		t.Helper()
		if rates := must(settings.TrialRates(o.Version)); rates[0] != rate {
			t.Errorf("the rates are %v, want %d", rates, rate)
		}
	}
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(3))}))
	o.want(request.Refused, "at least 3", o.request("ann", request.Change{TrialRate: new(uint32(2))}))
	o.want(request.Done, "", o.request("ann", request.Change{RunsJobs: new(true)}))
	want(3)
	must(0, SetTrialRate(o.Archive, "ann", 10))
	want(3)
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(20))}))
	want(10)
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(0))}))
	want(10)
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(20))}))
	must(0, SetTrialRate(o.Archive, "ann", 0))
	want(20)
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(0))}))
	want(0)
}
