package repack_test

import (
	"net/http"
	"path"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// refuse makes the holders of a stripe answer no read of its shards. The verdict still passes them.
func (w *world) refuse(s stripe.Stripe) {
	w.Intercept(func(_ mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool {
		id, _ := mesh.ParseItemID(path.Base(r.URL.Path))
		refused := packertest.IsRead(r) && slices.Contains(s.Shards, id)
		if refused {
			answer.WriteHeader(http.StatusNotFound)
		}
		return refused
	})
}

func TestTrimmingKeepsAStripeWhoseTableIsUnreadAndWhoseLayoutWasDeleted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 50_000)[0]
	w.Place(packertest.Coded())
	layout := w.Layouts(id)[0]
	var d catalog.Draft
	stripe.DeleteLayout(&d, id, layout)
	w.sign(d)
	w.refuse(w.Stripes()[layout[0].Stripe])
	w.How.TrimAll = true
	if reported := w.passDays(1); reported != 1 || len(w.Stripes()) != 1 {
		t.Errorf("%d stripes are left, and %d failures are reported", len(w.Stripes()), reported)
	}
}

// That is how an item lies after an export, if it was dropped and then stored again as whole copies.
func TestAnOldStripeGoesThoughItsTableHasAnItemWithOnlyWholeCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 50_000, 60_000)
	w.Place(packer.Request{})
	c := stripetest.Pack(t, packertest.Code, w.Bytes[ids[1]], w.Bytes[ids[0]])
	c.Entries = c.Entries[:1]
	w.StoreCoded(c, 0)
	takenDown := w.drop(true, ids[1])
	if reported := w.passDays(4); reported > 0 {
		t.Errorf("%d failures are reported", reported)
	}
	w.wantReadable()
	w.WantInNoShard(takenDown...)
}

func TestHoldersThatPassAndRefuseReadsHoldUpNoTakedown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	tainted := w.Layouts(ids[1])[0][0].Stripe
	w.refuse(w.StoreStripe(stripe.Code{K: 2, N: 5}, 0, w.Bytes[ids[0]]).Stripe)
	w.drop(true, ids[1])
	w.passDays(3)
	if _, stays := w.Stripes()[tainted]; stays {
		t.Error("the stripe is still listed after three days")
	}
	w.wantReadable()
}
