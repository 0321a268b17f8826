package withdrawn_test

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

func TestATakedownClosesTheUploadsThatMayHaveItsBytesUntilTheyArePlaced(t *testing.T) {
	takedown := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		uploaded, now time.Duration // after the takedown
		closed        bool
	}{
		"from before":                 {-time.Minute, time.Minute, true},
		"about to be listed":          {time.Minute, time.Hour, false},
		"by a command that was stale": {time.Minute, 4 * time.Hour, true},
		"from days later":             {48 * time.Hour, 96 * time.Hour, false},
	} {
		var u withdrawn.Uploads
		u.Add(shard, takedown.Add(c.uploaded))
		for _, placed := range []bool{false, true, false} {
			v := withdrawn.Verdict{Now: takedown.Add(c.now), Placed: func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error) {
				return map[mesh.ItemID]bool{shard: placed}, nil
			}}
			c.closed = c.closed && !placed
			if _, err := u.Follow(t.Context(), v, takedown, func(mesh.ItemID) bool { return true }); err != nil || u.IsClosed(shard) != c.closed {
				t.Errorf("an upload %s, placed: %v: it is refused: %v; %v", name, placed, u.IsClosed(shard), err)
			}
		}
	}
}
