package client_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// asked lists the requests that auditors got.
type asked struct {
	mu    sync.Mutex
	paths []string
}

// watch has every auditor serve h, and lists their requests.
func (w *world) watch(h http.Handler) *asked {
	a := new(asked)
	for _, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			a.mu.Lock()
			a.paths = append(a.paths, r.URL.RequestURI()[1:])
			a.mu.Unlock()
			h.ServeHTTP(out, r)
		}))
	}
	return a
}

func (a *asked) has(part string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.paths, func(path string) bool { return strings.Contains(path, part) })
}

func (a *asked) searched() bool { return a.has(layout.Latest) }

// frozen returns a server that stays at the present verdict. Its bulletin is of the given time.
func (w *world) frozen(at time.Time) http.Handler {
	dir, mux := filepath.Join(w.t.TempDir(), "copy"), http.NewServeMux()
	must(0, os.CopyFS(dir, os.DirFS(w.Root)))
	published := must(publish.Open(dir, w.Genesis, 0))
	published.Bulletins.Post(w.Bulletin(at))
	serve.Routes(mux, published, w.Store)
	return mux
}

// fork returns a history of the founders' own, with a catalog of its own. Call it first.
func (w *world) fork() *publishtest.Mesh {
	dir := filepath.Join(w.t.TempDir(), "catalog")
	must(0, os.CopyFS(dir, os.DirFS(w.Dir)))
	store := must(catalog.Open(dir))
	founders := &meshtest.Mesh{Genesis: w.Genesis, Archive: w.Archive, Auditors: w.Auditors}
	return publishtest.New(w.t, &catalogtest.Mesh{Mesh: founders, Dir: dir, Store: store, Version: must(store.At(w.Version.Ref().Seq))})
}

// retire replaces the founders, of whom all but the last then serve the forged history up to the present epoch.
// The honest one gives no routes, so a client hears it only if it searches.
func (w *world) retire(forged *publishtest.Mesh) {
	founders := w.auditors
	w.pass(1)
	w.reseatBeside()
	w.pass(1)
	w.post(client.Down)
	for forged.Last.Epoch < w.Last.Epoch {
		forged.Close(publishtest.Epoch{})
	}
	forged.Published.Bulletins.Post(forged.Bulletin(w.now()))
	for _, s := range founders[:3] {
		s.serve(forged.Handler())
	}
	mux := http.NewServeMux()
	mux.Handle("/", w.Handler())
	mux.Handle("/"+layout.Route, http.NotFoundHandler())
	founders[3].serve(mux)
}

// publishIn publishes one path in a history, and has provider 0 hold the names.
func (w *codedWorld) publishIn(m *publishtest.Mesh, path string, data []byte) {
	var pack []byte
	root := must(nametree.Tree{}.Edit(func(node []byte) (uint64, error) { pack = node; return 0, nil }, func(put func(string, []byte) error) error {
		return put(path, nametree.PublicFile{ID: content.ID(data), Size: uint64(len(data))}.Encode())
	}))
	head := nametree.PublicHead{Packs: nametree.Packs{{ID: content.ID(pack), Size: uint64(len(pack))}}, Root: root}.Encode()
	var items []catalog.Item
	for _, data := range [][]byte{pack, head} {
		w.put(0, data)
		items = append(items, catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}})
	}
	draft := catalog.Draft{Items: catalog.Sorted(items...)}
	nametree.Published.Put(&draft, catalog.RecordID{}, content.ID(head))
	m.Change(w.t, draft)
}

func TestAReadByIDMakesNoSearchAndRecordsNoVerdict(t *testing.T) {
	w, coded := newCodedWorld(t), stripetest.Bytes(1, 5000)
	w.pack(coded)
	w.pass(3)
	o := client.Options{StateDir: t.TempDir()}
	for _, listed := range [][]client.ProviderID{nil, manyAnd()} {
		for _, data := range [][]byte{w.data, coded} {
			w.pass(1)
			w.post(client.Down, listed...)
			auditors, c := w.watch(w.Handler()), w.open(o)
			if transfer := wantItem(t, c, data); transfer.Epoch != w.Last.Epoch || transfer.Bulletin == nil {
				t.Errorf("the read went by %+v", transfer)
			}
			if auditors.searched() || auditors.has("stripe=") || c.RecordedEpoch() != 0 {
				t.Errorf("it recorded verdict %d, and asked for %q", c.RecordedEpoch(), auditors.paths)
			}
		}
	}
}

