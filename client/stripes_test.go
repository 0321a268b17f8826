package client_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

var twoOfFour = stripe.Code{K: 2, N: 4}

// codedWorld is a world in which provider i also holds shard i of every stripe.
type codedWorld struct {
	*world
	stores []*folderstore.Folder
	dirs   []string
}

func newCodedWorld(t *testing.T) *codedWorld {
	w := &codedWorld{world: newWorld(t)}
	for i := range w.providers {
		w.dirs = append(w.dirs, t.TempDir())
		w.stores = append(w.stores, must(folderstore.Open(w.dirs[i])))
	}
	w.start(func(*provider.Config) {})
	return w
}

func (w *codedWorld) start(edit func(*provider.Config)) {
	for i, store := range w.stores {
		w.put(i, w.data)
		config := provider.Config{
			Store: store, Secret: catalogtest.ProviderKey(mesh.ProviderID(i)), Authority: provider.NewAuthority(w.Genesis), Jobs: 1, Log: slog.New(slog.DiscardHandler),
		}
		edit(&config)
		w.daemons[i] = provider.NewServer(config)
		w.providers[i].serve(w.daemons[i])
	}
}

func (w *codedWorld) put(provider int, data []byte) {
	must(0, storage.Put(w.t.Context(), w.stores[provider], content.ID(data), uint64(len(data)), bytes.NewReader(data)))
}

// list stores stripes, and lists them with the layouts of some items. A new item gets no whole copy.
func (w *codedWorld) list(stripes []stripetest.Coded, items [][]byte, layoutOf func(i int) stripe.Layout) {
	var d catalog.Draft
	var listed []catalog.Item
	for _, s := range stripes {
		stripe.Put(&d, s.Stripe)
		for i, shard := range s.Bytes {
			w.put(i, shard)
			listed = append(listed, catalog.Item{ID: s.Shards[i], Size: s.ShardSize(), Holders: []catalog.Holder{{Provider: mesh.ProviderID(i)}}})
		}
	}
	for i, data := range items {
		stripe.PutLayout(&d, content.ID(data), layoutOf(i))
		if _, found, _ := w.Version.Item(content.ID(data)); !found {
			listed = append(listed, catalog.Item{ID: content.ID(data), Size: uint64(len(data))})
		}
	}
	d.Items = catalog.Sorted(listed...)
	w.Change(w.t, d)
}

func (w *codedWorld) pack(items ...[]byte) stripetest.Coded {
	s := stripetest.Pack(w.t, twoOfFour, items...)
	w.list([]stripetest.Coded{s}, items, s.Layout)
	return s
}

func wantItem(t *testing.T, c *client.Client, data []byte) *client.Transfer {
	t.Helper()
	var got bytes.Buffer
	transfer, err := c.Get(t.Context(), content.ID(data), &got)
	if err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("got %d of %d bytes, and %v", got.Len(), len(data), err)
	}
	return transfer
}

func TestACodedItemIsReadUntilTooFewShardsAreLeft(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 2<<20)
	w.pack(data)
	w.pass(3)
	for down := range 3 {
		if transfer := wantItem(t, w.open(client.Options{}), data); len(transfer.Attempts) < 2 || transfer.Attempts[0].Shard == nil {
			t.Errorf("with %d down: %+v", down, transfer.Attempts)
		}
		w.providers[down].stop()
	}
	_, err := w.open(client.Options{}).Get(t.Context(), content.ID(data), io.Discard)
	if !errors.Is(err, client.ErrTooFewShards) || errors.Is(err, client.ErrNoHolder) {
		t.Errorf("before a verdict says so: %v", err)
	}
	w.Close(failing(0, 1, 2))
	_, err = w.open(client.Options{}).Get(t.Context(), content.ID(data), io.Discard)
	if !errors.Is(err, client.ErrTooFewShards) || !errors.Is(err, client.ErrNoHolder) {
		t.Errorf("after it: %v", err)
	}
}

func TestAnItemWithCopiesAndAStripeIsReadFromEither(t *testing.T) {
	w := newCodedWorld(t)
	s := w.pack(w.data)
	w.pass(3)
	refusing := func(refused func(path string) bool) {
		for i, daemon := range w.daemons {
			w.providers[i].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if refused(r.URL.Path) {
					http.Error(out, "busy", http.StatusServiceUnavailable)
					return
				}
				daemon.ServeHTTP(out, r)
			}))
		}
	}
	whole := func(path string) bool { return strings.Contains(path, content.ID(w.data).String()) }
	refusing(whole)
	wantItem(t, w.open(client.Options{}), w.data)
	refusing(func(path string) bool { return !whole(path) })
	wantItem(t, w.open(client.Options{}), w.data)

	refusing(func(string) bool { return false })
	var d catalog.Draft
	stripe.Delete(&d, s.Stripe)
	w.Change(t, d)
	w.pass(1)
	wantItem(t, w.open(client.Options{}), w.data)
}

