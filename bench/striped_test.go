//go:build e2e && linux

package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

var (
	stripesFlag = flag.Int("stripes", 0, "stripes in a made-up archive (default: 560, or 224,000 with -large)")
	keptFlag    = flag.String("kept", "", "a `folder` in which TestStripedArchive keeps its archive for the next run")
)

var designCode = stripe.Code{K: 32, N: 80}

// stripedSize returns the numbers of stripes and providers, in the design's proportion.
func stripedSize() (stripes, providers int) {
	stripes = cmp.Or(*stripesFlag, sized(560, 224_000))
	return stripes, stripes * 10 / 56
}

// madeUpStripes returns a change that lists so many stripes, and their items.
func madeUpStripes(rng *rand.Rand, stripes int, holder func(int) catalog.Holder) (d catalog.Draft, items []catalog.Item) {
	items = make([]catalog.Item, 0, stripes*(designCode.N+stripetest.ItemsInStripe))
	for range stripes {
		_, listed := stripetest.MadeUp(rng, &d, designCode, stripetest.ItemsInStripe, holder)
		items = append(items, listed...)
	}
	slices.SortFunc(items, func(x, y catalog.Item) int { return catalog.CompareIDs(x.ID, y.ID) })
	d.Items = slices.Values(items)
	return d, items
}

// measure runs work in this process. Its memory is the peak of samples, without mapped files.
func measure(work func()) (c cost) {
	debug.FreeOSMemory()
	self, ended := must(procfs.Self()), make(chan struct{})
	began, before := time.Now(), ownUsage()
	go func() {
		defer close(ended)
		work()
		c.wall, c.cpu = time.Since(began), ownUsage().since(before).cpu
	}()
	for samples := time.Tick(50 * time.Millisecond); ; {
		c.memory = max(c.memory, must(self.NewStatus()).RssAnon)
		select {
		case <-samples:
		case <-ended:
			return c
		}
	}
}

// each prints the cost of one of so many equal steps.
func (c cost) each(name string, steps int) {
	cost{wall: c.wall / time.Duration(steps), cpu: c.cpu / time.Duration(steps), memory: c.memory}.print(name)
}

// TestEverydayCommandsOnStripes is TestEverydayCommands for files that lie only in stripes.
func TestEverydayCommandsOnStripes(t *testing.T) {
	s := newEverydaySite(t)
	stripes, daemons := stripedSize()
	count := stripes * stripetest.ItemsInStripe
	d, _ := madeUpStripes(s.rand, stripes, stripetest.AtRandom(s.rand, siteProviders, mesh.ProviderID(siteProviders+daemons), neverDue))
	s.listMadeUpFiles(count, daemons, d)
	debug.FreeOSMemory()
	s.everyday(count, "2-of-6", func() {})
}

// A stripedArchive has made-up stripes at providers that do not exist, and no mesh.
type stripedArchive struct {
	*desk
	*archive.Archive
	stripes, providers int
}

// TestStripedArchive times the work of an auditor and of the service that depends on the number of stripes.
// At full size it takes 10 GB of disk, and 9 GB of memory to make up the catalog.
func TestStripedArchive(t *testing.T) {
	s := &stripedArchive{desk: newDesk(t)}
	_, s.providers = stripedSize()
	dir := cmp.Or(*keptFlag, s.path("archive"))
	if _, absent := os.Stat(dir); absent != nil {
		s.build(dir)
	}
	measure(func() { s.Archive = must(archive.Open(dir, "")) }).print("opening the archive")
	must(0, s.LoadKey())
	defer func() { s.Close() }()
	s.stripes = int(s.Totals().Placements) / designCode.N
	row("stripes; providers; items and shards", "%d; %d; %d", s.stripes, s.providers, s.Totals().Items)
	for _, part := range []struct {
		name string
		run  func()
	}{
		{"scans", s.scans}, {"draw", s.draw}, {"proofs", s.proofs}, {"service", s.service}, {"upkeep", s.upkeep}, {"repack", s.repack},
		{"purge", s.purge}, {"choose", s.choose}, {"changes", s.changes}, {"place", s.placeLater}, {"import", s.importAnew},
	} {
		t.Run(part.name, func(t *testing.T) { s.T = t; part.run() })
	}
}

