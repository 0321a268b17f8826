package service

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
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
	record, sweep := catalog.Draft{Records: settings.Edits{}}, catalog.Draft{Drop: []mesh.ItemID{standIn.ID}}
	settings.Edits(record.Records).PutStray(standIn.ID)
	for key := range record.Records {
		sweep.SetRecord(key, nil)
	}
	for _, draft := range []catalog.Draft{record, {Items: catalog.Sorted(standIn)}, sweep} {
		must(0, r.Begin())
		must(0, r.Commit(draft))
	}
	if warns() {
		t.Errorf("sweeping the shards of a stripe that was never signed logs %s", &log)
	}
	for _, id := range []mesh.ItemID{r.item, must(publication.Seen(r.Version))} {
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
	lists := func() bool { _, unlisted := r.Listed(old); return unlisted == nil }
	wasListed := lists()
	must(place.StoreNames(ctx, r.Archive, 3, r.How))
	must(0, r.service.lookOut(ctx, &l, r.Archive))
	if !wasListed || lists() || log.Len() > 0 {
		t.Errorf("the old names were listed: %v, are listed: %v, and the log has %s", wasListed, lists(), &log)
	}
}

// restarted returns the log of the first look by a new run of the service.
func (r *rig) restarted() string {
	var log bytes.Buffer
	r.service.Log, r.service.metrics = slog.New(slog.NewTextHandler(&log, nil)), newMetrics(r.service.schedule)
	must(0, r.service.lookOut(r.T.Context(), new(lookout), r.Archive))
	return log.String()
}

func (r *rig) commit(d catalog.Draft) { must(0, errors.Join(r.Begin(), r.Commit(d), r.Close())) }

func TestWhatAThiefDoesWhileTheServiceIsDownIsReportedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restarted()
	r.commit(catalog.Draft{Drop: []mesh.ItemID{r.item}})
	must(0, errors.Join(r.EditProvider("p0", func(p *catalog.Provider) { p.Payee = "thief" }), r.Close()))
	if log := r.restarted(); !strings.Contains(log, "archive undo") || !strings.Contains(log, "new payees") {
		t.Errorf("the log has %s", log)
	}
	if log, drop := r.restarted(), r.service.State().LastDrop; log != "" || drop == nil || drop.Items != 1 {
		t.Errorf("after one more restart the last drop is %v, and the log has %s", drop, log)
	}
}

func TestPublishingRaisesNoWarningWheneverTheServiceLooks(t *testing.T) {
	for _, large := range []bool{false, true} {
		t.Run(fmt.Sprint(large), func(t *testing.T) {
			r, ctx := newRig(t), t.Context()
			if large {
				archivetest.LargeNames(t)
			}
			var log bytes.Buffer
			var l lookout
			r.service.Log = slog.New(slog.NewTextHandler(&log, nil))
			must(0, r.service.lookOut(ctx, &l, r.Archive))
			for i := range 4 {
				r.Write(fmt.Sprint("open/", i), []byte{'x', byte(i)})
				r.Reimport()
				must(place.PlaceWithNames(ctx, r.Archive, 3, r.How))
				must(names.Publish(ctx, r.Archive, publication.Request{Folder: r.DataPath("open")}))
				if i == 0 { // large packs are listed, and are not yet the newest names
					must(0, r.service.lookOut(ctx, &l, r.Archive))
				}
				must(place.StoreNames(ctx, r.Archive, 3, r.How))
			}
			if must(0, r.service.lookOut(ctx, &l, r.Archive)); log.Len() > 0 {
				t.Errorf("the log has %s", &log)
			}
		})
	}
}

func TestRetiringAStripeRaisesTheWarningOnlyIfAnItemNeedsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	store := func(seed uint64) stripetest.Coded {
		return r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, stripetest.Bytes(seed, 5000))
	}
	retire := func(c stripetest.Coded, layout, shards bool) string {
		var d catalog.Draft
		if layout {
			stripe.DeleteLayout(&d, c.Entries[0].Item, c.Layout(0))
		}
		if shards {
			d.Drop = c.Shards
			stripe.Delete(&d, c.Stripe)
		}
		r.commit(d)
		return r.restarted()
	}
	old := store(1)
	r.StoreStripe(stripe.Code{K: 1, N: 3}, 0, stripetest.Bytes(1, 5000))
	r.restarted()
	if log := retire(old, true, true); log != "" {
		t.Errorf("the retirement of a repacked stripe logs %s", log)
	}
	for i, log := range []string{retire(store(2), true, true), retire(store(3), false, true), retire(store(4), true, false)} {
		if !strings.Contains(log, "items=1") {
			t.Errorf("theft %d logs %s", i, log)
		}
	}
}

func TestReleasingALastCopyRaisesTheWarningUnlessTheItemHasAStripe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restarted()
	list := func(id mesh.ItemID, size uint64, holders ...catalog.Holder) {
		r.commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: size, Holders: holders})})
	}
	coded := r.Item(r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, stripetest.Bytes(1, 5000)).Entries[0].Item)
	list(coded.ID, coded.Size, catalog.Holder{})
	list(coded.ID, coded.Size)
	list(mesh.ItemID{1}, 9)
	if log := r.restarted(); log != "" {
		t.Errorf("a new item, and the release of a coded one's copy, log %s", log)
	}
	for _, later := range []byte{0, 8} { // after some more changes the folder no longer has the version before the release
		list(mesh.ItemID{1}, 9, catalog.Holder{})
		r.restarted()
		list(mesh.ItemID{1}, 9)
		for i := range later {
			list(mesh.ItemID{2, i}, 9)
		}
		if log := r.restarted(); strings.Count(log, "items=1") != 1 {
			t.Errorf("with %d later changes, the release of a last copy logs %s", later, log)
		}
	}
}

func TestCorrectingASizeRaisesNoWarning(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.restarted()
	it := r.Item(r.item)
	must(0, errors.Join(r.Begin(), r.Sign(catalog.Draft{NotBefore: catalog.Eventually, Drop: []mesh.ItemID{it.ID}})))
	log := r.restarted()
	must(0, errors.Join(r.Sign(catalog.Draft{Items: catalog.Sorted(it)}), r.Close()))
	if log += r.restarted(); log != "" {
		t.Errorf("the log has %s", log)
	}
}
