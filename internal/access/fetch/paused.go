package fetch

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Paused is the error of a daemon that says an inspection pauses the item. It is NoAnswer, since anybody can say so.
// A reader that holds silence against providers checks the order first.
type Paused struct {
	// Orders has the inspection.PausedHeader of each way that gave one. Any may be a relay's forgery.
	Orders []string
	left   time.Duration
}

func (*Paused) Error() string { return "the daemon says that an inspection pauses the item" }

func pausedBy(resp *http.Response) *Paused {
	order := resp.Header.Get(inspection.PausedHeader)
	if order == "" || resp.StatusCode != http.StatusServiceUnavailable {
		return nil
	}
	seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16)
	return &Paused{Orders: []string{order}, left: time.Duration(seconds) * time.Second}
}

// joinPauses returns what the pauses among errs say together, or nil if there is none.
func joinPauses(errs []error) (joined *Paused) {
	for _, err := range errs {
		if p, ok := errors.AsType[*Paused](err); ok && joined == nil {
			joined = new(*p)
		} else if ok {
			joined.Orders, joined.left = append(joined.Orders, p.Orders...), min(joined.left, p.left)
		}
	}
	return joined
}

// Ordering returns a Fetcher whose requests carry an order of kind inspection.Read.
func (f *Fetcher) Ordering(order *inspection.Order) *Fetcher {
	other := *f
	other.header += inspection.OrderHeader + ": " + order.Text() + "\r\n"
	return &other
}

// Impatient returns a Fetcher whose Read fails with Paused, and does not wait.
func (f *Fetcher) Impatient() *Fetcher {
	other := *f
	other.impatient = true
	return &other
}

// patienceForPauses is how long a Read waits for a provider that gives no byte meanwhile.
func (f *Fetcher) patienceForPauses() time.Duration {
	if f.impatient {
		return 0
	}
	return 2 * inspection.LongestPause * DefaultTimeout
}

// waitOut sleeps until the pause that err tells of should be over, and takes that time from patience.
// It reports whether to ask again.
func waitOut(ctx context.Context, err error, patience *time.Duration) bool {
	paused, ok := errors.AsType[*Paused](err)
	if !ok || *patience <= 0 {
		return false
	}
	sleep := min(max(paused.left, time.Second), *patience)
	*patience -= max(sleep, DefaultTimeout) // each try can take that long too
	NotePause(ctx, sleep)
	wait.For(ctx, sleep)
	return true // if ctx has ended, the next try says so
}
