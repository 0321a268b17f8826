package rebuild_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// code is rebuilt at 6 shards.
var code = stripe.Code{K: 2, N: 8}

// A world has real daemons, and a verdict that the test writes.
type world struct {
	*archivetest.Fixture
	rebuild.Rebuilder
	failed []uint32 // epochs in a row, by provider
	lost   map[health.Placed]bool
	// audited, unless it is 0, is a change whose copies have been audited enough.
	audited uint64
}

func newWorld(t *testing.T, providers int) *world {
	w := &world{Fixture: archivetest.NewFixture(t, providers), failed: make([]uint32, providers), lost: map[health.Placed]bool{}}
	w.How.Verdict = w.verdict
	return w
}

func (w *world) verdict() *health.Health {
	h := archivetest.NewHealth(w.failed...)
	h.Lost, h.PassedEpochs = w.lost, slices.Repeat([]uint64{1000}, len(w.failed))
	if w.audited > 0 {
		h.Audits = health.Audits{{Epoch: 1, Change: w.audited, Passed: make([]uint64, len(w.failed)), Needed: 18}}
	}
	return h
}

// away takes providers down for so many epochs, or brings them back.
func (w *world) away(epochs uint32, providers ...mesh.ProviderID) {
	w.SetDown(epochs > 0, providers...)
	for _, p := range providers {
		w.failed[p] = epochs
	}
}

func (w *world) round() *rebuild.Report {
	w.T.Helper()
	found, err := w.Survey(w.Archive, w.How.Verdict())
	if err != nil {
		w.T.Fatal(err)
	}
	got, err := w.Round(w.T.Context(), w.Archive, found, w.How, nil)
	if err != nil {
		w.T.Fatal(err)
	}
	return got
}

func (w *world) wantRound(shards int, released uint64) {
	w.T.Helper()
	if got := w.round(); got.Copies.Count != shards || got.Released != released || got.Failed.Count > 0 {
		w.T.Fatalf("the round made %d shards and released %d, want %d and %d; %v", got.Copies.Count, got.Released, shards, released, got.Failed.First)
	}
}

func (w *world) holders(shard mesh.ItemID) []mesh.ProviderID { return archive.HolderIDs(w.Item(shard)) }

func (w *world) wantReadable(data []byte) {
	w.T.Helper()
	reader, err := transfer.NewReader(w.Archive, w.How.Fetcher, w.verdict())
	if err != nil {
		w.T.Fatal(err)
	}
	if got, err := reader.Whole(w.T.Context(), content.ID(data)); err != nil || !bytes.Equal(got, data) {
		w.T.Fatalf("the item cannot be read: %v", err)
	}
}

func TestAStripeIsRebuiltOnlyAtItsThresholdAndAfterThreeDays(t *testing.T) {
	w, data := newWorld(t, 11), stripetest.Bytes(1, 700_000)
	c := w.StoreStripe(code, 0, data)
	w.away(71, 0, 1, 2, 3, 4)
	w.wantRound(0, 0)
	w.away(72, 0)
	w.wantRound(0, 0)
	w.away(72, 1)
	before := w.Store.Head().Seq
	w.wantRound(2, 0)
	w.wantRound(0, 0)
	w.WantCopies(2, c.Shards[:2]...)
	w.WantCopies(1, c.Shards[2:]...)
	if err := w.Store.RecordsEditedBy(before+1, func(key catalog.RecordKey, _ []byte) { t.Errorf("the rebuild edited record %s", key) }); err != nil {
		t.Fatal(err)
	}
	w.away(1, 5, 6, 7)
	w.wantReadable(data) // from the two new shards alone
}

func TestOldHoldersGoOnlyOnceTheStripeCanSpareThem(t *testing.T) {
	w := newWorld(t, 10)
	c := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000))
	w.away(504, 0, 1)
	w.wantRound(2, 0)
	w.away(1, 2, 3, 4, 5)
	w.wantRound(0, 0) // too few are good just now
	w.away(0, 1, 2, 3, 4, 5)
	w.wantRound(0, 1) // 1 is back, and neither of its shard's copies has been audited
	w.audited = w.Store.Head().Seq
	w.wantRound(0, 1)
	w.WantCopies(1, c.Shards...)
	w.lost[health.Placed{Item: c.Shards[7], Provider: 7}] = true
	w.wantRound(0, 1) // it is not replaced until another goes
	w.WantCopies(0, c.Shards[7])
}

