package client_test

import (
	"errors"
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
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

func TestABulletinFromALiarThatWasAskedAloneLeavesNoClientWithout(t *testing.T) {
	short := []client.ProviderID{0}
	if err := errors.Join(askAfterALiarAlone(t, short, false), askAfterALiarAlone(t, short, true), askAfterALiarAlone(t, manyAnd(0), false)); err != nil {
		t.Errorf("three honest auditors have the same list, and the error is: %v", err)
	}
}

// The client takes a proof in place of a long list if no server that it heard differs, and keeps only whole lists.
//
// Limit (delay): If the bulletin's list is long, a lying auditor that a client hears alone can show it a proof from a
// bulletin that nobody else has. Until the next one, that client refuses the honest bulletin, and may try suspended providers first.
func TestLimitAProofFromALiarAloneHidesTheHonestBulletin(t *testing.T) {
	err := askAfterALiarAlone(t, manyAnd(0), true)
	knownbug.Expect(t, err != nil, "three honest auditors have the same list, and the error is: %v", err)
}

// askAfterALiarAlone asks the honest auditors about provider 0, once a liar has shown a bulletin that they lack, or a proof from it.
func askAfterALiarAlone(t *testing.T, listed []client.ProviderID, proves bool) error {
	w, state := newWorld(t), t.TempDir()
	w.pass(1)
	honest := w.post(client.Down, listed...)
	ask := func(about client.ProviderID, servers ...*host) error {
		return second(w.open(client.Options{StateDir: state, OnlyServers: true}, servers...).Bulletin(t.Context(), about))
	}
	must(0, ask(0, w.auditors[1:]...))
	hidden := w.Bulletin(w.now().Add(time.Millisecond), honest.List.Entries()...)
	shows := w.replaying(hidden)
	if proves {
		liar := publishtest.New(t, w.Mesh.Mesh)
		liar.Close(publishtest.Epoch{})
		liar.Published.Bulletins.Post(hidden)
		shows = liar.Handler()
	}
	must(0, ask(1, newHost(t, shows)))
	return ask(0, w.auditors[1:]...)
}
