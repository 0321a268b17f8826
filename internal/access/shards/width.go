package shards

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// All reads of a Reader together make at most firstWidth requests at once, at first.
	minWidth, firstWidth, maxWidth = 2, 160, 2048
	// backgroundWidth bounds those of a background Reader.
	backgroundWidth = 16
	// narrowing is by how much the width is cut when requests starve each other. No cut leaves more than manySending, since quick cells soon widen it again.
	narrowing = 4
	// quickCell is a time for one request of one cell that shows the reader's own line to have room.
	quickCell = 2 * time.Second
	// manySending is how many answers must be slow at once to show a full line before any has timed out.
	manySending = 8
	// maxProbes is how many requests may go beyond the width, for stripes that have none within it.
	maxProbes = 2
)

// A width bounds the requests that share the reader's line. On a narrow one, too many would all time out.
// A request whose holder has been silent for slowAnswer uses no line, and does not count.
//
// A stripe's slow holders look like a narrow line. So other stripes may probe, and their quick cells widen it again.
type width struct {
	queue
	limit    int       // of most
	sending  int       // the requests whose answers have begun
	quick    int       // counts the cells that have come quickly
	narrowed time.Time // when most was last cut
	probes   int
	byStripe map[mesh.ItemID]int // the requests within the width, by their stripe's first shard

	overtakes *overtakes
}

func newWidth(limit int) *width {
	return &width{queue: queue{most: min(firstWidth, limit)}, limit: limit, byStripe: map[mesh.ItemID]int{}, overtakes: newOvertakes()}
}

// admit reports whether a read of a stripe may make a request, and whether that is a probe.
func (w *width) admit(t *ticket, stripe mesh.ItemID) (admitted, probe bool) {
	admitted = w.take(t, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case admitted:
		w.byStripe[stripe]++
	case t.waits && w.wasCut() && w.byStripe[stripe] == 0 && w.probes < maxProbes:
		w.probes, t.refused, admitted, probe = w.probes+1, false, true, true
	}
	return admitted, probe
}

// addRequests changes what an admitted request takes up.
func (w *width) addRequests(stripe mesh.ItemID, probe bool, requests int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if probe {
		w.probes += requests
		return
	}
	if w.byStripe[stripe] += requests; w.byStripe[stripe] == 0 {
		delete(w.byStripe, stripe)
	}
	w.used += requests
	w.callNext()
}

// isNarrow reports whether the line has proved narrow, and is busy. A holder that is slow is then not to blame, and asking others would only add to the load.
func (w *width) isNarrow() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wasCut() && w.sending > 0 && 2*w.used >= w.most
}

func (w *width) isCut() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wasCut()
}

func (w *width) wasCut() bool { return w.most < min(firstWidth, w.limit) }

func (w *width) addSending(requests int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sending += requests
}

// quickCells returns how many have come so far.
func (w *width) quickCells() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.quick
}

// noteCell widens if a cell came quickly. On a line that has proved narrow it also narrows for a slow one, or short cells would widen it until all time out again.
func (w *width) noteCell(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took < quickCell {
		w.quick, w.most = w.quick+1, min(w.most+1, max(2*w.used, firstWidth), w.limit)
		w.callNext()
	} else if took > 2*quickCell && w.wasCut() {
		w.most = max(w.most-1, minWidth)
	}
}

// starved takes a transfer that is late, and reports whether too many requests may be the cause. It narrows if at least so many
// answers are under way, and few cells have come quickly for as long as the transfer waited. Those that began before the last cut cause no other.
func (w *width) starved(t *transfer, sending int, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.most > minWidth && w.used > minWidth && w.sending >= sending && narrowing*(w.quick-t.quickBefore) < w.used && w.narrowed.Before(t.began) {
		w.most, w.narrowed = max(min(min(w.used, w.most)/narrowing, manySending), minWidth), now
	}
	return !w.narrowed.Before(t.began)
}
