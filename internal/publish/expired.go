package publish

import (
	"errors"
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// expiredFetched is an empty file, which says that FetchExpired has gone as far back as any server could.
const expiredFetched = "expired-fetched"

// keepExpired adds headers to the list of those whose verdicts are gone. Once the roster has
// changed, only that chain proves an earlier verdict. The caller holds the lock.
func (d *Dir) keepExpired(headers ...*verdict.Header) error {
	var lines []byte
	for _, h := range headers {
		lines = verdict.AppendExpired(lines, h)
	}
	f, err := os.OpenFile(d.Path(layout.Expired), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(lines)
	return errors.Join(err, f.Sync(), f.Close())
}

// A ChainSource returns the header of an epoch with a root, and perhaps some before it, newest first.
// Its error is fs.ErrNotExist if nobody has that header.
type ChainSource func(e mesh.Epoch, root mesh.Hash) ([]*verdict.Header, error)

// FetchExpired adds the headers that had expired before this folder was made, back to the mesh's first
// epoch. It does so once in the folder's life, as soon as the oldest verdict that it keeps is there.
func (d *Dir) FetchExpired(first mesh.Epoch, fetch ChainSource) error {
	if d.Latest() == nil || d.Has(expiredFetched) {
		return nil
	}
	oldest, err := d.CertifiedHead(max(first, d.Horizon(d.Latest().Epoch)))
	if err != nil {
		return nil //nolint:nilerr // the caller fetches that verdict, and calls again
	}
	for h := d.ownChainEnd(&oldest.Header); h.Epoch > first; {
		chain, err := fetch(h.Epoch-1, h.Prev)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		d.mu.Lock()
		err = d.keepExpired(chain...)
		d.mu.Unlock()
		if err != nil {
			return err
		}
		h = chain[len(chain)-1]
	}
	return durable.WriteFile(d.Path(expiredFetched))
}

// ownChainEnd returns the earliest header that this folder's list ties to h, or else h.
func (d *Dir) ownChainEnd(h *verdict.Header) *verdict.Header {
	list, err := os.Open(d.Path(layout.Expired))
	if err != nil {
		return h
	}
	defer list.Close()
	if chain, _ := verdict.ChainIn(list, h.Prev); len(chain) > 0 { // what cannot be read is fetched again
		return chain[len(chain)-1]
	}
	return h
}
