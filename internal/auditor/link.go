package auditor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// pinger makes the link's tests. It reaches the peers through a network that opens after the runner.
type pinger struct{ *node }

func (p pinger) Ping(round uint64) { p.network.Ping(round) }

func (p pinger) Answers(round uint64, within time.Duration, r mesh.Roster) int {
	return p.network.Answers(round, within, r)
}

func (p pinger) Check(ctx context.Context, c link.Check) link.Result {
	if c.Peer == nil {
		if p.fetcher().ResolverWorks(ctx, c.Zone, c.Within) {
			return link.Passed
		}
		return link.Late
	}
	// A peer that is moving has several addresses, and may be at any.
	addresses := p.network.Addresses(c.Peer)
	results, best := make(chan link.Result, len(addresses)), link.Refused
	for _, address := range addresses {
		go func() { results <- p.probe(ctx, c, address) }()
	}
	for i := 0; i < len(addresses) && best != link.Passed; i++ {
		best = min(best, <-results)
	}
	return best
}

// fetcher returns the one that challenges use.
func (p pinger) fetcher() *fetch.Fetcher {
	return p.providers.Fetcher(p.latest.Load().next.Params.AnswerTime())
}

func (p pinger) probe(ctx context.Context, c link.Check, address string) link.Result {
	conn, err := p.dialProbe(ctx, c, address)
	if err == nil {
		err = peer.Probe(conn, c.Within)
	}
	if err == nil {
		return link.Passed
	}
	p.log.Debug("a probe missed", "peer", c.Peer.ID, "error", err)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
		return link.Late
	}
	return link.Refused
}

func (p pinger) dialProbe(ctx context.Context, c link.Check, address string) (net.Conn, error) {
	if p.seams.DialPeer == nil {
		return p.fetcher().Probe(ctx, address, c.Within)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Within)
	defer cancel()
	return p.seams.DialPeer(ctx, c.Peer.ID, address)
}

// networkProblems explains what keeps an auditor's challenges from being made, or from counting.
func networkProblems(h link.Health, cutOff bool) (problems []string) {
	if h.NoConnections {
		problems = append(problems, "its peers answer pings, but its new connections to them fail or are late, so no challenge counts; "+
			"check its line, NAT table and firewall, and that the peers admit its --source addresses")
	}
	if h.Share < 1 {
		problems = append(problems, fmt.Sprintf("it makes only %.0f%% of its challenges, because new connections failed while it made more; "+
			"it needs a faster line, or room for more connections", 100*h.Share))
	}
	if len(h.Unresolved) > 0 {
		problems = append(problems, fmt.Sprintf("its DNS resolver does not answer for names under %.200s, so challenges of providers there do not count",
			strings.Join(h.Unresolved, ", ")))
	}
	if cutOff {
		problems = append(problems, "it fails to reach most providers, while other auditors reach them; "+
			"check that its firewall allows connections to every address and port")
	}
	return problems
}
