package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Latest hears over a third of the auditors, since any fewer may all be holding a verdict back. But no verdict
// exists before its cutoff, so a certified head of the epoch that is due is the newest, whoever sent it.
// A caller that keeps looking therefore needs Latest only when it cannot find that head.
//
// A slow clock would hide that a verdict is due, so two things do not depend on the clock:
// the time that has passed since earlier verdicts were seen, and one request to a random server at each look.
// A clock that stood still would also hide that the roster has changed. So no head is taken until every
// server has been asked, since any of them may show that retired auditors signed it.

const (
	// trackOpinions is how many auditors are asked whether there is a new verdict. If none has the one that is due, Latest is used.
	// If a third hold it back, so many random ones all do once in 6,561 times.
	trackOpinions = 8
	// A look in the first 1/closeParts of a slot after a cutoff waits as long, for the auditors to publish.
	closeParts = 12
	// A machine's timer may gain 1/driftParts of the time that it measures.
	driftParts = 1000
)

// tracked is what Track remembers from one look to the next.
type tracked struct {
	sync.Mutex
	epoch mesh.Epoch
	// cutoffBy is a monotonic time by which epoch's cutoff had passed. It is zero until Latest has succeeded.
	cutoffBy time.Time
	// lackedAt is when several servers last lacked the next verdict. Once that has come,
	// the one after it is not expected before nextFrom, which is an epoch later.
	lackedAt, nextFrom time.Time
}

// saw notes that a verdict exists now.
func (t *tracked) saw(e mesh.Epoch, epochLength time.Duration) {
	t.Lock()
	defer t.Unlock()
	if e < t.epoch {
		return
	}
	inferred := t.cutoffBy.Add(time.Duration(e-t.epoch) * (epochLength + epochLength/driftParts))
	if now := time.Now(); t.cutoffBy.IsZero() || now.Before(inferred) {
		inferred = now
	}
	if e > t.epoch && !t.lackedAt.IsZero() {
		if t.lackedAt.After(t.nextFrom) {
			t.nextFrom = t.lackedAt
		}
		t.nextFrom = t.nextFrom.Add(time.Duration(e-t.epoch) * epochLength)
	}
	t.epoch, t.cutoffBy = e, inferred
}

// due returns the newest epoch whose cutoff must have passed, whatever the clock says.
func (t *tracked) due(epochLength time.Duration) (_ mesh.Epoch, known bool) {
	t.Lock()
	defer t.Unlock()
	if t.cutoffBy.IsZero() {
		return 0, false
	}
	return t.epoch + mesh.Epoch(time.Since(t.cutoffBy)/epochLength), true
}

// mayMiss reports whether a verdict has shown the clock to be slow, and the next one may be out already.
func (t *tracked) mayMiss(s mesh.Schedule, now time.Time) bool {
	t.Lock()
	defer t.Unlock()
	slow := now.Sub(s.Cutoff(t.epoch)) < time.Since(t.cutoffBy)
	return slow && time.Now().After(t.nextFrom)
}

// lacked notes that several servers had no newer verdict when they were asked.
func (t *tracked) lacked(asked time.Time) {
	t.Lock()
	defer t.Unlock()
	t.lackedAt = asked
}

// errUnsettled means that a few servers have not shown which verdict is the newest.
var errUnsettled = errors.New("more servers must be heard")

// Track returns a search like Latest, for one look of a caller that looks again and again. The caller
// may repeat the search when it learns of more auditors. Once that has needed Latest, so do its repeats.
func (p *Pool) Track(ctx context.Context) func(trusted *verdict.Header) (*Found, error) {
	ctx = inPassing(ctx, nil)
	thorough := false
	return func(trusted *verdict.Header) (found *Found, err error) {
		proved := new([]*Found) // a wider search may not hear the same servers
		if !thorough {
			found, err = p.askFew(ctx, trusted, proved)
			thorough = errors.Is(err, errUnsettled)
		}
		if thorough {
			found, err = p.search(ctx, trusted, &poll{wanted: mesh.MaxAuditors, doubtsClock: true, earlier: *proved})
		}
		if found != nil {
			p.tracked.saw(found.Head.Epoch, p.schedule.EpochLength())
		} else if errors.Is(err, ErrNothingNewer) {
			p.tracked.saw(trusted.Epoch, p.schedule.EpochLength())
		}
		return found, err
	}
}

// askFew returns the verdict that is due, ErrNothingNewer if that is trusted, or else errUnsettled.
func (p *Pool) askFew(ctx context.Context, trusted *verdict.Header, proved *[]*Found) (*Found, error) {
	due, known := p.tracked.due(p.schedule.EpochLength())
	due = max(due, p.Due())
	announced := trusted.Epoch + notice // retired auditors could sign any later verdict
	if !known || due > announced {
		return nil, errUnsettled
	}
	servers := p.Servers()
	shuffle(servers) // liars can earn the best ranks
	leads := servers[:min(len(servers), trackOpinions)]
	closing := p.schedule.SlotLength() / closeParts
	if due <= trusted.Epoch && !p.tracked.mayMiss(p.schedule, p.options.Now()) {
		claimants := p.Glance(ctx, trusted.Epoch, leads[:1])
		began := time.Now()
		if found, _ := p.askOnly(ctx, trusted, claimants, due, proved); found == nil && time.Since(began) < patience { // else its proof may be long
			return nil, ErrNothingNewer
		}
		leads = slices.Concat(claimants, slices.DeleteFunc(leads, func(s Server) bool { return slices.Contains(claimants, s) }))
	} else if due > trusted.Epoch && p.options.Now().Sub(p.schedule.Cutoff(due)).Abs() < closing {
		wait.For(ctx, closing)
	}
	asked := time.Now()
	found, err := p.askOnly(ctx, trusted, leads, due, proved)
	others := slices.DeleteFunc(p.Servers(), func(s Server) bool { return slices.Contains(leads, s) })
	if found != nil && len(others) > 0 {
		found, err = p.askOnly(inPassing(ctx, found.Head), trusted, others, due, proved)
	}
	switch {
	case found != nil && found.Head.Epoch >= due && found.Head.Epoch <= announced:
		return found, nil
	case errors.Is(err, ErrNothingNewer) && due <= trusted.Epoch:
		p.tracked.lacked(asked)
		return nil, err
	}
	return nil, errUnsettled
}

// askOnly is a search among some servers alone, all of which may be stalling. It weighs
// their answers with those that are proved already, and adds them to those.
func (p *Pool) askOnly(ctx context.Context, trusted *verdict.Header, servers []Server, due mesh.Epoch, proved *[]*Found) (*Found, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o := &poll{leads: slices.Clone(servers), sampled: true, doubtsClock: true, due: due, earlier: *proved}
	found, err := p.search(ctx, trusted, o)
	*proved = o.proved()
	return found, err
}
