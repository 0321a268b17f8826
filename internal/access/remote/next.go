package remote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

const (
	// longPoll is the time allowed for a held request, which servers end sooner.
	longPoll = 35 * time.Second
	// beat is how often, from the cutoff on, a wait widens and static mirrors are
	// asked again. A healthy mesh publishes within the first quietBeats.
	beat       = 550 * time.Millisecond
	quietBeats = 2
	// maxWatched servers are all faulty or slow for one client in 600, if two in five are.
	maxWatched = 7
	// A wait widens at a random time between a third of longestLead and all of it before the cutoff. The
	// auditors have then taken those connections before they close the epoch, and hold them until well after.
	longestLead = 9 * time.Second
	// spareTries is how many requests may fail in a row before only one is made
	// each beat. Auditors that are restarting must not meet a storm.
	spareTries = 12
	// Past the cutoff, a request is held for between leastHold and patience. A
	// server that lost power says nothing, and looks like one that is waiting.
	leastHold = 3 * time.Second
	// holdGrowth lengthens holds with each beat, by 2 s a minute, so that a long outage costs servers little.
	holdGrowth = beat / 30
)

// vigil is one wait for a verdict. Only its own goroutine touches it.
type vigil struct {
	*Pool
	trusted *verdict.Header
	name    string // what is asked for
	beats   int    // since the cutoff, or since the wait began if that was later
	lead    time.Duration
	spares  int // how many servers are watched beside the first, from lead before the cutoff
	width   *width
	tries   *rate.Limiter
	answers chan answer

	// By the servers' URLs:
	held   map[string]time.Time // requests in flight, and when their places are free
	asked  map[string]bool      // in this beat
	causes map[string]error
}

type answer struct {
	server Server
	found  *Found
	err    error
	took   time.Duration
}

// Next waits, until ctx ends, for a verdict after trusted. It holds a request
// open at one server after another. From shortly before the cutoff it holds one at a few
// more, in case they are slow, dead or holding back, and once the verdict is overdue those keep changing.
// The result is newer than trusted, but if the caller has fallen behind it need not be the newest.
//
// Unless question is nil, servers are asked to attach its proof. The first to answer may
// leave it out, so the other requests then go on until ctx ends, for Found.Proofs.
func (p *Pool) Next(ctx context.Context, trusted *verdict.Header, question *proof.Question) (*Found, error) {
	name := fmt.Sprintf("%s?after=%d", layout.Latest, trusted.Epoch)
	if question != nil {
		name += "&ask=" + url.QueryEscape(question.String())
	} else {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
	}
	lead := min(longestLead, p.schedule.SlotLength())
	v := &vigil{
		Pool: p, trusted: trusted, name: name, width: newWidth(Pace{Width: maxWatched}), tries: rate.NewLimiter(rate.Every(beat), spareTries), answers: make(chan answer),
		lead: lead - rand.N(lead*2/3+1),
		held: map[string]time.Time{}, asked: map[string]bool{}, causes: map[string]error{},
	}
	if v.untilCutoff() > 0 {
		p.Prepare(trusted)
	}
	timer := time.NewTimer(v.nextBeat())
	defer timer.Stop()
	for {
		v.fill(ctx)
		select {
		case a := <-v.answers:
			if v.hear(a); a.err == nil {
				a.found.Proofs = v.proofs(ctx, a.found.Attached)
				return a.found, nil
			}
		case due := <-timer.C:
			if timer.Reset(v.nextBeat()); v.beats > quietBeats {
				v.width.double(due)
			} else if v.beats <= 1 {
				v.width.since = due // nothing was expected until now
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for the verdict after %d: %w", trusted.Epoch, errors.Join(ctx.Err(), v.unserved()))
		}
	}
}

// proofs yields the first, and then the proofs that come with the answers that are still to be heard.
func (v *vigil) proofs(ctx context.Context, first []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for left, more := len(v.held), yield(first); left > 0 && more; left-- {
			select {
			case a := <-v.answers:
				more = a.err != nil || yield(a.found.Attached)
			case <-ctx.Done():
				return
			}
		}
	}
}

// untilCutoff is capped, to bound the harm of a clock that is behind.
func (v *vigil) untilCutoff() time.Duration {
	return min(max(v.schedule.Cutoff(v.trusted.Epoch+1).Sub(v.options.Now()), 0), longPoll)
}

// nextBeat begins a beat and returns its length.
func (v *vigil) nextBeat() time.Duration {
	clear(v.asked)
	if early := v.schedule.Cutoff(v.trusted.Epoch + 1).Sub(v.options.Now()); early > v.lead {
		return min(early-v.lead, longPoll)
	} else if early > 0 {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.spares = min(v.faulty, maxWatched-1)
		return early
	}
	v.beats++
	return beat
}

// fill makes requests until as many are held as is due. One that outlasts its hold has begun
// to answer. It goes on, but frees its place, so that liars cannot take all places by dripping.
func (v *vigil) fill(ctx context.Context) {
	free, now := max(v.width.now(), 1+v.spares), time.Now()
	for _, until := range v.held {
		if until.After(now) {
			free--
		}
	}
	if free <= 0 {
		return
	}
	// The best server comes first, or as many as the user named. Liars can earn all the best ranks, so the rest are drawn.
	servers := v.Servers()
	shuffle(servers[min(max(1, len(v.options.Servers)), len(servers)):])
	for _, s := range servers {
		if _, busy := v.held[s.URL]; busy || v.asked[s.URL] {
			continue
		}
		if free--; free < 0 || ctx.Err() != nil || !v.tries.Allow() {
			return
		}
		hold := min(v.untilCutoff()+leastHold+rand.N(patience-leastHold)+time.Duration(v.beats)*holdGrowth, longPoll)
		v.held[s.URL], v.asked[s.URL] = now.Add(hold), true
		go func() {
			found, err := v.ask(ctx, s, v.name, v.trusted, hold)
			if ctx.Err() != nil {
				return
			}
			select {
			case v.answers <- answer{s, found, err, time.Since(now)}:
			case <-ctx.Done():
			}
		}()
	}
}

func (v *vigil) hear(a answer) {
	at := a.server.URL
	delete(v.held, at)
	delete(v.causes, at)
	nothing := errors.Is(a.err, ErrNothingNewer) || errors.Is(a.err, fs.ErrNotExist)
	switch {
	case a.err == nil:
		v.rank(a.server, a.found.Head.Epoch >= v.Due())
	case nothing && a.took > longPoll/2 && v.beats <= quietBeats: // a full wait, with nothing overdue
		delete(v.asked, at)
		v.rank(a.server, false) // it may be cut off from its peers, and our clock too slow to tell
	default:
		if !errors.Is(a.err, errStalled) && a.took <= longPoll/2 {
			v.spares = max(v.spares-1, 0) // a full auditor ends waits, and replacing each would keep it busy
		}
		v.rank(a.server, false)
		v.causes[at] = fmt.Errorf("%s: %w", at, a.err)
	}
}

// unserved says why servers failed, if none is left to wait for.
func (v *vigil) unserved() error {
	if len(v.held) > 0 || len(v.causes) == 0 {
		return nil
	}
	return &Unserved{slices.Collect(maps.Values(v.causes))}
}