func TestOneQuestionGivesALayoutAndEveryShardsStanding(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 200_000)
	s := w.pack(data)
	w.pass(3)
	w.Close(failing(1))
	dir := t.TempDir()
	must(w.open(client.Options{}).Mirror(t.Context(), dir, client.MirrorOptions{}))
	for name, c := range map[string]*client.Client{
		"auditors": w.open(client.Options{}),
		"a mirror": w.open(client.Options{OnlyServers: true}, newHost(t, http.FileServer(http.Dir(dir)))),
	} {
		v := must(c.Latest(t.Context()))
		item := must(v.Ask(t.Context(), client.Question{Kind: client.AskLocation, Item: content.ID(data)})).Item
		if len(item.Holders) > 0 || len(item.Layouts) != 1 || !slices.Equal(item.Layouts[0], s.Layout(0)) || len(item.Stripes) != 1 {
			t.Fatalf("%s: %+v", name, item)
		}
		for i, shard := range item.Stripes[0].Shards {
			if h := shard.Holders[0]; shard.ID != s.Shards[i] || int(h.Provider.ID) != i || h.Status.Passes() == (i == 1) {
				t.Errorf("%s: shard %d: %+v", name, i, shard)
			}
		}
		if margin, coded := item.Margin(); margin != 1 || !coded {
			t.Errorf("%s: the margin is %d (%v)", name, margin, coded)
		}
		_, errItem := v.Item(t.Context(), client.ItemID{})
		_, errStripe := v.Stripe(t.Context(), client.StripeID{1})
		if !errors.Is(errItem, client.ErrNotFound) || !errors.Is(errStripe, client.ErrNotFound) {
			t.Errorf("%s: for what is not listed: %v, and %v", name, errItem, errStripe)
		}
	}
}

func TestTheChecksOfACodedItemAreThoseOfItsShards(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 200_000)
	s := w.pack(data)
	w.pass(4)
	copies := must(w.latest().LastChecks(t.Context(), content.ID(data), 1, true))
	if !slices.EqualFunc(copies, s.Shards, func(c *client.CheckedCopy, shard client.ItemID) bool { return c.Item == shard && len(c.Checks) > 0 }) {
		t.Errorf("the checks are %+v", copies)
	}
}

func TestTheHolderOfAShardIsExplainedByThatShard(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 200_000)
	s, id := w.pack(data), content.ID(data)
	w.pass(4)
	got := must(w.latest().Explain(t.Context(), client.Subject{Provider: 2, Item: &id})).Copy
	if got.Holder == nil || got.Item != s.Shards[2] || got.ShardOf == nil || *got.ShardOf != id {
		t.Errorf("got %+v", got)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// The item gets a new stripe during the read, and the old one's shards are refused from then on, as after a neighbour's takedown.
func TestAReadGoesOnInTheStripeOfANewerVerdict(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 12<<20)
	old := w.pack(data, []byte("a neighbour"))
	w.pass(3)
	c, got := w.open(client.Options{}), new(bytes.Buffer)
	file := must(c.Open(t.Context(), content.ID(data)))
	defer file.Close()
	repack := sync.OnceFunc(func() {
		d := catalog.Draft{Drop: slices.Clone(old.Shards)}
		stripe.Delete(&d, old.Stripe)
		stripe.DeleteLayout(&d, content.ID(data), old.Layout(0))
		w.pack(data)
		w.Change(t, d)
		w.pass(1)
		must(c.Latest(t.Context()))
		for _, dir := range w.dirs {
			for _, shard := range old.Shards {
				for _, path := range must(filepath.Glob(filepath.Join(dir, "v1", "items", "*", "own", shard.String()))) {
					must(0, os.Remove(path))
				}
			}
		}
	})
	transfer, err := file.GetRange(t.Context(), 0, client.ToEnd, writerFunc(func(p []byte) (int, error) { repack(); return got.Write(p) }))
	if err != nil || !bytes.Equal(got.Bytes(), data) || !slices.ContainsFunc(transfer.Attempts, func(a client.Attempt) bool { return a.Error != "" }) {
		t.Errorf("got %d of %d bytes, and %v, after %+v", got.Len(), len(data), err, transfer.Attempts)
	}
}