func TestAStripeThatAReleaseWaitsForIsRebuiltAboveItsThreshold(t *testing.T) {
	w := newWorld(t, 14)
	c := w.StoreStripe(stripe.Code{K: 2, N: 12}, 0, stripetest.Bytes(1, 1000)) // it is rebuilt at 9, and settles at 11
	settles := func() bool {
		w.audited = w.Store.Head().Seq
		stripes, err := place.Stripes(w.Archive, w.verdict())
		if err != nil {
			t.Fatal(err)
		}
		why, err := stripes.Unsettled([]stripe.ID{c.ID()})
		return err == nil && len(why) == 0
	}
	w.away(100, 0, 1)
	w.wantRound(0, 0)
	if settles() {
		t.Fatal("it settles with 10 shards")
	}
	w.wantRound(2, 0)
	if !settles() {
		t.Error("it does not settle once it is rebuilt")
	}
}

// It has nothing that auditors can ask for, so no verdict fails it, and none can pass it.
func TestAWipedProviderGetsAShardToPassWithAndKeepsIt(t *testing.T) {
	for _, standing := range []verdict.Standing{verdict.Unproven, verdict.FailedRate} {
		w := newWorld(t, 9)
		wiped, other := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000)), w.StoreStripe(code, 1, stripetest.Bytes(2, 1000))
		h := w.verdict()
		h.Epoch, h.Providers[0] = place.TrialEvery, verdict.ProviderRow{Standing: standing, Unverified: true, Runs: 1, Score: 1}
		h.Unavailable = map[health.Placed]mesh.Epoch{{Item: wiped.Shards[0], Provider: 0}: 1}
		w.How.Verdict = func() *health.Health { return h }
		if got, err := place.Repair(t.Context(), w.Archive, h, health.Policy{Copies: 3}, w.How); err != nil || got.Copies.Count != 1 {
			t.Fatalf("%v: %+v, %v", standing, got, err)
		}
		w.audited = w.Store.Head().Seq
		h = w.verdict()
		for p := 1; p < len(h.Providers); p++ {
			h.Providers[p].Share = 100
		}
		w.wantRound(0, 1)
		w.WantCopies(1, slices.Concat(wiped.Shards, other.Shards)...)
		if !slices.ContainsFunc(other.Shards, func(id mesh.ItemID) bool { return w.holders(id)[0] == 0 }) {
			t.Errorf("%v: it has no shard that it serves", standing)
		}
	}
}

func TestAStripeWhoseDaemonsDisownMostShardsIsRebuiltFromTheirSoundRows(t *testing.T) {
	w, data := newWorld(t, 16), stripetest.Bytes(1, 1<<20)
	c, h := w.StoreStripe(code, 0, data), w.verdict()
	w.How.Verdict, h.Unavailable = func() *health.Health { return h }, map[health.Placed]mesh.Epoch{}
	for p := range mesh.ProviderID(code.N) {
		if p == 3 { // five others are enough to wait
			w.wantRound(0, 0)
		}
		damaged := slices.Clone(c.Bytes[p])
		damaged[stripe.HeaderSize+int(p)*stripe.CellSize]++
		h.Unavailable[health.Placed{Item: c.Shards[p], Provider: p}] = h.Epoch
		if err := os.WriteFile(w.CopyPath(p, c.Shards[p]), damaged, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	w.wantRound(8, 0)
	w.away(1, 0, 1, 2, 3, 4, 5, 6, 7)
	w.wantReadable(data)
}

func TestTheWorstStripeGetsTheBudget(t *testing.T) {
	w := newWorld(t, 14)
	better, worse := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000)), w.StoreStripe(code, 3, stripetest.Bytes(2, 1000))
	w.away(100, 0, 1, 8, 9, 10)
	w.How.MaxBytes, w.How.Parallel = 3*worse.ShardSize()+1000, 1
	if got := w.round(); got.Copies.Count != 3 || got.Deferred != 1 {
		t.Fatalf("%+v", got)
	}
	w.WantCopies(2, worse.Shards[5:]...)
	w.WantCopies(1, better.Shards...)
}

