package remote

import (
	"context"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// glanceTime is how long one glance keeps its caller from the next, which may have better servers to ask.
const glanceTime = 2 * time.Second

// Glance asks some servers for a verdict after base, and checks nothing. If any claims one, it
// returns leads for a search: those that do, and those yet to answer, since a liar may be the quickest.
//
// A request outlives the call, until it stalls or ctx ends. A later glance uses its answer.
func (p *Pool) Glance(ctx context.Context, base mesh.Epoch, servers []Server) []Server {
	answered := make(chan Server, len(servers))
	for _, s := range servers {
		go func() {
			if data, err := s.Get(ctx, layout.Latest, verdict.MaxHeadBytes); err == nil {
				if head, err := verdict.DecodeHead(data); err == nil {
					p.options.Observer.Offered(s, head)
					p.claims.Store(s, head.Epoch)
				}
			}
			answered <- s
		}()
	}
	awaited, end := slices.Clone(servers), time.After(glanceTime)
	for {
		if leads := p.takeClaims(base); leads != nil {
			return slices.Concat(leads, slices.DeleteFunc(awaited, func(s Server) bool { return slices.Contains(leads, s) }))
		} else if len(awaited) == 0 {
			return nil
		}
		select {
		case s := <-answered:
			awaited = slices.DeleteFunc(awaited, func(other Server) bool { return other == s })
		case <-end:
			return nil
		}
	}
}

// takeClaims returns the servers that have claimed a verdict after base, and forgets all claims.
func (p *Pool) takeClaims(base mesh.Epoch) (leads []Server) {
	for s, epoch := range p.claims.Range {
		if p.claims.Delete(s); epoch.(mesh.Epoch) > base {
			leads = append(leads, s.(Server))
		}
	}
	return leads
}
