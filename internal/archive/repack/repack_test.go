package repack_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A world has verdicts that the test makes up.
type world struct {
	*packertest.World
	audited atomic.Uint64 // the last change whose copies have been audited enough
	late    atomic.Bool
}

func newWorld(t *testing.T) *world {
	w := &world{World: packertest.New(t, 5)}
	w.How.Verdict = w.verdict
	return w
}

func (w *world) verdict() *health.Health {
	failed := make([]uint32, len(w.Hosts))
	h := archivetest.NewHealth(failed...)
	h.Late, h.PassedEpochs = w.late.Load(), slices.Repeat([]uint64{100}, len(failed))
	if seq := w.audited.Load(); seq > 0 {
		h.Audits = health.Audits{{Epoch: 1, Change: seq, Passed: make([]uint64, len(failed)), Needed: 18}}
	}
	return h
}

// audit lets a day pass in which every listed copy is audited.
func (w *world) audit() {
	w.Check(w.Reload())
	w.audited.Store(w.Version.Ref().Seq)
}

func (w *world) tryTidy(ctx context.Context) (got place.Copied, err error) {
	p := w.Packer()
	did, err := repack.Tidy(ctx, w.Archive, p, w.How, nil)
	p.Report().AddTo(&got)
	did.AddTo(&got)
	return got, errors.Join(err, w.Close())
}

func (w *world) tidy() place.Copied {
	w.T.Helper()
	got, err := w.tryTidy(w.T.Context())
	if w.Check(err); got.Failed.Count+got.Unfreed.Count > 0 {
		w.T.Fatalf("tidying fell short: %v %v", got.Failed, got.Unfreed)
	}
	return got
}

// settle tidies after each of some days, and fails unless there is nothing left to do then.
func (w *world) settle() {
	w.T.Helper()
	for range 6 {
		w.audit()
		if got := w.tidy(); got.Stripes == (place.Striped{}) && got.Released == 0 {
			return
		}
	}
	w.T.Fatal("repacking does not come to an end")
}

// drop gives up items, by their IDs or by their paths, and returns their bytes.
func (w *world) drop(byID bool, ids ...mesh.ItemID) (data [][]byte) {
	var what []string
	for _, id := range ids {
		name := w.Paths[id]
		if byID {
			name = id.String()
		}
		what, data = append(what, name), append(data, w.Bytes[id])
		delete(w.Bytes, id)
	}
	_, err := names.Drop(w.T.Context(), w.Archive, what...)
	w.Check(errors.Join(err, w.Close()))
	return data
}

// convert stores some files as two whole copies, and gives them stripes.
func (w *world) convert(sizes ...int) []mesh.ItemID {
	ids := w.Add("data", sizes...)
	w.Place(packer.Request{})
	r := packertest.Coded()
	r.Convert = true
	w.Place(r)
	return ids
}

// wantEveryChangeSafe replays the chain. From the change that first stores an item, each must leave it its two copies or a layout whose stripes are whole.
func (w *world) wantEveryChangeSafe() {
	w.T.Helper()
	replay, err := catalog.Open(w.T.TempDir())
	w.Check(err)
	stored := map[mesh.ItemID]bool{}
	for seq := uint64(1); seq <= w.Store.Head().Seq; seq++ {
		change, err := catalog.Changes(w.Path(archive.CatalogDir))(w.T.Context(), seq)
		w.Check(err)
		_, err = replay.Import(change)
		w.Check(errors.Join(err, change.Close()))
		v, err := replay.Latest()
		w.Check(err)
		for id := range w.Bytes {
			it, _, err := v.Item(id)
			w.Check(err)
			now := len(it.Holders) >= 2 || hasWholeLayout(v, it)
			if stored[id] && !now {
				w.T.Fatalf("change %d leaves %s with neither its copies nor a stripe", seq, w.Paths[id])
			}
			stored[id] = now
		}
	}
}

