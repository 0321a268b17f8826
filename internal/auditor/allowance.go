package auditor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

var errRevoked = errors.New("the archive has revoked the key that signed it, or the change before it")

// spending is what the working keys have signed in the last day.
type spending struct {
	sync.Mutex
	handover.Spending
}

// newestCharter returns the charter that says who may sign the next change, and never one from before the genesis.
func (n *node) newestCharter() (*mesh.Charter, error) {
	if n.catalog.Head().Seq <= n.cfg.Genesis.Catalog.Seq {
		return n.cfg.Genesis.Charter, nil
	}
	v, err := n.catalog.Latest()
	if err != nil {
		return nil, err
	}
	return v.Charter(), nil
}

// admitChange refuses a next change whose working key is revoked, or would pass its daily limits.
// Otherwise it returns a reader of the whole change, for the catalog to judge.
//
// These limits depend on the time, so they are no rule of the catalog. They hold all the same, since a
// verdict adopts only a change that an honest auditor has admitted.
func (n *node) admitChange(change io.Reader) (io.Reader, error) {
	var start bytes.Buffer
	read, whole := io.TeeReader(change, &start), io.MultiReader(&start, change)
	h, err := catalog.ReadHeader(read)
	if err != nil {
		return nil, err
	}
	head := n.catalog.Head().Seq
	if h.Seq <= n.cfg.Genesis.Catalog.Seq {
		return whole, nil
	}
	if h.Seq <= head && n.catalog.Expect(h.Ref()) != nil { // or ours could be set aside before the import, which would then take it unchecked
		return nil, fmt.Errorf("%w: this auditor holds another change %d", catalog.ErrConflict, h.Seq)
	} else if h.Seq <= head {
		return whole, nil
	}
	if h.Seq > head+1 { // or the gap could close before the import, which would then take it unchecked
		return nil, fmt.Errorf("%w: this is change %d, and the next one needed is %d", catalog.ErrGap, h.Seq, head+1)
	}
	return whole, n.admitAfterChain(h, read)
}

// admitAfterChain is the one test of a change that nobody vouches for, whether that is the next one or a rival.
// It judges the change as following this auditor's chain up to the number before, and reads the start of its body.
func (n *node) admitAfterChain(h *catalog.Header, body io.Reader) error {
	before, err := n.catalog.At(h.Seq - 1)
	if err != nil {
		return err
	}
	if revoked := n.revokedKeys(); revoked[h.Signer] {
		return errRevoked
	} else if last, err := n.catalog.Header(h.Seq - 1); err != nil {
		return err
	} else if revoked[last.Signer] && last.Seq > n.latest.Load().table.After.Catalog.Seq { // it would keep that change from being set aside
		return errRevoked
	}
	key, working := before.Charter().WorkingKey(h.Signer)
	if !working {
		return nil
	}
	spent, err := n.spentToday(h.Seq-1, key.Key, before.Charter().Root())
	if err != nil {
		return err
	}
	if err := handover.CheckLimits(key, spent.Own.Plus(h.LeastAmounts())); err != nil {
		return err
	}
	if h.CharterBytes > verdict.MaxCharterBytes { // it is about to be held in memory
		return fmt.Errorf("%w: its charter is over the limit of %d bytes", catalog.ErrRefused, verdict.MaxCharterBytes)
	}
	amounts, err := catalog.ReadAmounts(h, body, key.DailyProviders)
	if err != nil && !errors.Is(err, io.EOF) { // the catalog refuses a body that is cut short
		return err
	}
	return cmp.Or(handover.CheckLimits(key, spent.Own.Plus(amounts)), handover.CheckPenalties(key, before.Providers(), spent, amounts))
}

func (n *node) spentToday(last uint64, key, root keys.SignKey) (handover.Day, error) {
	since := n.adoptedADayAgo()
	n.spending.Lock()
	defer n.spending.Unlock()
	return n.spending.Between(n.catalog, since, last, key, root)
}

// adoptedADayAgo returns the newest change that the verdict of a day ago adopted. An auditor that lacks
// that verdict goes by a later one, and is that much more lenient. The day is counted in verdicts, so no clock can shorten it.
func (n *node) adoptedADayAgo() uint64 {
	latest, day := n.latest.Load(), mesh.Epoch(max(24*time.Hour/n.schedule.EpochLength(), 1))
	if latest == nil || latest.table.Epoch < n.schedule.First+day {
		return n.cfg.Genesis.Catalog.Seq
	}
	for back := day; back > 0; back /= 2 {
		if head, err := n.shelf.Head(latest.table.Epoch - back); err == nil {
			return head.After.Catalog.Seq
		}
	}
	return latest.table.After.Catalog.Seq
}
