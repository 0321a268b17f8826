package exam

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bug-admissions-crowded-out.md.
//
// Known issue (harm): Several providers that own up to many copies together can fill the auditors' room for
// admissions. Another is then refused for that epoch, and can fail for the copies that it tried to own up to.
func TestKnownBugSeveralProvidersCanUseUpTheRoomForAdmissions(t *testing.T) {
	const auditors = 31
	var tips Tips
	admit := func(p mesh.ProviderID, nth byte) error {
		a := batch.Admission{Provider: p, Epoch: 1, Items: []mesh.ItemID{{nth}}}
		a.Signature[0], a.Signature[1] = byte(p), nth
		return tips.Admit(a, auditors)
	}
	for p := range mesh.ProviderID(10) {
		for nth := range byte(200) {
			if err := admit(1+p, nth); err != nil && p == 0 && nth == 0 {
				t.Fatal(err)
			}
		}
	}
	err := admit(0, 0)
	knownbug.Expect(t, err != nil, "after ten providers, another's admission of one copy gives: %v", err)
}