func TestASmallCodedItemIsReadPastASilentOrSuspendedHolder(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 5000)
	w.pack(data)
	w.pass(3)
	w.post(client.Down)
	own := wantItem(t, w.open(client.Options{}), data).Attempts[0].Provider
	w.providers[own].serve(silent)
	if a := wantItem(t, w.open(client.Options{}), data).Attempts[0]; a.Error != "" {
		t.Errorf("the read waited for the silent holder to fail: %+v", a)
	}
	w.post(client.Down, manyAnd(own)...)
	if transfer := wantItem(t, w.open(client.Options{}), data); tried(transfer.Attempts)[0] == own && len(transfer.Attempts) == 1 {
		t.Errorf("the read went by %+v", transfer)
	}
}

func TestALookUpFetchesTheNamesBesideItsSearch(t *testing.T) {
	w, o := newCodedWorld(t), client.Options{StateDir: t.TempDir()}
	w.publishIn(w.Mesh, "a/b", w.data)
	w.pass(1)
	w.post(client.Down)
	for _, who := range []string{"new", "returning"} {
		must(0, os.RemoveAll(filepath.Join(o.StateDir, "names")))
		read, mux := make(chan struct{}), http.NewServeMux()
		noteRead := sync.OnceFunc(func() { close(read) })
		w.providers[0].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			noteRead()
			w.daemons[0].ServeHTTP(out, r)
		}))
		mux.Handle("/", w.Handler())
		mux.HandleFunc("/"+layout.Latest, func(out http.ResponseWriter, r *http.Request) {
			select {
			case <-read:
				w.Handler().ServeHTTP(out, r)
			case <-r.Context().Done():
			}
		})
		auditors := w.watch(mux)
		if v, err := w.open(o).Lookup(t.Context(), "a/b"); err != nil || v.ID != content.ID(w.data) || !auditors.searched() {
			t.Errorf("a %s client gets %+v and %v", who, v, err)
		}
	}
}

func TestOnlyASearchSaysThatSomethingIsAbsent(t *testing.T) {
	w, late := newCodedWorld(t), []byte("imported later")
	w.pass(1)
	o := client.Options{StateDir: t.TempDir()}
	must(w.open(o).Latest(t.Context()))
	slowClock := w.now()
	liar := w.frozen(slowClock)
	w.put(0, late)
	w.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: content.ID(late), Size: uint64(len(late)), Holders: []catalog.Holder{{Provider: 0}}})})
	w.publishIn(w.Mesh, "a/b", late)
	w.pass(1)
	w.skew.Store(int64(slowClock.Sub(w.now())))
	mux := http.NewServeMux()
	mux.Handle("/", w.Handler())
	mux.Handle("/"+layout.Route, liar)
	mux.Handle("/"+layout.Bulletin, liar)
	w.watch(mux)
	for name, call := range map[string]func(*client.Client) error{
		"Get":    func(c *client.Client) error { return second(c.Get(t.Context(), content.ID(late), io.Discard)) },
		"Size":   func(c *client.Client) error { return second(c.Size(t.Context(), content.ID(late))) },
		"Lookup": func(c *client.Client) error { return second(c.Lookup(t.Context(), "a/b")) },
	} {
		state := filepath.Join(t.TempDir(), "state")
		must(0, os.CopyFS(state, os.DirFS(o.StateDir)))
		if err := call(w.open(client.Options{StateDir: state})); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLiarsCannotKeepAReadOnASupersededVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		sinceCutoff time.Duration
		honest      []string // what the honest auditor answers
	}{
		"the clock tells":    {30 * time.Second, []string{layout.Latest, layout.Epochs + "/"}},
		"the bulletin tells": {2 * time.Second, []string{layout.Latest, layout.Epochs + "/", layout.Bulletin}},
		"the clock is slow":  {-time.Minute, []string{layout.Latest, layout.Epochs + "/", layout.Bulletin}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pass(1)
			now := w.Genesis.Schedule.Cutoff(2).Add(c.sinceCutoff)
			liar, mux := w.frozen(now), http.NewServeMux()
			w.pass(1)
			w.post(client.Down)
			w.skew.Add(int64(now.Sub(w.now())))
			mux.Handle("/", liar)
			for _, path := range c.honest {
				mux.Handle("/"+path, w.Handler())
			}
			w.watch(mux)
			if transfer := wantItem(t, w.open(client.Options{}), w.data); transfer.Epoch != 2 {
				t.Error("the read went by verdict", transfer.Epoch)
			}
		})
	}
}

