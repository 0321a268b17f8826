package inspect

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// widest is the most reads in a round, and narrowest the most for a subject that serves none.
	widest, narrowest = 4, 2
	// A chunk is withheld if it failed in so many rounds in which a new chunk was served. A stall fails both alike.
	singledOut = 3
	// stalledFor is in halves of the time to answer. See Result.Stalled.
	stalledFor = 3
)

// A sampling reads random chunks from one subject of a pause.
//
// It asks in rounds. Each has the oldest chunks that failed, and at least one that is new, so that a chunk that is
// withheld can be told from a disk or a line that has stopped. Rounds grow only while they take little more than
// the way there and back, so a challenge never finds a long queue at a slow disk.
type sampling struct {
	Subject
	tester  *Tester
	fetcher *fetch.Fetcher
	order   inspection.Order // what the orders of its reads share
	before  error            // of the control
	travel  atomic.Int64     // the time.Duration of two round trips, or 0 until that is known

	wanted, drawn, served int
	failed                []*chunk
	gave                  bool  // it served some chunk, wanted or not
	trouble               error // that says nothing of the subject
	took                  time.Duration
	idle                  time.Duration // since the last round in which it served a chunk
}

type chunk struct {
	content.Range
	wanted bool // and not only asked as company for those that failed
	err    error
	// late says that its last read took all the time that it had, and quick that it took under a third.
	late, quick bool
	passed      int  // rounds in which it failed, and a new chunk was served
	skipped     bool // it failed again in such a round
}

// newSampling reads the subject's control.
func (t *Tester) newSampling(ctx context.Context, subject Subject, f *fetch.Fetcher, chunks int) *sampling {
	s := &sampling{Subject: subject, tester: t, fetcher: f, wanted: chunks, order: *newOrder(inspection.Read, subject.Copy, 0, 0, 0)}
	go s.timeTheLine(ctx)
	s.readControl(ctx)
	return s
}

func (s *sampling) readControl(ctx context.Context) {
	if s.Size == 0 {
		s.trouble = errors.New("an empty item cannot be tested")
	} else if s.before = s.tester.control(ctx, s.fetcher, s.control()); ownTrouble(s.before) {
		s.trouble = s.before
	}
}

// answers reports whether the subject is worth a pause.
func (s *sampling) answers() bool {
	return s.trouble == nil && (s.before == nil || saysMissing(s.before) || errors.As(s.before, new(*fetch.Paused)))
}

func (s *sampling) complete() bool { return s.served == s.wanted }

func (s *sampling) result() Result {
	return Result{Awake: s.before == nil || s.gave, Asked: uint64(s.wanted), Served: uint64(s.served), Took: s.took}
}

// unreached returns the result of a subject that was not asked, since it does not answer.
func (s *sampling) unreached() Result {
	if s.trouble != nil {
		return s.result().as(inspection.Void, "%v", s.trouble)
	}
	return s.result().as(inspection.Absent, "%v", s.before)
}

// run asks until all chunks are served, or the pause ends.
func (s *sampling) run(ctx context.Context, end time.Time) {
	began, answer := time.Now(), s.tester.Answer
	width, patience := 1, 2*answer // a read that is given up on still takes its turn at the disk
	opened := 1                    // by the control
	for !s.complete() && s.trouble == nil && time.Now().Before(end) {
		round, again := s.nextRound(width)
		start := time.Now()
		s.ask(ctx, round, min(patience, time.Until(end)))
		took := time.Since(start)
		fresh, all := s.note(round, again)
		if s.idle += took; slices.ContainsFunc(round, func(c *chunk) bool { return c.err == nil }) {
			s.idle = 0
		}
		travel := time.Duration(s.travel.Load())
		atDisk := took - travel/2
		if len(round) > opened { // it took a round trip more, to connect
			atDisk, opened = took-travel, len(round)
		}
		if s.took = time.Since(began); atDisk > 2*answer/5 || !all && took >= patience {
			width, patience = max(width/2, 1), answer
		} else if all && atDisk <= 3*answer/10 {
			width, patience = min(2*width, widest), min(max(4*took, answer/2), answer)
		}
		if !fresh {
			width, patience = 1, 2*answer
		}
		if !all {
			wait.For(ctx, min(time.Until(start.Add(answer/10)), time.Until(end)))
		}
	}
}

