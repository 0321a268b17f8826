package place

import (
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// sendInTurn uploads over the line that all of the copier's transfers share, so that
// a provider is never blamed for an upload that the others starved.
func (c *copier) sendInTurn(ctx context.Context, p parcel, to *catalog.Provider) error {
	return c.reader.Line.Carry(ctx, transfer.UploadsTo+to.URL, transfer.Starved, func() error { return c.send(ctx, p, to) })
}

// unpromising reports whether a task's bytes can come only from holders that have fallen
// silent. Such a task will probably spend a whole time limit, so it goes after the others.
func (c *copier) unpromising(t task) bool {
	answers := func(h catalog.Holder) bool {
		return !c.reader.Line.Silent(c.reader.Version.Providers()[h.Provider].URL)
	}
	return t.step.Add > 0 && len(t.item.Holders) > 0 && len(c.originals.Paths[t.item.ID]) == 0 && !slices.ContainsFunc(t.item.Holders, answers)
}
