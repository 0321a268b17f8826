package service

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestOnlyADropOfMoreThanReplacedNamesRaisesTheWarning(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	var log bytes.Buffer
	var l lookout
	r.service.Log = slog.New(slog.NewTextHandler(&log, nil))
	warns := func() bool {
		log.Reset()
		must(0, r.service.lookOut(ctx, &l, r.Archive))
		return strings.Contains(log.String(), "archive undo")
	}
	warns()
	for i := range 3 {
		r.Write(fmt.Sprint("open/", i), []byte{'x', byte(i)})
		r.Reimport()
		must(place.Place(ctx, r.Archive, 3, r.How))
		must(names.Publish(ctx, r.Archive, publication.Request{Folder: r.DataPath("open")}))
		warned := warns()
		must(place.StoreNames(ctx, r.Archive, 3, r.How))
		if warned || warns() {
			t.Errorf("publishing for time %d logs %s", i+1, &log)
		}
	}
	dropped := 0
	must(0, r.EachSummary(ctx, 0, func(s archive.Summary) error { dropped += s.Dropped; return nil }))
	if dropped == 0 {
		t.Fatal("publishing has replaced nothing")
	}
	standIn := catalog.Item{ID: mesh.ItemID{1}, Size: 1}
	for _, draft := range []catalog.Draft{{Items: catalog.Sorted(standIn)}, {Drop: []mesh.ItemID{standIn.ID}}} {
		must(0, r.Begin())
		must(0, r.Commit(draft))
	}
	if warns() {
		t.Errorf("sweeping the shards of a stripe that was never signed logs %s", &log)
	}
	public, _, err := names.PublicItems(r.Archive)
	for _, id := range []mesh.ItemID{r.item, must(public, err)[0].ID} {
		must(0, r.Begin())
		must(0, r.Commit(catalog.Draft{Drop: []mesh.ItemID{id}}))
		if !warns() {
			t.Errorf("the drop of %v goes unreported", id)
		}
	}
}

func TestDroppingTheNamesOfAnEarlierReleaseRaisesNoWarning(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	manifest := []byte(`{"manifest_version":2}` + "\n" + fmt.Sprintf(`{"path":%q,"id":"%s","size":%d}`, r.DataPath("0"), r.item, r.Item(r.item).Size) + "\n")
	r.UseManifest(manifest)
	old := r.StoreManifest(manifest)
	must(0, names.CheckUpgrade(ctx, r.Archive, r.How.Fetcher))
	must(0, names.Upgrade(ctx, r.Archive, false))
	var log bytes.Buffer
	var l lookout
	r.service.Log = slog.New(slog.NewTextHandler(&log, nil))
	must(0, r.service.lookOut(ctx, &l, r.Archive))
	wasListed := lists(r.Version, old)
	must(place.StoreNames(ctx, r.Archive, 3, r.How))
	must(0, r.service.lookOut(ctx, &l, r.Archive))
	if !wasListed || lists(r.Version, old) || log.Len() > 0 {
		t.Errorf("the old names were listed: %v, are listed: %v, and the log has %s", wasListed, lists(r.Version, old), &log)
	}
}
