package auditor

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

const (
	// The pause between looks for the archive's next change is a slot, within these bounds.
	minChangePause = 500 * time.Millisecond
	maxChangePause = 10 * time.Second
	// hurriedPause replaces that pause while the close waits for the change.
	hurriedPause = 250 * time.Millisecond
	// serversPerLook is all the peers of one auditor among four. In a large mesh with a third down, one look in 27 misses.
	serversPerLook = 3
	// The time allowed for pulling a change doubles between these each time it
	// runs out. A large change gets through in the end, and a server that drips
	// a small one costs little.
	minPullTime = 20 * time.Second
	maxPullTime = time.Hour
)

// changeOffer is a server's answer to whether it has the next change.
type changeOffer struct {
	server remote.Server
	has    bool
	took   time.Duration // its last change, or untriedPull
}

// untriedPull is how long a server may take over a change before another is tried.
const untriedPull = time.Second

// pullChanges follows the archive's chain beyond what is adopted. The archive need reach only one auditor:
// each asks a few random others, so a change spreads. No question waits for another, so a silent server
// delays nothing. Each change is downloaded from the quickest of those that have yet to run out.
func (n *node) pullChanges(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	look := time.NewTicker(n.changePause())
	defer look.Stop()
	atOnce := make(chan struct{})
	close(atOnce)
	var holders []changeOffer // the quickest first
	offers, asked, allowed := make(chan changeOffer, 1), map[string]bool{}, minPullTime
	askMore := func() {
		for _, server := range n.serversToAsk(asked) {
			asked[server.URL] = true
			asking.Go(func() { n.askForChange(ctx, server, offers) })
		}
	}
	hurried := rate.Sometimes{Interval: hurriedPause}
	for {
		pull, ask, hurry := atOnce, look.C, n.pullDue
		if len(holders) == 0 || len(offers) > 0 { // a waiting offer may be the quickest
			pull = nil
		}
		if slices.ContainsFunc(holders, func(o changeOffer) bool { return o.took == untriedPull }) {
			ask, hurry = nil, nil // or liars' offers could pile up
		}
		var offer changeOffer
		select {
		case <-ctx.Done():
			return
		case <-ask:
			askMore()
			continue
		case <-hurry:
			hurried.Do(askMore)
			continue
		case offer = <-offers:
		case <-pull:
			if offer, holders = n.pullChange(ctx, holders[0].server, allowed), holders[1:]; offer.has {
				allowed = minPullTime
			} else if offer.took >= allowed {
				allowed = min(2*allowed, maxPullTime)
			}
		}
		if offer.has {
			holders = append(holders, offer)
			slices.SortStableFunc(holders, func(a, b changeOffer) int { return cmp.Compare(a.took, b.took) })
		} else {
			delete(asked, offer.server.URL)
		}
	}
}

func (n *node) changePause() time.Duration {
	return min(max(n.schedule.SlotLength(), minChangePause), maxChangePause)
}

// lacksAdopted reports whether the next change is one that a verdict names, which keepCatalog fetches by its hash.
func (n *node) lacksAdopted() bool {
	return n.catalog.Head().Seq < n.latest.Load().table.After.Catalog.Seq
}

// serversToAsk draws the servers of one look, apart from those that are being asked or pulled from.
func (n *node) serversToAsk(asked map[string]bool) []remote.Server {
	if n.lacksAdopted() {
		return nil
	}
	servers := slices.DeleteFunc(n.pool.Servers(), func(s remote.Server) bool { return asked[s.URL] })
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:min(len(servers), serversPerLook)]
}

func (n *node) askForChange(ctx context.Context, server remote.Server, offers chan<- changeOffer) {
	body, err := server.Stream(ctx, layout.Change(n.catalog.Head().Seq+1))
	if err == nil {
		_ = body.Close() // nothing of it is used
	}
	select {
	case offers <- changeOffer{server, err == nil, untriedPull}:
	case <-ctx.Done():
	}
}

// pullChange asks a server for the next change. The result says whether the catalog now has it.
func (n *node) pullChange(ctx context.Context, server remote.Server, allowed time.Duration) changeOffer {
	if n.lacksAdopted() {
		return changeOffer{server: server}
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	next := n.catalog.Head().Seq + 1
	body, err := server.Stream(ctx, layout.Change(next))
	if err == nil {
		defer body.Close()
		err = n.importChange(body)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.checkCatalog(err)
		n.log.Debug("no change from this server", "server", server.URL, "error", err)
	}
	return changeOffer{server, n.catalog.Head().Seq >= next, time.Since(began)}
}
