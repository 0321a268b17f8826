package inspector

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// controlReads is how many other providers are read after a failed test.
	controlReads = 3
	// controlMemory is about how many such reads the share of failed ones is taken over, and troubled is the share that voids all failures.
	controlMemory = 16
	troubled      = 0.2
)

// control keeps the service's own trouble from being held against providers. A failure counts only if other providers
// answer the service right after it, and nearly all such reads have lately been answered. It is safe for concurrent use.
type control struct {
	mu     sync.Mutex
	failed float64
}

// discount makes a task's failures void, unless the service's network and processors work.
func (c *control) discount(ctx context.Context, v *view, tester *inspect.Tester, t *task, results []inspect.Result) {
	sound := sync.OnceValue(func() bool {
		random := secretRandom()
		others := v.drawControls(t.providers, random)
		slow := t.test == rule.Download && results[0].Took >= tester.Answer // the service's own line may be full
		return c.answer(ctx, tester, others, random) && (!slow || slices.ContainsFunc(others, func(other inspect.Copy) bool {
			return t.observation(0, tester.Download(ctx, other, 0)).Passed()
		}))
	})
	for i := range results {
		if t.observation(i, results[i]).Failed() && !sound() {
			results[i] = inspect.Result{Outcome: inspection.Void, Detail: "other providers did not serve the archive either: " + results[i].Detail}
		}
	}
}

// drawControls returns copies of some providers other than a lone subject.
func (v *view) drawControls(subjects []mesh.ProviderID, random *rand.Rand) (copies []inspect.Copy) {
	var drawn []mesh.ProviderID
	for try := 0; try < 2*draws && len(copies) < controlReads && len(v.controls) > 0; try++ {
		p := v.controls[random.IntN(len(v.controls))]
		if slices.Contains(drawn, p) || len(subjects) == 1 && p == subjects[0] {
			continue
		}
		drawn = append(drawn, p)
		if c, found := v.drawCopy(p, random); found {
			copies = append(copies, c)
		}
	}
	return copies
}

// answer reads a little of each copy, and reports whether the service is sound.
func (c *control) answer(ctx context.Context, tester *inspect.Tester, copies []inspect.Copy, random *rand.Rand) bool {
	answered := make([]bool, len(copies))
	var reads sync.WaitGroup
	for i, from := range copies {
		offset := random.Uint64N(from.Size)
		reads.Go(func() {
			_, outcome, err := tester.Fetcher.Within(tester.Answer).Challenge(ctx, from.At, from.Item, from.Size, offset, 1)
			answered[i] = outcome == mesh.Pass || outcome == mesh.BadData || errors.As(err, new(*fetch.Paused))
		})
	}
	reads.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	good := 0
	for _, ok := range answered {
		if c.failed -= c.failed / controlMemory; ok {
			good++
		} else {
			c.failed += 1.0 / controlMemory
		}
	}
	return 2*good > len(copies) && c.failed < troubled
}
