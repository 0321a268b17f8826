package inspectsim

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// modelAnswer is the time to answer in which the models give their times.
const modelAnswer = 5 * time.Second

// downloads are the tests that involve no other holder. A keyed hash cannot count against a provider that is modelled here.
var downloads = [...]rule.Test{rule.Witness, rule.Download}

// A placement has every item's or stripe's holders, drawn at random. All copies have one size.
type placement struct {
	providers []catalog.Provider
	groups    []pauses.Group
	// held has the indexes of each provider's groups.
	held   [][]int32
	copies uint64
}

func place(l Layout, providers int, random *rand.Rand) placement {
	p := placement{providers: make([]catalog.Provider, providers), held: make([][]int32, providers)}
	holders, order := min(l.Holders, providers), random.Perm(providers)
	for i := range max(providers*l.Copies/holders, 1) {
		g := pauses.Group{Need: l.Need}
		binary.LittleEndian.PutUint64(g.Name[:], random.Uint64())
		binary.LittleEndian.PutUint32(g.Name[8:], uint32(i))
		for n := range holders {
			other := n + random.IntN(providers-n)
			order[n], order[other] = order[other], order[n]
			g.Copies = append(g.Copies, pauses.Copy{Provider: mesh.ProviderID(order[n]), Item: g.Name, Owed: true, Obeys: true})
			p.held[order[n]] = append(p.held[order[n]], int32(i))
		}
		p.groups, p.copies = append(p.groups, g), p.copies+uint64(holders)
	}
	return p
}

func (w *world) Draw(p mesh.ProviderID) (_ pauses.Group, found bool) {
	held := w.placed.held[p]
	if len(held) == 0 {
		return pauses.Group{}, false
	}
	return w.placed.groups[held[w.random.IntN(len(held))]], true
}

func (w *world) GroupOf(c pauses.Copy) (_ pauses.Group, found bool) {
	return w.placed.groups[binary.LittleEndian.Uint32(c.Item[8:])], true
}

func (w *world) Copies(p mesh.ProviderID) uint64 { return uint64(len(w.placed.held[p])) }

func (w *world) AllCopies() uint64 { return w.placed.copies }

func (w *world) Urgency(p mesh.ProviderID) rule.Urgency {
	if l := w.lives[p]; l.Conviction == nil {
		return l.Urgency(rule.Conditions{Down: l.failed})
	}
	return 0
}

func (w *world) wait(l *life, test rule.Test) time.Duration {
	return w.rule.Wait(&l.Record, test, rule.Conditions{Down: l.failed}, w.random)
}

func (w *world) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) * float64(w.Answer) / float64(modelAnswer))
}

// startPause ends all its tests together, as the real one does.
func (w *world) startPause(planned *pauses.Pause) {
	seen, reached, took := make([]rule.Observation, len(planned.Subjects)), false, time.Duration(0)
	for i, s := range planned.Subjects {
		l := w.lives[s.Provider]
		o := l.test(question{now: w.now, test: rule.Pause, item: s.Item, open: planned.Need <= 0, repeated: s.Repeated}, w.random)
		if o.Awake = o.Outcome != inspection.Absent; o.Awake && planned.Knock {
			o = rule.Observation{Awake: true}
		}
		o.Test, o.Item, o.Foreseen = rule.Pause, s.Item, s.Repeated
		seen[i], reached, took = o, reached || o.Awake, max(took, o.Took)
	}
	if !reached {
		took = modelAnswer
	}
	w.after(w.scaled(took), func() {
		if !reached {
			w.planner.Unsent(planned)
		}
		for i, s := range planned.Subjects {
			l := w.lives[s.Provider]
			w.enter(l, seen[i])
			w.planner.End(planned, s, seen[i], w.wait(l, rule.Pause))
		}
	})
}

func (w *world) startDownload(l *life, kind int) {
	test, began := downloads[kind], w.now
	length := inspect.DownloadLength(cmp.Or(w.rule.DownloadLength(&l.Record, test, w.clock()), inspect.DefaultDownload), w.random.Uint64())
	o := l.test(question{now: w.now, test: test, length: length, quiet: float64(began-l.downloaded) / float64(w.Gap)}, w.random)
	o.Test, o.Witness = test, mesh.ProviderID(w.random.Uint32N(20_000))
	l.due[kind], l.downloaded = math.MaxInt64, began
	w.after(w.scaled(o.Took), func() {
		w.enter(l, o)
		l.due[kind] = began + w.wait(l, test)
	})
}

func (w *world) enter(l *life, o rule.Observation) {
	l.sent += o.Bytes()
	w.rule.Charge(&l.Record, o, w.clock())
	if o.Epoch = mesh.Epoch(w.now/w.Epoch) + 1; l.Conviction == nil {
		l.Observe(o)
		w.decide(l)
	}
}

func passed(q question) rule.Observation {
	if q.test == rule.Pause {
		return rule.Observation{Outcome: inspection.Passed, Asked: rule.Chunks, Served: rule.Chunks, Took: 3 * time.Second}
	}
	return rule.Observation{Outcome: inspection.Passed, Asked: q.length, Served: q.length, Took: 4 * time.Second}
}

// failedAs returns a test in which nothing was served, after about as long as the real one takes.
func failedAs(outcome inspection.Outcome) rule.Observation {
	if outcome == inspection.Refused {
		return rule.Observation{Outcome: outcome, Took: time.Second}
	}
	return rule.Observation{Outcome: outcome, Took: 27 * time.Second}
}

// stalledAfter returns a pause in which so many chunks were served, and then no more.
func stalledAfter(chunks uint64) rule.Observation {
	if chunks == 0 {
		return failedAs(inspection.Borrowed)
	}
	return rule.Observation{Outcome: inspection.Slow, Asked: rule.Chunks, Served: chunks, Stalled: true, Took: 20 * time.Second}
}

// atRate returns a download at so many bytes a second.
func atRate(q question, rate float64) rule.Observation {
	limit := inspection.TimeFor(q.length, inspection.LeastDownloadRate, 2*modelAnswer)
	if served := uint64(rate * limit.Seconds()); served < q.length {
		return rule.Observation{Outcome: inspection.Slow, Asked: q.length, Served: served, Took: limit}
	}
	return passed(q)
}
