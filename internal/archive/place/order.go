package place

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// A target is asked how far it is after a quarter of the time so far, within these bounds.
	shortestPoll = 5 * time.Millisecond
	longestPoll  = 15 * time.Second
	// Below slowFetch bytes a second, the archive looks for a quicker way. A daemon drops a source that is below slowestFetch.
	slowFetch    = 16 << 10
	slowestFetch = 500
	// An order is repeated every renewEvery, which gives it its whole time again.
	renewEvery = assign.DefaultWithin / 4
)

var (
	// errCannotFetch means that a target may take an upload, though it could not fetch the item.
	errCannotFetch = errors.New("it cannot fetch from the other holders")
	errFetchStalls = errors.New("its fetch from the other holders stalled")
	// errFetchSlow means that a fetch still makes progress, and that the caller has a quicker way.
	errFetchSlow = fmt.Errorf("%w, or nearly", errFetchStalls)
)

// An order is one assignment to one daemon.
type order struct {
	client     assign.Client
	target     assign.Target
	assignment assign.Assignment
	given      time.Time
	// last is the daemon's latest answer.
	last assign.Status
}

// newOrder returns an order that is not yet given. holds says whether the daemon has other copies.
func (c *copier) newOrder(it catalog.Item, to *catalog.Provider, sources []download.Holder, holds bool) *order {
	c.mu.Lock()
	uploader := c.uploader
	c.mu.Unlock()
	return &order{
		client: assign.Client{HTTP: uploader.HTTP, Secret: uploader.Secret},
		target: assign.Target{URL: to.URL, Key: to.Key},
		assignment: assign.Assignment{
			Item: it.ID, Size: it.Size, Sources: sources, Basis: uploader.Basis, Capacity: to.Capacity, Holds: holds,
			Within: DefaultStall + time.Duration(min(it.Size/slowestFetch, uint64(assign.DefaultWithin/time.Second)))*time.Second,
		},
	}
}

// ask gives the order, or asks for its status if the daemon has it.
func (o *order) ask(ctx context.Context, assigned bool) (status assign.Status, err error) {
	if assigned && time.Since(o.given) < renewEvery {
		status, err = o.client.Status(ctx, o.target, o.assignment.Item)
	} else if status, err = o.client.Assign(ctx, o.target, o.assignment); err == nil {
		o.given = time.Now()
	}
	if err == nil {
		o.last = status
	}
	return status, err
}

// cancel has the daemon stop, and delete what it has fetched. If it does not hear, the assignment expires.
func (o *order) cancel(ctx context.Context, patience time.Duration) {
	ctx, stop := context.WithTimeout(ctx, min(patience, transfer.AskTimeout))
	defer stop()
	_, _ = o.client.Cancel(ctx, o.target, o.assignment.Item)
}

// awaitFetch follows one fetch to its end. ask gives the assignment, or asks for its status once it is assigned.
// That the copy is whole is only the target's word.
//
// A target is given up on if it makes no progress for stall, or does not answer for an eighth of stall. Each time that
// a fetch falls a further stall behind the pace of slowFetch, leave hears how many bytes it has, and its pace. It reports whether there is a quicker way.
func awaitFetch(ctx context.Context, size uint64, stall time.Duration, ask func(ctx context.Context, assigned bool) (assign.Status, error), leave func(bytes uint64, pace float64) bool) error {
	began := time.Now()
	var answered time.Time
	var last assign.Status
	// most is the furthest that it has come. It was at atOrder when the order was last given, and at atLook when leave was last asked.
	var most, atOrder, atLook uint64
	for progressed, looked := began, began; ; {
		asking, cancel := context.WithTimeout(ctx, min(stall, 3*transfer.AskTimeout))
		status, err := ask(asking, !answered.IsZero() && last.State != assign.Unknown)
		cancel()
		switch {
		case errors.Is(err, assign.ErrUnsupported):
			return fmt.Errorf("%w: %w", errCannotFetch, err)
		case err == nil:
			if answered.IsZero() { // it may have bytes from an earlier order
				most = min(status.Bytes, size)
				atOrder, atLook = most, most
			}
			last, answered = status, time.Now()
		case errors.Is(err, errDropped) || time.Since(answered) > stall/8: // so one that restarts may go on where it was
			return err
		}
		if bytes := min(last.Bytes, size); bytes > most {
			most, progressed = bytes, time.Now()
		}
		if ended, err := outcomeOf(last); ended && (most == atOrder || !lostItsSource(last)) {
			return err
		} else if ended { // it has kept its bytes, and a thin line may yet bring the rest
			last, atOrder = assign.Status{State: assign.Unknown}, most
		}
		limit := stall
		if most == size {
			limit += time.Duration(size/storeRate) * time.Second
		}
		if time.Since(progressed) > limit {
			return errFetchStalls
		}
		if span := time.Since(looked); most < size && span > stall+time.Duration((most-atLook)/slowFetch)*time.Second {
			if leave(most, float64(most-atLook)/span.Seconds()) {
				return errFetchSlow
			}
			looked, answered, atLook = time.Now(), time.Now(), most
		}
		if !wait.For(ctx, min(max(time.Since(began)/4, shortestPoll), longestPoll, stall/16)) {
			return ctx.Err()
		}
	}
}

// lostItsSource reports whether a fetch has failed only because its sources stopped sending.
func lostItsSource(s assign.Status) bool {
	return s.State == assign.Failed && s.Cause == assign.NoSource && !slices.ContainsFunc(s.Sources, func(r assign.SourceReport) bool { return r.Damaged })
}

func outcomeOf(s assign.Status) (ended bool, err error) {
	switch {
	case s.State == assign.Done:
		return true, nil
	case s.State != assign.Failed && s.State != assign.Cancelled:
		return false, nil
	case s.Cause == assign.NoRoom:
		return true, upload.ErrNoRoom
	case s.Cause == assign.NoSource:
		return true, errCannotFetch
	}
	return true, fmt.Errorf("its fetch has ended as %v: %.200q", s.State, s.Detail)
}
