package client_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bug-retired-keys.md.
//
// Known issue (delay): The keys of a quorum of retired auditors can sign a handover of their own. A new client that
// is shown it stops with `ErrTwoHistories`, although it also reaches the true mesh.
// To avoid it: Destroy keys that are replaced, or give the client only true servers.
func TestKnownBugRetiredKeysCanStopANewClient(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	forged.Close(failing(0))
	w.pass(2)
	w.reseat()
	for range 6 {
		forged.Close(failing(0))
	}
	_, err := w.open(client.Options{OnlyServers: true}, newHost(t, forged.Handler()), w.auditors[0]).Latest(t.Context())
	knownbug.Expect(t, errors.Is(err, client.ErrTwoHistories), "the error is: %v", err)
}
