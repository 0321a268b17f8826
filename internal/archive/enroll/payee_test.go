package enroll

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

func TestAPayeeThatWasTakenBackWaitsAgain(t *testing.T) {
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
	if got := askForBob(true); got != request.Waiting {
		t.Errorf("before the epoch's verdict, the request is %s", got)
	}
}

func TestAPayeeWaitsForAVerdictThoughTheClockIsSlow(t *testing.T) {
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
	if got := askLateInAnEpoch(time.Hour); got != request.Waiting {
		t.Errorf("before the epoch's verdict, the request is %s", got)
	}
}

func TestASlowClockAndALateVerdictDoNotShortenAPayeesWait(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	o.want(request.Done, "", o.joining("attic", o.invite(1)))
	o.judged = o.now.Add(5 * time.Hour)
	o.now = o.judged.Add(70 * time.Minute)
	q := o.request("attic", request.Change{Payee: new("bob")})
	o.now = o.now.Add(-20 * time.Minute)
	o.Skew.Store(int64(20 * time.Minute)) // the service asks the auditors before each batch
	o.want(request.Waiting, "after the verdict", q)
	o.judged = o.judged.Add(time.Hour)
	got := o.ask(q).Outcome
	if got == request.Done {
		t.Errorf("before the epoch's verdict, the request is %s", got)
	}
	o.judged = o.judged.Add(time.Hour)
	o.want(request.Done, "", q)
}
