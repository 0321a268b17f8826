package prune

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// UndoTime is how long the archive's root key has to undo a release that a stolen working key signed.
// Until then nothing deletes the copy, or advises that.
const UndoTime = 7 * 24 * time.Hour

// KeepIn returns the time to keep released copies in a mesh, given the time that was asked for.
// Only a test mesh may go below UndoTime.
func KeepIn(g *client.Genesis, asked time.Duration) time.Duration {
	if g.Test {
		return asked
	}
	return max(asked, UndoTime)
}

// epochsIn returns how many epochs cover a time.
func epochsIn(g *client.Genesis, span time.Duration) uint64 {
	epoch := g.Schedule.EpochLength()
	epochs := uint64(span / epoch)
	if span%epoch > 0 {
		epochs++
	}
	return epochs
}

// holdsThroughout reports whether a test is true of v, and of the verdicts before it that cover a span.
// Thin verdicts cover nothing, since auditors with wrong clocks can sign many in no time.
// It is false in a mesh that is younger than the span, and true if the span is zero.
func holdsThroughout(ctx context.Context, c *client.Client, v *client.Verdict, span time.Duration, test func(*client.Verdict) (bool, error)) (bool, error) {
	schedule := c.Genesis().Schedule
	left := epochsIn(c.Genesis(), span)
	if left == 0 {
		return true, nil
	} else if uint64(v.Epoch-schedule.First) < left {
		return false, nil
	}
	for {
		if holds, err := test(v); !holds || err != nil {
			return false, err
		}
		if left == 0 {
			return true, nil
		} else if v.Epoch == schedule.First {
			return false, nil
		}
		if !v.Thin {
			left--
		}
		earlier, err := c.At(ctx, v.Epoch-1)
		if err != nil {
			return false, fmt.Errorf("reading verdict %d, to see how long ago the copies were released: %w", v.Epoch-1, err)
		}
		v = earlier
	}
}

// UnplacedFor returns those of some copies that no verdict has placed on a provider for a time up to v.
func UnplacedFor(ctx context.Context, c *client.Client, v *client.Verdict, p client.ProviderID, copies []Copy, span time.Duration) ([]Copy, error) {
	copies = slices.Clone(copies)
	var checked uint64 // the version of the catalog
	some, err := holdsThroughout(ctx, c, v, span, func(v *client.Verdict) (bool, error) {
		if v.CatalogVersion() == checked || int(p) >= v.ProviderCount {
			return true, nil
		}
		checked = v.CatalogVersion()
		ids := make([]client.ItemID, len(copies))
		for i, stored := range copies {
			ids[i] = stored.Item
		}
		placed, err := v.Placed(ctx, p, ids)
		copies = slices.DeleteFunc(copies, func(c Copy) bool { return placed[c.Item] })
		return len(copies) > 0, err
	})
	if !some {
		return nil, err
	}
	return copies, nil
}

// PastUndoing reports whether a provider has been retired for so long that the archive will not take its copies back.
func PastUndoing(ctx context.Context, c *client.Client, v *client.Verdict, p client.ProviderID) (bool, error) {
	return holdsThroughout(ctx, c, v, KeepIn(c.Genesis(), 0), func(v *client.Verdict) (bool, error) {
		if int(p) >= v.ProviderCount {
			return true, nil // it had yet to join, and held nothing
		}
		row, err := v.Provider(ctx, p)
		return err == nil && row.Standing == client.Retired, err
	})
}
