package enroll

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The wait is timed from the first request for that payee, whose entry outlives its being taken back.
//
// Known issue (harm): A payee that was asked for and taken back is listed at once if it is asked for again within a
// week. It then gets the present epoch's pay, which belongs to the old payee.
func TestKnownBugAPayeeThatWasTakenBackSkipsTheWait(t *testing.T) {
	t.Parallel()
	askForBob := func(askedBefore bool) request.Outcome {
		o := newOffice(t, nil)
		join := o.joining("attic", o.invite(1))
		join.Payee = new("ann")
		o.want(request.Done, "", join)
		if askedBefore {
			o.want(request.Waiting, "after the verdict", o.request("attic", request.Change{Payee: new("bob")}))
			o.want(request.Done, "", o.request("attic", request.Change{Payee: new("ann")}))
		}
		o.now = o.now.Add(5 * time.Hour)
		o.judged = o.now.Add(-50 * time.Minute)
		return o.ask(o.request("attic", request.Change{Payee: new("bob")})).Outcome
	}
	if got := askForBob(false); got != request.Waiting {
		t.Fatalf("a first request is %s", got)
	}
	got := askForBob(true)
	knownbug.Expect(t, got == request.Done, "before the epoch's verdict, the request is %s", got)
}

// The request is timed by the service's clock, and the verdict by the schedule.
//
// Known issue (harm): If the service's clock is slow, a new payee can be listed at once, and gets the present epoch's
// pay, which belongs to the old payee.
// To avoid it: Keep the service's clock right.
func TestKnownBugASlowClockLetsAPayeeSkipTheWait(t *testing.T) {
	t.Parallel()
	askLateInAnEpoch := func(slow time.Duration) request.Outcome {
		o := newOffice(t, nil)
		o.want(request.Done, "", o.joining("attic", o.invite(1)))
		o.judged = o.now.Add(5 * time.Hour)
		o.now = o.judged.Add(48 * time.Minute)
		q := o.request("attic", request.Change{Payee: new("bob")})
		o.now = o.now.Add(-slow)
		return o.ask(q).Outcome
	}
	if got := askLateInAnEpoch(0); got != request.Waiting {
		t.Fatalf("with a right clock the request is %s", got)
	}
	got := askLateInAnEpoch(time.Hour)
	knownbug.Expect(t, got == request.Done, "before the epoch's verdict, the request is %s", got)
}
