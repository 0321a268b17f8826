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
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Mirror.Post compares only with a serial in memory.
//
// Known issue (harm): `mirror` replaces its bulletin with an older one, if it runs with a new state folder and its
// server is behind.
// To avoid it: Keep the mirror's state folder.
func TestKnownBugAMirrorGoesBackToAnOlderBulletin(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(1)
	older, newer := w.post(client.Down), w.post(client.Down, 0)
	mirror := func(b *bulletin.Bulletin) bulletin.Serial {
		must(w.open(client.Options{OnlyServers: true}, newHost(t, w.replaying(b))).Mirror(t.Context(), dir, client.MirrorOptions{}))
		return must(bulletin.Decode(must(os.ReadFile(filepath.Join(dir, layout.Bulletin))))).Head.Serial
	}
	first, then := mirror(newer), mirror(older)
	knownbug.Expect(t, then.Compare(first) < 0, "the mirror had bulletin %v, and then %v", first, then)
}

// The state folder keeps the serial of the newest bulletin, and not the bulletin.
//
// Known issue (delay): A lying auditor can show a client a certified bulletin that nobody else has. Until the next
// one, that client's later commands refuse the honest auditors' bulletin, and may try suspended providers first.
func TestKnownBugABulletinThatOnlyALiarHasHidesTheHonestOne(t *testing.T) {
	w, state := newWorld(t), t.TempDir()
	w.pass(1)
	w.post(client.Down, 0)
	ask := func(servers ...*host) (*client.Bulletin, error) {
		return w.open(client.Options{StateDir: state, OnlyServers: true}, servers...).Bulletin(t.Context())
	}
	must(ask(w.auditors[1:]...))
	hidden := w.Bulletin(w.now().Add(time.Millisecond), bulletin.Entry{Provider: 0, Reason: client.Down})
	w.auditors[0].serve(w.replaying(hidden))
	must(ask(w.auditors[0]))
	_, err := ask(w.auditors[1:]...)
	knownbug.Expect(t, err != nil, "three honest auditors have the same list, and the error is: %v", err)
}

// Known issue (delay): Readers download and hash a bulletin's list before they check its signature. One lying
// auditor's long, forged bulletin can cost a gateway a third of a core.
func TestKnownBugAForgedBulletinIsFetchedWhole(t *testing.T) {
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
	knownbug.Expect(t, whole.Load() > 0, "the forged list was fetched %d times", whole.Load())
}
