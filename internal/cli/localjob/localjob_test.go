package localjob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"filippo.io/age"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

func TestAJobOnThisMachineGetsNoCiphertext(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		t.Fatal(err)
	}
	var item bytes.Buffer
	w, err := encrypted.NewWriter(&item, identity.Recipient(), 0)
	if err == nil {
		_, err = w.Finish()
	}
	if err != nil {
		t.Fatal(err)
	}
	r := New(func(_ context.Context, _ client.ItemID, w io.Writer) error {
		_, err := w.Write(item.Bytes())
		return err
	}, "")
	defer r.Close()
	buffer := new(spool.Buffer)
	defer buffer.Close()
	if _, err := r.fetch(t.Context(), job.File{Item: content.ID(item.Bytes()), Size: uint64(item.Len())}, buffer); !errors.Is(err, client.ErrPrivate) {
		t.Errorf("got %v", err)
	}
}
