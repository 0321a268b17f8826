package route

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor honors so many orders from one provider in an epoch, after a burst. An honest daemon refuses at most a tenth
// of its reads, which is one of a run's ten. So only a thief of the archive's key could give a provider an order for each.
const ordersPerEpoch, ordersAtOnce = 3, 4

// pauses decides which of the reads that meet an inspection's pause are not asked. It is safe for concurrent use.
type pauses struct {
	mu     sync.Mutex
	meshID mesh.Hash
	shown  map[mesh.ProviderID]*shownOrders
}

type shownOrders struct {
	allowance *rate.Limiter
	latest    []string // an order is counted once, however many reads meet it
}

// excuse reports whether the provider has shown an order under which it had to refuse the read.
func (p *pauses) excuse(network *Network, read *audit.Read, paused *fetch.Paused, now time.Time) bool {
	if network.Genesis == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shown == nil {
		p.meshID, p.shown = network.Genesis.ID(), map[mesh.ProviderID]*shownOrders{}
	}
	charter, daemon := read.View.Charter, read.View.Catalog.Providers()[read.Provider].Key
	for _, text := range paused.Orders {
		order, err := inspection.ParseText(text)
		if err == nil && order.Excuses(read.Item, now, charter.Params.AnswerTime()) && order.Binds(charter, p.meshID, daemon) {
			return p.count(read.Provider, text, now, network.Genesis.Schedule.EpochLength())
		}
	}
	return false
}

// count reports whether a valid order is within its provider's allowance.
func (p *pauses) count(provider mesh.ProviderID, order string, now time.Time, epoch time.Duration) bool {
	shown := p.shown[provider]
	if shown == nil {
		maps.DeleteFunc(p.shown, func(_ mesh.ProviderID, s *shownOrders) bool { return s.allowance.TokensAt(now) >= ordersAtOnce })
		shown = &shownOrders{allowance: rate.NewLimiter(rate.Every(epoch/ordersPerEpoch), ordersAtOnce)}
		p.shown[provider] = shown
	}
	if slices.Contains(shown.latest, order) {
		return true
	}
	if !shown.allowance.AllowN(now, 1) {
		return false
	}
	shown.latest = append(shown.latest[max(len(shown.latest)-ordersAtOnce, 0):], order)
	return true
}
