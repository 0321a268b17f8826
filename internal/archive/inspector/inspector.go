// Package inspector tests whether providers keep their bytes and serve downloads, and signs the penalties
// that follow. Package access/inspect runs each test, and package rule decides what the outcomes mean.
// docs/concepts/inspections.md describes it for users.
//
// One goroutine owns all state. It starts the tests that are due, takes their results, and hands penalties to a
// signer. It learns of verdicts and changes only through Show, so it stops testing when the service is cut off.
package inspector

import (
	"context"
	crand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Config is what an inspector works with.
type Config struct {
	// Archive is the inspector's own handle on the folder, for its key and its notes.
	Archive *archive.Archive
	Fetcher *fetch.Fetcher
	// Gap is the mean time between two screenings of a provider. Zero means DefaultGap.
	Gap time.Duration
	// Sign signs and delivers those of some penalties that the day's limits allow, and returns them. See Impose.
	Sign func(context.Context, []Penalty) ([]Penalty, error)
	// Idle, unless nil, reports whether the work is left to another service for now.
	Idle func() bool
	// Complaints, unless nil, returns the providers that readers have reported to an auditor.
	Complaints func(context.Context, mesh.Auditor) ([]mesh.ProviderID, error)
	// Count, unless nil, hears of each test.
	Count func(rule.Observation)
	Log   *slog.Logger
}

// DefaultGap is rule.DefaultGap in proportion to the epoch. It leaves a provider time between two pauses, which shrink less.
func DefaultGap(schedule mesh.Schedule, params mesh.Params) time.Duration {
	return max(schedule.EpochLength()/60*(rule.DefaultGap/time.Minute), 8*params.AnswerTime())
}

// An Inspector inspects the providers of one archive.
type Inspector struct {
	Config
	rule   rule.Rule
	random *rand.Rand
	shown  chan *view
	// done takes what a finished task leaves for the main goroutine to do.
	done  chan func()
	tasks sync.WaitGroup
	// runTask is replaced by a benchmark that has no providers.
	runTask func(context.Context, *task) []inspect.Result

	view       *view
	secret     *keys.Secret // nil while no key of the folder may inspect
	notes      Notes
	plans      []plan // by provider
	pauses     pauses.Planner
	controls   controls
	complaints complaints
	breakers   [rule.Tests]breaker
	// Pauses have their own budget of connections. Each takes up to 320, so they would leave the other tests none.
	ofPauses, ofOthers budget
	signing            bool
	// These are the times at which some periodic work is due.
	signAt, saveAt, requestsAt time.Time

	summaryLock sync.Mutex
	summary     Summary
}

// New returns an inspector that goes on from the notes in the folder.
func New(config Config) *Inspector {
	a := config.Archive
	if config.Gap == 0 {
		config.Gap = DefaultGap(a.Genesis.Schedule, a.Version.Charter().Params)
	}
	in := &Inspector{Config: config, rule: rule.Rule{Gap: config.Gap}, random: secretRandom(), shown: make(chan *view, 1), done: make(chan func())}
	in.ofPauses.most, in.ofOthers.most = pauseConnections, otherConnections
	in.runTask = func(ctx context.Context, t *task) []inspect.Result { return t.run(ctx) }
	var err error
	if in.notes, err = ReadNotes(a); err != nil {
		in.Log.Warn("the inspections start afresh", "error", err)
	}
	return in
}

func secretRandom() *rand.Rand {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	return rand.New(rand.NewChaCha8(seed))
}

// Show tells the inspector of the newest catalog and verdict. The version's items must stay readable.
// It never waits, and only one goroutine may call it.
func (in *Inspector) Show(v *catalog.Version, h *health.Health) {
	select {
	case <-in.shown:
	default:
	}
	in.shown <- &view{Version: v, health: h}
}

// Run inspects until ctx ends.
func (in *Inspector) Run(ctx context.Context) {
	defer in.save()
	defer in.tasks.Wait()
	tick := time.NewTicker(min(max(in.Gap/64, 10*time.Millisecond), time.Second))
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case v := <-in.shown:
			in.follow(v)
		case finish := <-in.done:
			finish()
		case <-tick.C:
			in.work(ctx, time.Now())
		}
	}
}

// start runs a task. What that returns is run by the main goroutine, unless ctx has ended.
func (in *Inspector) start(ctx context.Context, task func() (finish func())) {
	in.tasks.Go(func() {
		if finish := task(); ctx.Err() == nil {
			select {
			case in.done <- finish:
			case <-ctx.Done():
			}
		}
	})
}

