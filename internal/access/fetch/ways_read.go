package fetch

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// relayTurn is how long one relay carries a long read before the next way does, in times
// to answer. A relay that is just fast enough not to fail then slows only its own turns.
const relayTurn = 2

var (
	errOtherKey  = errors.New("the relayed address belongs to a provider with another key")
	errOvertaken = errors.New("another way answered first")
	errTurnOver  = errors.New("it is the next way's turn")
)

// Counting returns a Fetcher that adds to extra each try beyond the first that a read of a relayed provider makes.
func (f *Fetcher) Counting(extra *atomic.Int32) *Fetcher {
	other := *f
	other.extra = extra
	return &other
}

// read is readAt for any provider. One with a relayed URL fails only if all its ways do.
func (f *Fetcher) read(ctx context.Context, w io.Writer, from Source, id mesh.ItemID, size uint64, r content.Range, deadline time.Time, download bool) error {
	address, err := relayed.Parse(from.URL)
	switch {
	case errors.Is(err, relayed.ErrPlain):
		return f.readAt(ctx, w, from, id, size, r, deadline, download)
	case err != nil:
		return err
	case from.Key != keys.SignKey{} && from.Key != address.Key:
		return errOtherKey
	}
	tagged := *f
	tagged.header += relayed.ReadHeader + ": " + rand.Text() + "\r\n"
	read := relayedRead{paths: pathsTo(address), timeout: f.config.Timeout, deadline: deadline, out: countingWriter{w: w}}
	var tried atomic.Bool
	read.ask = func(ctx context.Context, p *path, w io.Writer, r content.Range) error {
		if tried.Swap(true) && f.extra != nil {
			f.extra.Add(1)
		}
		return tagged.readAt(ctx, w, Source{URL: p.String(), Stock: from.Stock, Key: address.Key}, id, size, r, read.deadline, download)
	}
	if r.Length > content.GroupSize {
		err = read.long(ctx, r)
	} else {
		err = read.short(ctx, r)
	}
	if err != nil && ctx.Err() != nil {
		return local(context.Cause(ctx))
	}
	return err
}

// relayedRead is one read of a provider that has several ways.
type relayedRead struct {
	paths    paths
	ask      func(context.Context, *path, io.Writer, content.Range) error
	timeout  time.Duration
	deadline time.Time // shared by the tries of one race
	out      countingWriter
}

// short lets the first complete answer win, so a relay gains nothing by sending a part.
func (rr *relayedRead) short(ctx context.Context, r content.Range) error {
	var mu sync.Mutex
	var longest []byte // a download keeps the verified bytes of a read that fails
	winner := rr.paths.race(ctx, rr.timeout/wayHeadStarts, func(ctx context.Context, p *path, _ func() bool) error {
		data := collector{size: r.Length}
		err := rr.ask(ctx, p, &data, r)
		mu.Lock()
		defer mu.Unlock()
		if len(data.bytes) > len(longest) {
			longest = data.bytes
		}
		return err
	})
	if _, err := rr.out.Write(longest); err != nil || winner != nil {
		return err
	}
	return rr.paths.failure()
}

// long streams from the way that first gives verified bytes. If that fails
// later, the others race for the rest, with a new time to answer.
func (rr *relayedRead) long(ctx context.Context, r content.Range) error {
	var resting *path // it had the last turn, and sits out one race
	for {
		winner := rr.turn(ctx, r, resting != nil || len(rr.paths.open()) > 1)
		if resting != nil {
			resting.err, resting = nil, nil
		}
		switch {
		case winner == nil:
		case winner.err == nil || rr.out.failed:
			return winner.err
		case errors.Is(winner.err, errTurnOver):
			resting, rr.paths = winner, rr.paths.startAfter(winner)
		}
		if len(rr.paths.open()) == 0 || ctx.Err() != nil {
			return rr.paths.failure()
		}
		rr.deadline = time.Now().Add(rr.timeout)
	}
}

// turn is one race for what is left of r. If shared is set, a relay that wins stops after relayTurn.
func (rr *relayedRead) turn(ctx context.Context, r content.Range, shared bool) (winner *path) {
	rest, end := content.Range{Offset: r.Offset + rr.out.n, Length: r.Length - rr.out.n}, time.Now().Add(relayTurn*rr.timeout)
	return rr.paths.race(ctx, rr.timeout/wayHeadStarts, func(ctx context.Context, p *path, win func() bool) error {
		return rr.ask(ctx, p, writerFunc(func(data []byte) (int, error) {
			if !win() {
				return 0, errOvertaken
			}
			began := time.Now()
			n, err := rr.out.Write(data)
			end = end.Add(time.Since(began)) // the relay is not to blame for a slow reader
			if err == nil && shared && p.Direct == "" && rr.out.n < r.Length && time.Now().After(end) {
				err = errTurnOver
			}
			return n, err
		}), rest)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