func hasWholeLayout(v *catalog.Version, it catalog.Item) bool {
	layouts, _ := stripe.Layouts(v, it.ID, it.Size)
	return slices.ContainsFunc(layouts, func(l stripe.Layout) bool {
		return !slices.ContainsFunc(l, func(e stripe.Extent) bool {
			s, listed, _ := stripe.Get(v, e.Stripe)
			return !listed || slices.ContainsFunc(s.Shards, func(id mesh.ItemID) bool { shard, _, _ := v.Item(id); return len(shard.Holders) == 0 })
		})
	})
}

func TestCopiesGoOnlyOnceTheirStripesPassTheTestAtSigning(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.convert(5000, 60_000, 2*packertest.Capacity)
	keeps := func(when string) {
		t.Helper()
		if got := w.tidy(); got.Released > 0 {
			t.Fatalf("%d copies were released %s", got.Released, when)
		}
	}
	keeps("before any audit")
	w.audit()
	w.late.Store(true)
	keeps("by a late verdict")
	w.late.Store(false)
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		w.late.CompareAndSwap(false, packertest.IsRead(r))
		return false
	})
	keeps("by a verdict from before the stripes were read")
	w.Intercept(nil)
	w.late.Store(false)
	w.WantCoded(2)

	w.How.DryRun = true
	if got := w.tidy(); got.Released != 6 {
		t.Errorf("a dry run would release %d copies, want 6", got.Released)
	}
	w.WantCopies(2, ids...)
	w.How.DryRun = false
	if got := w.tidy(); got.Released != 6 {
		t.Errorf("%d copies were released, want 6", got.Released)
	}
	w.WantCoded(0)
	w.wantEveryChangeSafe()
}

func TestCopiesThatTheArchiveWantsStay(t *testing.T) {
	t.Parallel()
	wishes := map[string]func(w *world) error{
		"it has a twin in a folder with no code": func(w *world) error {
			w.Write("pinned/twin", slices.Collect(maps.Values(w.Bytes))[0])
			w.Reimport()
			return names.SetFolderCode(w.T.Context(), w.Archive, w.DataPath("pinned"), settings.WholeCopies)
		},
		"its folder has a number": func(w *world) error { return place.SetFolderCopies(w.T.Context(), w.Archive, w.DataPath("data"), 2) },
		"its folder has no code": func(w *world) error {
			return names.SetFolderCode(w.T.Context(), w.Archive, w.DataPath("data"), settings.WholeCopies)
		},
		"the stripe is less safe": func(w *world) error { return place.SetCopies(w.Archive, 4) },
		"it is served in place": func(w *world) error {
			id := slices.Collect(maps.Keys(w.Bytes))[0]
			_, err := w.ImportInventory(w.T.Context(), strings.NewReader(fmt.Sprintf("item,size,provider\n%s,5000,p4\n", id)), archive.Inventory{})
			return err
		},
	}
	for name, wish := range wishes {
		for _, duringRead := range []bool{false, true} {
			t.Run(fmt.Sprint(name, duringRead), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				w.convert(5000)
				w.audit()
				other := &world{World: &packertest.World{Fixture: &archivetest.Fixture{T: t, Data: w.Data}, Bytes: w.Bytes}}
				ask := sync.OnceFunc(func() {
					var err error
					if other.Archive, err = archive.Open(w.Dir, ""); err != nil || errors.Join(wish(other), other.Close()) != nil {
						t.Error("the wish was not signed", err)
					}
				})
				if duringRead {
					w.Intercept(func(mesh.ProviderID, http.ResponseWriter, *http.Request) bool { ask(); return false })
				} else {
					ask()
				}
				if got := w.tidy(); got.Released > 0 || other.Archive == nil {
					t.Errorf("%d copies were released", got.Released)
				}
			})
		}
	}
}