func TestPromise5NothingGoesBackBehindAVerdictThatRoutedARead(t *testing.T) {
	w, o := newWorld(t), client.Options{StateDir: t.TempDir()}
	w.pass(1)
	running, older := w.open(o), w.frozen(w.Genesis.Schedule.Cutoff(2))
	must(running.Latest(t.Context()))
	w.pass(1)
	w.post(client.Down)
	if c := w.open(o); wantItem(t, c, w.data).Epoch != 2 || c.RecordedEpoch() != 1 {
		t.Fatal("the read did not go by a hint")
	}
	w.skew.Store(int64(-time.Minute)) // so the older verdict is not even late
	epoch := func(v *client.Verdict, err error) (client.Epoch, error) {
		if err != nil {
			return 0, err
		}
		return v.Epoch, nil
	}
	calls := map[string]func(*client.Client) (client.Epoch, error){
		"Latest": func(c *client.Client) (client.Epoch, error) { return epoch(c.Latest(t.Context())) },
		"Poll":   func(c *client.Client) (client.Epoch, error) { return epoch(c.Poll(t.Context())) },
		"Recent": func(c *client.Client) (client.Epoch, error) { return epoch(c.Recent(t.Context())) },
		"Next":   func(c *client.Client) (client.Epoch, error) { return epoch(c.Next(t.Context(), 0)) },
		"Get": func(c *client.Client) (client.Epoch, error) {
			transfer, err := c.Get(t.Context(), content.ID(w.data), io.Discard)
			if err != nil {
				return 0, err
			}
			return transfer.Epoch, nil
		},
	}
	for servers, handler := range map[string]http.Handler{"went back": older, "are gone": http.NotFoundHandler()} {
		w.watch(handler)
		for name, call := range calls {
			state := filepath.Join(t.TempDir(), "state")
			must(0, os.CopyFS(state, os.DirFS(o.StateDir)))
			if got, err := call(w.open(client.Options{StateDir: state})); err == nil && got < 2 {
				t.Errorf("the servers %s, and %s gives verdict %d", servers, name, got)
			}
		}
	}
	w.watch(http.NotFoundHandler())
	_, err := w.open(o).Latest(t.Context())
	if routed, ok := errors.AsType[*client.UnconfirmedRouteError](err); !ok || routed.Epoch != 2 || !errors.Is(err, client.ErrNoVerdict) {
		t.Errorf("with no server, Latest fails with %v", err)
	}
	w.watch(older)
	if got, err := epoch(running.Recent(t.Context())); got != 2 {
		t.Errorf("a client that was running gives verdict %d, and %v", got, err)
	}
}

// claimingSize is a daemon that begins each slice with a false size. The bytes of an early range verify all the same.
func claimingSize(daemon http.Handler, size uint64) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		honest := httptest.NewRecorder()
		if daemon.ServeHTTP(honest, r); honest.Code == http.StatusOK {
			binary.LittleEndian.PutUint64(honest.Body.Bytes(), size)
		}
		maps.Copy(out.Header(), honest.Header())
		out.WriteHeader(honest.Code)
		_, _ = honest.Body.WriteTo(out)
	})
}

