package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

// storeSome stores a few stripes of random items. One shard loses its holder.
func storeSome(f *archivetest.Fixture, seed uint64) (items [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	var last stripetest.Coded
	for range 3 {
		first := len(items)
		for range 1 + random.IntN(4) {
			items = append(items, stripetest.Bytes(uint64(len(items)), 2+random.IntN(200_000)))
		}
		last = f.StoreStripe(stripe.Code{K: len(f.Hosts) - 1, N: len(f.Hosts)}, 0, items[first:]...)
	}
	unheld := catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: last.Shards[0], Size: last.ShardSize()})}
	if err := errors.Join(f.Begin(), f.Commit(unheld), f.Close()); err != nil {
		f.T.Fatal(err)
	}
	return items
}

func wantAllRead(f *archivetest.Fixture, a *archive.Archive, items [][]byte) {
	f.T.Helper()
	reader, err := transfer.NewReader(a, f.How.Fetcher, nil)
	if err != nil {
		f.T.Fatal(err)
	}
	for i, want := range items {
		if got, err := reader.Whole(f.T.Context(), content.ID(want)); err != nil || !bytes.Equal(got, want) {
			f.T.Errorf("item %d cannot be read: %v", i, err)
		}
	}
}

func TestTheKeyAndTheGenesisRecoverEveryLayout(t *testing.T) {
	for seed := range uint64(3) {
		f := archivetest.NewFounded(t)
		items := storeSome(f, seed)
		if _, err := deliver.Submit(t.Context(), f.Archive); err != nil {
			t.Fatal(err)
		}
		recovered, err := f.RecoverWith(f.Secret)
		if err != nil {
			t.Fatal(err)
		}
		wantAllRead(f, recovered, items)
	}
}

func TestAnArchiveThatStartsAgainFromAnExportHasEveryLayout(t *testing.T) {
	for seed := range uint64(4) {
		old, next := archivetest.NewFixture(t, 3), archivetest.NewFixture(t, 0)
		items := storeSome(old, seed)
		var exported, again strings.Builder
		err := errors.Join(old.ExportInventory(&exported, seed%2 == 0), next.Begin(), next.Commit(catalog.Draft{Providers: old.Version.Providers()}), next.Close())
		list := func(text io.Reader) error {
			_, err := next.ImportInventory(t.Context(), text, archive.Inventory{})
			return errors.Join(err, next.Close())
		}
		if err := errors.Join(err, list(strings.NewReader(exported.String())), next.ExportInventory(&again, seed%2 == 0)); err != nil || again.String() != exported.String() {
			t.Fatalf("the second export differs, or: %v", err)
		}
		wantAllRead(old, next.Archive, items)
		if next.Totals() != old.Totals() {
			t.Errorf("the new archive has %+v, and the old %+v", next.Totals(), old.Totals())
		}
		if err := list(strings.NewReader(exported.String())); err != nil && !errors.Is(err, archive.ErrNoChange) || next.Totals() != old.Totals() {
			t.Errorf("listing it twice gives %+v: %v", next.Totals(), err)
		}
		if err := list(strings.NewReader(strings.Replace(exported.String(), "layout:", "layout:AAAA", 1))); !strings.Contains(fmt.Sprint(err), "is not a stripe or a layout") {
			t.Errorf("listing a damaged layout: %v", err)
		}
	}
}

func TestNoDropTakesAShardFromItsStripe(t *testing.T) {
	f := archivetest.NewFixture(t, 3)
	c := f.StoreStripe(stripe.Code{K: 2, N: 3}, 0, stripetest.Bytes(1, 100))
	if _, err := names.Drop(t.Context(), f.Archive, c.Shards[0].String()); !strings.Contains(fmt.Sprint(err), "is a shard of") {
		t.Errorf("dropping a shard: %v", err)
	}
	f.Write("a shard that was imported as a file", c.Bytes[1])
	f.Reimport()
	if _, err := names.DropFolders(t.Context(), f.Archive, f.Data); err != nil {
		t.Fatal(err)
	}
	f.WantCopies(1, c.Shards...)
}