// A depositor's key can list any layout and any shards. The catalog's word never frees a copy.
func TestCopiesStayForAStripeThatIsNotWhatTheCatalogSays(t *testing.T) {
	t.Parallel()
	lies := map[string]func(w *world, id mesh.ItemID){
		"the layout names another item's bytes": func(w *world, id mesh.ItemID) {
			other := stripetest.Bytes(77, len(w.Bytes[id]))
			c := w.StoreStripe(packertest.Code, 0, other)
			var d catalog.Draft
			stripe.PutLayout(&d, id, c.Layout(0))
			w.Check(errors.Join(w.Begin(), w.Commit(d), w.Close()))
		},
		"a parity shard is of other bytes": func(w *world, id mesh.ItemID) {
			c := stripetest.Pack(w.T, packertest.Code, w.Bytes[id])
			c.Bytes[3][stripe.HeaderSize+stripe.CellSize+5]++
			c.Shards[3] = content.ID(c.Bytes[3])
			w.StoreCoded(c, 0)
			w.SetDown(true, 3) // so the read does not meet it
		},
		"too few shards are served": func(w *world, id mesh.ItemID) {
			c := w.StoreStripe(packertest.Code, 0, w.Bytes[id])
			for i, shard := range c.Shards[:3] {
				w.Check(os.Remove(w.CopyPath(mesh.ProviderID(i), shard)))
			}
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			id := w.Add("data", 100_000)[0]
			w.Place(packer.Request{})
			w.Place(packertest.Coded())
			lie(w, id)
			w.audit()
			got, err := w.tryTidy(t.Context())
			if w.Check(err); got.Released > 0 || got.Unfreed.Count != 1 {
				t.Errorf("%d copies were released, and the report has %v", got.Released, got.Unfreed)
			}
			w.WantCopies(2, id)
		})
	}
}

func TestAStripeIsRepackedOnceAQuarterIsDropped(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 30_000, 30_000, 30_000, 30_000, 30_000)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	w.audit()
	dropped := w.drop(false, ids[1])
	if got := w.tidy(); got.Stripes.Count > 0 {
		t.Fatal("a stripe was repacked for a fifth of its bytes")
	}
	dropped = append(dropped, w.drop(false, ids[3])...)
	if got := w.tidy(); got.Stripes.Count != 1 || got.Stripes.Items != 3 || got.Stripes.Waiting != 1 {
		t.Fatalf("with two fifths dropped, the report is %+v", got.Stripes)
	}
	if got := w.tidy(); got.Stripes != (place.Striped{Waiting: 1}) || len(w.Stripes()) != 2 {
		t.Fatalf("before the new stripe has been audited, the report is %+v", got.Stripes)
	}
	w.audit()
	if got := w.tidy(); got.Stripes != (place.Striped{Retired: 1}) {
		t.Fatalf("after its audits, the report is %+v", got.Stripes)
	}
	w.WantCoded(0)
	w.WantNoStrays()
	w.WantInNoShard(dropped...)
	w.wantEveryChangeSafe()

	w.drop(false, ids[0], ids[2], ids[4])
	w.tidy()
	records := 0
	w.Check(stripe.EachExtent(w.Version, func(catalog.RecordKey, stripe.Extent) error { records++; return nil }))
	if len(w.Stripes())+records > 0 || w.Totals().Placements > 0 {
		t.Errorf("with all its items dropped, %d stripes, %d layouts and %d shards are left", len(w.Stripes()), records, w.Totals().Placements)
	}
}

func TestShortStripesAreJoined(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for range 3 {
		w.Add("data", 9000, 100)
		w.Place(packertest.Coded())
	}
	w.Add("data", 150_000)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	if got := w.tidy(); got.Stripes.Count > 0 {
		t.Fatal("stripes were joined before they had been audited")
	}
	if w.settle(); len(w.Stripes()) != 2 {
		t.Errorf("there are %d stripes, want the long one and one for the rest", len(w.Stripes()))
	}
	w.WantCoded(0)
	w.wantEveryChangeSafe()
}

