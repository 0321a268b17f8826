package archive_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

func TestARecordNeedsAddressesThatOthersCanDial(t *testing.T) {
	t.Parallel()
	for peer, reason := range map[string]string{":7400": "names no machine", "0.0.0.0:7400": "names no machine", "north:port": "number from 1"} {
		r := archivetest.AuditorRecord(1)
		r.Peer = peer
		wantError(t, r.Check(), reason)
	}
	r := archivetest.AuditorRecord(1)
	r.URL = "http://[::]:7401"
	wantError(t, r.Check(), "names no machine")
}
