package packer_test

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

// showTakedown shows every daemon a verdict that places nothing, and has a takedown which names no shard.
func showTakedown(w *packertest.World) {
	var d catalog.Draft
	withdrawal.Put(&d, 0, withdrawal.Notice{Time: time.Now().Add(time.Hour), Reason: "why", Items: []mesh.ItemID{{1}}})
	records := catalog.RecordList{}
	for key, value := range d.Records {
		records.Add(key, value)
	}
	nothing := func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) { return nil, nil }
	for _, host := range w.Hosts {
		w.Check(host.Daemon.FollowWithdrawals(w.T.Context(), withdrawn.Verdict{Adopted: 9, InForce: 8, Audited: 7, Now: time.Now(), Records: records, Placed: nothing}))
	}
}

func TestAfterATakedownOnlyTheirSenderCanReadShardsThatWereNeverListed(t *testing.T) {
	t.Parallel()
	t.Run("to list the same stripe again", func(t *testing.T) {
		t.Parallel()
		w, _, stripes := withClosedStripe(t)
		w.Place(packer.Request{})
		w.WantCoded(0)
		if !slices.Equal(slices.Collect(maps.Keys(w.Stripes())), slices.Collect(maps.Keys(stripes))) {
			t.Error("another stripe is listed")
		}
	})
	t.Run("to make a new one", func(t *testing.T) {
		t.Parallel()
		w, gone, stripes := withClosedStripe(t)
		_, err := names.Drop(t.Context(), w.Archive, gone.String()) // so the other item needs a new stripe
		w.Check(err)
		delete(w.Bytes, gone)
		w.Place(packer.Request{})
		w.WantCoded(0)
		wantRefused(w, stripes)
	})
}

// withClosedStripe returns a world whose only stripe has lost a race, and has then been closed by a takedown. It also returns one of its two items.
func withClosedStripe(t *testing.T) (*packertest.World, mesh.ItemID, map[stripe.ID]stripe.Stripe) {
	w := packertest.New(t, 5)
	_, records := archivetest.NewKeepers(t, 4)
	w.Check(w.Update(records...))
	archivetest.FoundMesh(t, w.Archive)
	_, err := deliver.Submit(t.Context(), w.Archive)
	w.Check(err)
	rival := archivetest.BackUp(t, w.Archive)
	gone := w.Add("data", 5000, 6000)[0]
	w.Place(packertest.Coded())
	w.RemoveFiles()
	stripes := w.Stripes()
	w.Check(archivetest.Touch(rival, 5))
	_, err = deliver.Submit(t.Context(), rival)
	w.Check(err)

	showTakedown(w)
	wantRefused(w, stripes)
	w.Guard = recovery.Following(t.Context(), w.Archive)
	w.Check(w.Ready())
	return w, gone, stripes
}

// wantRefused checks that no holder of a stripe gives a stranger its shard.
func wantRefused(w *packertest.World, stripes map[stripe.ID]stripe.Stripe) {
	t, refused := w.T, 0
	t.Helper()
	for _, s := range stripes {
		for _, id := range s.Shards {
			for p, host := range w.Hosts {
				answer := httptest.NewRecorder()
				host.Daemon.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, string(content.AppendRead(nil, id, content.Range{Length: 1})), nil))
				if _, absent := os.Stat(w.CopyPath(mesh.ProviderID(p), id)); absent == nil && answer.Code == http.StatusUnavailableForLegalReasons {
					refused++
				}
			}
		}
	}
	if refused != packertest.Code.N {
		t.Errorf("%d shards are refused", refused)
	}
}
