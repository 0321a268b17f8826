package place

import (
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Lost returns a function that reports whether an item of the archive's version has no copy left, and no layout whose stripes all have
// K shards left. As place does, it counts no holder that has failed for longer than a reboot takes. The function is safe for concurrent use.
func Lost(a *archive.Archive, h *health.Health) (func(mesh.ItemID) (bool, error), error) {
	stripes, err := Stripes(a, h)
	if err != nil {
		return nil, err
	}
	isLeft := func(c plan.Copy) bool { return !c.State.Gone() }
	coding, lost := health.CodingOf(stripes.Version), map[stripe.ID]bool{}
	var mu sync.Mutex
	return func(id mesh.ItemID) (bool, error) {
		mu.Lock()
		defer mu.Unlock()
		it, _, err := stripes.Version.Item(id)
		if err != nil || slices.ContainsFunc(stripes.Judge.AppendCopies(nil, it), isLeft) {
			return false, err
		}
		isLost := func(e stripe.Extent) bool {
			if _, known := lost[e.Stripe]; !known && err == nil {
				var s *health.Stripe
				s, err = stripes.Get(e.Stripe)
				lost[e.Stripe] = s == nil || s.ShardsWith(isLeft) < s.Code.K
			}
			return lost[e.Stripe]
		}
		sound := slices.ContainsFunc(coding.Layouts(it), func(l stripe.Layout) bool { return !slices.ContainsFunc(l, isLost) })
		return !sound, err
	}, nil
}
