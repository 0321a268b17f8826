package inspector

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var guilty = Sanction{Conviction: rule.Conviction{Failed: mesh.Keeping, LastPassed: 3}}

func TestTheArchiveSignsNoMoreConvictionsThanAuditorsWouldTake(t *testing.T) {
	f := archivetest.NewFixture(t, 6)
	archivetest.FoundMesh(t, f.Archive)
	impose := func(verdicts Verdicts, from, to Sanction, providers ...mesh.ProviderID) (int, error) {
		var penalties []Penalty
		for _, p := range providers {
			penalties = append(penalties, Penalty{Provider: p, From: from, To: to})
		}
		signed, err := Impose(f.Archive, verdicts, penalties)
		return len(signed), err
	}
	if n, err := impose(Verdicts{}, Sanction{}, guilty, 0, 1, 2, 3); n != 3 || !errors.Is(err, ErrOverLimit) {
		t.Fatalf("%d of 4 are signed: %v", n, err)
	}
	if n, err := impose(Verdicts{}, guilty, Sanction{}, 0, 3); n != 1 || err != nil {
		t.Fatalf("%d pardons are signed, where one provider is convicted: %v", n, err)
	}
	if n, _ := impose(Verdicts{}, Sanction{}, guilty, 3); n != 0 {
		t.Error("a pardon gives the day's allowance back")
	}
	if n, err := impose(Verdicts{}, Sanction{}, Sanction{CutPercent: 100}, 3, 4); n != 2 || err != nil {
		t.Errorf("%d stops are signed: %v", n, err)
	}
	unknown := Verdicts{Latest: 1 << 20, Adopted: func(mesh.Epoch) (uint64, error) { return 0, errors.New("no answer") }}
	if n, err := impose(unknown, Sanction{}, guilty, 5); n != 0 || err == nil {
		t.Errorf("%d are signed without yesterday's verdict: %v", n, err)
	}
	tomorrow := Verdicts{Latest: 1 << 20, Adopted: func(mesh.Epoch) (uint64, error) { return f.Version.Ref().Seq, nil }}
	if n, err := impose(tomorrow, Sanction{}, guilty, 5); n != 1 || err != nil || SanctionOf(&f.Version.Providers()[5]) != guilty {
		t.Errorf("%d are signed a day later: %v", n, err)
	}
}

func TestAConvictionOverTheDailyLimitIsAStopMeanwhileAndAPardonEndsBoth(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		conviction := Sanction{Conviction: rule.Conviction{Failed: mesh.Keeping}}
		must(w.impose(Penalty{Provider: 0, To: conviction}, Penalty{Provider: 1, To: conviction}, Penalty{Provider: 7, To: conviction}))
		w.borrow(4)
		time.Sleep(63 * time.Minute)
		stop := w.sanctions()[4]
		if stop != (Sanction{CutPercent: 100}) || len(w.grounds(4)) == 0 {
			t.Fatalf("the catalog has %v", w.sanctions())
		}
		w.daemons[4].front.Store(nil)
		must(w.impose(Penalty{Provider: 4, From: stop}))
		if time.Sleep(10 * time.Minute); len(w.sanctions()) != 3 {
			t.Errorf("after the pardon the catalog has %v", w.sanctions())
		}
	})
}

func TestStatedLimitsThatUseUpTheDaysPenaltiesKeepNobodyPaidOrUnlisted(t *testing.T) {
	tiny, quarter, usedUp := cutFor(inspection.Limits{MonthlyDownloads: 1e9}), cutFor(inspection.Limits{MonthlyDownloads: 30e9}), Sanction{CutPercent: 100, MonthlyBytes: 30e9}
	for name, c := range map[string]struct {
		left    int
		penalty Penalty
		want    Sanction
	}{
		"another limit waits":                        {7, Penalty{To: quarter}, Sanction{}},
		"a stop for a limit that is used up":         {7, Penalty{From: quarter, To: usedUp, Stopped: true}, usedUp},
		"a provider that raises its limit is listed": {0, Penalty{From: tiny, To: quarter}, Sanction{}},
		"a conviction does not wait for its cut":     {0, Penalty{To: quarter.With(guilty.Conviction)}, guilty},
	} {
		left := Allowance{convictions: 3, limits: c.left, reserved: 7}
		if got := left.Grant(c.penalty); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAStatedLimitOutlastsAConvictionAndItsPardon(t *testing.T) {
	for _, monthly := range []uint64{1e9, 30e9} {
		e := Entry{Limits: &inspection.Limits{MonthlyDownloads: monthly}}
		stated := e.Due()
		e.Listed, e.Conviction = stated, &guilty.Conviction
		if due := e.Due(); !due.Convicts() || due.Stated() != stated || stated.CutPercent == 0 {
			t.Errorf("with the cut %+v, a conviction is %+v, and its pardon %+v", stated, due, due.Stated())
		}
	}
	if stop := (Sanction{CutPercent: 100, MonthlyBytes: 30e9}); stop.Stated() != (Sanction{}) {
		t.Errorf("the pardon of a stop leaves %+v", stop.Stated())
	}
}
