package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAMirrorNeverGoesBackToAnOlderBulletin(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(1)
	older, newer := w.post(client.Down), w.post(client.Down, 0)
	mirror := func(b *bulletin.Bulletin) bulletin.Serial {
		must(w.open(client.Options{OnlyServers: true}, newHost(t, w.replaying(b))).Mirror(t.Context(), dir, client.MirrorOptions{}))
		return must(bulletin.Decode(must(os.ReadFile(filepath.Join(dir, layout.Bulletin))))).Head.Serial
	}
	first, then := mirror(newer), mirror(older)
	if then.Compare(first) < 0 {
		t.Errorf("the mirror had bulletin %v, and then %v", first, then)
	}
}

func TestABulletinThatOnlyALiarHasLeavesNoClientWithout(t *testing.T) {
	for name, listed := range map[string][]client.ProviderID{"short": {0}, "long": manyAnd(0)} {
		w, state := newWorld(t), t.TempDir()
		w.pass(1)
		honest := w.post(client.Down, listed...)
		ask := func(about client.ProviderID, servers ...*host) (*client.Bulletin, error) {
			return w.open(client.Options{StateDir: state, OnlyServers: true}, servers...).Bulletin(t.Context(), about)
		}
		must(ask(0, w.auditors[1:]...))
		liar := publishtest.New(t, w.Mesh.Mesh)
		liar.Close(publishtest.Epoch{})
		liar.Published.Bulletins.Post(w.Bulletin(w.now().Add(time.Millisecond), honest.List.Entries()...))
		shown := must(ask(1, newHost(t, liar.Handler()), w.auditors[1]))
		if b, err := ask(0, w.auditors[1:]...); err != nil || b.Reason(0) != client.Down || b.Time.Before(shown.Time) {
			t.Errorf("three honest auditors have the same %s list, and the client has %+v, %v", name, b, err)
		}
	}
}

func TestAForgedBulletinIsNotFetchedWhole(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	forged := *w.post(client.Down, manyAnd(0)...)
	forged.Head = publishtest.CertifyBulletin(w.Last.Mesh, forged.Head.Header, w.Genesis.Charter.Roster, 1)
	var whole atomic.Int32
	liar := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/"+layout.Bulletin && r.Header.Get("Range") == "" { // the head comes with the first range
			whole.Add(1)
		}
		w.replaying(&forged).ServeHTTP(out, r)
	}))
	_, err := w.open(client.Options{OnlyServers: true}, liar).Bulletin(t.Context())
	wantError(t, err, client.ErrNoBulletin)
	if whole.Load() > 0 {
		t.Errorf("the forged list was fetched %d times", whole.Load())
	}
}
