package trial

import (
	"container/heap"
	"slices"
	"sort"
	"time"
)

// timers is a heap of watches by the time at which each is to be reviewed.
type timers []timer

type timer struct {
	wake, last instant
	watch      *watch
}

// set moves a watch's timer. A time of never removes it.
func (t *timers) set(w *watch, at instant) {
	switch next := (timer{at, w.last, w}); {
	case w.index >= 0 && at == never:
		heap.Remove(t, w.index)
	case w.index >= 0:
		(*t)[w.index] = next
		heap.Fix(t, w.index)
	case at != never:
		heap.Push(t, next)
	}
}

func (t timers) Len() int { return len(t) }

// Less puts first, of the machines that wait for one home, the one that was read longest ago.
func (t timers) Less(i, j int) bool {
	return t[i].wake < t[j].wake || t[i].wake == t[j].wake && t[i].last < t[j].last
}

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].watch.index, t[j].watch.index = i, j
}

func (t *timers) Push(x any) {
	x.(timer).watch.index = len(*t)
	*t = append(*t, x.(timer))
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	w := (*t)[last].watch
	w.index, (*t)[last] = -1, timer{}
	*t = (*t)[:last]
	return w
}

// turns is a queue for each seat, served round robin. Within a queue the provider with the fewest
// recent trials goes first, so those that provoke an auditor's false alarms do not delay its true ones.
type turns struct {
	queues map[int][]queued
	rests  map[int]instant // until when a seat is passed over
	order  []int           // the seats whose queues are not empty
}

type queued struct {
	watch  *watch
	trials uint8
}

func newTurns() turns { return turns{queues: map[int][]queued{}, rests: map[int]instant{}} }

func (t *turns) push(seat int, w *watch, trials uint8) {
	if len(t.queues[seat]) == 0 {
		t.order = append(t.order, seat)
	}
	queue := t.queues[seat]
	at := sort.Search(len(queue), func(i int) bool { return queue[i].trials > trials })
	t.queues[seat] = slices.Insert(queue, at, queued{w, trials})
}

// rest adds to the time for which a seat is passed over.
func (t *turns) rest(seat int, now instant, d time.Duration) {
	t.rests[seat] = max(t.rests[seat], now) + d
}

// pop returns the next watch and whose turn it is, or nil.
func (t *turns) pop(now instant) (*watch, int) {
	next := slices.IndexFunc(t.order, func(seat int) bool { return t.rests[seat] <= now })
	if next < 0 {
		return nil, 0
	}
	seat := t.order[next]
	queue := t.queues[seat]
	t.order = slices.Delete(t.order, next, next+1)
	if len(queue) == 1 {
		delete(t.queues, seat)
	} else {
		t.queues[seat], t.order = queue[1:], append(t.order, seat)
	}
	return queue[0].watch, seat
}