func (s *stripedArchive) build(dir string) {
	stripes, _ := stripedSize()
	a := must(archive.Init(dir, "", archivetest.AuditorRecords(4)...))
	defer a.Close()
	d, _ := madeUpStripes(s.rand, stripes, stripetest.AtRandom(s.rand, 0, mesh.ProviderID(s.providers), 0))
	d.Providers = stripetest.Daemons(s.rand, s.providers)
	measure(func() { must(0, a.Commit(d)) }).print("signing it all, with the draft in memory")
	for _, sub := range []string{"changes", "trees", "index"} {
		row("the catalog's "+sub, "%d MB", must(os.Stat(filepath.Join(a.Path(archive.CatalogDir), sub, fmt.Sprint(a.Version.Ref().Seq)))).Size()/1e6)
	}
	must(0, a.Close())
	must(0, place.SetCopies(a, place.DefaultCopies))
}

// verdict passes all providers but every so many, which have failed for some epochs.
func (s *stripedArchive) verdict(epoch mesh.Epoch, every int, failedFor uint32) *health.Health {
	failed := make([]uint32, s.providers)
	for p := int(epoch) % every; p < len(failed); p += every {
		failed[p] = failedFor
	}
	h := archivetest.NewHealth(failed...)
	h.Epoch = epoch
	return h
}

// scans shows the least that reading all items, or all layouts, takes.
func (s *stripedArchive) scans() {
	measure(func() { must(0, s.Version.Items(func(catalog.Item) error { return nil })) }).print("reading every item and shard")
	measure(func() {
		must(0, stripe.EachExtent(s.Version, func(catalog.RecordKey, stripe.Extent) error { return nil }))
	}).print("reading every layout")
	measure(func() { must(0, stripe.Each(s.Version, func(stripe.ID, stripe.Stripe) error { return nil })) }).print("reading every stripe")
}

func (s *stripedArchive) draw() {
	picks := make([]catalog.Pick, sized(10_000, 500_000))
	measure(func() {
		for i := range picks {
			p := mesh.ProviderID(s.rand.IntN(s.providers))
			picks[i] = catalog.Pick{Provider: p, At: s.rand.Uint64N(must(s.Version.Holdings(p, 1)).Bytes), ByBytes: true}
		}
		must(0, s.Version.Pick(1, picks))
	}).each("drawing a challenge", len(picks))
	picks = picks[:len(picks)/10]
	measure(func() {
		for _, p := range picks {
			_, _, found, err := stripe.ShardOf(s.Version, p.Item, p.Size)
			s.expect(found, "shard %s has no stripe: %v", p.Item, err)
		}
	}).each("finding a shard's stripe", len(picks))
}

// service does what follows each verdict. A twentieth of the providers fall asleep at each, and as many wake.
func (s *stripedArchive) service() {
	var census health.Census
	var rebuilder rebuild.Rebuilder
	for i, name := range []string{"first", "next"} {
		h := s.verdict(mesh.Epoch(100+i), 20, 1)
		measure(func() {
			must(0, census.Update(s.Store, s.Version, h.Judge(must(place.PolicyToJudge(s.Archive, health.Policy{})))))
			s.expect(census.Coded == int64(s.stripes*stripetest.ItemsInStripe) && census.ToRepair == 0, "the counts are %+v", census.Counts)
		}).print("counting items, " + name + " verdict")
		measure(func() {
			found := must(rebuilder.Survey(s.Archive, h))
			s.expect(found.Stripes == s.stripes && found.ToRebuild == 0, "%d of %d stripes are to be rebuilt", found.ToRebuild, found.Stripes)
		}).print("counting shards, " + name + " verdict")
	}
	measure(func() {
		found := must(rebuilder.Survey(s.Archive, s.verdict(102, 6, 100)))
		s.expect(found.ToRebuild > s.stripes/50, "only %d stripes are to be rebuilt", found.ToRebuild)
	}).print("counting shards, with a sixth of providers gone")
}

func (s *stripedArchive) dryRun() transfer.Copying {
	h := s.verdict(100, 20, 1)
	nowhere := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") }
	return transfer.Copying{DryRun: true, Fetcher: fetch.New(fetch.Config{Dial: nowhere}), Verdict: func() *health.Health { return h }}
}