func TestRetiredKeysCannotChangeWhatAReadGives(t *testing.T) {
	const offset, length = 1000, 2000
	for name, size := range map[string]uint64{"absent": 1, "shorter": 280_000, "before the range": 500, "up to the range": offset, "longer": 400_000, "elsewhere": 300_000} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			forged, id := w.fork(), content.ID(w.data)
			forged.Change(t, catalog.Draft{Drop: []client.ItemID{id}})
			if name != "absent" {
				forged.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: size, Holders: []catalog.Holder{{Provider: 3}}})})
			}
			if w.providers[3].serve(claimingSize(w.daemons[3], size)); name == "elsewhere" {
				w.providers[3].stop()
			}
			w.retire(forged)
			wantItem(t, w.open(client.Options{}), w.data)
			var got bytes.Buffer
			c := w.open(client.Options{})
			transfer, err := c.GetRange(t.Context(), id, offset, length, &got)
			if err != nil || transfer.Size != uint64(len(w.data)) || !bytes.Equal(got.Bytes(), w.data[offset:][:length]) {
				t.Errorf("a range gives %d bytes, %+v and %v", got.Len(), transfer, err)
			}
			v, err := c.Latest(t.Context())
			wantTrue(t, w, v, err)
		})
	}
}

func TestAFalseHintDoesNotHoldAReadAtItsProvider(t *testing.T) {
	client.DoubtHintsSoon(t)
	w := newWorld(t)
	forged, id := w.fork(), content.ID(w.data)
	forged.Change(t, catalog.Draft{Drop: []client.ItemID{id}})
	forged.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: 3}}})})
	w.retire(forged)
	w.providers[3].serve(silent)
	if a := wantItem(t, w.open(client.Options{}), w.data).Attempts[0]; a.Error != "" {
		t.Errorf("the read stayed until the provider had failed: %+v", a)
	}
}

func TestRetiredKeysThatRoutedAReadGiveNoNameVerdictOrJob(t *testing.T) {
	w := newCodedWorld(t)
	forged := w.fork()
	w.publishIn(forged, "a/b", w.small)
	w.publishIn(w.Mesh, "a/b", w.data)
	w.retire(forged)
	misled := func() *client.Client {
		c := w.open(client.Options{})
		if wantItem(t, c, w.data); c.RecordedEpoch() != 0 {
			t.Fatal("the read did not go by the forged verdict")
		}
		return c
	}
	if name, err := misled().Lookup(t.Context(), "a/b"); err != nil || name.ID != content.ID(w.data) {
		t.Errorf("the path gives %+v, %v", name, err)
	}
	v, err := misled().Latest(t.Context())
	wantTrue(t, w.world, v, err)
	c := misled()
	_, _ = c.Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.data)}) // providers are in another epoch
	if c.RecordedEpoch() != w.Last.Epoch {
		t.Error("a job went by the forged verdict")
	}
}

func TestAForgedHintHoldsNoClientAheadOfTheMesh(t *testing.T) {
	for name, c := range map[string]struct{ ahead, late int }{"from the future": {3, 0}, "while the mesh is late": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			forged := w.fork()
			w.retire(forged)
			w.skew.Add(int64(c.late) * int64(w.Genesis.Schedule.EpochLength()))
			forged.Published.Bulletins.Post(forged.Bulletin(w.now()))
			for range c.ahead {
				forged.Close(publishtest.Epoch{})
			}
			o := client.Options{StateDir: t.TempDir()}
			if got := wantItem(t, w.open(o), w.data).Epoch; got != w.Last.Epoch+client.Epoch(c.late) {
				t.Error("the read went by verdict", got)
			}
			v, err := w.open(o).Latest(t.Context())
			wantTrue(t, w, v, err)
			if got := wantItem(t, w.open(o), w.data).Epoch; got != w.Last.Epoch {
				t.Error("the next read went by verdict", got)
			}
		})
	}
}

func TestAForgedBulletinFromTheFutureIsNotRecorded(t *testing.T) {
	w := newWorld(t)
	forged, o := w.fork(), client.Options{StateDir: t.TempDir()}
	w.retire(forged)
	forged.Published.Bulletins.Post(forged.Bulletin(w.now().Add(bulletin.MaxAge + time.Minute)))
	wantItem(t, w.open(o), w.data)
	must(w.open(o).Bulletin(t.Context()))
}

