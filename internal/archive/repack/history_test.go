package repack_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestTheSmallestDropLeavesItsStripeAfterThirtyDays(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 2000, 100_000)
	w.Place(packertest.Coded())
	secret := w.drop(false, ids[0])
	for _, days := range []time.Duration{29, 31} {
		w.Now = func() time.Time { return time.Now().Add(days * 24 * time.Hour) }
		if w.audit(); (w.tidy().Stripes.Count > 0) != (days > 30) {
			t.Errorf("after %d days there are %d stripes", days, len(w.Stripes()))
		}
	}
	w.settle()
	w.WantInNoShard(secret...)
	w.WantCoded(0)
}

func TestBytesThatWereDroppedNowLeaveThoughANeighbourReturns(t *testing.T) {
	t.Parallel()
	for _, droppedBefore := range []bool{false, true} {
		w := newWorld(t)
		ids := w.Add("data", 2000, 3000, 100_000)
		w.Place(packertest.Coded())
		secret, large := w.Bytes[ids[0]], w.drop(false, ids[2])[0]
		if droppedBefore {
			w.drop(false, ids[0])
		}
		got, err := names.DropNow(t.Context(), w.Archive, false, w.Paths[ids[0]])
		if w.Check(errors.Join(err, w.Close(), os.Remove(w.Paths[ids[0]]))); len(got.Coded) != 1 {
			t.Errorf("the drop gives %+v", got)
		}
		signed := w.Version.Ref()
		if got, err = names.DropNow(t.Context(), w.Archive, false, w.Paths[ids[0]]); err != nil || len(got.Coded) != 1 || w.Version.Ref() != signed {
			t.Errorf("repeating it gives %+v, %v, and change %d after %d", got, err, w.Version.Ref().Seq, signed.Seq)
		}
		delete(w.Bytes, ids[0])
		w.Check(w.Close())
		_, err = files.Import(t.Context(), w.Archive, w.Data, files.Importing{BringBack: true})
		w.Check(err)
		w.Bytes[ids[2]] = large
		w.settle()
		w.WantInNoShard(secret)
		w.WantCoded(0)
	}
}

func TestATakedownFinishesInAMeshThatHasShrunk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		old    stripe.Code
		stated *settings.Coding
		want   stripe.Code
	}{
		{stripe.Code{K: 3, N: 5}, nil, stripe.Code{K: 2, N: 4}},
		{stripe.Code{K: 1, N: 5}, &settings.Coding{Stated: true, Code: packertest.Code}, packertest.Code},
		{stripe.Code{K: 1, N: 5}, &settings.WholeCopies, stripe.Code{K: 1, N: 2}},
	} {
		w := newWorld(t)
		ids := w.Add("data", 5000, 6000)
		r := packertest.Coded()
		r.Coding = &settings.Coding{Stated: true, Code: c.old}
		w.Place(r)
		if c.stated != nil {
			w.Place(packer.Request{Coding: c.stated})
		}
		w.SetDown(true, 4)
		w.kill(1, 4)
		secret := w.withdraw(ids[0])
		if got := w.tidy(); got.Stripes.Retired != 1 {
			t.Errorf("from %s: the report is %+v", c.old, got.Stripes)
		}
		for _, s := range w.Stripes() {
			if s.Code != c.want {
				t.Errorf("from %s: a stripe has the code %s, want %s", c.old, s.Code, c.want)
			}
		}
		w.WantInNoShard(secret)
		w.WantSound()
	}
}

// startAgain makes the world that of a new archive, as the manual says.
func (w *world) startAgain() {
	var rows bytes.Buffer
	w.Check(errors.Join(w.Reload(), w.ExportInventory(&rows, false)))
	again, err := archive.Init(w.T.TempDir(), "", archivetest.AuditorRecords(4)...)
	w.Check(err)
	w.T.Cleanup(func() { again.Close() })
	for _, p := range w.Version.Providers() {
		w.Check(again.Add(archive.Record{Role: archive.RoleProvider, Name: p.Name, URL: p.URL, Keys: meshtest.Key(p.Name).Public()}))
		w.Hosts[p.ID].Authority.Update(again.Version.Charter())
	}
	w.Check(os.CopyFS(again.Path(names.CacheDir), os.DirFS(w.Path(names.CacheDir))))
	_, err = again.ImportInventory(w.T.Context(), &rows, archive.Inventory{})
	w.Check(errors.Join(err, again.Close()))
	w.Archive = again
}

func TestBytesThatWereDroppedBeforeStartingAgainStillLeaveTheirStripe(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(w *world, id mesh.ItemID) error{
		"withdrawn by path": func(w *world, id mesh.ItemID) error { return w.tryWithdraw(w.T.Context(), w.Paths[id]) },
		"withdrawn by ID":   func(w *world, id mesh.ItemID) error { return w.tryWithdraw(w.T.Context(), id.String()) },
		"dropped now": func(w *world, id mesh.ItemID) error {
			_, err := names.DropNow(w.T.Context(), w.Archive, false, id.String())
			return errors.Join(err, w.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ids := w.Add("data", 2000, 100_000)
			w.Place(packertest.Coded())
			secret := w.drop(false, ids[0])
			w.startAgain()
			w.Check(finish(w, ids[0]))
			w.settle()
			w.WantInNoShard(secret...)
			w.WantSound()
		})
	}
}