func TestPurgeRepacksOnlyForItsItems(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000, 150_000, 2000)
	w.Place(packertest.Coded())
	dropped := w.drop(false, ids[1], ids[3])
	for _, left := range []int{1, 0} {
		did, err := repack.Purge(t.Context(), w.Archive, w.Packer(), w.How, map[mesh.ItemID]bool{ids[1]: true})
		if w.Check(err); did.Left != left || len(w.Stripes()) != 2+left {
			t.Fatalf("the report is %+v, with %d stripes", did, len(w.Stripes()))
		}
		w.audit()
	}
	w.WantInNoShard(dropped[0])
	w.How.TrimAll = true
	w.settle()
	w.WantInNoShard(dropped...)
	w.WantCoded(0)
}

func TestAnItemThatIsBroughtBackKeepsItsStripe(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 50_000, 50_000)
	w.Place(packertest.Coded())
	data := w.drop(false, ids[0])
	w.tidy()
	w.audit()
	bringBack := sync.OnceFunc(func() {
		other, err := archive.Open(w.Dir, "")
		if err == nil {
			_, err = files.Import(t.Context(), other, w.Data, files.Importing{BringBack: true})
		}
		if err := errors.Join(err, other.Close()); err != nil {
			t.Error(err)
		}
	})
	w.Intercept(func(mesh.ProviderID, http.ResponseWriter, *http.Request) bool { bringBack(); return false })
	w.tidy()
	w.Bytes[ids[0]] = data[0]
	w.settle()
	w.WantCoded(0)
}

func TestAStripeWhoseLayoutsAStolenKeyHasDeletedStays(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 50_000)[0]
	w.Place(packertest.Coded())
	var d catalog.Draft
	stripe.DeleteLayout(&d, id, w.Layouts(id)[0])
	w.Check(errors.Join(w.Begin(), w.Commit(d), w.Close()))
	got, err := w.tryTidy(t.Context())
	if w.Check(err); len(w.Stripes()) != 1 || got.Unfreed.Count != 1 {
		t.Errorf("%d stripes are left, and the report has %v", len(w.Stripes()), got.Unfreed)
	}
}

// A depositor's key can list a stripe of any code.
func TestAStripeIsNotRetiredForOneWithFewerSpareShards(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	w.drop(false, ids[1]) // so that the other stripe is the cleaner one
	weak := w.StoreStripe(stripe.Code{K: 2, N: 3}, 0, w.Bytes[ids[0]])
	w.settle()
	if _, stays := w.Stripes()[weak.ID()]; stays || len(w.Stripes()) != 1 {
		t.Errorf("%d stripes are left, and the weak one is among them: %t", len(w.Stripes()), stays)
	}
	w.WantCoded(0)
}

func TestAShardCannotBeDropped(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.Add("data", 50_000)
	w.Place(packertest.Coded())
	for _, s := range w.Stripes() {
		if _, err := names.Drop(t.Context(), w.Archive, s.Shards[0].String()); err == nil {
			t.Error("a shard was dropped")
		}
	}
	w.WantCoded(0)
}

