package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// This test is expected to fail, and is skipped when it does. See journal/bug-two-worlds.md.
//
// Known issue (harm): The retired keys of a quorum of an old roster can mislead a client that has not followed the
// mesh since, and is shown no other history.
// To avoid it: Destroy keys that are replaced.
func TestKnownBugTheKeysOfARetiredQuorumMisleadANewClient(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	for range 6 {
		forged.Close(failing(0))
	}
	w.pass(1)
	w.reseat()
	v := must(w.open(client.Options{}, newHost(t, forged.Handler())).Latest(t.Context()))
	if v.Epoch <= w.Last.Epoch || !must(v.Provider(t.Context(), 0)).Standing.Failed() {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the client takes a verdict that only retired auditors signed")
}
