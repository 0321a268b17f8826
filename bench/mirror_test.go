//go:build e2e

package bench

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// TestMirrorAndRewards runs the two commands that read many verdicts.
func TestMirrorAndRewards(t *testing.T) {
	const epochs = 24
	h := newHistory(t)
	h.env = append(h.env, "AUDITMESH_SERVER="+h.server.URL, "AUDITMESH_ONLY=true")
	mirror := func(copied int) cost {
		var result client.MirrorResult
		took := h.run(&result, "mirror", "mirror")
		h.expect(result.Latest == h.Last.Epoch && result.Copied == copied, "the mirror reports %+v", result)
		return took
	}
	mirror(damagedEpoch).print("mirror, the first time")
	repeat("mirror again, with one new verdict", 3, func() cost {
		h.Close(publishtest.Epoch{Results: h.outcomes()})
		return mirror(1)
	})
	for h.Last.Epoch < epochs {
		h.Close(publishtest.Epoch{Results: h.outcomes()})
	}
	repeat(fmt.Sprintf("rewards, %d epochs", epochs), 3, func() cost { return h.rewards(epochs) })
}
