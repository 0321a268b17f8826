package place

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A tangle runs random commands on real daemons. In the middle of one, another may run, a provider may go down, or the command may be killed.
type tangle struct {
	*archivetest.Fixture
	random  *rand.Rand
	id      mesh.ItemID
	verdict atomic.Pointer[health.Health]
	log     []string
	// next, unless nil, happens at one of the next requests that providers get.
	next atomic.Pointer[interruption]
}

type interruption struct {
	after atomic.Int64
	once  sync.Once
	event func()
}

var errKilled = errors.New("killed")

func newTangle(t *testing.T, seed uint64) *tangle {
	var fetching *fetch.Config
	if seed%2 == 0 {
		fetching = &fetch.Config{Allow: fetch.Loopback}
	}
	w := &tangle{Fixture: archivetest.NewFetching(t, 4, fetching), random: rand.New(rand.NewPCG(seed, 49))}
	for p := range w.Hosts {
		front(w.Fixture, fmt.Sprint("p", p), func(http.ResponseWriter, *http.Request) bool {
			if i := w.next.Load(); i != nil && i.after.Add(-1) == 0 {
				i.once.Do(i.event)
			}
			return false
		})
	}
	w.id = w.ImportFiles(1)[0]
	must(Place(t.Context(), w.Archive, 4, w.How))
	check(t, SetCopies(w.Archive, 1+w.random.IntN(2)))
	return w
}

// nextVerdict may take a provider down, which the verdict may not show yet. No verdict shows rot.
func (w *tangle) nextVerdict() {
	h := []func(*archivetest.Fixture) *health.Health{audited, established, func(*archivetest.Fixture) *health.Health { return calm() }}[w.random.IntN(3)](w.Fixture)
	h.Epoch = 1 // so that no assigned copy is due
	w.SetDown(false, 0, 1, 2, 3)
	// A daemon that cannot mend its copy waits 20 seconds for a source, so the last whole copy only fails by the verdict.
	if p := mesh.ProviderID(w.random.IntN(12)); p < 4 && w.random.IntN(2) == 0 {
		h.Providers[p] = archivetest.NewHealth([]uint32{1, 3, forWeeks}[w.random.IntN(3)]).Providers[0]
	} else if p < 4 && !slices.Equal(wholeAt(w.Fixture, w.id), []mesh.ProviderID{p}) {
		w.SetDown(true, p)
	}
	w.verdict.Store(h)
}

// command runs one command with a handle of its own. The command may fail or refuse.
func (w *tangle) command(interrupted bool) {
	a := must(archive.Open(w.Dir, ""))
	defer a.Close()
	ctx, kill := context.WithCancelCause(w.T.Context())
	defer kill(nil)
	a.Guard = func(mesh.Roster) error { return context.Cause(ctx) } // a killed command signs nothing more
	how, mayRead := w.How, w.random.IntN(2) == 0
	how.Random, how.Verdict = rand.NewPCG(w.random.Uint64(), 0), w.verdict.Load
	holders := archive.HolderIDs(must(a.Listed(w.id)))
	from, to := fmt.Sprint("p", holders[w.random.IntN(len(holders))]), fmt.Sprint("p", w.random.IntN(4))
	kind := []string{"release", "release", "move", "leave", "trim", "assign"}[w.random.IntN(6)]
	w.log = append(w.log, kind+" "+from)
	if interrupted {
		i := &interruption{event: []func(){func() { w.command(false) }, func() { w.command(false) }, w.nextVerdict, func() { kill(errKilled) }}[w.random.IntN(4)]}
		i.after.Store(1 + w.random.Int64N(4))
		w.next.Store(i)
		defer i.once.Do(func() {}) // it waits for an event that has begun, and prevents a later one
	}
	switch kind {
	case "release":
		_ = Release(ctx, a, from, nil, how)
	case "move":
		_, _ = Move(ctx, a, from, nil, 0, how)
	case "assign": // the provider still has the file, if the copy was released
		_, _ = a.Assign(to, []mesh.ItemID{w.id})
	default:
		if how.TrimAll = kind == "trim"; !how.TrimAll {
			_ = MoveLater(a, from, nil)
		}
		how.MayRead = func(uint64) bool { return mayRead }
		_, _ = Repair(ctx, a, nil, health.Policy{}, how)
	}
}

func TestNoOrderOfOverlappingCommandsKillsRotAndOutagesUnlistsTheLastWholeCopy(t *testing.T) {
	t.Parallel()
	seeds := uint64(80)
	if testing.Short() {
		seeds = 12
	}
	var releases atomic.Int64
	t.Cleanup(func() { t.Logf("%d commands gave up a copy", releases.Load()) })
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTangle(t, seed)
			for range 6 {
				for whole := wholeAt(w.Fixture, w.id); len(whole) > 1 && w.random.IntN(3) > 0; whole = wholeAt(w.Fixture, w.id) {
					rot(w.Fixture, whole[w.random.IntN(len(whole))], w.id)
				}
				before := w.Item(w.id).Holders
				w.nextVerdict()
				w.command(true)
				if check(t, w.Reload()); len(wholeAt(w.Fixture, w.id)) == 0 {
					t.Fatalf("no copy of %v is whole, after %q", w.Item(w.id).Holders, w.log)
				}
				if len(w.Item(w.id).Holders) < len(before) {
					releases.Add(1)
				}
			}
		})
	}
}
