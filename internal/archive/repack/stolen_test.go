package repack_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// The thief's stripe is true, and has the safer code and more bytes, so it would otherwise be the one to stay.
func TestAfterAnUndoAFileDoesNotRestOnTheThiefsStripe(t *testing.T) {
	t.Parallel()
	for _, thiefFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(thiefFirst), func(t *testing.T) {
			t.Parallel()
			w, thief := newWorld(t), meshtest.Key("thief")
			key, err := archive.NewWorkingKey("thief", thief.Public().Sign, archive.Depositor)
			w.Check(err)
			w.Check(w.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(key) }))
			for _, host := range w.Hosts {
				host.Authority.Update(w.Version.Charter())
			}
			id := w.Add("data", 30_000)[0]
			if !thiefFirst {
				w.Place(packertest.Coded())
			}
			own, after, stolen := w.Secret, w.Version.Ref().Seq, []keys.SignKey{thief.Public().Sign}
			w.Secret = thief
			thiefs := w.StoreStripe(stripe.Code{K: 2, N: 5}, 0, w.Bytes[id], bytes.Repeat([]byte("padding"), 100_000)).Stripe.ID()
			w.Secret = own
			w.Check(w.ChangeKeys(func(e *archive.KeyEdit) error {
				e.Remove(stolen...)
				e.Undone = append(e.Undone, mesh.Undo{After: after, Change: w.Version.Ref().Seq + 1, Keys: stolen})
				return nil
			}))
			w.Place(packertest.Coded())
			w.settle()
			kept := false
			for _, layout := range w.Layouts(id) {
				kept = kept || layout[0].Stripe != thiefs
			}
			if !kept {
				t.Error("the file lies only in the thief's stripe")
			}
		})
	}
}
