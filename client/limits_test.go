package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// This is a limit: see docs/guarantees.md. The client would get the same bytes if the roster had never been replaced.
func TestTheKeysOfARetiredQuorumCanMisleadANewClient(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	for range 6 {
		forged.Close(failing(0))
	}
	w.pass(1)
	w.reseat()
	v := must(w.open(client.Options{}, newHost(t, forged.Handler())).Latest(t.Context()))
	if v.Epoch <= w.Last.Epoch || !must(v.Provider(t.Context(), 0)).Standing.Failed() {
		t.Fatal("the client was not misled, so docs/guarantees.md is out of date")
	}
}
