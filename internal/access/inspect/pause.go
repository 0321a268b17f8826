package inspect

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// DefaultChunks meet a hole of 1% in 27% of tests, and cost the provider 70 kB.
	DefaultChunks = 32
	// pauseLength is in times to answer. The holders have the first to acknowledge, and the subjects the rest to serve.
	pauseLength = 4
)

// Pause describes a test of the holders of one item or one stripe. They all stop serving it for some seconds,
// and meanwhile each subject must serve random chunks of its own copy. A borrower then has nobody to ask.
type Pause struct {
	// Subjects are tested. A lone one gets no order, and so no warning. Several are all paused.
	Subjects []Subject
	// Others are the remaining holders.
	Others []Copy
	// Need is how many holders a borrower needs: 1 for whole copies, and the number of data shards for a stripe.
	Need int
	// Chunks is how many each subject is asked for. Zero means DefaultChunks.
	Chunks int
	// Closed, unless nil, hears of those of its Connections that the pause needs no longer, until it has heard of all.
	// It must be safe for concurrent use.
	Closed func(connections int)
}

// Connections returns about how many the pause has open at most.
func (p Pause) Connections() int { return widest*len(p.Subjects) + len(p.Others) }

func (p Pause) closed(connections int) {
	if p.Closed != nil {
		p.Closed(connections)
	}
}

// Subject is a copy to test.
type Subject struct {
	Copy
	// Control is read before any order goes out, to see whether the provider is awake. Its zero value means the tested
	// copy. That tells a borrower what to fetch some seconds early, which is enough for a small item but not for a shard.
	Control Copy
}

func (s Subject) control() Copy {
	if s.Control.Size == 0 {
		return s.Copy
	}
	return s.Control
}

// Pause runs one pause, and returns a result for each subject. It takes up to nine times to answer.
//
// Among a stripe's holders some subject is nearly always off, and takes seven. The others close their connections once they have served.
func (t *Tester) Pause(ctx context.Context, p Pause) []Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tests, ends := make([]*sampling, len(p.Subjects)), make([]func(), len(p.Subjects))
	each(tests, func(i int) {
		pool, needs := fetch.NewPool(widest, pauseLength*t.Answer), widest
		tests[i] = t.newSampling(ctx, p.Subjects[i], t.Fetcher.Keeping(pool), cmp.Or(p.Chunks, DefaultChunks))
		if !tests[i].answers() {
			needs = narrowest
			p.closed(widest - narrowest)
		}
		ends[i] = func() { pool.CloseIdle(); p.closed(needs) }
	})
	results := make([]Result, len(tests))
	if !slices.ContainsFunc(tests, (*sampling).answers) {
		for i, s := range tests {
			results[i] = s.unreached()
			ends[i]()
		}
		p.closed(len(p.Others))
		return results
	}
	held := t.hold(ctx, p)
	p.closed(len(p.Others))
	each(tests, func(i int) {
		defer ends[i]()
		s := tests[i]
		s.run(ctx, held.allUntil)
		switch open := held.open(s.Copy); {
		case !s.complete():
			wait.For(ctx, time.Until(held.noneAfter))
			results[i] = s.judge(ctx)
		case open >= max(p.Need, 1):
			results[i] = s.result().as(inspection.Void, "it served all, but %d other holders had not paused", open)
		default:
			results[i] = s.result().as(inspection.Passed, "it served %d chunks while the other holders paused", s.served)
		}
		results[i].Ordered, results[i].Forbidden = held.ordered, held.forbidden
	})
	return results
}

// Knock makes only the read that comes before a pause. The outcome is Absent, or else Void.
func (t *Tester) Knock(ctx context.Context, c Copy) Result {
	s := &sampling{Subject: Subject{Copy: c}, tester: t, fetcher: t.Fetcher}
	if s.readControl(ctx); !s.answers() {
		return s.unreached()
	}
	return Result{Awake: true}.as(inspection.Void, "it answers again")
}

// each calls work for every index of list, all at once.
func each[T any](list []T, work func(i int)) {
	var all sync.WaitGroup
	for i := range list {
		all.Go(func() { work(i) })
	}
	all.Wait()
}

// holding is a pause that has begun.
type holding struct {
	// All that acknowledged stay paused until allUntil, and none is after noneAfter.
	allUntil, noneAfter time.Time
	// unpaused are known to serve. A holder that is silent is taken to be away, and so to lend nothing.
	unpaused []Copy
	// ordered and forbidden are as in Result.
	ordered, forbidden int
}

// open returns how many holders a subject could borrow from.
func (h holding) open(subject Copy) (n int) {
	for _, c := range h.unpaused {
		if c != subject {
			n++
		}
	}
	return n
}

// hold orders the holders to pause, and waits for their answers.
func (t *Tester) hold(ctx context.Context, p Pause) holding {
	holders := slices.Clone(p.Others)
	if len(p.Subjects) > 1 {
		for _, s := range p.Subjects {
			holders = append(holders, s.Copy)
		}
	}
	lasts := pauseLength * t.Answer
	h := holding{allUntil: time.Now().Add(lasts - t.Answer/10)} // clocks differ in speed too
	ctx, cancel := context.WithTimeout(ctx, t.Answer)
	defer cancel()
	client := t.client()
	defer client.close()
	serves, refusals := make([]bool, len(holders)), make([]refusal, len(holders))
	each(holders, func(i int) {
		c := holders[i]
		if serves[i] = c.At.Stock; !c.At.Stock {
			order := newOrder(inspection.Pause, c, 0, 0, lasts)
			order.Sign(t.Secret, t.Mesh, c.At.Key)
			err := client.postEverywhere(ctx, c.At, order)
			serves[i] = errors.As(err, &refusals[i]) || ctx.Err() == nil && ownTrouble(err)
		}
	})
	h.noneAfter = time.Now().Add(lasts)
	for i, c := range holders {
		if serves[i] {
			h.unpaused = append(h.unpaused, c)
		}
		if !c.At.Stock {
			h.ordered++
		}
		if refusals[i].status == http.StatusForbidden {
			h.forbidden++
		}
	}
	return h
}
