package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestRetiredAuditorsDoNotMisleadAClientThatFollowedTheHandover(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	for range 6 {
		forged.Close(failing(0))
	}
	w.pass(1)
	w.reseat()
	w.pass(2)
	o := client.Options{StateDir: t.TempDir()}
	known := must(w.open(o, w.auditors[0]).Latest(t.Context()))
	if v := must(w.open(o, newHost(t, forged.Handler())).At(t.Context(), known.Epoch-1)); must(v.Provider(t.Context(), 0)).Standing.Failed() {
		t.Errorf("it takes their verdict %d", v.Epoch)
	}
}

// This test is expected to fail, and is skipped when it does. See journal/bug-two-worlds.md.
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

// This client holds a true verdict, whose chain of roots fixes every earlier one. So it could tell.
func TestKnownBugTheKeysOfARetiredQuorumRewriteTheirOwnEpochs(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	forged.Close(failing(0))
	w.pass(1)
	w.reseat()
	o := client.Options{StateDir: t.TempDir()}
	must(w.open(o, w.auditors[0]).Latest(t.Context()))
	o.OnlyServers = true
	v, err := w.open(o, newHost(t, forged.Handler())).At(t.Context(), 1)
	if err != nil || !must(v.Provider(t.Context(), 0)).Standing.Failed() {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the client takes a second root for an epoch before the handover that it followed")
}

// This client is shown the handover too, so it could tell that the old roster has signed both.
func TestKnownBugTheKeysOfARetiredQuorumMisleadANewClientThatReachesTheMesh(t *testing.T) {
	w := newWorld(t)
	forged := publishtest.New(t, w.Mesh.Mesh)
	for range 6 {
		forged.Close(failing(0))
	}
	w.pass(1)
	w.reseat()
	w.skew.Store(int64(w.Genesis.Schedule.Cutoff(6).Sub(w.Genesis.Schedule.Cutoff(w.Last.Epoch)))) // the mesh is late
	v, err := w.open(client.Options{}, w.auditors[0], newHost(t, forged.Handler())).Latest(t.Context())
	if err != nil || v.Epoch <= w.Last.Epoch {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the client prefers the retired auditors' later verdict to the handover")
}