// timeTheLine makes a request that needs no disk, on a new connection.
func (s *sampling) timeTheLine(ctx context.Context) {
	client, began := s.tester.client(), time.Now()
	defer client.close()
	if _, err := client.call(ctx, http.MethodGet, s.At, content.HealthPath, nil); err == nil || errors.As(err, new(refusal)) {
		s.travel.Store(int64(time.Since(began)))
	}
}

// nextRound returns the chunks to ask for, of which the first so many have failed before.
func (s *sampling) nextRound(width int) (round []*chunk, again int) {
	again = min(len(s.failed), max(width/2, 1))
	round = slices.Clone(s.failed[:again])
	for len(round) == again || len(round) < width && s.drawn < s.wanted {
		c := &chunk{Range: drawChunk(s.Size), wanted: s.drawn < s.wanted}
		round, s.drawn = append(round, c), s.drawn+1
	}
	return round, again
}

func (s *sampling) ask(ctx context.Context, round []*chunk, patience time.Duration) {
	each(round, func(i int) {
		order := s.order
		order.Offset, order.Length = round[i].Offset, round[i].Length
		order.Sign(s.tester.Secret, s.tester.Mesh, s.At.Key)
		c, began := round[i], time.Now()
		_, c.err = read(ctx, s.fetcher.Within(patience).Ordering(&order), s.Copy, c.Range)
		c.late, c.quick = time.Since(began) >= patience, time.Since(began) < patience/3
	})
}

// note takes the answers of a round. It reports whether any new chunk was served, and whether all chunks were.
func (s *sampling) note(round []*chunk, again int) (fresh, all bool) {
	fresh = slices.ContainsFunc(round[again:], func(c *chunk) bool { return c.err == nil })
	quick := slices.ContainsFunc(round[again:], func(c *chunk) bool { return c.err == nil && c.quick })
	s.failed, all = slices.DeleteFunc(s.failed, func(c *chunk) bool { return c.err == nil }), true
	for i, c := range round {
		if c.err == nil {
			if s.gave = true; c.wanted {
				s.served++
			}
			continue
		}
		if all = false; ownTrouble(c.err) {
			s.trouble = c.err
		}
		if quick || fresh && !c.late { // on a slow disk, one of two reads may just not have had its turn
			c.passed++
		}
		c.skipped = c.skipped || fresh && i < again
		if i >= again && c.wanted {
			s.failed = append(s.failed, c)
		}
	}
	return fresh, all
}

// judge returns the result of a subject that did not serve all. The pause must be over, since it asks again for what was withheld.
func (s *sampling) judge(ctx context.Context) Result {
	withheld := slices.DeleteFunc(slices.Clone(s.failed), func(c *chunk) bool { return s.gave && c.passed < singledOut })
	switch {
	case s.trouble != nil:
		return s.unreached()
	case len(withheld) == 0 && s.gave:
		r := s.result()
		r.Skipped = slices.ContainsFunc(s.failed, func(c *chunk) bool { return c.skipped })
		r.Stalled = s.idle > s.tester.Answer*stalledFor/2
		return r.as(inspection.Slow, "it served %d of %d chunks before the pause ended", s.served, s.wanted)
	case len(withheld) == 0:
		return s.result().as(inspection.Void, "the pause ended before anything was asked")
	}
	withheld = withheld[:min(len(withheld), 2)]
	during, awake := withheld[0].err, s.result().Awake
	s.ask(ctx, withheld, s.tester.Answer)
	after := withheld[0].err
	switch returned := slices.ContainsFunc(withheld, func(c *chunk) bool { return c.err == nil }); {
	case ownTrouble(after):
		return s.result().as(inspection.Void, "%v", after)
	case returned && awake:
		return s.result().as(inspection.Borrowed, "it served bytes after the other holders' pause, and not during it: %v", during)
	case s.gave:
		return s.result().as(inspection.Holes, "it served %d chunks, and never the one at byte %d: %v", s.served, withheld[0].Offset, after)
	case saysMissing(after) || awake && s.tester.control(ctx, s.fetcher, s.control()) == nil:
		return s.result().as(inspection.Missing, "it serves nothing of the copy: %v", after)
	case ctx.Err() != nil:
		return s.result().as(inspection.Void, "%v", ctx.Err())
	case awake:
		return s.result().as(inspection.WentDark, "it answered just before the pause, and not since: %v", during)
	}
	return s.result().as(inspection.Absent, "%v", during)
}