func TestAClientThatOnlyReadsFollowsTheRoster(t *testing.T) {
	w := newWorld(t)
	returning, late := client.Options{StateDir: t.TempDir()}, client.Options{StateDir: t.TempDir()}
	w.pass(1)
	w.post(client.Down)
	wantItem(t, w.open(returning), w.data)
	founders := w.auditors
	w.reseatBeside()
	w.post(client.Down)
	if c := w.open(returning); wantItem(t, c, w.data).Epoch != c.RecordedEpoch() {
		t.Error("the client has not recorded the new roster")
	}
	wantItem(t, w.open(late), w.data)
	for _, s := range founders {
		s.stop()
	}
	wantItem(t, w.open(returning), w.data)
	wantItem(t, w.open(late), w.data)
}

func TestASlowClockLetsNoLiarVouchForAnOldVerdict(t *testing.T) {
	for name, moveOn := range map[string]func(*world){
		"three verdicts":   func(w *world) { w.pass(3) },
		"another roster":   (*world).reseatBeside,
		"one more verdict": func(w *world) { w.pass(1) },
	} {
		t.Run(name, func(t *testing.T) {
			w, o := newCodedWorld(t), client.Options{StateDir: t.TempDir()}
			w.publishIn(w.Mesh, "a/b", w.data)
			w.pass(1)
			must(w.open(o).Latest(t.Context()))
			slowClock, founders := w.now(), w.auditors
			liar, mux := w.frozen(slowClock), http.NewServeMux()
			w.publishIn(w.Mesh, "a/c", w.small)
			moveOn(w.world)
			w.post(client.Down)
			w.skew.Add(int64(slowClock.Sub(w.now())))
			mux.Handle("/", w.Handler())
			mux.Handle("/"+layout.Route, liar) // liars win every race for a route
			for _, s := range founders {
				s.serve(mux)
			}
			founders[0].serve(liar)
			for _, call := range []func(*client.Client){
				func(c *client.Client) { wantError(t, second(c.Lookup(t.Context(), "a/b")), client.ErrNotFound) },
				func(c *client.Client) {
					if got := wantItem(t, c, w.data).Epoch; got != w.Last.Epoch {
						t.Error("the read went by verdict", got)
					}
				},
			} {
				state := filepath.Join(t.TempDir(), "state")
				must(0, os.CopyFS(state, os.DirFS(o.StateDir)))
				call(w.open(client.Options{StateDir: state}))
			}
		})
	}
}

// replayToShortcuts records a verdict in a state folder, and lets change lead to another. The clients' clock then stays behind,
// and whoever is asked for a route or a bulletin replays the recorded verdict. So only a search hears of the new one.
func (w *world) replayToShortcuts(change func()) (open func() *client.Client) {
	recorded := w.t.TempDir()
	must(w.open(client.Options{StateDir: recorded}).Latest(w.t.Context()))
	slowClock := w.now()
	liar, mux := w.frozen(slowClock), http.NewServeMux()
	change()
	w.pass(1)
	w.skew.Add(int64(slowClock.Sub(w.now())))
	mux.Handle("/", new(intake).before(w.Handler()))
	mux.Handle("/"+layout.Route, liar)
	mux.Handle("/"+layout.Bulletin, liar)
	w.watch(mux)
	return func() *client.Client {
		state := filepath.Join(w.t.TempDir(), "state")
		must(0, os.CopyFS(state, os.DirFS(recorded)))
		return w.open(client.Options{StateDir: state})
	}
}