// upkeep is the round for whole copies that follows each verdict. It gets a few shards, or those of
// one provider in 168 if they all have whole copies too.
func (s *stripedArchive) upkeep() {
	round, p := place.Round{Policy: health.Policy{Copies: place.DefaultCopies}, Upkeep: true}, mesh.ProviderID(0)
	for _, shards := range []int{min(20_000, s.stripes/2), int(s.Totals().Items / 168)} {
		for ; len(round.Items) < shards; p++ {
			must(0, s.Version.HeldBy(p, func(held catalog.Placement) error { round.Items = append(round.Items, held.Item); return nil }))
		}
		measure(func() {
			s.expect(must(place.RepairSome(s.Context(), s.Archive, round, s.dryRun())).Copies.Count == 0, "it would make copies")
		}).print(fmt.Sprintf("a round of upkeep, over %d shards", shards))
	}
}

// placeLater is what a depositor's place does before it stores anything, an hour after its last. A sixth of the providers are asleep by then.
func (s *stripedArchive) placeLater() {
	how := s.dryRun()
	how.Verdict = func() *health.Health { return s.verdict(101, 6, 4) }
	measure(func() {
		s.expect(must(must(packer.New(s.Archive, how)).Place(s.Context(), place.DefaultCopies, packer.Request{})).Copies.Count == 0, "it would make copies")
	}).print("place, looking for work after those changes")
}

func (s *stripedArchive) repack() {
	how := s.dryRun()
	measure(func() {
		did := must(repack.Tidy(s.Context(), s.Archive, must(packer.New(s.Archive, how)), how, nil))
		s.expect(did.Retired+did.Waiting+did.Failed.Count == 0, "there is work: %+v", did)
	}).print("finding nothing to repack or release")
}

// purge is 'drop --now' up to its uploads. After those it surveys once more.
func (s *stripedArchive) purge() {
	var id mesh.ItemID
	for id == (mesh.ItemID{}) {
		near := stripetest.AnyID(s.rand)
		must(0, s.Version.ItemsWithPrefix(near[:2], func(it catalog.Item) error {
			if len(it.Holders) == 0 {
				id = it.ID
			}
			return nil
		}))
	}
	item, _, _ := s.Version.Item(id)
	commit := func(d catalog.Draft) { must(0, errors.Join(s.Begin(), s.Commit(d), s.Close())) }
	commit(catalog.Draft{Drop: []mesh.ItemID{id}})
	defer commit(catalog.Draft{Items: catalog.Sorted(item)})
	how := s.dryRun()
	measure(func() {
		did := must(repack.Purge(s.Context(), s.Archive, must(packer.New(s.Archive, how)), how, map[mesh.ItemID]bool{id: true}))
		s.expect(did.Left == 1, "the report is %+v", did)
	}).print("finding the stripe of a dropped item, and its others")
}

func (s *stripedArchive) choose() {
	var sender *place.Sender
	measure(func() { sender = must(place.NewSender(s.Context(), s.Archive, s.dryRun())) }).print("getting ready to choose holders")
	const stripes = 1000
	measure(func() {
		sender.WithChooser(func(c *plan.Chooser) {
			for range stripes {
				must(c.ChooseShards(plan.ShardRequest{Code: designCode, Size: 256 << 20, Count: designCode.N}))
			}
		})
	}).each("choosing 80 holders", stripes)
}

