package auditor

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

const (
	// The pause between looks for the archive's next change is a slot, within these bounds.
	minChangePause = 500 * time.Millisecond
	maxChangePause = 10 * time.Second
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
}

// pullChanges follows the archive's chain beyond what is adopted. The archive need reach only one auditor:
// each asks a few random others, so a change spreads. No question waits for another, so a silent
// server delays nothing. Changes are downloaded from one server at a time.
func (n *node) pullChanges(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	offers, asked, allowed := make(chan changeOffer), map[string]bool{}, minPullTime
	look := time.NewTicker(n.changePause())
	defer look.Stop()
	for {
		var offer changeOffer
		select {
		case offer = <-offers: // before any new question, so that liars' offers cannot pile up
		default:
			select {
			case <-ctx.Done():
				return
			case offer = <-offers:
			case <-look.C:
				for _, server := range n.serversToAsk(asked) {
					asked[server.URL] = true
					asking.Go(func() { n.askForChange(ctx, server, offers) })
				}
				continue
			}
		}
		if delete(asked, offer.server.URL); offer.has {
			allowed = n.pullAll(ctx, offer.server, allowed)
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

// serversToAsk draws the servers of one look, among those that owe no answer.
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
	case offers <- changeOffer{server, err == nil}:
	case <-ctx.Done():
	}
}

// pullAll imports changes from a server until it gives no more or the next look is due, so that a slow
// server cannot keep the others from their turn. It returns the time to allow for the next change.
func (n *node) pullAll(ctx context.Context, server remote.Server, allowed time.Duration) time.Duration {
	for got, began := true, time.Now(); got && !n.lacksAdopted() && time.Since(began) < n.changePause(); {
		attempt, cancel := context.WithTimeout(ctx, allowed)
		if got = n.pullChange(attempt, server); got {
			allowed = minPullTime
		} else if attempt.Err() != nil {
			allowed = min(2*allowed, maxPullTime)
		}
		cancel()
	}
	return allowed
}

// pullChange asks a server for the next change, and reports whether the catalog now has it.
func (n *node) pullChange(ctx context.Context, server remote.Server) bool {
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
	return n.catalog.Head().Seq >= next
}