func TestNoChangedProofOfALocationIsBelieved(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 200_000)
	w.pack(data)
	w.pass(3)
	q := client.Question{Kind: client.AskLocation, Item: content.ID(data)}
	v := w.latest()
	evidence := must(v.Prove(t.Context(), q))
	if checked := must(client.CheckEvidence(w.Genesis, evidence)); len(checked.Answers[0].Item.Stripes) != 1 {
		t.Fatalf("the evidence shows %+v", checked.Answers[0].Item)
	}
	verifier := proof.Verifier{Header: &w.Last.Header}
	_, honest := w.honest(layout.Proof(v.Epoch) + "?" + q.String())
	must(verifier.Verify(q, honest))
	for i := range honest {
		changed := bytes.Clone(honest)
		changed[i] ^= 1
		_, errChanged := verifier.Verify(q, changed)
		if _, errShort := verifier.Verify(q, honest[:i]); errChanged == nil || errShort == nil {
			t.Fatalf("at byte %d of %d: changed, %v; cut short, %v", i, len(honest), errChanged, errShort)
		}
	}
	// The proof of an item alone must not pass for one that it has no layout.
	_, bare := w.honest(layout.Proof(v.Epoch) + "?item=" + q.Item.String())
	if _, err := verifier.Verify(q, bare); err == nil {
		t.Error("a proof without the layouts was believed")
	}
}

func TestTheItemsOfOneStripeShareItsProof(t *testing.T) {
	w := newCodedWorld(t)
	var items [][]byte
	for i := range uint64(20) {
		items = append(items, stripetest.Bytes(i, 1000))
	}
	w.pack(items...)
	w.pass(3)
	honest := w.Handler()
	var withStripe, without atomic.Int32
	c := w.open(client.Options{OnlyServers: true}, newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("location") || query.Has("stripe") {
			withStripe.Add(1)
		} else if query.Has("read") {
			without.Add(1)
		}
		honest.ServeHTTP(out, r)
	})))
	for _, data := range items {
		if attempts := wantItem(t, c, data).Attempts; len(attempts) != 1 || attempts[0].Bytes != 1000 {
			t.Errorf("a tiny item took %+v", attempts)
		}
	}
	if withStripe.Load() != 0 || without.Load() > 21 { // one more finds that there is no bulletin
		t.Errorf("%d questions for the stripe, and %d for an item's own shards", withStripe.Load(), without.Load())
	}
	w.providers[0].stop()
	w.providers[1].stop()
	for _, data := range items {
		wantItem(t, c, data)
	}
	if withStripe.Load() != 1 {
		t.Errorf("with the data shards gone, %d questions for the stripe", withStripe.Load())
	}
}

func TestAHugeItemIsReadAcrossMoreStripesThanOneAnswerHas(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 3<<20)
	stripes, l := stripetest.Split(t, twoOfFour, 512<<10, data)
	w.list(stripes, [][]byte{data}, func(int) stripe.Layout { return l })
	w.pass(3)
	w.providers[0].stop()
	wantItem(t, w.open(client.Options{}), data)
	if item := must(w.latest().Item(t.Context(), content.ID(data))); len(item.Stripes) != len(stripes) || len(stripes) <= proof.LocationStripes {
		t.Errorf("the item has %d of %d stripes", len(item.Stripes), len(stripes))
	}
}

func TestAnOpenCodedItemOutlastsItsDrop(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 400_000)
	s := w.pack(data)
	w.pass(3)
	c := w.open(client.Options{})
	file := must(c.Open(t.Context(), content.ID(data)))
	defer file.Close()
	d := catalog.Draft{Drop: append(slices.Clone(s.Shards), content.ID(data))}
	stripe.Delete(&d, s.Stripe)
	stripe.DeleteLayout(&d, content.ID(data), s.Layout(0))
	w.Change(t, d)
	w.pass(1)
	must(c.Latest(t.Context()))
	if got, err := io.ReadAll(file); err != nil || !bytes.Equal(got, data) {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

func TestADamagedShardIsReportedAndStillUsed(t *testing.T) {
	w, data := newCodedWorld(t), stripetest.Bytes(1, 2<<20)
	s := w.pack(data)
	w.pass(3)
	w.providers[3].stop()
	for i := range 3 { // each lacks another row, so all three are needed
		file := must(os.OpenFile(folderstore.CopyPath(w.dirs[i], s.Shards[i]), os.O_WRONLY, 0))
		must(file.WriteAt([]byte("rot"), int64(stripe.HeaderSize+(2+4*i)*stripe.CellSize)))
		must(0, file.Close())
	}
	var reported sync.Map
	honest := w.Handler()
	for _, a := range w.auditors {
		a.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, batch.DamagePath) {
				reported.Store(string(must(io.ReadAll(r.Body))), true)
				return
			}
			honest.ServeHTTP(out, r)
		}))
	}
	failed := 0
	for _, a := range wantItem(t, w.open(client.Options{}), data).Attempts {
		if a.Error == "" || a.Provider == 3 {
			continue
		}
		failed++
		at := uint64(stripe.HeaderSize + (2+4**a.Shard)*stripe.CellSize)
		if _, ok := reported.Load(string(batch.EncodeDamage(a.Provider, s.Shards[*a.Shard], at))); !ok {
			t.Errorf("no report of %+v", a)
		}
	}
	if failed == 0 {
		t.Error("the read met no damage")
	}
}
