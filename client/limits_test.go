package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// This is a limit: see journal/limits/retired-keys.md. The client would get the same bytes if the roster had never been replaced.
//
// Limit (keys): The keys of a quorum of retired auditors can mislead a client that is new or was long idle, and is shown no other history.
// To avoid it: Destroy keys that are replaced.
func TestLimitTheKeysOfARetiredQuorumCanMisleadANewClient(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	for range 6 {
		forged.Close(failing(0))
	}
	w.pass(1)
	w.reseat()
	v := must(w.open(client.Options{}, newHost(t, forged.Handler())).Latest(t.Context()))
	if v.Epoch <= w.Last.Epoch || !must(v.Provider(t.Context(), 0)).Standing.Failed() {
		t.Fatal("the client was not misled, so docs/concepts/guarantees.md is out of date")
	}
	t.Skip("the client takes the forged verdict")
}
