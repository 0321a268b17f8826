package trial

import (
	"container/heap"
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

// fairQueue is a queue for each payer, served round robin. So one seat's false alarms do not delay another's true one.
type fairQueue struct {
	queues map[payer][]*watch
	order  []payer // those whose queues are not empty
}

func (q *fairQueue) push(who payer, w *watch) {
	if q.queues == nil {
		q.queues = map[payer][]*watch{}
	}
	if len(q.queues[who]) == 0 {
		q.order = append(q.order, who)
	}
	q.queues[who] = append(q.queues[who], w)
}

// pop returns the next watch, or nil.
func (q *fairQueue) pop() *watch {
	if len(q.order) == 0 {
		return nil
	}
	who := q.order[0]
	queue := q.queues[who]
	q.order = q.order[1:]
	if len(queue) == 1 {
		delete(q.queues, who)
	} else {
		q.queues[who], q.order = queue[1:], append(q.order, who)
	}
	return queue[0]
}
