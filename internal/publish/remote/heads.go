package remote

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/layout"
	"github.com/auditmesh/auditmesh/internal/publish/verdict"
)

// secondOpinion is how long Latest goes on looking, once it has an answer
// that is valid but older than the clock calls for.
const secondOpinion = 2 * time.Second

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
}

// Due returns the newest epoch whose cutoff has passed.
func (p *Pool) Due() mesh.Epoch {
	e, _, begun := p.schedule.At(p.options.Now().Add(-p.schedule.Grace()))
	if !begun {
		return p.schedule.First - 1
	}
	return e - 1
}

// Latest returns the newest verdict after trusted, which may be Origin().
//
// One server is enough if it has the verdict that is due. Otherwise it may be
// holding a newer one back, so Latest hears more than f servers, if they
// answer in time, and takes the newest.
func (p *Pool) Latest(ctx context.Context, trusted *verdict.Header) (*Found, error) {
	return p.Survey(ctx, trusted, mesh.MaxAuditors)
}

// Survey is Latest, but hears no more than so many auditors. It is for the times
// when honest ones may well lack the verdict that is due, and every client asks.
func (p *Pool) Survey(ctx context.Context, trusted *verdict.Header, auditors int) (*Found, error) {
	search, stop := context.WithCancel(ctx)
	defer stop()
	p.mu.Lock()
	poll := &opinions{wanted: min(p.faulty+1, auditors) + len(p.options.Servers), stop: stop}
	p.mu.Unlock()
	due := p.Due()
	_, err := Race(search, p, Pace{Hedge: Small.Hedge / 2, Width: Small.Width}, func(ctx context.Context, s Server) (struct{}, error) {
		found, err := p.ask(ctx, s, layout.Latest, trusted, patience)
		if err != nil && !errors.Is(err, ErrNothingNewer) {
			return struct{}{}, err
		}
		if poll.add(found); found != nil && found.Head.Epoch >= due || found == nil && trusted.Epoch >= due {
			return struct{}{}, nil
		}
		return struct{}{}, ErrStale
	})
	best, heard := poll.result()
	switch {
	case best != nil:
		return best, nil
	case heard:
		return nil, ErrNothingNewer
	}
	return nil, err
}

// opinions collects valid answers, and stops the search when it has enough.
type opinions struct {
	wanted int
	stop   func()

	mu    sync.Mutex
	heard int
	best  *Found
}

func (o *opinions) add(found *Found) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if found != nil && (o.best == nil || found.Head.Epoch > o.best.Head.Epoch) {
		o.best = found
	}
	switch o.heard++; o.heard {
	case o.wanted:
		o.stop()
	case 1:
		time.AfterFunc(secondOpinion, o.stop)
	}
}

func (o *opinions) result() (best *Found, heard bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.best, o.heard > 0
}

// Head returns the verdict of one epoch after trusted.
func (p *Pool) Head(ctx context.Context, trusted *verdict.Header, e mesh.Epoch) (*Found, error) {
	found, err := Race(ctx, p, Small, func(ctx context.Context, s Server) (*Found, error) {
		found, err := p.ask(ctx, s, layout.Head(e), trusted, patience)
		if err == nil && found.Head.Epoch != e {
			return nil, fmt.Errorf("it sent verdict %d instead", found.Head.Epoch)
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
	body, err := s.do(ctx, http.MethodGet, name, nil, nil, wait)
	if err != nil {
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
	found, err := p.check(trusted, head, source{ctx, s})
	if err != nil {
		return nil, err
	}
	attached, _ := base64.StdEncoding.DecodeString(body.Header.Get(layout.ProofHeader)) // junk will not verify
	return &Found{found.Head, found.Path, attached}, nil
}

// check follows a head. Several servers often send the same one at once, each
// with its own certificate, so checks take turns and the last is remembered.
func (p *Pool) check(trusted *verdict.Header, head *verdict.Head, src source) (*Found, error) {
	c, from := &p.checked, trusted.Root()
	c.Lock()
	defer c.Unlock()
	if c.found != nil && c.from == from && c.found.Head.Certificate.Root == head.Certificate.Root {
		return c.found, nil
	}
	path, err := p.Follow(trusted, head, yielding{src, c})
	if err != nil {
		return nil, err
	}
	c.from, c.found = from, &Found{Head: head, Path: path}
	return c.found, nil
}

type lastCheck struct {
	sync.Mutex
	from  mesh.Hash // the trusted root
	found *Found
}

// yielding is a source that gives up its turn while it waits for the server.
type yielding struct {
	source
	turn sync.Locker
}

func (y yielding) Head(e mesh.Epoch) ([]byte, error) {
	y.turn.Unlock()
	defer y.turn.Lock()
	return y.source.Head(e)
}

func (y yielding) Charter(hash mesh.Hash) ([]byte, error) {
	y.turn.Unlock()
	defer y.turn.Lock()
	return y.source.Charter(hash)
}

// PathTo returns how a head is reached from the genesis.
func (p *Pool) PathTo(ctx context.Context, head *verdict.Head) (*verdict.Path, error) {
	return Race(ctx, p, Small, func(ctx context.Context, s Server) (*verdict.Path, error) {
		return p.Follow(p.Origin(), head, source{ctx, s})
	})
}
