package names

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// GiveUpWithoutGap gives up an unreadable head as earlier releases did.
func GiveUpWithoutGap(ctx context.Context, a *archive.Archive, head mesh.ItemID) error {
	return Change(ctx, a, func(e *Edit) error {
		e.changed, e.next.replaces = true, append(e.next.replaces, head)
		_, err := e.Commit(ctx, "drop "+head.String())
		return err
	})
}
