package shards

import (
	"sync"
	"time"
)

const (
	// All reads of a Reader together make at most firstWidth requests at once, at first. Each may always make minWidth.
	minWidth, firstWidth, maxWidth = 2, 160, 2048
	// backgroundWidth bounds those of a background Reader.
	backgroundWidth = 16
	// narrowing is by how much the width is cut when requests starve each other.
	narrowing = 4
	// quickCell is a time for one request of one cell that shows the reader's own line to have room.
	quickCell = 2 * time.Second
)

// A width bounds the requests that share the reader's line. On a narrow one, too many would all time out.
type width struct {
	mu            sync.Mutex
	running, most int
	limit         int // of most
	// When a cell last came quickly, and when most was last cut.
	flowing, narrowed time.Time
}

func newWidth(limit int) *width { return &width{most: min(firstWidth, limit), limit: limit} }

func (w *width) hasRoom() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.running < w.most
}

func (w *width) add(requests int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running += requests
}

func (w *width) lastCut() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.narrowed
}

// noteCell widens if a cell came quickly.
func (w *width) noteCell(took time.Duration, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took < quickCell {
		w.flowing, w.most = now, min(w.most+1, max(2*w.running, firstWidth), w.limit)
	}
}

// noteTimeout narrows if nothing has come quickly for as long as a transfer waited. Those that began before the last cut do not count.
func (w *width) noteTimeout(t *transfer, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.most > minWidth && w.flowing.Before(t.heard) && w.narrowed.Before(t.began) {
		w.most, w.narrowed = max(min(w.running, w.most)/narrowing, minWidth), now
	}
}
