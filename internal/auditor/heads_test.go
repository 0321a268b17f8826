package auditor

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An honest auditor passes on a retired quorum's forgery until it has fetched their handover, and then the true certificate.
func TestAServersHighestCertificateDoesNotHideItsNextOne(t *testing.T) {
	in, highest := newHeadInbox(), &verdict.Certificate{Epoch: 1000}
	in.offer("server", highest)
	in.takeUnread()
	for _, e := range []mesh.Epoch{900, 4, 5} {
		c := &verdict.Certificate{Epoch: e}
		in.offer("server", c)
		if _, offered := in.takeUnread(); !slices.Contains(offered, c) {
			t.Errorf("the certificate of epoch %d was dropped unchecked", e)
		}
	}
	in.offerAgain(3)
	if _, offered := in.takeUnread(); len(offered) > 2 || !slices.Contains(offered, highest) {
		t.Errorf("it kept %d certificates; want the highest, and at most one more", len(offered))
	}
}
