package prune

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
)

// A ledger counts for how long each copy has not been placed on the provider. It counts
// verdicts, so no clock can shorten the wait. It goes by the clock too, since late verdicts come
// closer together than their epochs. Losing a ledger only starts the counts again.
type ledger struct {
	Mesh     mesh.Hash       `json:"mesh"`
	Provider mesh.ProviderID `json:"provider"`
	// Epoch is that of the last verdict that was counted, and Catalog the version that it adopts.
	Epoch   mesh.Epoch `json:"epoch"`
	Catalog uint64     `json:"catalog"`
	// Listed is the epoch of the last Listing that was compared with the store.
	Listed mesh.Epoch                `json:"listed"`
	Copies map[mesh.ItemID]*unplaced `json:"copies"`
}

// unplaced is a stored copy that the catalog does not place on the provider.
type unplaced struct {
	File aside.File `json:"file"`
	// Verdicts counts those in a row that prove it unplaced, not counting thin ones.
	Verdicts uint64 `json:"verdicts"`
	// Since is when the daemon first found it unplaced.
	Since time.Time `json:"since,omitzero"`
	// ListedIn is an earlier verdict that may list the item.
	ListedIn mesh.Epoch `json:"listed_in,omitempty"`
	// Retry is the count at which deleting is tried again, and Why says what kept the copy the last time.
	Retry uint64 `json:"retry,omitempty"`
	Why   string `json:"why,omitempty"`
}

func (l *ledger) items() []mesh.ItemID {
	return slices.SortedFunc(maps.Keys(l.Copies), catalog.CompareIDs)
}

// forgetChanged drops the copies that are gone, or have been written again. One that has only been moved keeps its count.
func (l *ledger) forgetChanged(stored map[mesh.ItemID]aside.File) {
	maps.DeleteFunc(l.Copies, func(id mesh.ItemID, c *unplaced) bool { return !stored[id].Written.Equal(c.File.Written) })
	for id, c := range l.Copies {
		if c.File.Exposed != stored[id].Exposed {
			c.File, c.Retry, c.Why = stored[id], 0, ""
		}
	}
}

// count enters the next verdict, which places some of the copies again.
// A thin one does not count, since auditors with wrong clocks can sign many in no time.
func (l *ledger) count(version uint64, placed map[mesh.ItemID]bool, thin bool) {
	l.Epoch, l.Catalog = l.Epoch+1, version
	for id, c := range l.Copies {
		if placed[id] {
			delete(l.Copies, id)
		} else if !thin {
			c.Verdicts++
		}
	}
}

// skipTo passes over the verdicts up to an epoch. Any of them may have placed any copy.
func (l *ledger) skipTo(epoch mesh.Epoch) {
	l.Epoch, l.Catalog = epoch, 0
	for _, c := range l.Copies {
		c.Verdicts, c.Retry = 0, 0
	}
}

// due returns the copies that have been unplaced for keep epochs and for the keep time, and are to be tried now.
func (l *ledger) due(keep uint64, keepTime time.Duration, now time.Time) []mesh.ItemID {
	return slices.DeleteFunc(l.items(), func(id mesh.ItemID) bool {
		c := l.Copies[id]
		if c.Since.After(now) { // the clock was ahead
			c.Since = now
		}
		return c.Verdicts <= keep || c.Verdicts < c.Retry || now.Sub(c.Since) < keepTime
	})
}

// putOff records why a due copy stays. A try can cost a download, so the pause doubles, up to the keep time.
func (c *unplaced) putOff(keep uint64, why string) {
	c.Retry, c.Why = c.Verdicts+min(c.Verdicts-keep, max(keep, 1)), why
}
