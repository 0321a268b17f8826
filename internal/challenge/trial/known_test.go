package trial

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// After suspend.Warmup, a restarted auditor's silence about a provider counts as its word that the provider is sound.
//
// Known issue (harm): After a rolling restart of the auditors, fresh bulletins leave out providers that are still flaky,
// for up to half a minute.
func TestKnownBugARestartedAuditorFindsAFlakyProviderTooLate(t *testing.T) {
	r, reads := newRig(1, 4, 1), 0
	r.reply = func(mesh.ProviderID) (mesh.Outcome, time.Duration) {
		if reads++; reads%5 == 0 {
			return mesh.NoAnswer, tick
		}
		return mesh.Pass, tick
	}
	r.list(bulletin.Flaky)
	took := r.until(t, bulletin.Flaky)
	knownbug.Expect(t, took > suspend.Warmup, "it takes %v, and is given %v", took, suspend.Warmup)
}
