package line

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Even the least of requests starve each other on a thin line. So silence among many counts only
// while a witness, a peer that is known to answer, goes on answering promptly over the same line.
const (
	// How many peers are called at once, with a witness and without. 30 kbit/s carries three TLS handshakes in time.
	widestRoll, unwitnessedRoll = 512, 3
	// unwitnessedAwaited is unwitnessedRoll for peers that have each starved a transfer, and are called while the line stands still.
	unwitnessedAwaited = 16
	// candidates is how many peers are asked to be the witness.
	candidates = 4
	// A witness is called every witnessEvery, and is prompt if it takes no longer than promptly.
	witnessEvery = time.Second / 2
	promptly     = time.Second
	// draining is how long the calls of a roll that was given up may go on filling the line.
	draining = time.Minute
)

// Mute reports whether a peer stays silent even when it is asked for next to nothing.
type Mute func(ctx context.Context, name string) bool

// Absent returns those of names that are mute, and not for the company of the others' calls.
// The peers in known are likely to answer. If ctx ends, it finds nobody absent.
func Absent(ctx context.Context, names, known []string, mute Mute) []string {
	return callAll(ctx, names, known, mute, unwitnessedRoll)
}

func callAll(ctx context.Context, names, known []string, mute Mute, unwitnessed int) []string {
	var drained time.Time
	for width, heardOnce := widestRoll, false; len(names) > 0; {
		w, atOnce := findWitness(ctx, known, mute), min(width, len(names))
		for w.name == "" && time.Now().Before(drained) && wait.For(ctx, witnessEvery) {
			w = findWitness(ctx, known, mute)
		}
		if w.name == "" {
			atOnce = min(atOnce, unwitnessed)
		}
		rest, answered, trusted := w.callRoll(ctx, names, atOnce)
		switch names, known = rest, slices.Concat(answered, known); {
		case ctx.Err() != nil:
			return nil
		case trusted && (len(answered) == 0 || heardOnce): // or their answers may have crowded out a few
			return names
		case trusted:
			heardOnce = true
		case w.name != "":
			width, drained = max(atOnce/backOff, 1), time.Now().Add(draining)
		}
	}
	return nil
}

// A witness has no name if none was found.
type witness struct {
	mute Mute
	name string
	took time.Duration // to answer, when it was found
}

// findWitness returns the first to answer among the first few of known.
func findWitness(ctx context.Context, known []string, mute Mute) witness {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var calls sync.WaitGroup
	var first sync.Once
	w, began := witness{mute: mute}, time.Now()
	for _, name := range known[:min(len(known), candidates)] {
		calls.Go(func() {
			if !mute(ctx, name) && ctx.Err() == nil {
				first.Do(func() { w.name, w.took = name, time.Since(began); stop() })
			}
		})
	}
	calls.Wait()
	return w
}

// watch calls the witness over and over until ctx ends. It reports false as soon as it takes over limit.
func (w witness) watch(ctx context.Context, limit time.Duration) (prompt bool) {
	for wait.For(ctx, witnessEvery) {
		call, stop := context.WithTimeout(ctx, limit)
		late := w.mute(call, w.name) || call.Err() != nil
		if stop(); late && ctx.Err() == nil {
			return false
		}
	}
	return true
}

// callRoll calls names, so many at once, and returns those that have not answered and those
// that have. It stops early, untrusted, if the witness is late or a first one is found.
func (w witness) callRoll(ctx context.Context, names []string, atOnce int) (rest, answered []string, trusted bool) {
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	if w.name != "" && atOnce > 1 {
		watching.Go(func() { w.watch(ctx, min(promptly+w.took, 2*promptly)); stop() })
	}
	heard := make([]bool, len(names))
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for i, name := range names {
		calls.Go(func() error {
			if heard[i] = ctx.Err() == nil && !w.mute(ctx, name) && ctx.Err() == nil; heard[i] && w.name == "" {
				stop()
			}
			return nil
		})
	}
	_ = calls.Wait() // none returns an error
	for i, name := range names {
		if heard[i] {
			answered = append(answered, name)
		} else {
			rest = append(rest, name)
		}
	}
	return rest, answered, ctx.Err() == nil
}
