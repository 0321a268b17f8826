package inspected_test

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestADaemonKeepsOnlyTheArchivesWarningAndOnlyForItsTime(t *testing.T) {
	withWorld(t, func(w *world) {
		h, sent := w.host(), inspection.Warning{Failing: mesh.Serving, Percent: 60}
		stranger := *w.tester
		stranger.Secret = meshtest.Key("stranger")
		if err := stranger.Warn(w.t.Context(), h.at, sent, time.Minute); err == nil || h.InspectionWarning() != nil {
			t.Errorf("a stranger's warning: %v", err)
		}
		if err := w.tester.Warn(w.t.Context(), h.at, sent, time.Minute); err != nil || h.InspectionWarning() == nil || *h.InspectionWarning() != sent {
			t.Errorf("the archive's warning gives %v: %v", h.InspectionWarning(), err)
		}
		if time.Sleep(time.Minute); h.InspectionWarning() != nil {
			t.Error("it outlasts its time")
		}
	})
}
