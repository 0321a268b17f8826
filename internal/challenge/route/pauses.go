package route

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A read that meets a valid order never counts against its provider (promise 6). But a thief of the archive's key could
// give a friend an order for each read that it fails. So an order must be made up for by passes, and while a provider owes
// too many, its passes do not count either. An honest daemon refuses at most a tenth of its reads over time.
const (
	passesPerOrder = 3
	// Passes count while the provider owes for at most freeOrders, and it never owes for more than mostOrders.
	freeOrders, mostOrders = 4, 8
)

// pauses decides which reads do not count because of inspections' pauses. It is safe for concurrent use.
type pauses struct {
	mu     sync.Mutex
	meshID mesh.Hash
	debts  map[mesh.ProviderID]*debt
}

type debt struct {
	passes int
	orders []string // the latest; an order is counted once, however many reads meet it
}

// discount reports whether a read that ended with err, which may be nil, is to count as not asked.
func (p *pauses) discount(network *Network, read *audit.Read, err error, now time.Time) bool {
	if err == nil {
		return p.repay(read.Provider)
	}
	paused, ok := errors.AsType[*fetch.Paused](err)
	genesis := network.Genesis
	if !ok || genesis == nil {
		return false
	}
	// An auditor goes on under a clock that is somewhat off or has jumped, and cannot know which time is right.
	times := []time.Time{now}
	if network.OtherTimes != nil {
		times = append(times, network.OtherTimes()...)
	}
	charter, daemon := read.View.Charter, read.View.Catalog.Providers()[read.Provider].Key
	answer := charter.Params.AnswerTime()
	for _, text := range paused.Orders {
		order, err := inspection.ParseText(text)
		excuses := func(at time.Time) bool { return order.Excuses(read.Item, at, answer) }
		if err == nil && slices.ContainsFunc(times, excuses) && order.Binds(charter, p.idOf(genesis), daemon) {
			p.charge(read.Provider, text)
			return true
		}
	}
	return false
}

func (p *pauses) idOf(genesis *mesh.Genesis) mesh.Hash {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.meshID == (mesh.Hash{}) {
		p.meshID = genesis.ID()
	}
	return p.meshID
}

func (p *pauses) charge(provider mesh.ProviderID, order string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.debts == nil {
		p.debts = map[mesh.ProviderID]*debt{}
	}
	d := p.debts[provider]
	if d == nil {
		d = new(debt)
		p.debts[provider] = d
	}
	if !slices.Contains(d.orders, order) {
		d.orders = append(d.orders[max(len(d.orders)-mostOrders, 0):], order)
		d.passes = min(d.passes+passesPerOrder, mostOrders*passesPerOrder)
	}
}

// repay takes a pass, and reports whether the provider still owed too much for that to count.
func (p *pauses) repay(provider mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.debts[provider]
	if d == nil {
		return false
	}
	if d.passes--; d.passes == 0 {
		delete(p.debts, provider)
	}
	return d.passes >= freeOrders*passesPerOrder
}
