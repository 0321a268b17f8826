package fetch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// wayHeadStarts is the time to answer, in units of the head start that one way has on the next.
// That is 1 s by default: enough for nearly every answer, so few reads cost a second request.
const wayHeadStarts = 5

// A path is one way to a relayed provider, during one read or call.
type path struct {
	relayed.Address
	err error // why it failed, or nil if it may still work
}

func (p *path) name() string {
	if p.Direct != "" {
		return "at " + p.Direct
	}
	return "through relay " + p.Relays[0]
}

// paths are the ways to one provider, in the order in which they are tried.
type paths []*path

func pathsTo(a relayed.Address) (ps paths) {
	for _, way := range a.Ways() {
		ps = append(ps, &path{Address: way})
	}
	return ps
}

// open returns the paths that have not failed.
func (ps paths) open() paths {
	return slices.DeleteFunc(slices.Clone(ps), func(p *path) bool { return p.err != nil })
}

// startAfter returns the paths in the same circular order, with p last.
func (ps paths) startAfter(p *path) paths {
	next := slices.Index(ps, p) + 1
	return slices.Concat(ps[next:], ps[:next])
}

// race runs try on the open paths in order. Each begins when the one before has failed or had its head start.
//
// A try wins by calling win, or by returning nil. The first to do so ends all the others, whose paths stay open.
// Race returns the winner once its try has ended, or nil if all failed. It records each failure in its path.
func (ps paths) race(ctx context.Context, headStart time.Duration, try func(ctx context.Context, p *path, win func() bool) error) *path {
	ps = ps.open()
	contexts, cancels := make([]context.Context, len(ps)), make([]context.CancelFunc, len(ps))
	for i := range ps {
		contexts[i], cancels[i] = context.WithCancel(ctx)
		defer cancels[i]()
	}
	var winner atomic.Pointer[path]
	ended := make(chan struct{})
	run := func(i int) {
		win := func() bool {
			if winner.CompareAndSwap(nil, ps[i]) {
				for _, cancel := range slices.Concat(cancels[:i], cancels[i+1:]) {
					cancel()
				}
			}
			return winner.Load() == ps[i]
		}
		if err := try(contexts[i], ps[i], win); err == nil {
			win()
		} else if won := winner.Load(); won == nil || won == ps[i] {
			ps[i].err = err
		}
		ended <- struct{}{}
	}
	for begun, running := 0, 0; ; {
		var next <-chan time.Time
		if begun < len(ps) && winner.Load() == nil {
			go run(begun)
			begun, running, next = begun+1, running+1, time.After(headStart)
		}
		if running == 0 {
			return winner.Load()
		}
		select {
		case <-next:
		case <-ended:
			running--
		}
	}
}

// pathsError says what each way met. It counts as its cause alone, which may be nil.
type pathsError struct {
	text  string
	cause error
}

func (e pathsError) Error() string { return e.text }
func (e pathsError) Unwrap() error { return e.cause }

// Timeout is for url.Error, which does not unwrap.
func (e pathsError) Timeout() bool { return timedOut(e.cause) }

func timedOut(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// failure returns the error for a provider whose paths have failed.
func (ps paths) failure() error {
	var texts []string
	for _, p := range ps {
		if p.err != nil {
			texts = append(texts, fmt.Sprintf("%s: %v", p.name(), p.err))
		}
	}
	return pathsError{strings.Join(texts, "; "), ps.cause()}
}

// cause returns what the failures prove together.
//
// A relay can forge any bad answer. So one counts as the daemon's only if it came
// directly, or through all relays, of which there must be two or more.
//
// Trouble on this machine excuses the provider only if it stopped every way, or is a passing
// shortage. Otherwise a provider could list a port that firewalls refuse, and never fail.
func (ps paths) cause() error {
	var all, direct, indirect []error
	for _, p := range ps {
		if all = append(all, p.err); p.Direct != "" {
			direct = append(direct, p.err)
		} else {
			indirect = append(indirect, p.err)
		}
	}
	if i := slices.IndexFunc(all, exhausted); i >= 0 {
		return all[i]
	}
	if paused := joinPauses(all); paused != nil { // first, so that relays cannot turn a pause into a failure
		return paused
	}
	for _, bad := range []func(error) bool{hasOutcome(mesh.BadData), is(content.ErrNoStore)} {
		if len(direct) > 0 && bad(direct[0]) {
			return direct[0]
		}
		if len(indirect) > 1 && every(indirect, bad) {
			return hearsayError{indirect[0]}
		}
	}
	for _, alike := range []func(error) bool{hasOutcome(mesh.NotAsked), is(ErrForbidden)} {
		if every(all, alike) {
			return all[0]
		}
	}
	if i := slices.IndexFunc(all, unserved); i >= 0 {
		told := all[i]
		if slices.ContainsFunc(all, hasOutcome(mesh.BadData)) {
			told = ErrUnnamedMissing // it can confirm only what the provider has signed
		}
		if len(direct) > 0 && unserved(direct[0]) || len(indirect) > 1 && every(indirect, unserved) {
			return told
		}
		return loneRelayError{told}
	}
	if i := slices.IndexFunc(all, is(ErrCapped)); i >= 0 {
		return all[i]
	}
	cause := errUnanswered
	if slices.ContainsFunc(all, timedOut) {
		cause = os.ErrDeadlineExceeded
	}
	if every(all, unreached) {
		return unreachedError{cause}
	}
	return cause
}

var errUnanswered = errors.New("no way led to an answer")

// unserved reports whether a way answered that the copy is missing, or gave wrong bytes.
func unserved(err error) bool {
	return OutcomeOf(err) == mesh.BadData || errors.Is(err, ErrUnnamedMissing)
}

func hasOutcome(want mesh.Outcome) func(error) bool {
	return func(err error) bool { return OutcomeOf(err) == want }
}

func is(target error) func(error) bool {
	return func(err error) bool { return errors.Is(err, target) }
}

func every(errs []error, holds func(error) bool) bool {
	return !slices.ContainsFunc(errs, func(err error) bool { return !holds(err) })
}
