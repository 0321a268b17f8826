package rerun

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

func disputeBy(client byte, n int) job.Record {
	rec := *numbered(n)
	rec.Client[0] = client
	return rec
}

// work does up to so many runs, each with the outcome that run gives, and returns their records. Fetches succeed at once.
func (l *lone) work(disputes *Disputes, runs int, run func(*job.Record) Outcome) (ran []job.Record) {
	for now := time.Unix(0, 0); len(ran) < runs && now.Before(time.Unix(3000, 0)); now = now.Add(time.Second / 4) {
		l.TakeDisputes(disputes)
		switch task := l.Next(now); {
		case task == nil:
		case task.Fetch != nil:
			l.Finish(task, Outcome{})
		default:
			ran = append(ran, *task.Record)
			l.Finish(task, run(task.Record))
		}
	}
	return ran
}

func wrongIfDisputed(rec *job.Record) Outcome { return Outcome{Digest: job.Digest{rec.Client[0]}} }

func TestADisputedJobRunsBeforeAFullQueueOfSamples(t *testing.T) {
	l, disputes := newLone(), new(Disputes)
	sample := func(from int) {
		for n := range maxSamples {
			l.Sample(numbered(from+n), false)
		}
	}
	sample(10)
	if err := disputes.Add(disputeBy(1, 1)); err != nil {
		t.Fatal(err)
	}
	l.TakeDisputes(disputes)
	sample(2000)
	if ran := l.work(disputes, 1, wrongIfDisputed); ran[0].Provider != 1 || !slices.Equal(l.accused, []batch.ClaimKind{batch.WrongJob}) {
		t.Errorf("the first run is of provider %d, and the claims are %v", ran[0].Provider, l.accused)
	}
}

func TestALyingClientWastesFewRunsAndAccusesNobody(t *testing.T) {
	for name, outcome := range map[string]Outcome{"right": {}, "endless": {Err: ErrEndless}, "unsigned": {Err: ErrUnsigned}} {
		l, disputes, taken := newLone(), new(Disputes), 0
		for n := range 1000 {
			if disputes.Add(disputeBy(1, n)) == nil {
				taken++
			}
		}
		ran := l.work(disputes, 1000, func(*job.Record) Outcome { return outcome })
		if taken != disputesPerEpoch || len(ran) > maxUnfounded+openPerClient-1 || len(l.accused) > 0 {
			t.Errorf("%s results: %d disputes were taken and %d run, and the claims are %v", name, taken, len(ran), l.accused)
		}
		if err, other := disputes.Add(disputeBy(1, 2000)), disputes.Add(disputeBy(2, 2000)); !errors.Is(err, ErrUnfounded) || other != nil {
			t.Errorf("%s results: its next dispute gets %v, and another client's %v", name, err, other)
		}
		next := l.slot
		next.Epoch++
		l.BeginSlot(next)
		l.TakeDisputes(disputes)
		if err := disputes.Add(disputeBy(1, 2000)); err != nil {
			t.Errorf("%s results: in the next epoch it gets %v", name, err)
		}
	}
}

func TestEachCheatOfAnHonestClientIsRunAndOnlyUntilItIsCaught(t *testing.T) {
	l, disputes := newLone(), new(Disputes)
	for again := range 3 {
		for n := range 20 {
			rec := disputeBy(1, n)
			rec.Nonce[0] = byte(again)
			if err := errors.Join(disputes.Add(rec), disputes.Add(rec)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if ran := l.work(disputes, 1000, wrongIfDisputed); len(ran) != 20 || len(l.accused) != 20 {
		t.Errorf("20 cheats took %d runs, and gave %d claims", len(ran), len(l.accused))
	}
}

func TestADisputeDoesNotEndTheAuditorsOwnSample(t *testing.T) {
	l, disputes, rec := newLone(), new(Disputes), disputeBy(1, 1)
	if err := disputes.Add(rec); err != nil {
		t.Fatal(err)
	}
	l.TakeDisputes(disputes)
	l.Sample(&rec, false)
	l.work(disputes, 1000, func(*job.Record) Outcome { return Outcome{Err: ErrEndless} })
	if !slices.Contains(l.accused, batch.Unserved) {
		t.Errorf("a sampled job that never ends gives the claims %v", l.accused)
	}
}