// changes signs what an hour of the design's ingest and rebuilding does. An auditor does the same work to import each.
func (s *stripedArchive) changes() {
	holder := stripetest.AtRandom(s.rand, 0, mesh.ProviderID(s.providers), 0)
	place.NoteChecked(s.Archive, s.Version, s.verdict(100, 20, 1).Judge(health.Policy{Copies: place.DefaultCopies}), nil, health.WholeHolders{})
	measure(func() {
		stripes := must(place.Stripes(s.Archive, s.verdict(100, 20, 1)))
		must(0, place.EachMaybeLost(s.Archive, stripes, false, func(*health.Stripe) error { return nil }))
	}).print("making the table of holders")
	commit := func(name string, count int, draft func() catalog.Draft) {
		var sum cost
		var counted uint64
		var written int64
		for range count {
			d := draft()
			must(0, s.Begin())
			c := measure(func() { must(0, s.Commit(d)) })
			sum = cost{wall: sum.wall + c.wall, cpu: sum.cpu + c.cpu, memory: max(sum.memory, c.memory)}
			seq := s.Version.Ref().Seq
			counted += must(s.Store.Header(seq)).LeastAmounts().Bytes
			for _, sub := range []string{"trees", "index"} {
				written += must(os.Stat(filepath.Join(s.Path(archive.CatalogDir), sub, fmt.Sprint(seq)))).Size()
			}
		}
		sum.each(name, count)
		row("  of a key's daily limit; written to trees and index", "%d kB; %d kB", counted/1000/uint64(count), written/1000/int64(count))
	}
	newStripes := func(count int) func() catalog.Draft {
		return func() catalog.Draft { d, _ := madeUpStripes(s.rand, count, holder); return d }
	}
	commit("listing one stripe", 10, newStripes(1))
	commit("listing an hour's new stripes", 1, newStripes(s.stripes/1000+1))
	moved := func(shards int) func() catalog.Draft {
		return func() catalog.Draft {
			byID := map[mesh.ItemID]catalog.Item{}
			for len(byID) < shards {
				p := mesh.ProviderID(s.rand.IntN(s.providers))
				held := must(s.Version.Nth(p, 1, s.rand.Uint64N(must(s.Version.Holdings(p, 1)).Placements)))
				byID[held.Item] = catalog.Item{ID: held.Item, Size: held.Size, Holders: []catalog.Holder{holder(0)}}
			}
			return catalog.Draft{Items: catalog.Sorted(slices.Collect(maps.Values(byID))...)}
		}
	}
	commit("listing one rebuilt stripe", 10, moved(16))
	commit("listing an hour's rebuilt stripes", 1, moved(16*(s.stripes/3000+1)))
	s.stripes = int(s.Totals().Placements) / designCode.N
}

// importAnew builds the catalog again from its changes, as a new auditor and 'archive recover' do.
func (s *stripedArchive) importAnew() {
	dir, listed, old, head := s.Dir, s.Path(archive.CatalogDir), s.Path("old-changes"), s.Version.Ref()
	must(0, errors.Join(s.Close(), os.Rename(filepath.Join(listed, "changes"), old), os.RemoveAll(listed)))
	s.Archive = nil // so that its files are unmapped
	runtime.GC()
	store := must(catalog.Open(listed))
	measure(func() {
		for seq := range head.Seq {
			change := must(os.Open(filepath.Join(old, fmt.Sprint(seq+1))))
			must(store.Import(change))
			must(0, change.Close())
		}
	}).print("importing all changes")
	s.expect(store.Head() == head, "the import ends at %v", store.Head())
	must(0, os.RemoveAll(old))
	s.Archive = must(archive.Open(dir, ""))
}

// proofs closes an epoch of four auditors on the archive's catalog, and serves that verdict on one core.
func (s *stripedArchive) proofs() {
	test := meshtest.New(4)
	test.Genesis.Charter, test.Genesis.Catalog = s.Version.Charter(), s.Version.Ref()
	listed := &catalogtest.Mesh{Mesh: test, Dir: s.Path(archive.CatalogDir), Store: s.Store, Version: s.Version}
	h := &history{desk: s.desk, Mesh: publishtest.New(s, listed)}
	measure(func() { h.Close(publishtest.Epoch{Results: h.outcomes()}) }).print("four auditors' batches, and their verdict")
	coded := func() (id mesh.ItemID, in stripe.ID) {
		for near := stripetest.AnyID(s.rand); in == (stripe.ID{}); near = stripetest.AnyID(s.rand) {
			must(0, s.Version.ItemsWithPrefix(near[:2], func(it catalog.Item) error {
				if len(it.Holders) == 0 && in == (stripe.ID{}) && bytes.Compare(it.ID[:], near[:]) > 0 {
					id, in = it.ID, must(stripe.Layouts(s.Version, it.ID, it.Size))[0][0].Stripe
				}
				return nil
			}))
		}
		return id, in
	}
	for _, kind := range []proof.Kind{proof.Layout, proof.Stripe, proof.Location} {
		var mu sync.Mutex
		h.loadWith(string(kind)+"=, cold", 1, sized(20, 200), func() query {
			mu.Lock()
			defer mu.Unlock()
			id, in := coded()
			if kind == proof.Stripe {
				return query{proof.Question{Kind: kind, Stripe: in}, func(a *proof.Answer) bool { return a.Stripe != nil && len(a.Stripe.Shards) == designCode.N }}
			}
			return query{proof.Question{Kind: kind, Item: id}, func(a *proof.Answer) bool { return a.Item != nil && slices.Equal(a.Item.StripeIDs(), []stripe.ID{in}) }}
		})
	}
}