func (in *Inspector) work(ctx context.Context, now time.Time) {
	if in.view == nil {
		return
	}
	if now.After(in.requestsAt) {
		in.requestsAt = now.Add(in.Gap / 64)
		in.takeRequests()
	}
	if in.mayTest(now) {
		in.startTests(ctx, now)
		in.askForComplaints(ctx, now)
		in.startSigning(ctx, now)
	}
	if now.After(in.saveAt) {
		in.save()
		in.saveAt = now.Add(max(in.Gap/16, 100*time.Since(now), time.Duration(len(in.plans))*savePerProvider))
	}
}

func (in *Inspector) mayTest(now time.Time) bool {
	return in.secret != nil && in.isCurrent(now) && (in.Idle == nil || !in.Idle())
}

// isCurrent reports whether the newest verdict is the one that the clock expects. Otherwise the mesh
// is late, the service is cut off, or its clock is wrong, and no test could be matched to its verdict.
func (in *Inspector) isCurrent(now time.Time) bool {
	schedule, h := in.Archive.Genesis.Schedule, in.view.health
	return !h.Late && now.After(schedule.Start(h.Epoch+1)) && now.Before(schedule.Cutoff(h.Epoch+1).Add(schedule.SlotLength()))
}

// follow takes up a newer catalog or verdict.
func (in *Inspector) follow(v *view) {
	if in.view == nil || in.view.CharterHash() != v.CharterHash() || in.secret == nil {
		in.loadKey(v.Charter())
	}
	now, providers := time.Now(), v.Providers()
	for len(in.notes.Providers) < len(providers) {
		in.notes.Providers = append(in.notes.Providers, Entry{Record: rule.NewRecord(v.health.Epoch)})
	}
	for len(in.plans) < len(providers) {
		in.plans = append(in.plans, in.firstPlan(now))
		in.pauses.Add(now, in.firstDue(rule.Pause, now))
	}
	in.pauses.Gap, in.pauses.Answer = in.Gap, v.Charter().Params.AnswerTime()
	in.view = v
	for i := range providers {
		p, e := &providers[i], &in.notes.Providers[i]
		if e.Name != p.Name && e.Name != "" {
			*e = Entry{Record: rule.NewRecord(v.health.Epoch)}
		}
		if key := v.health.Row(p.ID).Key; key != p.Key && key != (keys.SignKey{}) {
			e.FormerKey = v.health.Epoch
		}
		e.Name = p.Name
		in.followCatalog(p, e, now)
		if v.health.Epoch > in.notes.Epoch {
			e.Settle(v.health.Epoch, v.wasUp(p.ID))
			in.decide(p.ID, now)
		}
	}
	in.notes.Epoch = max(in.notes.Epoch, v.health.Epoch)
	v.sort(in.notes.Providers)
	in.summarize()
}

func (in *Inspector) loadKey(charter *mesh.Charter) {
	a := in.Archive
	err := a.Reload()
	if err == nil {
		err = a.LoadKey()
	}
	complain := in.view == nil || in.secret != nil
	if in.secret = nil; err == nil && charter.Rules().TakesInspections && charter.Allows(a.Secret.Public().Sign, mesh.MayInspect) {
		in.secret = a.Secret
	} else if complain {
		in.Log.Error("providers are not inspected: that needs rules 7, and a key of the duty operator or service", "error", err)
	}
}

// decide applies the rule to a provider's record, and logs what changes.
func (in *Inspector) decide(id mesh.ProviderID, now time.Time) {
	p, e := &in.view.Providers()[id], &in.notes.Providers[id]
	stopped, convicted := e.Stop != nil, e.Conviction != nil
	c := rule.Circumstances{Now: now, Limited: e.Limits != nil && rule.Explains(*e.Limits), Retired: p.Retired}
	if stopped {
		holds, err := in.view.HoldsAny(id)
		c.Empty = err == nil && !holds
	}
	in.rule.Decide(&e.Record, c)
	switch {
	case e.Conviction != nil && !convicted:
		in.Log.Warn("a provider has failed its inspections", "provider", p.Name, "failed", e.Conviction.Failed, "last_passed", e.Conviction.LastPassed)
	case e.Stop != nil && !stopped:
		in.hasten(id, now)
		in.Log.Warn("a provider does not serve its inspections", "provider", p.Name, "question", e.Stop.Question.String())
	case e.Stop == nil && stopped:
		in.Log.Info("a provider serves its inspections again", "provider", p.Name)
	default:
		return
	}
	in.signAt = time.Time{}
}

func (in *Inspector) save() {
	if in.view == nil {
		return
	}
	in.notes.Saved = time.Now()
	if err := in.Archive.WriteNote(notesFile, in.notes); err != nil {
		in.Log.Error("cannot save the state of the inspections", "error", err)
	}
}
