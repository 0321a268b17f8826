package exam

import (
	"container/heap"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Line is work that waits for its time, earliest first. The zero value is empty.
type Line[T interface{ Due() time.Time }] struct{ waiting byDue[T] }

// Len returns how many wait.
func (l *Line[T]) Len() int { return len(l.waiting) }

// Add puts work in line.
func (l *Line[T]) Add(work T) { heap.Push(&l.waiting, work) }

// Take removes the first in line.
func (l *Line[T]) Take() T { return heap.Pop(&l.waiting).(T) }

// Ripe reports whether the first in line is due. What is set for much later was
// set before the clock went back.
func (l *Line[T]) Ripe(now time.Time, s mesh.Schedule) bool {
	return l.Len() > 0 && (!l.waiting[0].Due().After(now) || l.waiting[0].Due().After(now.Add(s.EpochLength()+2*s.SlotLength())))
}

// drop removes the work for which gone reports true.
func (l *Line[T]) drop(gone func(T) bool) {
	l.waiting = slices.DeleteFunc(l.waiting, gone)
	heap.Init(&l.waiting)
}

// byDue is a heap.
type byDue[T interface{ Due() time.Time }] []T

func (l byDue[T]) Len() int           { return len(l) }
func (l byDue[T]) Less(i, j int) bool { return l[i].Due().Before(l[j].Due()) }
func (l byDue[T]) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l *byDue[T]) Push(x any)        { *l = append(*l, x.(T)) }

func (l *byDue[T]) Pop() any {
	last := len(*l) - 1
	x := (*l)[last]
	clear((*l)[last:])
	*l = (*l)[:last]
	return x
}
