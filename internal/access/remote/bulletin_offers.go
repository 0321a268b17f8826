package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// offerBytes is how much of its bulletin each server is asked for. That is the
	// head, and the whole list if it has up to about 400 entries.
	offerBytes = 1 << 10
	// headBytes is enough for the head, with a bit for each of 500 seats more than the pool knows of.
	headBytes = 192
	// A round of requests begins at most once in roundInterval. Its answers serve for
	// roundLifetime, so a caller that comes often never waits for a round.
	roundInterval = time.Second
	roundLifetime = 3 * time.Second
	// sampleLifetime is how long the same auditors are asked, on the same connections.
	// Without an end, liars that never fail would come to fill the sample.
	sampleLifetime = 10 * time.Minute
)

// An offer is the start of a server's bulletin. It is not verified.
type offer struct {
	server Server
	head   bulletin.Head
	front  []byte
	whole  bool        // front is all of it
	proof  []byte      // what came with a route, in place of front
	round  *offerRound // in which it came
}

func (o offer) worth(last *offerRound) int {
	switch {
	case o.whole:
		return 2
	case o.proof != nil && o.round == last:
		return 1
	}
	return 0
}

// offers asks the named servers and a random sample of auditors for their bulletins, in the background.
type offers struct {
	pool   *Pool
	claims claims

	mu       sync.Mutex
	sample   []Server
	drawn    time.Time
	flying   map[Server]context.CancelFunc
	received map[Server]offer
	causes   map[Server]error // of the servers that gave no offer in the last round
	round    *offerRound      // the last
	long     bool             // the last offer's list was longer than offerBytes
	heard    time.Time        // when the last round that has ended began
}

// refresh begins a round, unless the last one is under way or began just now.
// A round that asked an earlier roster does not count.
// A route will bring the list or a proof, so beside routers the others need send only heads.
func (o *offers) refresh(d draw) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.pool.options.Now()
	switch last := o.round; {
	case last == nil:
	case last.roster != o.pool.rosterNumber():
		o.abandon()
		o.sample, o.heard = nil, time.Time{}
	case last.ended.Err() == nil:
		return
	default:
		o.heard = last.began
		if now.Sub(last.began).Abs() < roundInterval {
			return
		}
	}
	round := newOfferRound(o.pool, d)
	o.round, o.causes = round, map[Server]error{}
	size := offerBytes
	if d.routers > 0 || o.long {
		size = min(headBytes+(3*o.pool.faultyCount()+10)/8, offerBytes)
	}
	var requests sync.WaitGroup
	for _, s := range o.choose(now, round) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		o.flying[s] = cancel
		requests.Go(func() {
			defer cancel()
			got, err := s.offerBulletin(ctx, size)
			got.round = round
			o.hear(ctx, s, got, err)
			round.hear(s, got, err)
		})
	}
	go func() {
		requests.Wait()
		round.end()
	}()
}

// choose gives a round its servers, and returns those to ask for an offer. An auditor that has yet to answer the last round is replaced.
func (o *offers) choose(now time.Time, round *offerRound) []Server {
	size := round.draw.size
	if now.Sub(o.drawn).Abs() > sampleLifetime {
		o.sample, o.drawn = nil, now
	}
	busy := func(s Server) bool { return o.flying[s] != nil }
	named, servers := o.pool.Named(), slices.DeleteFunc(o.pool.Servers(), busy)
	o.sample = slices.DeleteFunc(o.sample, func(s Server) bool { return !slices.Contains(servers, s) })
	shuffle(servers)
	for _, s := range servers {
		if len(o.sample) < size && !slices.Contains(o.sample, s) && !slices.Contains(named, s) {
			o.sample = append(o.sample, s)
		}
	}
	round.drawn = slices.Clone(o.sample[:min(size, len(o.sample))])
	asked := round.drawn[:min(size-round.draw.routers, len(round.drawn))]
	round.routers = round.drawn[len(asked):]
	round.awaited = slices.DeleteFunc(slices.Clone(named), busy)
	return slices.Concat(round.awaited, asked)
}