func TestWithNoOtherHomeALostShardIsWrittenAgainWhereItWas(t *testing.T) {
	w := newWorld(t, 8)
	c := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000))
	for _, p := range []mesh.ProviderID{2, 5} {
		w.lost[health.Placed{Item: c.Shards[p], Provider: p}] = true
		if err := os.Remove(w.CopyPath(p, c.Shards[p])); err != nil {
			t.Fatal(err)
		}
	}
	if got := w.round(); got.Copies.Count != 2 || got.Restored != 2 || got.Failed.Count > 0 {
		t.Fatalf("%+v", got)
	}
	w.WantCopies(1, c.Shards...)
	if got := w.round(); got.Uploaded != 0 { // the verdict does not show it yet
		t.Errorf("%d bytes were uploaded again", got.Uploaded)
	}
	clear(w.lost)
	w.away(100, 0, 1)
	if got := w.round(); got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "too few homes") {
		t.Errorf("with no home left: %+v", got)
	}
}

func TestSourcesAndTargetsThatFailAreReplacedAndReported(t *testing.T) {
	w := newWorld(t, 13)
	c := w.StoreStripe(code, 0, stripetest.Bytes(1, 3<<20))
	w.away(100, 0, 1)
	w.SetDown(true, 2, 3, 4, 8, 9) // and the verdict passes them
	damaged := slices.Clone(c.Bytes[5])
	for at := stripe.HeaderSize; at < len(damaged); at += stripe.CellSize {
		damaged[at]++
	}
	if err := os.WriteFile(w.CopyPath(5, c.Shards[5]), damaged, 0o644); err != nil {
		t.Fatal(err)
	}
	var suspects sync.Map
	w.Suspect = func(p mesh.ProviderID) { suspects.Store(p, true) }
	w.wantRound(2, 0)
	w.WantCopies(2, c.Shards[:2]...)
	for p := range mesh.ProviderID(13) {
		if _, is := suspects.Load(p); is != (p >= 2 && p <= 5) {
			t.Errorf("provider %d is suspected: %v", p, is)
		}
	}
	if notes := transfer.DamageNotes.List(w.Archive); len(notes) != 1 || !notes[health.Placed{Item: c.Shards[5], Provider: 5}] {
		t.Errorf("the notes of damage are %v", notes)
	}
}

