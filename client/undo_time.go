package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// UndoTime is how long the archive's root key has to undo a release that a stolen working key signed.
// Until then nothing deletes the copy, or advises that.
const UndoTime = 7 * 24 * time.Hour

// KeepIn returns the time to keep released copies in a mesh, given the time that was asked for.
// Only a test mesh may go below UndoTime.
func KeepIn(g *Genesis, asked time.Duration) time.Duration {
	if g.Test {
		return asked
	}
	return max(asked, UndoTime)
}

// EpochsIn returns how many epochs cover a time.
func EpochsIn(g *Genesis, span time.Duration) uint64 {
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
//
// Late verdicts come in a burst, and no verdict says when it came. But auditors that lack one plan under an older catalog
// than the one in force. So if they did that around the span's start, the test must hold back to the catalog that they knew.
func (v *Verdict) holdsThroughout(ctx context.Context, span time.Duration, test func(*Verdict) (bool, error)) (bool, error) {
	c := v.client
	schedule := c.Genesis().Schedule
	left := EpochsIn(c.Genesis(), span)
	if left == 0 {
		return true, nil
	} else if uint64(v.Epoch-schedule.First) < left {
		return false, nil
	}
	const untilInForce = 2 // epochs, after the verdict that adopts a change
	known, covered := v.CatalogVersion(), false
	for {
		if holds, err := test(v); !holds || err != nil {
			return false, err
		}
		if !covered && left <= untilInForce && v.head.Plan < v.head.Terms.Catalog.Seq {
			known = min(known, v.head.Plan)
		}
		if covered = left == 0; covered && v.CatalogVersion() <= known {
			return true, nil
		} else if v.Epoch == schedule.First {
			return covered, nil
		}
		if !v.Thin && !covered {
			left--
		}
		earlier, err := c.At(ctx, v.Epoch-1)
		if err != nil {
			return false, fmt.Errorf("reading verdict %d, to see how long ago the copies were released: %w", v.Epoch-1, err)
		}
		v = earlier
	}
}

// UnplacedFor returns those of some items that no verdict has placed on a provider, for a time up to v.
func (v *Verdict) UnplacedFor(ctx context.Context, p ProviderID, ids []ItemID, span time.Duration) ([]ItemID, error) {
	ids = slices.Clone(ids)
	var checked uint64 // the version of the catalog
	some, err := v.holdsThroughout(ctx, span, func(v *Verdict) (bool, error) {
		if v.CatalogVersion() == checked || int(p) >= v.ProviderCount {
			return true, nil
		}
		checked = v.CatalogVersion()
		placed, err := v.Placed(ctx, p, ids)
		ids = slices.DeleteFunc(ids, func(id ItemID) bool { return placed[id] })
		return len(ids) > 0, err
	})
	if !some {
		return nil, err
	}
	return ids, nil
}

// RetiredForGood reports whether a provider has been retired for so long that no undo will give it its copies back.
func (v *Verdict) RetiredForGood(ctx context.Context, p ProviderID) (bool, error) {
	return v.holdsThroughout(ctx, KeepIn(v.client.genesis, 0), func(v *Verdict) (bool, error) {
		if int(p) >= v.ProviderCount {
			return true, nil // it had yet to join, and held nothing
		}
		row, err := v.Provider(ctx, p)
		return err == nil && row.Standing == Retired, err
	})
}