func TestNoPathSizeOrJobGoesByASupersededVerdictThoughTheClockIsSlow(t *testing.T) {
	w := newCodedWorld(t)
	id := content.ID(w.data)
	w.publishIn(w.Mesh, "a/b", w.data)
	w.pass(1)
	open := w.replayToShortcuts(func() {
		w.publishIn(w.Mesh, "a/c", w.small)
		w.Change(t, catalog.Draft{Drop: []client.ItemID{id}})
	})
	for name, err := range map[string]error{
		"Lookup": second(open().Lookup(t.Context(), "a/b")),
		"Size":   second(open().Size(t.Context(), id)),
		"Open":   second(open().Open(t.Context(), id)),
		"Run":    second(open().Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: id})),
	} {
		if !errors.Is(err, client.ErrNotFound) {
			t.Errorf("%s of what is gone gives %v", name, err)
		}
	}
	c := open()
	_, _ = c.Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, NoInput: true}) // these auditors take no manifest
	if c.RecordedEpoch() != w.Last.Epoch {
		t.Error("a job with no input went by verdict", c.RecordedEpoch())
	}
}

// A search hears over a third of the auditors, and a shortcut at least nine of eleven.
//
// Limit (faults): If a client's clock is so slow that an old verdict seems the latest, and all the auditors that a read by ID hears
// replay it, that read can still fetch an item which has been dropped since. Its bytes are right. With a third lying, that is at most one read in 729.
// To avoid it: Keep the clock right.
func TestLimitASlowClockAndLiarsLetAReadByIDFetchADroppedItem(t *testing.T) {
	w := newWorld(t)
	id := content.ID(w.data)
	w.pass(1)
	open := w.replayToShortcuts(func() { w.Change(t, catalog.Draft{Drop: []client.ItemID{id}}) })
	knownbug.Expect(t, second(open().Get(t.Context(), id, io.Discard)) == nil, "the item is read")
}

// slowlyHonest has the auditors answer after 700 ms, and all other servers replay at once.
type slowlyHonest struct{ honest, replayed http.Handler }

func (s slowlyHonest) RoundTrip(r *http.Request) (*http.Response, error) {
	w, h := httptest.NewRecorder(), s.replayed
	if strings.HasPrefix(r.URL.Host, "auditor") {
		if h = s.honest; !wait.For(r.Context(), 700*time.Millisecond) {
			return nil, r.Context().Err()
		}
	}
	h.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	return w.Result(), nil
}

func TestALookUpWaitsForHonestAuditorsThatAreSlowerThanTheLiars(t *testing.T) {
	items := catalogtest.Items(2, 3, 2)
	w := &world{t: t, Mesh: publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), items))}
	w.pass(1)
	slowClock := w.now()
	liar := w.frozen(slowClock)
	w.Change(t, catalog.Draft{Drop: []client.ItemID{items[0].ID}})
	w.pass(3)
	w.post(client.Down)
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests' timers
		o := client.Options{StateDir: t.TempDir(), Now: func() time.Time { return slowClock }}
		o.HTTPClient = &http.Client{Transport: slowlyHonest{liar, liar}}
		must(must(client.New(w.Genesis, o)).Latest(t.Context()))
		o.HTTPClient = &http.Client{Transport: slowlyHonest{w.Handler(), liar}}
		for i := range 6 {
			o.Servers = append(o.Servers, fmt.Sprint("http://liar", i, ".invalid"))
		}
		wantError(t, second(must(client.New(w.Genesis, o)).Size(t.Context(), items[0].ID)), client.ErrNotFound)
	})
}

func TestAFalseClaimOfANewerBulletinForcesNoSearch(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	forged := *w.post(client.Down)
	forged.Head.Epoch += 3
	auditors := w.watch(w.Handler())
	w.auditors[0].serve(w.replaying(&forged))
	if wantItem(t, w.open(client.Options{}, w.auditors[0]), w.data); auditors.searched() {
		t.Errorf("it asked for %q", auditors.paths)
	}
}

func TestAReturningClientFetchesNoCharter(t *testing.T) {
	w, o := newWorld(t), client.Options{StateDir: t.TempDir()}
	w.pass(1)
	w.reseatBeside()
	must(w.open(o).Latest(t.Context()))
	for range 2 {
		w.post(client.Down)
		auditors := w.watch(w.Handler())
		if wantItem(t, w.open(o), w.data); auditors.has(layout.Charters) || auditors.searched() {
			t.Errorf("it asked for %q", auditors.paths)
		}
		w.pass(1)
	}
}