func TestSigningGoesByTheNewestCatalogAndVerdict(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, stripetest.Coded) catalog.Draft{
		"the holders return": func(w *world, _ stripetest.Coded) catalog.Draft {
			w.away(0, 0, 1)
			return catalog.Draft{}
		},
		"the stripe is dropped": func(_ *world, c stripetest.Coded) catalog.Draft {
			d := catalog.Draft{Drop: c.Shards}
			stripe.Delete(&d, c.Stripe)
			return d
		},
		"the targets move in with a holder": func(w *world, _ stripetest.Coded) catalog.Draft {
			moved := slices.Clone(w.Version.Providers()[7:])
			for i := range moved {
				moved[i].SetHome(8)
			}
			return catalog.Draft{Providers: moved}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10)
			c := w.StoreStripe(code, 0, stripetest.Bytes(1, 1000))
			w.away(100, 0, 1)
			interfere := sync.OnceFunc(func() {
				if d := meanwhile(w, c); len(d.Drop)+len(d.Providers) > 0 {
					if err := place.Signing(w.Archive, func() error { return w.Commit(d) }); err != nil {
						t.Error(err)
					}
				}
			})
			w.How.Made = func(transfer.Copy) { interfere() }
			if got := w.round(); got.Uploaded != 2*c.ShardSize() || got.Copies.Count != 0 || (got.Failed.Count == 1) != strings.Contains(name, "move in") {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestAWorkerWithNoKeyRebuildsAndNoWorkerIsTrusted(t *testing.T) {
	allowing := fetch.New(fetch.Config{Allow: fetch.Loopback})
	for name, worker := range map[string]func(w *world) http.Handler{
		"honest": func(w *world) http.Handler {
			return rebuild.NewServer(allowing, t.TempDir(), []keys.SignKey{w.Version.Charter().Archive}, slog.New(slog.DiscardHandler))
		},
		"for another key": func(*world) http.Handler {
			return rebuild.NewServer(allowing, t.TempDir(), []keys.SignKey{meshtest.Key("other").Public().Sign}, slog.New(slog.DiscardHandler))
		},
		"lying": func(*world) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(w, `{"done":true,"ticket":"x","failures":[{"shard":3,"provider":3,"damaged":true},{"shard":-1,"provider":99}]}`)
			})
		},
		"dying": func(*world) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"progress":1}`) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10)
			c := w.StoreStripe(code, 0, stripetest.Bytes(1, 700_000))
			w.away(100, 0, 1)
			server := httptest.NewServer(worker(w))
			defer server.Close()
			var warned atomic.Bool
			w.Workers, w.Warn = []string{server.URL}, func(string) { warned.Store(true) }
			w.wantRound(2, 0)
			w.WantCopies(2, c.Shards[:2]...)
			received, _ := w.How.Fetcher.Traffic()
			if honest := name == "honest"; warned.Load() == honest || honest != (received < c.ShardSize()) {
				t.Errorf("this machine has read %d bytes; warned: %v", received, warned.Load())
			}
			if notes := transfer.DamageNotes.List(w.Archive); len(notes) > 0 {
				t.Errorf("sound shards are noted as damaged: %v", notes)
			}
		})
	}
}

// Holders leave for good, sleep and return at random. After each round every stripe is above its threshold,
// every listed holder has its shard, no home has two of a stripe, and the stripes' records are as they were.
func TestChurnLosesNothingAndNoHomeGetsTwoShards(t *testing.T) {
	const providers = 36
	for seed := range uint64(3) {
		rng, w := rand.New(rand.NewPCG(seed, 1)), newWorld(t, providers)
		w.How.Random = rand.NewPCG(seed, 2)
		listed := slices.Clone(w.Version.Providers())
		home := func(p mesh.ProviderID) uint32 { return uint32(p)%(providers-10) + 1 }
		for i := range listed {
			listed[i].SetHome(home(listed[i].ID))
		}
		if err := errors.Join(w.Begin(), w.Commit(catalog.Draft{Providers: listed}), w.Close()); err != nil {
			t.Fatal(err)
		}
		data := [][]byte{stripetest.Bytes(seed, 1000), stripetest.Bytes(seed, 200_000)}
		stripes, made := []stripetest.Coded{w.StoreStripe(code, 0, data[0]), w.StoreStripe(code, 4, data[1])}, 0
		for range 12 {
			for p := range mesh.ProviderID(providers) {
				if w.failed[p] < 504 {
					w.away([]uint32{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 8, 8, 100}[rng.IntN(20)], p)
				}
			}
			w.away(504, w.holders(stripes[0].Shards[rng.IntN(code.N)])...)
			w.audited = w.Store.Head().Seq
			got := w.round()
			if made += got.Copies.Count; got.Failed.Count > 0 {
				t.Fatalf("seed %d: %v", seed, got.Failed.First)
			}
			for i, c := range stripes {
				shardIn, present := map[uint32]int{}, 0
				for index, shard := range c.Shards {
					holders := w.holders(shard)
					w.WantCopies(len(holders), shard)
					for _, p := range holders {
						if other, has := shardIn[home(p)]; has && other != index {
							t.Fatalf("seed %d: the home of provider %d has shards %d and %d", seed, p, other, index)
						}
						shardIn[home(p)] = index
					}
					if slices.ContainsFunc(holders, func(p mesh.ProviderID) bool { return w.failed[p] < 72 }) {
						present++
					}
				}
				if _, found, err := stripe.Get(w.Version, c.ID()); !found || present <= code.RebuildAt() {
					t.Fatalf("seed %d: stripe %d has %d shards; %v", seed, i, present, err)
				}
				w.wantReadable(data[i])
			}
		}
		if made < 8 {
			t.Errorf("seed %d: only %d shards were rebuilt", seed, made)
		}
	}
}
