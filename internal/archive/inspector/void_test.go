package inspector

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// Daemons answer so when the service's clock is wrong.
func TestPausesThatHoldersRefuseMakeNoPaySafeAndAreReported(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		for p := range mesh.ProviderID(townDaemons) {
			w.behave(p, func(rw http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost {
					http.Error(rw, "check both clocks", http.StatusForbidden)
				}
				return r.Method == http.MethodPost
			})
		}
		time.Sleep(115 * time.Minute)
		if w.stop(); !w.inspector.Summary().Troubled {
			t.Error("the service reports no trouble")
		}
		for p, e := range must(ReadNotes(w.archive)).Providers {
			if tally := e.Counted()[rule.HasCopies]; e.Latest[rule.Pause].Outcome != inspection.Void || tally.Cleared || tally.LastPassed > 0 {
				t.Errorf("provider %d has %+v after %+v", p, tally, e.Latest[rule.Pause])
			}
		}
	})
}

func TestADaemonWithANewKeyIsPausedOnlyOnceAuditorsGoByThatKey(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		w.stop()
		old, _ := w.look()
		w.change(func(a *archive.Archive) error {
			return a.Update(archive.Record{Role: archive.RoleProvider, Name: "p2", URL: old.Providers()[2].URL, Keys: meshtest.Key("new").Public()})
		})
		const adopted = 6 // and so in force from epoch 8, whose tests go by verdict 7
		for epoch := mesh.Epoch(adopted - 1); epoch < adopted+3; epoch++ {
			v, h := w.look()
			h.Epoch, h.Providers[2] = epoch, verdict.ProviderRow{Standing: verdict.Passing, Key: v.Providers()[2].Key}
			if epoch < adopted {
				h.Providers[2].Key = old.Providers()[2].Key
			}
			in := w.inspector
			in.follow(&view{Version: v, health: h})
			if paused := in.view.mayPause(2, in.notes.Providers); paused && epoch <= adopted || !paused && epoch == adopted+2 || !in.view.mayPause(1, in.notes.Providers) {
				t.Errorf("after verdict %d it may be paused: %v", epoch, paused)
			}
		}
	})
}

func TestACopyIsTestedInTheEpochThatPaysForItAgain(t *testing.T) {
	const stated = 10
	for _, version := range []uint64{7, rules.Newest} {
		copies := rules.Of(version).Copies
		for epoch := mesh.Epoch(stated); verdict.Skips(copies, stated, epoch); epoch++ {
			skipped, voted := verdict.PlacementRow{Unavailable: true, Since: stated}, verdict.PlacementRow{Unavailable: true, Since: stated, Confirmers: 3}
			voted.Provider = 1
			findings := []verdict.PlacementRow{skipped, voted}
			v := &view{health: health.NewHealth(epoch, nil, findings, nil)}
			v.health.SetAbsences(verdict.Absences{{Stated: stated}, {Provider: 1, Stated: stated}}, findings, copies)
			if paidNext := !verdict.Skips(copies, stated, epoch+1); v.owes(mesh.ItemID{}, catalog.Holder{}) != paidNext || v.owes(mesh.ItemID{}, catalog.Holder{Provider: 1}) {
				t.Errorf("under rules %d, after verdict %d: %+v", version, epoch, v.health)
			}
		}
	}
}

func TestThreeOtherDaemonsAreEnoughWitnessesForAStoppedOne(t *testing.T) {
	v := &view{witnesses: []mesh.ProviderID{1, 2, 3}}
	if v.lacksWitnesses(0) || !v.lacksWitnesses(1) {
		t.Errorf("the stopped one lacks witnesses: %v, and one of the three: %v", v.lacksWitnesses(0), v.lacksWitnesses(1))
	}
}
