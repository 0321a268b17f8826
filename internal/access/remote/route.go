package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// routesAtOnce servers are asked first. If one in twenty is silent, both are once in 400 times.
	routesAtOnce = 2
	// For rushTime after a cutoff only one is, since many clients read as soon as a verdict is out.
	rushTime = 20 * time.Second
	// routeTries is the most servers that are asked. If a third lie, all do for one client in 6,561.
	routeTries = 8
	// One more is asked firstRouteHedge after any server has offered a bulletin, and then after each routeHedge.
	firstRouteHedge = 100 * time.Millisecond
	routeHedge      = 300 * time.Millisecond
	walkPatience    = time.Second
)

// A Route is an answer under one server's latest verdict. The verdict is certified, but no other
// server has been asked whether it is the newest, or whether its signers have retired.
type Route struct {
	Head    *verdict.Head
	Charter *mesh.Charter
	Answer  *proof.Answer
}

// A RouteSearch says which route a caller takes.
type RouteSearch struct {
	Question proof.Question
	// Trusted is the verdict to follow from, or the pool's Origin. Charter is that of its epoch.
	Trusted *verdict.Header
	Charter *mesh.Charter
	// Oldest is the least epoch that will do.
	Oldest mesh.Epoch
	// BesideSearch says that the caller is searching for the latest verdict too.
	BesideSearch bool
}

// Route returns the first valid answer of a few servers. The bulletins that come with the answers count as offers.
func (b *Bulletins) Route(ctx context.Context, search RouteSearch) (Route, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		server Server
		route  Route
		err    error
	}
	sample := readDraw
	if search.BesideSearch {
		sample = searchDraw
	}
	round, _ := b.offers.recent(sample)
	// An answer that comes too late for the route still counts as an offer.
	requests, endRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { context.AfterFunc(round.ended, endRequests) }()
	results, failures := make(chan result, routeTries), new(Unserved)
	var asked []Server
	askNext := func(candidates []Server) {
		i := slices.IndexFunc(candidates, func(s Server) bool { return !slices.Contains(asked, s) })
		if i < 0 || len(asked) == routeTries {
			return
		}
		asked = append(asked, candidates[i])
		go func() {
			r := result{server: candidates[i]}
			var sent proof.Route
			if sent, r.err = b.askRoute(requests, r.server, search.Question); r.err == nil && ctx.Err() == nil {
				r.route, r.err = b.checkRoute(ctx, r.server, search, sent)
			}
			results <- r
		}()
	}
	atOnce := routesAtOnce
	if b.pool.Now().Sub(b.pool.schedule.Cutoff(b.pool.Due())) < rushTime {
		atOnce = 1
	}
	for range atOnce {
		askNext(b.firstForRoutes(round))
	}
	go b.pool.Prepare(search.Trusted)
	for answered, hedge := round.answered, (<-chan time.Time)(nil); len(failures.Causes) < len(asked); {
		select {
		case r := <-results:
			if ctx.Err() != nil {
				return Route{}, ctx.Err()
			}
			if b.pool.rank(r.server, r.err == nil); r.err == nil {
				return r.route, nil
			}
			failures.add(r.server, r.err)
			askNext(b.likeliest())
		case <-answered:
			answered, hedge = nil, time.After(firstRouteHedge)
		case <-hedge:
			askNext(b.likeliest())
			hedge = time.After(routeHedge)
		case <-ctx.Done():
			return Route{}, ctx.Err()
		}
	}
	return Route{}, failures
}

// firstForRoutes returns the servers, beginning with the named ones that rank first, and then a round's routers.
func (b *Bulletins) firstForRoutes(round *offerRound) []Server {
	servers, named := b.pool.Servers(), b.pool.Named()
	if i := slices.IndexFunc(servers, func(s Server) bool { return !slices.Contains(named, s) }); i >= 0 {
		return slices.Insert(servers, i, round.routers...)
	}
	return servers
}

// likeliest returns the servers, beginning with those that have offered the newest bulletin. They are up, and connected.
func (b *Bulletins) likeliest() (servers []Server) {
	for _, o := range b.offers.newestFirst() {
		servers = append(servers, o.server)
	}
	return append(servers, b.pool.Servers()...)
}

// askRoute returns a server's answer unchecked, and takes its bulletin as an offer.
func (b *Bulletins) askRoute(ctx context.Context, s Server, q proof.Question) (proof.Route, error) {
	data, err := s.Get(ctx, layout.Route+"?"+q.String(), proof.MaxRouteBytes)
	if err != nil {
		return proof.Route{}, err
	}
	sent, err := proof.DecodeRoute(data)
	if err != nil {
		return proof.Route{}, err
	}
	if got, err := s.offerIn(sent); err == nil {
		b.offers.add(got)
	}
	return sent, nil
}

func (b *Bulletins) checkRoute(ctx context.Context, s Server, search RouteSearch, sent proof.Route) (route Route, err error) {
	route.Charter = search.Charter
	if route.Head, err = verdict.DecodeHead(sent.Head); err != nil {
		return Route{}, err
	}
	if route.Head.Epoch < search.Oldest {
		return Route{}, fmt.Errorf("%w: it offers verdict %d", ErrStale, route.Head.Epoch)
	}
	if route.Head.Certificate.Root != search.Trusted.Root() {
		found, err := b.follow(ctx, s, search.Trusted, route.Head)
		if err != nil {
			return Route{}, err
		}
		route.Head, route.Charter = found.Head, found.Charter()
	}
	route.Answer, err = proof.Verifier{Header: &route.Head.Header, Scope: b.pool.Scope(route.Charter)}.Verify(search.Question, sent.Proof)
	return route, err
}

// follow checks a head. If that takes charters, which are large, one server has walkPatience to send them before another is asked.
func (b *Bulletins) follow(ctx context.Context, s Server, trusted *verdict.Header, head *verdict.Head) (*Found, error) {
	if head.Terms.Charter != trusted.Terms.Charter {
		select {
		case b.walking <- struct{}{}:
			defer func() { <-b.walking }()
		case <-time.After(walkPatience):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return b.pool.check(trusted, head, b.pool.walkSource(ctx, s))
}

func (s Server) offerIn(route proof.Route) (offer, error) {
	if len(route.Suspensions) == 0 {
		return s.readOffer(bytes.NewReader(route.Bulletin), len(route.Bulletin)+1)
	}
	r := wire.NewReader("bulletin's proof", route.Suspensions)
	return offer{server: s, head: bulletin.ReadHead(r), proof: bytes.Clone(route.Suspensions)}, r.Err()
}

// ErrFalseRoute means that a verdict which routed a read is not of the mesh's history.
var ErrFalseRoute = errors.New("it does not follow from the latest verdict")

// LatestBeside is LatestOfAll for a caller that has seen the head of a Route, which is newer than trusted and
// which no server has offered since. That head counts as one server's answer.
func (p *Pool) LatestBeside(ctx context.Context, trusted *verdict.Header, seen *verdict.Head) (*Found, error) {
	found, err := Race(ctx, p, Small, func(ctx context.Context, s Server) (*Found, error) { return p.check(trusted, seen, source{ctx, s}) })
	if errors.Is(err, verdict.ErrUncertified) && seen.Terms.CharterSince <= trusted.Epoch+1 { // no server's handover can be the cause
		return nil, ErrFalseRoute
	} else if err != nil {
		return nil, err
	}
	return p.search(ctx, trusted, &poll{wanted: mesh.MaxAuditors, doubtsClock: true, inWaves: true, earlier: []*Found{found}})
}
