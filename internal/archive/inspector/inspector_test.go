package inspector

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestABorrowerIsWarnedAndConvictedAcrossARestartAndAPardonHolds(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		w.borrow(3)
		time.Sleep(59 * time.Minute)
		if got, warning := w.sanctions(), w.daemons[3].InspectionWarning(); len(got) > 0 || warning == nil || warning.Failing != mesh.Keeping {
			t.Fatalf("before the verdict it has the warning %v, and the catalog %v", warning, got)
		}
		w.stop()
		w.start()
		time.Sleep(3 * time.Minute)
		got := w.sanctions()
		if len(got) != 1 || got[3].Conviction.Failed != mesh.Keeping || got[3].Conviction.LastPassed != 0 {
			t.Fatalf("after the verdict the catalog has %v", got)
		}
		if tests := w.grounds(3); len(tests) < 11 || tests[0].Kind != "pause" || tests[0].Outcome != "borrowed" || !tests[0].Failed {
			t.Errorf("the catalog gives the grounds %+v", tests)
		}
		w.daemons[3].front.Store(nil)
		must(w.impose(Penalty{Provider: 3, From: got[3]}))
		time.Sleep(20 * time.Minute)
		if got := w.sanctions(); len(got) > 0 || len(w.grounds(3)) > 0 {
			t.Errorf("after the pardon the catalog has %v", got)
		}
	})
}

func TestARefuserIsStoppedUntilItServesAgain(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		w.refuse(5)
		time.Sleep(40 * time.Minute)
		if got := w.sanctions(); len(got) != 1 || got[5] != (Sanction{CutPercent: 100}) {
			t.Fatalf("while it refuses the catalog has %v", got)
		}
		w.daemons[5].front.Store(nil)
		time.Sleep(75 * time.Minute)
		if got := w.sanctions(); len(got) > 0 {
			t.Errorf("once it serves the catalog has %v", got)
		}
	})
}

func TestAReadersReportStartsOneTestAndAFloodOfThemFewAndNoPenalty(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		w.reported.Store(&[]mesh.ProviderID{2, 1 << 31})
		if time.Sleep(3 * time.Minute); w.tests.Load() != 1 {
			t.Fatalf("one report has started %d tests", w.tests.Load())
		}
		if time.Sleep(20 * time.Minute); w.tests.Load() != 1 {
			t.Fatalf("one report that is repeated has started %d tests", w.tests.Load())
		}
		w.reported.Store(&[]mesh.ProviderID{0, 1, 2, 3, 4, 5, 6, 7})
		if time.Sleep(3 * rule.DefaultGap); w.tests.Load() < 3 || w.tests.Load() > 5 || len(w.sanctions()) > 0 {
			t.Errorf("after three gaps of a flood there were %d tests, and the catalog has %v", w.tests.Load(), w.sanctions())
		}
	})
}

func TestAStatedLimitLowersPayAndConvictsNobody(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		for p, limits := range map[mesh.ProviderID]string{1: `{"monthly_downloads":1000}`, 2: `{"monthly_downloads":30000000000}`} {
			w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == inspection.LimitsPath {
					_, _ = rw.Write([]byte(limits))
				}
				return r.URL.Path == inspection.LimitsPath
			})
		}
		time.Sleep(10 * time.Minute)
		if got := w.sanctions(); len(got) != 2 || got[1] != (Sanction{CutPercent: 100, MonthlyBytes: 1000}) || got[2] != (Sanction{CutPercent: 25, MonthlyBytes: 30e9}) {
			t.Errorf("the catalog has %v", got)
		}
	})
}

func TestTheServicesOwnTroubleIsHeldAgainstNobody(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fails   func(to mesh.ProviderID) bool
		stopped int
	}{
		"cut off":                   {func(mesh.ProviderID) bool { return true }, 0},
		"four connections in five":  {func(mesh.ProviderID) bool { return rand.IntN(5) > 0 }, 0},
		"half of the providers":     {func(to mesh.ProviderID) bool { return to%2 == 0 }, 0},
		"one provider shuts it out": {func(to mesh.ProviderID) bool { return to == 6 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inTown(t, func(w *town) {
				w.fails.Store(new(func(from string, to mesh.ProviderID) bool { return from == service && c.fails(to) }))
				time.Sleep(65 * time.Minute)
				got := w.sanctions()
				if len(got) != c.stopped || c.stopped > 0 && got[6] != (Sanction{CutPercent: 100}) {
					t.Errorf("the catalog has %v", got)
				}
			})
		})
	}
}

func TestTheServicesOwnDownloadsCountForNothingIfFewOfThemWork(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		for p := range mesh.ProviderID(townDaemons - 1) {
			w.refuseService(p)
		}
		time.Sleep(2 * time.Hour)
		if got := w.sanctions(); len(got) > 0 {
			t.Errorf("the catalog has %v", got)
		}
	})
}

func TestAProxyThatSpoilsOneTestForEverybodyIsHeldAgainstNobody(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*town, mesh.ProviderID){
		"downloads": (*town).refuse,
		"reads in a pause": func(w *town, p mesh.ProviderID) {
			w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
				ordered := r.Header.Get(inspection.OrderHeader) != ""
				if ordered {
					http.Error(rw, "blocked", http.StatusForbidden)
				}
				return ordered
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inTown(t, func(w *town) {
				for p := range mesh.ProviderID(townDaemons) {
					spoil(w, p)
				}
				time.Sleep(65 * time.Minute)
				if got := w.sanctions(); len(got) > 0 {
					t.Errorf("the catalog has %v", got)
				}
			})
		})
	}
}

// The service tests only what its newest catalog lists. If it is cut off from the auditors just before a
// verdict adopts a takedown, it goes on for a slot, and daemons refuse copies that it still takes for owed.
func TestATakedownThatTheServiceLearnsOfASlotLateLeadsToNoPenalty(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		time.Sleep(5 * time.Minute)
		var refusals atomic.Int64
		for p := range mesh.ProviderID(3) {
			w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
				id, isRead := strings.CutPrefix(r.URL.Path, content.SlicePrefix)
				withdrawn := isRead && id < "c" // three-quarters of all items
				if withdrawn {
					refusals.Add(1)
					rw.WriteHeader(http.StatusUnavailableForLegalReasons)
				}
				return withdrawn
			})
		}
		time.Sleep(w.schedule.SlotLength())
		for _, d := range w.daemons {
			d.front.Store(nil) // in place of the newer catalog, after which it asks for none of those
		}
		for range 56 {
			if time.Sleep(time.Minute); len(w.sanctions()) > 0 {
				t.Fatalf("after %d refusals the catalog has %v", refusals.Load(), w.sanctions())
			}
		}
	})
}
