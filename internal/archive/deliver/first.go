package deliver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The other auditors wait firstPatience for the first to take the changes, and as long
// as the newest may take on a slow link, up to firstUploadTime.
const firstPatience, firstUploadTime = 3 * time.Second, 10 * time.Second

// FirstWait returns how long that is for a change of so many bytes.
func FirstWait(size int64) time.Duration {
	return firstPatience + min(time.Duration(size)*slowestPerByte, firstUploadTime)
}

// offerFirst sends the changes to the first auditor of the roster that answers, before any other gets them. Two folders
// that signed at once would otherwise each reach a part of the roster, and neither a quorum until the next verdict.
//
// If the archive GivesWay, it fails with ErrStale when that auditor holds a rival, and no other holds the folder's change in its place.
// The folder then catches up, and signs again. This only saves time: verdicts decide between rivals.
func (s *survey) offerFirst(ctx context.Context, a *archive.Archive, upTo uint64) error {
	answered := s.auditors(func(err error) bool { return err == nil || errors.Is(err, catalog.ErrConflict) })
	i := slices.IndexFunc(s.rosters[0], func(auditor mesh.Auditor) bool { return answered[auditor.URL] })
	if i < 0 || upTo <= a.Genesis.Catalog.Seq {
		return nil
	}
	path, err := a.Store.ChangeFile(upTo)
	if err != nil {
		return err
	}
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, FirstWait(file.Size()))
	defer cancel()
	first := NewCourier(a, s.rosters[0][i].URL)
	if first.deliver(ctx, upTo) == nil || !a.GivesWay {
		return nil
	}
	seq, holdsRival := first.rival(ctx)
	if !holdsRival || s.anyHolds(ctx, a, seq) {
		return nil
	}
	return staleBy(fmt.Errorf("auditor %q: %w: it holds another change %d", s.rosters[0][i].Name, catalog.ErrConflict, seq))
}

// rival returns the number of the first change in whose place the auditor holds another that the archive has signed.
func (c courier) rival(ctx context.Context) (seq uint64, holds bool) {
	shared, err := c.newestShared(ctx)
	if err != nil || shared < c.genesis.Catalog.Seq || shared == c.store.Head().Seq {
		return 0, false
	}
	theirs, _ := c.Header(ctx, shared+1)
	last, errLast := c.store.Header(shared)
	charter, _, errCharter := c.store.Charter(shared)
	if theirs == nil || errLast != nil || errCharter != nil {
		return 0, false
	}
	return shared + 1, Follows(theirs, last.Ref(), charter) && c.store.Expect(theirs.Ref()) != nil
}

// anyHolds reports whether some auditor has the folder's change with a number.
func (s *survey) anyHolds(ctx context.Context, a *archive.Archive, seq uint64) bool {
	holds := make(chan bool, len(s.targets))
	asked := &survey{rosters: s.rosters, targets: s.targets}
	asked.ask(ctx, func() time.Duration { return stragglerWait }, func(ctx context.Context, url string) error {
		has, err := NewCourier(a, url).Has(ctx, seq)
		if has {
			holds <- true
		}
		if errors.Is(err, catalog.ErrConflict) {
			return nil
		}
		return err
	})
	return len(holds) > 0
}
