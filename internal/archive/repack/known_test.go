package repack_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// listFalseLayout says that an item lies in a sound stripe of other bytes.
func (w *world) listFalseLayout(id mesh.ItemID) {
	var d catalog.Draft
	stripe.PutLayout(&d, id, w.StoreStripe(packertest.Code, 0, stripetest.Bytes(77, len(w.Bytes[id]))).Layout(0))
	w.sign(d)
}

// Auditors test shards, and know nothing of layouts. The archive reads a layout only before it gives something up for it.
//
// Known issue (harm): A stolen key that may store can list a false layout for a file that is imported and not yet placed.
// `place` then uploads nothing for it and exits with 0. No audit notices that, and `archive undo` leaves the layout.
// To avoid it: Restore a deposit once before you delete its originals. `place --folder F --copies N` stores such a file whole.
func TestKnownBugPlaceTakesAFalseLayoutForAStoredFile(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 150_000)[0]
	w.listFalseLayout(id)
	got, err := w.TryPlace(t.Context(), packertest.Coded())
	w.Check(err)
	reader, err := transfer.NewReader(w.Archive, w.How.Fetcher, nil)
	w.Check(err)
	_, unread := reader.Whole(t.Context(), id)
	knownbug.Expect(t, got.Failed.Count == 0 && unread != nil, "place reports no failure, and a read gives: %v", unread)
}

// The false layout is the item's best, so nothing is repacked, and it is never proved, so nothing is retired.
//
// Known issue (harm): A false layout from a stolen key can keep its item's true stripe from being repacked, even after `archive undo`.
// Bytes that are taken down then stay in that stripe. `drop --now` and `repair` fail, and name the item.
// To avoid it: Get that item and drop it. Once `repair` has taken the stripe out, import it with `--bring-back` and store it whole, with `place --folder F --copies N`.
func TestKnownBugAFalseLayoutHoldsUpATakedown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	tainted := w.Layouts(ids[1])[0][0].Stripe
	w.listFalseLayout(ids[0])
	w.drop(true, ids[1])
	reported := w.passDays(3)
	w.wantReadable()
	_, stays := w.Stripes()[tainted]
	if stays && reported == 0 {
		t.Fatal("the stripe stays, and nothing is reported")
	}
	knownbug.Expect(t, stays, "the stripe is still listed after three days")
}

// Known issue (harm): An imported file that has the bytes of a listed shard, as from a backup of a provider's disk, has only that shard's one holder.
// `place` exits with 0. The file cannot be read while the shard is missing, and is lost if the stripe is repacked then.
// To avoid it: Import no store of the archive's own providers, or pack it in a tar file first.
func TestKnownBugAFileWithTheBytesOfAShardHasOneCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 150_000)[0]
	w.Place(packertest.Coded())
	file := w.Write("disk/shard", stripetest.Pack(t, packertest.Code, w.Bytes[id]).Bytes[0])
	w.Reimport()
	w.Place(packer.Request{})
	holders := len(w.Item(file).Holders)
	knownbug.Expect(t, holders < 2 && len(w.Layouts(file)) == 0, "it has %d holder and no layout", holders)
}
