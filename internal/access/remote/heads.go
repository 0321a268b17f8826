package remote

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	// ErrNothingNewer means that the servers confirm the trusted verdict as their latest.
	ErrNothingNewer = errors.New("there is no newer verdict")
	// ErrStale means that a server's latest verdict is older than the trusted one.
	ErrStale = errors.New("stale")
)

// Found is a verified head, and how it was reached.
type Found struct {
	Head *verdict.Head
	*verdict.Path
	// Attached is a proof that came with the head, if any. It is not verified.
	Attached []byte
	// Proofs yields that one, and then those that other servers attach. Only Next sets it, and it can be used once.
	Proofs iter.Seq[[]byte]
}

// Head returns the verdict of one epoch after trusted.
func (p *Pool) Head(ctx context.Context, trusted *verdict.Header, e mesh.Epoch) (*Found, error) {
	return p.head(ctx, trusted, e, nil)
}

// head takes only a verdict that fits, unless that is nil.
func (p *Pool) head(ctx context.Context, trusted *verdict.Header, e mesh.Epoch, fits func(*verdict.Head) error) (*Found, error) {
	found, err := Race(ctx, p, Small, func(ctx context.Context, s Server) (*Found, error) {
		found, err := p.ask(ctx, s, layout.Head(e), trusted, patience)
		if err == nil && found.Head.Epoch != e {
			return nil, fmt.Errorf("it sent verdict %d instead", found.Head.Epoch)
		}
		if err == nil && fits != nil {
			err = fits(found.Head)
		}
		return found, err
	})
	if err != nil {
		return nil, fmt.Errorf("verdict %d: %w", e, err)
	}
	return found, nil
}

// ask fetches a head from one server, and follows it from trusted.
func (p *Pool) ask(ctx context.Context, s Server, name string, trusted *verdict.Header, wait time.Duration) (*Found, error) {
	offered, err := s.offer(ctx, name, trusted, wait)
	if err != nil {
		return nil, err
	}
	found, err := p.check(trusted, offered.Head, p.observed(ctx, s, trusted))
	if err != nil {
		return nil, err
	}
	return &Found{Head: found.Head, Path: found.Path, Attached: offered.Attached}, nil
}

// offer fetches a head that is no older than trusted. It is not verified, and has no path.
func (s Server) offer(ctx context.Context, name string, trusted *verdict.Header, wait time.Duration) (*Found, error) {
	header, expected := expectation(ctx)
	body, err := s.do(ctx, http.MethodGet, name, header, nil, wait)
	if refusal, ok := errors.AsType[*StatusError](err); ok && refusal.Code == http.StatusNotModified && expected != nil {
		return &Found{Head: expected}, nil
	} else if err != nil {
		return nil, err
	}
	data, err := body.readAll(verdict.MaxHeadBytes)
	_ = body.Close() // all that matters has been read
	if err != nil {
		return nil, err
	}
	head, err := verdict.DecodeHead(data)
	switch {
	case err != nil:
		return nil, err
	case head.Certificate.Root == trusted.Root():
		return nil, ErrNothingNewer
	case head.Mesh == trusted.Mesh && head.Epoch < trusted.Epoch:
		return nil, fmt.Errorf("%w: it offers verdict %d, and %d has been seen", ErrStale, head.Epoch, trusted.Epoch)
	}
	attached, _ := base64.StdEncoding.DecodeString(body.Header.Get(layout.ProofHeader)) // junk will not verify
	return &Found{Head: head, Attached: attached}, nil
}

// check follows a head. Several servers often send the same one at once, each
// with its own certificate, so checks take turns and the last is remembered.
func (p *Pool) check(trusted *verdict.Header, head *verdict.Head, src verdict.Source) (*Found, error) {
	c, from := &p.checked, trusted.Root()
	c.Lock()
	defer c.Unlock()
	if c.found != nil && c.from == from && c.found.Head.Certificate.Root == head.Certificate.Root {
		return c.found, nil
	}
	path, err := p.FollowPart(trusted, head, yielding{p.bound(trusted, src), c})
	if err != nil {
		if last := len(path.Handovers) - 1; last >= 0 {
			p.options.Observer.Verified(&Found{Head: path.Handovers[last], Path: &verdict.Path{Handovers: path.Handovers[:last], Charters: path.Charters}})
		}
		return nil, err
	}
	c.from, c.found = from, &Found{Head: head, Path: path}
	p.options.Observer.Verified(c.found)
	return c.found, nil
}

type lastCheck struct {
	sync.Mutex
	from  mesh.Hash // the trusted root
	found *Found
}

// yielding is a source that gives up its turn while it waits for the server.
type yielding struct {
	verdict.Source
	turn sync.Locker
}

func (y yielding) Head(e mesh.Epoch) ([]byte, error) {
	y.turn.Unlock()
	defer y.turn.Lock()
	return y.Source.Head(e)
}

func (y yielding) Charter(hash mesh.Hash) ([]byte, error) {
	y.turn.Unlock()
	defer y.turn.Lock()
	return y.Source.Charter(hash)
}

// observedSource tells the observer of handovers as they arrive, since the rest of the walk may fail.
type observedSource struct {
	walkSource
	trusted  *verdict.Header
	observer Observer
}

func (p *Pool) observed(ctx context.Context, s Server, trusted *verdict.Header) verdict.Source {
	return observedSource{p.walkSource(ctx, s), trusted, p.options.Observer}
}

func (o observedSource) Head(e mesh.Epoch) ([]byte, error) {
	data, err := o.walkSource.Head(e)
	if err != nil {
		return nil, err
	}
	if head, err := verdict.DecodeHead(data); err == nil && head.Terms.CharterSince <= o.trusted.Epoch+notice {
		o.observer.OfferedHandover(o.Server, head)
	}
	return data, nil
}

// spareHandovers is how many more a walk may have than epochs have passed, since the clock may be slow.
const spareHandovers = 10_000

var errTooManyHandovers = errors.New("it names more changes of charter than there was time for")

// bound keeps a server from leading a walk from trusted on for ever. An epoch has one handover at most.
func (p *Pool) bound(trusted *verdict.Header, src verdict.Source) verdict.Source {
	left := spareHandovers + max(p.Due(), trusted.Epoch) - trusted.Epoch
	return &metered{Source: src, allow: func() bool {
		left--
		return left > 0
	}}
}

// metered is a source that needs leave for each step back. A walk goes forward only as far as it verifies.
type metered struct {
	verdict.Source
	allow   func() bool
	reached *mesh.Epoch // nil before the first step
}

func (m *metered) Head(e mesh.Epoch) ([]byte, error) {
	if m.reached == nil || e < *m.reached {
		if m.reached = &e; !m.allow() {
			return nil, errTooManyHandovers
		}
	}
	return m.Source.Head(e)
}

// PathTo returns how a head is reached from the genesis.
func (p *Pool) PathTo(ctx context.Context, head *verdict.Head) (*verdict.Path, error) {
	return Race(ctx, p, Small, func(ctx context.Context, s Server) (*verdict.Path, error) {
		return p.Follow(p.Origin(), head, p.bound(p.Origin(), source{ctx, s}))
	})
}