// Each seed is a history of deposits, conversions, drops, takedowns and audits, in which most commands crash at some step.
// No change may leave an item unstored, every listed layout must give its item, and in the end no listed shard has bytes that were taken down.
func TestNoHistoryLosesAnItemOrKeepsATakedown(t *testing.T) {
	t.Parallel()
	seeds := uint64(16)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 11))
			w.convert(packertest.Sizes(random)...)
			var takenDown [][]byte
			for range 14 {
				live := slices.SortedFunc(maps.Keys(w.Bytes), catalog.CompareIDs)
				switch act := random.IntN(8); {
				case act == 0:
					w.Add("data", packertest.Sizes(random)[:1+random.IntN(3)]...)
					w.CrashAt(1+random.IntN(40), func(ctx context.Context) { _, _ = w.TryPlace(ctx, packer.Request{}) })
				case act == 1 && len(live) > 1:
					w.drop(false, live[random.IntN(len(live))])
				case act == 2 && len(live) > 1:
					takenDown = append(takenDown, w.drop(true, live[random.IntN(len(live))])...)
				case act <= 4:
					w.audit()
					fallthrough
				default:
					w.CrashAt(1+random.IntN(50), func(ctx context.Context) { _, _ = w.tryTidy(ctx) })
				}
				w.WantSound()
			}
			w.Place(packer.Request{})
			w.RemoveFiles()
			w.settle()
			w.Later()
			w.Place(packer.Request{})
			w.WantCoded(0)
			w.WantInNoShard(takenDown...)
			w.WantNoStrays()
			w.wantEveryChangeSafe()
		})
	}
}

func TestACrashAtAnyStepOfConversionAndTakedownLosesNothing(t *testing.T) {
	t.Parallel()
	packertest.EachStep(t, func(t *testing.T, step int) bool {
		w := newWorld(t)
		ids := w.convert(20_000, 30_000, 40_000)
		w.RemoveFiles()
		takenDown := w.drop(true, ids[1])
		crashed := w.CrashAt(step, func(ctx context.Context) {
			for day := 0; day < 3 && ctx.Err() == nil; day++ {
				w.audit()
				_, _ = w.tryTidy(ctx)
			}
		})
		if !crashed && step < 25 {
			t.Errorf("there are fewer than %d steps", step)
		}
		w.WantSound()
		w.audited.Store(min(w.audited.Load(), w.Version.Ref().Seq))
		w.settle()
		w.WantCoded(0)
		w.WantInNoShard(takenDown...)
		w.WantNoStrays()
		w.wantEveryChangeSafe()
		return crashed
	})
}

// kill has some providers gone for good, and failed for so many epochs.
func (w *world) kill(epochs uint32, providers ...mesh.ProviderID) {
	w.SetDown(true, providers...)
	before := w.How.Verdict
	w.How.Verdict = func() *health.Health {
		h := before()
		for _, p := range providers {
			h.Providers[p] = archivetest.NewHealth(epochs).Providers[0]
		}
		return h
	}
}

func TestTheFilesOfALostStripeAreStoredAgainOrReported(t *testing.T) {
	t.Parallel()
	w := &world{World: packertest.New(t, 8)}
	w.How.Verdict = w.verdict
	w.How.Targets = func(p mesh.ProviderID) bool { return p < 4 }
	ids := w.Add("data", 150_000, 2*packertest.Capacity, 150_000, 2000)
	w.Place(packertest.Coded())
	old := w.Stripes()
	w.Check(os.Remove(w.Paths[ids[3]]))
	w.How.Targets = nil
	w.kill(5, 0, 1, 2)

	unattended := w.Packer()
	if _, err := unattended.Pack(t.Context(), func(func(catalog.Item) error) error { return nil }); err != nil || len(w.Stripes()) != len(old) {
		t.Fatalf("repair did not wait for holders that may return: %v", err)
	}
	got, err := w.TryPlace(t.Context(), packer.Request{})
	if w.Check(err); got.Stripes.Items != 3 || got.Failed.Count != 1 {
		t.Fatalf("place reports %+v, and the failures %v", got.Stripes, got.Failed)
	}
	w.drop(false, ids[3])
	if got := w.Place(packer.Request{}); got.Stripes.Count > 0 {
		t.Errorf("the next run wrote %d more stripes", got.Stripes.Count)
	}

	w.kill(100, 0, 1, 2)
	w.How.TrimAll = true
	w.settle()
	for id := range w.Stripes() {
		if _, wasLost := old[id]; wasLost {
			t.Errorf("the lost stripe %s is still listed", id)
		}
	}
	w.WantCoded(0)
}
