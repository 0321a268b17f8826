package publish

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A certified head proves that its epoch is final, whatever has become of its table.

// ErrRival is wrapped by the error for a verdict of an epoch that is certified here with another root.
var ErrRival = errors.New("another root is certified for that epoch")

// KeptHead is CertifiedHead, and also finds a head that is not being served.
func (d *Dir) KeptHead(e mesh.Epoch) (*verdict.Head, error) {
	head, err := d.CertifiedHead(e)
	if err != nil {
		if withheld, err := d.readCertified(withheldHead(e), e); err == nil {
			return withheld, nil
		}
	}
	return head, err
}

// Final returns the newest epoch that has a KeptHead, or 0. After damage, that may be later than Latest.
func (d *Dir) Final() (final mesh.Epoch) {
	if latest := d.Latest(); latest != nil {
		final = latest.Epoch
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range slices.Backward(d.epochs) {
		if e <= final {
			break
		}
		if _, err := d.KeptHead(e); err == nil {
			return e
		}
	}
	return final
}

func (d *Dir) refuseRival(head *verdict.Head) error {
	for _, name := range []string{layout.Head(head.Epoch), withheldHead(head.Epoch)} {
		if old, err := d.readHead(name, head.Epoch); err != nil || old.Root() == head.Root() {
			continue
		}
		if old, err := d.readCertified(name, head.Epoch); err == nil {
			return fmt.Errorf("storing verdict %d with root %s: %w, %s", head.Epoch, head.Root().Short(), ErrRival, old.Root().Short())
		}
	}
	return nil
}

// spareLatest keeps the file of the latest head if its epoch has no other intact copy, since
// Open is about to replace it. A disk that is too full for this is too full for that.
func (d *Dir) spareLatest(id mesh.Hash) {
	data, _ := os.ReadFile(d.Path(layout.Latest))
	head, err := verdict.DecodeHead(data)
	if err != nil || head.Mesh != id {
		return
	}
	if _, err := d.KeptHead(head.Epoch); err == nil {
		return
	}
	if _, err := d.readCertified(layout.Latest, head.Epoch); err == nil && d.makeFolder(head.Epoch) == nil {
		_ = durable.WriteFile(d.Path(withheldHead(head.Epoch)), data)
	}
}
