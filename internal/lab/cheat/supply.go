package cheat

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
)

const (
	// readAhead is how much of a download a provider gets hold of at a time.
	readAhead = 256 << 10
	// hashPatience is how long a provider works on a keyed hash, and then keeps its bytes for the check.
	hashPatience = time.Minute
	// hashHold is how long a post of a hash's order waits for the answer.
	hashHold = 200 * time.Millisecond
)

// A Supply is where a provider gets its bytes. It returns once the provider has a span, or with
// an error if it will not get it. Anything from outside the home comes over the line.
type Supply func(ctx context.Context, line *homeline.Line, span Span) error

// Nowhere is the supply of bytes that are gone for good.
func Nowhere(context.Context, *homeline.Line, Span) error { return errors.New("the bytes are gone") }

// Dropping is the supply of a provider that has deleted a share of every item, and gets that from
// rest. Each period bytes have one gap, at a place that depends on the item.
func Dropping(share float64, period uint64, rest Supply) Supply {
	const atOnce = 8
	gap := uint64(share * float64(period))
	return func(ctx context.Context, line *homeline.Line, span Span) error {
		phase := binary.LittleEndian.Uint64(span.Item[:]) % (period - gap + 1)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(atOnce)
		for at := span.Offset/period*period + phase; at < span.end(); at += period {
			if from := max(at, span.Offset); from < at+gap {
				group.Go(func() error { return rest(ctx, line, span.part(from, at+gap-from)) })
			}
		}
		return group.Wait()
	}
}

// DroppingItems is the supply of a provider that has deleted a share of its items, and gets those from rest.
func DroppingItems(share float64, rest Supply) Supply {
	return func(ctx context.Context, line *homeline.Line, span Span) error {
		if float64(span.Item[0]) < share*256 {
			return rest(ctx, line, span)
		}
		return nil
	}
}

// From lets the daemon answer a read or a keyed hash only as fast as a supply yields the bytes.
// A read whose bytes it does not get is answered 503, or cut off.
func From(supply Supply) Conduct {
	s := &supplied{supply: supply}
	return Chain(When(Reads, s.read), When(Ordered(inspection.Hash), s.hash))
}

type supplied struct {
	supply Supply
	mu     sync.Mutex
	newest *hashing
}

// hashing is the work for one keyed hash.
type hashing struct {
	order  string
	span   Span
	ctx    context.Context
	cancel context.CancelFunc
	ready  chan struct{} // closed once the provider has the whole span
}

func (s *supplied) read(w http.ResponseWriter, r *Request, next Handler) {
	if s.checksHash(r.Span) {
		next(w, r)
		return
	}
	get := func(done uint64) bool {
		return done >= r.Span.Length || s.supply(r.Context(), r.line, r.Span.part(r.Span.Offset+done, readAhead)) == nil
	}
	if !get(0) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	next(meter(w, readAhead, func(sent uint64) bool { return sent == 0 || get(sent) }), r)
}

// checksHash reports whether a span is a block of the range that was just hashed, or one of
// the digests. Both are still in memory.
func (s *supplied) checksHash(span Span) bool {
	s.mu.Lock()
	h := s.newest
	s.mu.Unlock()
	if h == nil || h.ctx.Err() != nil {
		return false
	}
	if isBlock := h.span.contains(span) && span.Length == content.GroupSize; !isBlock && span.Length != inspection.HashBlocks.Digest {
		return false
	}
	select {
	case <-h.ready:
		return true
	default:
		return false
	}
}

// hash says that the work goes on until the provider has the bytes.
func (s *supplied) hash(w http.ResponseWriter, r *Request, next Handler) {
	h, isNew := s.begin(r)
	select {
	case <-h.ready:
		next(w, r)
	case <-time.After(hashHold):
		if isNew { // the daemon would refuse an order that it first saw much later
			next(httptest.NewRecorder(), r)
		}
		w.WriteHeader(http.StatusAccepted)
	}
}

func (s *supplied) begin(r *Request) (h *hashing, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest != nil {
		if s.newest.order == string(r.encodedOrder) {
			return s.newest, false
		}
		s.newest.cancel()
	}
	h = &hashing{order: string(r.encodedOrder), span: r.Span, ready: make(chan struct{})}
	h.ctx, h.cancel = context.WithTimeout(context.WithoutCancel(r.Context()), hashPatience)
	s.newest = h
	go func() {
		if s.supply(h.ctx, r.line, h.span) == nil {
			close(h.ready)
		}
	}()
	return h, true
}
