package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/confirm"
)

// MaxConfirm is the most providers that Confirm can be asked for.
const MaxConfirm = 9

// A draw leaves out one provider in shunnedShare, or leastShunned, for having lately been silent or slow.
// If it left out all of those, colluders could raise their share by silencing others.
const (
	shunnedShare = 50
	leastShunned = 2
)

// The errors of a job that ran and was not confirmed. They come with its Confirmation.
var (
	ErrDisagreement = errors.New("providers gave different results")
	ErrTooFew       = errors.New("too few providers of different owners gave a result")
)

// noResult stands, in a panel, for a provider's word that the module gives none.
var noResult = job.Digest{}

// A Confirmation is what several providers made of one job.
type Confirmation struct {
	// Runs has one for each provider that gave a result. If they agree, the first has the output and the files.
	// Witnesses can be too low in any of them: Verdict.Remind sees to that.
	Runs []*JobRun
	// Failures are the providers that gave none.
	Failures []Attempt
	// Order is the job as it was sent, with no provider and no result. It has the limits for a run on this machine.
	Order JobRecord
}

// Confirm is Run at n providers of different owners, drawn at random from all that take jobs. It succeeds only if
// they give the same result. If one of them gives none, it needs n+1 that agree, of up to four more.
// So if a share p of those providers collude, a result is wrong with a chance of about pⁿ. It needs rules 7.
//
// After ErrDisagreement or ErrTooFew nothing has been written to j.Output. Run the job yourself, and give each wrong
// record to Verdict.Dispute. Calling Confirm again would give colluders another draw.
func (c *Client) Confirm(ctx context.Context, key *Key, j Job, n int) (*Confirmation, error) {
	if n < 1 || n > MaxConfirm {
		return nil, fmt.Errorf("%w: it can be confirmed by 1 to %d providers, and not by %d", ErrJobRefused, MaxConfirm, n)
	}
	prepared, err := c.prepareJob(ctx, key, j)
	if err != nil {
		return nil, err
	}
	if !prepared.order.Tagged {
		return nil, fmt.Errorf("%w: confirming needs rules 7, under which any provider fetches the input, and this mesh has rules %d", ErrJobRefused, prepared.params.Rules)
	}
	draw, err := c.newDraw(ctx, prepared, n)
	if err != nil {
		return nil, err
	}
	h := &hearing{race: c.newRace(prepared), panel: confirm.NewPanel(n), draw: draw, found: &Confirmation{Order: JobRecord{Job: prepared.order}}}
	h.race.usual = h.usual
	defer h.output.discard()
	outcome, err := h.hold(ctx)
	switch {
	case err != nil:
		return nil, err
	case outcome == confirm.Split:
		return h.found, ErrDisagreement
	case outcome == confirm.Short:
		return h.found, errors.Join(append([]error{ErrTooFew}, h.reasons...)...)
	case len(h.found.Runs) == 0:
		return nil, h.unrunnable
	}
	if err := h.output.deliver(j.Output, h.found.Runs[0]); err != nil {
		return nil, fmt.Errorf("writing the job's output: %w", err)
	}
	return h.found, nil
}

// A runnerDraw draws the providers of one job.
type runnerDraw struct {
	rand    *rand.Rand
	takers  []Provider
	allowed func(*Provider) bool
	drawn   []*Provider
}

func (c *Client) newDraw(ctx context.Context, j *preparedJob, n int) (*runnerDraw, error) {
	takers, err := c.jobTakers.of(ctx, j.verdict)
	if err != nil {
		return nil, err
	}
	bulletin := c.routing(ctx, j.verdict, nil).Bulletin // about all providers
	slow := c.loadFailures().Slow
	shunned := slices.SortedFunc(maps.Keys(slow), func(p, q ProviderID) int { return slow[q].Compare(slow[p]) })
	room := max(0, min(max(len(takers)/shunnedShare, leastShunned), len(takers)-len(j.Avoid)-n))
	shunned = shunned[:min(len(shunned), room)]
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &runnerDraw{rand: rand.New(rand.NewChaCha8(seed)), takers: takers, allowed: func(p *Provider) bool {
		return !slices.Contains(j.Avoid, p.ID) && !slices.Contains(shunned, p.ID) && !bulletin.Reason(p.ID).Suspends()
	}}, nil
}

// next returns a provider of a new owner, or nil.
func (d *runnerDraw) next() *Provider {
	p := confirm.Draw(d.rand, d.takers, d.drawn, d.allowed)
	if p != nil {
		d.drawn = append(d.drawn, p)
	}
	return p
}

// A hearing collects the results of one job's providers.
type hearing struct {
	race  *jobRace
	panel *confirm.Panel
	draw  *runnerDraw

	found      *Confirmation
	output     jobOutput     // of the first result
	first      time.Duration // that the first result took
	reasons    []error       // why providers gave none
	unrunnable error         // the first that blames the module
	recording  sync.WaitGroup
}

// usual calls no provider late for its time while none has finished, since the job may be a long one.
func (h *hearing) usual() time.Duration {
	if h.first == 0 {
		return 0
	}
	return max(h.first, h.race.client.jobTimes.Usual())
}

func (h *hearing) hold(ctx context.Context) (confirm.Outcome, error) {
	defer h.recording.Wait()
	defer h.race.end()
	for {
		for h.panel.Wants() {
			p := h.draw.next()
			if p == nil {
				break
			}
			h.panel.Add()
			h.race.start(ctx, p)
		}
		if outcome := h.panel.Outcome(); outcome != confirm.Open {
			if len(h.found.Runs) > 0 { // otherwise the trouble may be this client's own
				h.found.Failures = append(h.found.Failures, h.race.overtake(ctx)...)
			}
			return outcome, nil
		}
		t, ended := h.race.next(ctx, nil)
		if t == nil {
			return confirm.Open, ctx.Err()
		}
		number := slices.Index(h.draw.drawn, t.provider)
		if !ended {
			h.panel.Miss(number)
		} else if err := h.hear(ctx, number, t); err != nil {
			return confirm.Open, err
		}
	}
}

// hear takes a try that has ended.
func (h *hearing) hear(ctx context.Context, number int, t *jobTry) error {
	if err := t.output.check(); err != nil {
		return err
	}
	defer t.output.discard()
	switch {
	case t.err == nil:
		h.panel.Answer(number, t.record.Result)
		if len(h.found.Runs) == 0 {
			h.first = max(time.Since(t.began), 1)
			h.output.take(t.output.detach())
		}
		run := new(JobRun)
		h.found.Runs = append(h.found.Runs, run)
		// The result rests on the providers' agreement, and not on auditors' having its record.
		h.recording.Go(func() { _ = h.race.client.recordTry(ctx, h.race.job, t, run) })
		return nil
	case errors.Is(t.err, ErrBusy) && !t.late: // Colluders would never be busy, so the job waits.
		h.race.repeat(ctx, t)
		return nil
	case errors.Is(t.err, ErrUnrunnable):
		h.panel.Answer(number, noResult)
		h.unrunnable = cmp.Or(h.unrunnable, fmt.Errorf("%s: %w", t.provider.Name, t.err))
	default:
		h.panel.Miss(number)
	}
	h.found.Failures = append(h.found.Failures, t.attempt(t.err))
	h.reasons = append(h.reasons, fmt.Errorf("%s: %s", t.provider.Name, t.err.Error()))
	return nil
}
