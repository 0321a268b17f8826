package enroll

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/request"
)

func TestALeaveCanBeCancelledAfterTheLastCopyHasMoved(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
	stay := o.request("ann", request.Change{Leave: new(false)})
	if o.ask(stay).Outcome == request.Refused {
		t.Fatal("it is refused, though no verdict has come since it asked to leave")
	}
	if o.want(request.Done, "", stay); o.entries()[0].Retired || o.entries()[0].Leaving {
		t.Errorf("the catalog has %+v", o.entries())
	}
}

func TestCancellingALeavePassesNoLimitAndNoPersonsWord(t *testing.T) {
	t.Parallel()
	for reason, meanwhile := range map[string]func(*office){
		"is retired":          func(o *office) { must(0, Retire(o.Archive, "ann")) },
		"network has reached": func(o *office) { o.want(request.Done, "", o.joining("bob", o.invite(1))) },
		"is now listed at": func(o *office) {
			q := o.joining("bob", o.invite(1))
			q.URL = &o.entries()[0].URL
			o.want(request.Done, "", q)
		},
	} {
		o := newOffice(t, func(p *settings.Policy) { p.PerNetwork = 1 })
		o.want(request.Done, "", o.joining("ann", o.invite(1)))
		o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
		meanwhile(o)
		o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
		o.want(request.Refused, reason, o.request("ann", request.Change{Leave: new(false)}))
	}
}
