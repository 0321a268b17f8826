package trial

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// journal/limits/trials.md says why these stay.

// Known issue (harm): Auditors know a home by its host name. Two names for one line, or two daemons in one home that only
// relays reach, each get a whole cap on trials, and together can crowd out challenges.
// To avoid it: Have the archive give each a share of the line, with `archive edit-provider --trial-rate`.
func TestKnownBugTwoNamesForOneLineEachGetAWholeCap(t *testing.T) {
	r := newRig(1, 300, 2)
	r.terms.Providers = []Provider{At(&catalog.Provider{URL: "http://a.example"}), At(&catalog.Provider{URL: "http://b.example"})}
	r.Follow(r.terms)
	r.LearnBulletin([]bulletin.Entry{{Provider: 0, Reason: bulletin.Flaky}, {Provider: 1, Reason: bulletin.Flaky}})
	r.run(time.Minute)
	drawn := len(r.reads) * r.auditors * DaemonBytes / 60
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