func (o *offers) hear(ctx context.Context, s Server, got offer, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(ctx.Err(), context.Canceled) {
		return // it was abandoned, and the server may have been asked again
	}
	delete(o.flying, s)
	if err == nil {
		o.claims.note(got)
		o.long = 2*got.head.List.Count > offerBytes
		if had, ok := o.received[s]; !ok || had.round != got.round || had.head.Serial != got.head.Serial {
			o.received[s] = got
		}
		return
	}
	o.causes[s] = err
	if _, answered := errors.AsType[*StatusError](err); !answered {
		o.replace(s)
	}
}

// add takes an offer that came with another answer.
func (o *offers) add(got offer) {
	o.mu.Lock()
	o.claims.note(got)
	got.round = o.round
	o.received[got.server] = got
	o.mu.Unlock()
	got.round.hear(got.server, got, nil)
}

// recent reports whether callers can use the offers without waiting.
func (o *offers) recent(d draw) (*offerRound, bool) {
	o.refresh(d)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.round, o.pool.options.Now().Sub(o.heard).Abs() < roundLifetime
}

func (o *offers) replace(s Server) {
	o.sample = slices.DeleteFunc(o.sample, func(other Server) bool { return other == s })
}

// reject forgets the offer of a server that did not make it good.
func (o *offers) reject(s Server, cause error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.received, s)
	o.causes[s] = cause
	o.replace(s)
}

// await returns once the offers are recent. It leaves a caller with a deadline
// a quarter of its time, in which to use the earlier offers.
func (o *offers) await(ctx context.Context) error {
	round, recent := o.recent(plainDraw)
	if recent {
		return ctx.Err()
	}
	select {
	case <-round.ended.Done():
		if round.roster != o.pool.rosterNumber() {
			return o.await(ctx)
		}
	case <-time.After(mostOfTimeLeft(ctx)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// mostOfTimeLeft returns three quarters of the time until a context's deadline, or an hour if it has none.
func mostOfTimeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) / 4 * 3
	}
	return time.Hour
}

// newestFirst returns the last offer of each server. Among equals, those that need no further request come first.
func (o *offers) newestFirst() (all []offer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, got := range o.received {
		all = append(all, got)
	}
	slices.SortFunc(all, func(a, b offer) int {
		return cmp.Or(b.head.Compare(a.head.Serial), cmp.Compare(b.worth(o.round), a.worth(o.round)))
	})
	return all
}

// unserved says why there are no offers.
func (o *offers) unserved() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	failures := new(Unserved)
	for s, err := range o.causes {
		failures.add(s, err)
	}
	for s := range o.flying {
		failures.add(s, errors.New("it has not answered yet"))
	}
	return failures
}

// cancel ends the requests that are under way.
func (o *offers) cancel() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.abandon()
}

func (o *offers) abandon() {
	for s, cancel := range o.flying {
		cancel()
		o.causes[s] = context.Canceled
	}
	clear(o.flying)
}

func (s Server) offerBulletin(ctx context.Context, size int) (offer, error) {
	body, err := s.doOnce(ctx, http.MethodGet, layout.Bulletin, http.Header{"Range": {fmt.Sprint("bytes=0-", size-1)}}, nil, patience)
	if err != nil {
		return offer{}, err
	}
	defer body.Close()
	return s.readOffer(body, size)
}

func (s Server) readOffer(body io.Reader, size int) (offer, error) {
	front, err := io.ReadAll(io.LimitReader(body, int64(size)))
	if err != nil {
		return offer{}, err
	}
	r := wire.NewReader("bulletin", front)
	head := bulletin.ReadHead(r)
	return offer{server: s, head: head, front: front, whole: len(front) < size}, r.Err()
}
