package trial

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// journal/limits/trials.md says why these stay.

// Known issue (harm): Two providers on one line that the archive lists from their records each get a whole cap on trials, if they have different addresses or only relays reach them.
// Together they can crowd out challenges. Those that join by invitation share one cap.
// To avoid it: Invite them, or give each a share of the line with `archive edit-provider --trial-rate`.
func TestKnownBugTwoAddressesOfOneLineEachGetAWholeCap(t *testing.T) {
	drawn := drawnFromTwoNames(0, "192.0.2.1", "192.0.2.2")
	knownbug.Expect(t, drawn > HomeBytesPerSecond, "all auditors draw %d bytes a second", drawn)
}

// Limit (delay): If hundreds of providers behind one host name fail together, some stay listed for up to 11 minutes.
// To avoid it: Give each a host name of its own.
func TestLimitProvidersBehindOneHostNameAreFoundDownSlowly(t *testing.T) {
	r := newRig(1, 300, 200)
	for id := range r.terms.Providers {
		r.terms.Providers[id].Home = 0
	}
	r.Follow(r.terms)
	r.reply = func(mesh.ProviderID) (mesh.Outcome, time.Duration) { return mesh.NoAnswer, answer }
	for p := range mesh.ProviderID(200) {
		for from := range r.auditors {
			r.alarm(from, p, bulletin.Down)
		}
	}
	r.run(time.Minute)
	knownbug.Expect(t, r.Stats().Down < 200, "after a minute %d of 200 are found", r.Stats().Down)
}

// Limit (delay): Once false alarms have used up the honest auditors' rations, a dead provider stays listed for about three minutes.
func TestLimitASpentRationDefersATrueAlarm(t *testing.T) {
	r := newRig(1, 10, 1000)
	for p := range mesh.ProviderID(999) {
		r.alarm(1, 1+p, bulletin.Down)
	}
	r.run(10 * time.Second)
	r.reply = silent
	r.alarm(1, 0, bulletin.Down)
	r.run(time.Minute)
	knownbug.Expect(t, !r.said[0].Listed(), "a minute after a true alarm, the finding is %v", r.said[0])
}
