package recovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// GoBack takes the folder back to change seq and its names, and sets the later changes aside. It undoes the fetching
// of a thief's changes, which only a person can tell from those of another folder. It asks no auditor.
// If only the names fail, it returns what it did together with the error.
func GoBack(ctx context.Context, a *archive.Archive, seq uint64, fetcher *fetch.Fetcher) (*Recovered, error) {
	lock, err := a.LockNames()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := a.Exclude(); err != nil {
		return nil, err
	}
	if first, last := a.Genesis.Catalog.Seq, a.Store.Head().Seq; seq < first || seq > last {
		err = fmt.Errorf("cannot go back to change %d: the mesh was founded at change %d, and the folder is at change %d", seq, first, last)
	} else if err = names.ForgetDrafts(a); err == nil {
		err = errors.Join(a.Store.GoBack(seq), forgetSetAside(a), a.Reload(), names.ForgetDrafts(a))
	}
	if err := errors.Join(err, a.Close()); err != nil {
		return nil, err
	}
	got := &Recovered{Catalog: a.Store.Head(), Confirmed: true}
	a.Warn(fmt.Sprintf("all that was done after change %d is set aside; repeat those commands that were yours", seq))
	if err := a.LoadKey(); err != nil {
		return got, fmt.Errorf("%w; run this again with the key of change %d, or start again if that is gone", err, seq)
	}
	return got, recoverNames(ctx, a, fetcher, got)
}
