package client_test

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// readEverything checks that a client sees epoch 2, in which provider 1 failed.
func readEverything(t *testing.T, w *world, open func() *client.Client) error {
	for _, read := range []func(*client.Verdict) (*client.Provider, error){
		func(v *client.Verdict) (*client.Provider, error) { return v.Provider(t.Context(), 1) },
		func(v *client.Verdict) (*client.Provider, error) {
			table, err := v.Table(t.Context())
			if err != nil {
				return nil, err
			}
			return &table.Providers[1], nil
		},
	} {
		v, err := open().Latest(t.Context())
		if err != nil {
			return err
		}
		if v.Root != w.Last.Root() {
			return fmt.Errorf("an old verdict, of epoch %d", v.Epoch)
		}
		p, err := read(v)
		if err != nil {
			return err
		}
		if p.ID != 1 || !p.Standing.Failed() {
			t.Fatalf("the client believed %+v", p)
		}
	}
	return nil
}

// Each bad server is tried alone, where the client must name the fault, and
// then in front of honest ones, where it must get the truth.
func TestAClientGetsPastServersThatAreDeadStaleOrLying(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	head := w.Close(failing(1))
	roster := w.Genesis.Charter.Roster
	failed := must(verdict.FindProvider(w.Last, 1))
	passed := *failed
	passed.Standing = verdict.Passing
	rewriting := func(file string, edit func(r *http.Request, honest []byte) []byte) *host {
		return w.editing(func(r *http.Request, honest []byte) []byte {
			if path.Base(r.URL.Path) == file {
				return edit(r, honest)
			}
			return honest
		})
	}
	alter := func(_ *http.Request, honest []byte) []byte {
		return bytes.Replace(honest, failed.Encode(), passed.Encode(), 1)
	}
	instead := func(path string) func(*http.Request, []byte) []byte {
		return func(*http.Request, []byte) []byte { _, body := w.honest(path); return body }
	}
	forged := head.Header
	forged.Unallocated++
	padded := publishtest.Certify(forged, roster, 2)
	padded.Certificate.Signers = head.Certificate.Signers
	dead := newHost(t, silent)
	dead.stop()

	for _, c := range []struct {
		name   string
		server *host
		fault  string
	}{
		{"dead", dead, dead.URL},
		{"stale", w.offering(must(w.Published.Head(1))), "an old verdict"},
		{"junk", w.editing(func(*http.Request, []byte) []byte { return []byte("<html>") }), "malformed"},
		{"endless", w.editing(func(*http.Request, []byte) []byte { return make([]byte, 1<<20) }), "over the limit"},
		{"one signature short", w.offering(publishtest.Certify(forged, roster, 2)), "2 of 4 auditors signed, and a quorum is 3"},
		{"one signature short, and hiding it", w.offering(padded), "the signature does not verify"},
		{"two epochs mixed in the head", w.offering(&verdict.Head{Header: head.Header, Certificate: must(w.Published.Head(1)).Certificate}), "for another verdict"},
		{"an altered row", rewriting("proof", alter), "do not match the Merkle root"},
		{"an altered table", rewriting("table", alter), "do not match the Merkle root"},
		{"false absence", rewriting("proof", instead(layout.Proof(2)+"?provider=9")), "does not settle the question"},
		{"two epochs mixed in a row", rewriting("proof", instead(layout.Proof(1)+"?provider=1")), "do not match the Merkle root"},
		{"two epochs mixed in the table", rewriting("table", instead(layout.Table(1))), "not the one that the certificate signs"},
	} {
		t.Run(c.name, func(t *testing.T) {
			err := readEverything(t, w, func() *client.Client { return w.open(client.Options{OnlyServers: true}, c.server) })
			if !strings.Contains(fmt.Sprint(err), c.fault) {
				t.Errorf("alone: got %v, want %q", err, c.fault)
			}
			if err := readEverything(t, w, func() *client.Client { return w.open(client.Options{}, c.server) }); err != nil {
				t.Errorf("with honest servers behind it: %v", err)
			}
		})
	}
	t.Run("silent", func(t *testing.T) {
		mute := newHost(t, silent)
		if err := readEverything(t, w, func() *client.Client { return w.open(client.Options{}, mute) }); err != nil || mute.requests.Load() == 0 {
			t.Errorf("after %d requests to it: %v", mute.requests.Load(), err)
		}
	})
}

func TestAServerThatLiedIsAskedLast(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	liar := w.editing(func(*http.Request, []byte) []byte { return nil })
	c := w.open(client.Options{}, liar)
	for range 5 {
		must(must(c.Latest(t.Context())).Provider(t.Context(), 0))
	}
	if n := liar.requests.Load(); n != 1 {
		t.Errorf("it was asked %d times", n)
	}
}
