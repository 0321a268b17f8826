package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// secondOpinion is how long a search goes on once it has enough answers, or the verdict that is due
// from a server that the user chose.
const secondOpinion = 2 * time.Second

// A poll collects the answers of one search for the newest verdict, and decides when to stop.
//
// While it lacks answers, only stalls limit it, so a slow link or a long history costs only time.
// But a walk proves nothing until it ends. So that liars cannot hold the search with one,
// it is cut short once there are enough answers, unless too many servers are on one for all to be lying.
type poll struct {
	// earlier are answers that another search from the same header has verified.
	earlier       []*Found
	wanted        int      // valid answers
	doubted       int      // servers that may all be lying
	faulty        int      // auditors that may all be lying
	chosen        []Server // the servers that the user named
	believesClock bool     // the verdict that is due needs no second opinion
	doubtsClock   bool     // any newer verdict may come from a roster that has long retired
	looksAgain    bool     // the caller goes on from the answer, so none is worth a long wait once there is one
	sampled       bool     // only the leads are asked, all at once
	inWaves       bool     // the caller is waiting
	waves         *waves   // nil unless inWaves
	due           mesh.Epoch
	announced     mesh.Epoch // the last epoch whose charter the trusted header names
	stop          func()
	askAll        func() // keeps silent servers from holding up the requests to others

	mu          sync.Mutex
	leads       []Server // those that have yet to answer
	walks       map[Server]*walk
	cut         map[Server]mesh.Epoch // the claims of walks that step ended
	failed      []Server
	heard       int
	heardChosen bool
	answers     []*Found // one for each root
	conflict    error    // among those
	best        *Found
	newest      mesh.Epoch // of best, or else of the trusted header
	current     []Server   // those that were heard to have it
	// since is when the search could first have ended, and is zero while it has no time limit.
	since time.Time
	// rivalledSince is when a rival first kept it from ending.
	rivalledSince time.Time
	limit         *time.Timer
}

// A walk is the following of one server's head back to the trusted one.
type walk struct {
	server Server
	head   *verdict.Header // not verified
	claim  mesh.Epoch
	steps  mesh.Epoch // since the last better answer
	cancel context.CancelCauseFunc
	limit  sync.Once
}

// hurry ends the walk after one more request's patience, which counts from the first call.
func (w *walk) hurry(cause error) {
	w.limit.Do(func() { time.AfterFunc(patience, func() { w.cancel(cause) }) })
}

var (
	errRivalUnproved = errors.New("it names another history, and was too slow to prove it")
	errClaimUnproved = errors.New("it names a later verdict, and was too slow to prove it")
)

func (o *poll) begin(s Server, w *walk) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.walks[s] = w
	delete(o.cut, s)
	o.review()
}

// step reports whether a walk may fetch another handover. Those up to the best answer
// are kept, so an honest server needs one at most for each epoch since.
func (o *poll) step(w *walk) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.heard == 0 || o.newest >= o.due || o.believed() || o.rivals(w) {
		return true
	}
	if w.steps++; w.steps <= o.due-o.newest+1 {
		return true
	}
	o.cut[w.server] = w.claim
	return false
}

// add notes that a server has answered or failed. It returns its place among those that have the newest verdict, or -1.
func (o *poll) add(s Server, found *Found, valid bool) (place int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.leads = slices.DeleteFunc(o.leads, func(lead Server) bool { return lead == s })
	delete(o.walks, s)
	if found != nil {
		o.weigh(found)
	}
	o.heardChosen = o.heardChosen || valid && slices.Contains(o.chosen, s)
	if !valid {
		o.failed = append(o.failed, s)
	} else if o.heard++; o.best == nil || found != nil && found.Head.Certificate.Root == o.best.Head.Certificate.Root {
		o.current = append(o.current, s)
	}
	o.review()
	o.waves.hear(valid, o.outdated())
	if o.best != nil && o.outdated() && !o.believesClock {
		o.askAll()
	}
	return slices.Index(o.current, s)
}

// weigh makes best the choice among all answers so far.
func (o *poll) weigh(found *Found) {
	if slices.ContainsFunc(o.answers, func(f *Found) bool { return f.Head.Certificate.Root == found.Head.Certificate.Root }) {
		return
	}
	o.answers = append(o.answers, found)
	best, err := choose(o.answers)
	if o.conflict = err; err != nil || best == o.best {
		return
	}
	o.best, o.newest, o.current = best, best.Head.Epoch, nil
	for _, w := range o.walks {
		w.steps = 0
	}
}

// outdated reports whether the trusted header's roster may have been replaced without notice.
func (o *poll) outdated() bool {
	return max(o.due, o.newest) > o.announced || o.doubtsClock && o.best != nil
}

// rivals reports whether a walk may show that retired auditors signed the best answer.
func (o *poll) rivals(w *walk) bool { return o.best != nil && o.outdated() && o.best.disputes(w.head) }

// ahead counts the walks that may end in a better answer.
func (o *poll) ahead() (n int) {
	for _, w := range o.walks {
		if w.claim > o.newest {
			n++
		}
	}
	return n
}

// believed reports whether too many servers have claimed a better answer for all to be lying.
// Our clock is then slow. Those that were cut short count, since walks need not overlap.
func (o *poll) believed() bool {
	claims := o.ahead()
	for s, claim := range o.cut {
		if claim > o.newest && o.walks[s] == nil {
			claims++
		}
	}
	return claims > o.doubted
}

// review stops the search, or sets its time limit.
func (o *poll) review() {
	rivalled := false
	for _, w := range o.walks {
		if o.rivals(w) {
			rivalled = true
			w.hurry(errRivalUnproved)
		} else if o.best != nil && w.claim <= o.newest {
			w.cancel(ErrNothingNewer) // true or not, that is its opinion
		} else if o.best != nil && o.looksAgain {
			w.hurry(errClaimUnproved)
		}
	}
	if o.limit != nil {
		o.limit.Stop()
	}
	ahead, awaitsLead := o.ahead(), o.best == nil && len(o.leads) > 0
	enough, isDue := o.heard >= o.wanted, o.heard > 0 && o.newest >= o.due
	switch {
	case !awaitsLead && (enough && ahead == 0 && !rivalled && (o.believesClock || !o.outdated()) || isDue && o.believesClock):
		o.stop()
	case ahead > 0 && o.believed() || !enough && (!isDue || !o.believesClock && !o.sampled && !o.heardChosen && o.heard <= o.faulty):
		o.since, o.rivalledSince = time.Time{}, time.Time{}
	case rivalled: // each has its own limit too, but liars can take turns
		o.since, o.rivalledSince = cmp.Or(o.since, time.Now()), cmp.Or(o.rivalledSince, time.Now())
		o.endAfter(o.rivalledSince.Sub(o.since) + secondOpinion + patience)
	case awaitsLead:
		o.endAfter(patience)
	default:
		o.endAfter(secondOpinion)
	}
}

func (o *poll) endAfter(d time.Duration) {
	if o.since.IsZero() {
		o.since = time.Now()
	}
	o.limit = time.AfterFunc(d-time.Since(o.since), o.stop)
}

// takeFailed returns the servers that have failed since it was last called.
func (o *poll) takeFailed() (failed []Server) {
	o.mu.Lock()
	defer o.mu.Unlock()
	failed, o.failed = o.failed, nil
	return failed
}

// result returns the best answer, if any is newer than the trusted header, and the servers that gave the newest.
func (o *poll) result() (best *Found, current []Server, conflict error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.best, slices.Clone(o.current), o.conflict
}

// proved returns the answers so far, one for each root.
func (o *poll) proved() []*Found {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.answers)
}
