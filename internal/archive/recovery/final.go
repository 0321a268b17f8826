package recovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A change that a quorum holds can still lose, since f+1 seals adopt a rival: one honest auditor's, and the liars'.
// It is final once a verdict has adopted it, or once every auditor holds it and none is moving to a rival.
// The second does not hold for another working key's change, which auditors set aside if that key is revoked.

const (
	// verdictsAwaited is how many verdicts may go by without a change, before the wait for it fails.
	verdictsAwaited = 4
	// verdictSlack is how long a verdict is awaited, beyond two epochs.
	verdictSlack = 30 * time.Second
)

// ErrNotFinal means that a rival may still take the place of the folder's changes.
var ErrNotFinal = errors.New("another folder's change may still take its place")

// AwaitFinal returns once no rival can displace the folder's chain, of which delivered is the last delivery. It fails with
// deliver.ErrStale if one has done so. Before it waits for a verdict it calls mayWait, and fails with ErrNotFinal if that says no.
func AwaitFinal(ctx context.Context, a *archive.Archive, delivered *deliver.Delivery, mayWait func() bool) error {
	target, err := newestDue(a)
	if err != nil || a.IsFinal(target) {
		return err
	}
	pool := poolOf(a, nil)
	latest := pool.Origin()
	if found, err := pool.Latest(ctx, latest); err == nil { // there may be no verdict yet
		latest = &found.Head.Header
	}
	for verdicts := 0; ; verdicts++ {
		if adopted, err := isAdopted(ctx, a, latest, target); adopted || err != nil {
			return err
		}
		if verdicts > 0 { // an auditor may have come back, or given the change up
			if delivered, err = deliver.Submit(ctx, a); err != nil {
				return err
			}
		}
		revocable, err := restsOnAnotherKey(a, target, latest.After.Catalog.Seq)
		if err != nil {
			return err
		}
		if !revocable && len(delivered.Failed) == 0 && deliver.KeptByAll(ctx, a, target, latest.Next.Catalog.Seq) {
			return nil
		}
		if verdicts == 0 && !mayWait() || verdicts == verdictsAwaited {
			return fmt.Errorf("no verdict has adopted change %d, so %w", target.Seq, ErrNotFinal)
		}
		if latest, err = awaitVerdict(ctx, a, pool, latest); err != nil {
			return errors.Join(ctx.Err(), fmt.Errorf("no verdict has come to adopt change %d, so %w", target.Seq, ErrNotFinal))
		}
	}
}

// restsOnAnotherKey reports whether revoking a key other than the folder's could void an edit of items, among the changes
// after the adopted one and up to target. A revocation spares all that comes before a change of the folder's key or the root's.
func restsOnAnotherKey(a *archive.Archive, target mesh.CatalogRef, adopted uint64) (bool, error) {
	hasKey, root := a.LoadKey() == nil, a.Version.Charter().Root()
	for seq := target.Seq; seq > adopted; seq-- {
		h, err := a.Store.Header(seq)
		if err != nil || h.Signer == root || hasKey && h.Signer == a.Secret.Public().Sign {
			return false, err
		}
		if h.ItemBytes > 0 {
			return true, nil
		}
	}
	return false, nil
}

func awaitVerdict(ctx context.Context, a *archive.Archive, pool *remote.Pool, after *verdict.Header) (*verdict.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*a.Genesis.Schedule.EpochLength()+verdictSlack)
	defer cancel()
	found, err := pool.Next(ctx, after, nil)
	if err != nil {
		return nil, err
	}
	return &found.Head.Header, nil
}

// newestDue returns the folder's newest change, apart from those that only schedule parameters for a later epoch.
func newestDue(a *archive.Archive) (mesh.CatalogRef, error) {
	for seq := a.Store.Head().Seq; ; seq-- {
		h, err := a.Store.Header(seq)
		if err != nil {
			return mesh.CatalogRef{}, err
		}
		if seq <= a.Genesis.Catalog.Seq || h.NotBefore <= a.Earliest() || h.ItemBytes > 0 {
			return h.Ref(), nil
		}
	}
}

// isAdopted reports whether a verdict has adopted a change. It fails with deliver.ErrStale if the folder has to give that up.
func isAdopted(ctx context.Context, a *archive.Archive, latest *verdict.Header, target mesh.CatalogRef) (bool, error) {
	adopted := latest.After.Catalog
	if a.Store.Expect(adopted) != nil {
		if _, err := CatchUp(ctx, a, nil); err != nil {
			return false, err
		}
	}
	if a.Store.Expect(target) != nil {
		return false, fmt.Errorf("%w: another folder's change has taken the place of change %d", deliver.ErrStale, target.Seq)
	}
	if a.Store.Expect(adopted) == nil {
		a.NoteAdopted(adopted)
		return adopted.Seq >= target.Seq, nil
	}
	return false, nil
}
