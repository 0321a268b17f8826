package inspector

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// controlReads is how many other providers are read after a failed test.
	controlReads = 3
	// controlMemory is about how many such reads the share of failed ones is taken over, and troubled is the share that voids all failures.
	controlMemory = 48
	troubled      = 0.2
)

// controls keep the service's own trouble from being held against providers. A failure counts only if other providers
// answer the service right after it, and nearly all such reads have lately been answered. They are safe for concurrent use.
type controls struct {
	// routes is for providers that did not answer at all. It reads any that auditors pass, so it sees a
	// part of the network that is cut off. line is for other failures, and reads only those that are not on trial.
	routes, line control
	// downloads is for the service's own, which a full line or a proxy may spoil while short reads work.
	downloads control
	// orders has the pauses whose holders refused the orders as invalid, as they do if the service's clock is wrong. Those prove nothing by themselves.
	orders control
}

// A control has the share of its recent reads that failed.
type control struct {
	mu     sync.Mutex
	failed float64
	noted  time.Time
}

// discount makes a task's failures void, unless the service's network and processors work.
func (c *controls) discount(ctx context.Context, v *view, tester *inspect.Tester, t *task, results []inspect.Result) {
	random := secretRandom()
	routesWork := sync.OnceValue(func() bool { return c.routes.answer(ctx, tester, v.drawControls(v.passing, t, random), random) })
	lineWorks := sync.OnceValue(func() bool {
		others := v.drawControls(v.unsuspected, t, random)
		return c.line.answer(ctx, tester, others, random) && (t.test != rule.Download || c.downloads.download(ctx, tester, others, results[0]))
	})
	if t.test == rule.Pause && slices.ContainsFunc(results, func(r inspect.Result) bool { return r.Ordered > 0 }) {
		c.orders.note(!slices.ContainsFunc(results, func(r inspect.Result) bool { return 2*r.Forbidden > r.Ordered }))
	}
	for i, result := range results {
		sound := lineWorks
		if result.Outcome == inspection.Absent {
			sound = routesWork
		}
		if t.observation(i, result).Failed() && !sound() {
			results[i] = inspect.Result{Outcome: inspection.Void, Detail: "other providers did not serve the archive either: " + result.Detail}
		}
	}
}

// troubledSince reports whether some failures have gone uncounted since a time, because too many of these reads failed.
func (c *controls) troubledSince(since time.Time) bool {
	return slices.ContainsFunc([]*control{&c.routes, &c.line, &c.downloads, &c.orders}, func(c *control) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.failed >= troubled && c.noted.After(since)
	})
}

// drawControls returns copies of a few of some providers, other than a task's lone subject.
func (v *view) drawControls(from []mesh.ProviderID, t *task, random *rand.Rand) (copies []inspect.Copy) {
	var drawn []mesh.ProviderID
	for try := 0; try < 2*draws && len(copies) < controlReads && len(from) > 0; try++ {
		p := from[random.IntN(len(from))]
		if slices.Contains(drawn, p) || len(t.providers) == 1 && p == t.providers[0] {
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
	return c.note(answered...)
}

// download reads from the first copy that is large enough, and reports whether the service's downloads get further than one that failed.
func (c *control) download(ctx context.Context, tester *inspect.Tester, copies []inspect.Copy, failed inspect.Result) bool {
	enough := min(failed.Asked, failed.Served+2*content.GroupSize)
	for _, from := range copies {
		if from.Size < enough {
			continue
		}
		got := tester.Download(ctx, from, 0)
		if o := (&task{test: rule.Download, items: []mesh.ItemID{from.Item}}).observation(0, got); o.Failed() {
			return c.note(false)
		} else if o.Passed() && got.Served >= enough {
			return c.note(true)
		}
	}
	return false
}

// note takes some reads, and reports whether most of them worked, and nearly all before them.
func (c *control) note(worked ...bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	good := 0
	c.noted = time.Now()
	for _, ok := range worked {
		if c.failed -= c.failed / controlMemory; ok {
			good++
		} else {
			c.failed += 1.0 / controlMemory
		}
	}
	return 2*good > len(worked) && c.failed < troubled
}

// failuresToAPass is how many failures of one provider count before anybody must pass that test again.
const failuresToAPass = 4

// A breaker notices that one kind of test is itself broken, perhaps by a proxy or a faulty release.
type breaker struct {
	// failed is the share of recent screenings that providers failed while they were awake. Most providers are honest.
	failed float64
	// sincePass counts each provider's failures since anybody passed. A small mesh has too few screenings to go by alone.
	sincePass map[mesh.ProviderID]int
}

// admits takes a result, and reports whether it counts. Failures on trial are left out of the share, since a few cheats have many.
func (b *breaker) admits(p mesh.ProviderID, o rule.Observation, onTrial bool, providers int) bool {
	memory := float64(min(max(providers/2, 8), 64))
	if o.Passed() {
		b.failed, b.sincePass = b.failed-b.failed/memory, nil
	}
	if !o.Failed() {
		return true
	}
	if o.Outcome != inspection.Absent && !onTrial {
		b.failed += (1 - b.failed) / memory
	}
	if b.sincePass == nil {
		b.sincePass = map[mesh.ProviderID]int{}
	}
	b.sincePass[p]++
	// The service's own downloads are rare, and each that fails has had one from another provider beside it.
	return !b.tripped() && (b.sincePass[p] <= failuresToAPass || o.Test == rule.Download)
}

func (b breaker) tripped() bool { return b.failed > 0.5 }
