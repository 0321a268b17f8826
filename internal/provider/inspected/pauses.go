package inspected

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// The caps on pauses. A second of pause costs an item ten seconds of credit, and the daemon one. Each can
// be ahead by so many of the longest pauses. So over time no item is paused for more than a tenth, and one item at once.
const (
	itemCost, itemBurst     = 10, 3
	daemonCost, daemonBurst = 1, 20
)

// ErrPaused ends a download whose item has been paused. Its reader asks again, and learns how long to wait.
var ErrPaused = errors.New("an inspection has paused the item")

// pauses has the items that are paused, or were lately.
type pauses struct {
	mu     sync.RWMutex
	items  map[mesh.ItemID]*pausedItem
	orders map[mesh.Hash]time.Time // when the pause of each recent order ends
	paidBy time.Time               // for the pauses of all items
}

type pausedItem struct {
	order  string
	until  time.Time
	paidBy time.Time
}

// charge returns when a further pause will have been paid for, and whether the credit suffices for that.
func charge(paidBy, now time.Time, lasts, answer, cost, burst time.Duration) (time.Time, bool) {
	owed := max(paidBy.Sub(now), 0) + cost*max(lasts, answer) // so that short pauses cannot fill the memory
	return now.Add(owed), owed <= cost*burst*inspection.LongestPause*answer
}

// begin pauses an order's item, and reports whether the order is new. A replay prolongs nothing.
func (p *pauses) begin(id mesh.Hash, order *inspection.Order, now time.Time, answer time.Duration, atOnce int) (bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if end, seen := p.orders[id]; seen && now.Before(end) {
		return false, nil
	} else if seen {
		return false, fault.Refuse(http.StatusConflict, "that pause is over")
	}
	var item pausedItem
	if known := p.items[order.Item]; known != nil {
		item = *known
	}
	itemPaidBy, itemMay := charge(item.paidBy, now, order.Lasts, answer, itemCost, itemBurst)
	paidBy, daemonMay := charge(p.paidBy, now, order.Lasts, answer, daemonCost, daemonBurst)
	if !itemMay || !daemonMay || p.others(order.Item, now.Add(answer/2)) >= atOnce {
		return false, fault.Refuse(http.StatusTooManyRequests, "this provider has paused as much as it will for now")
	}
	if p.items == nil {
		p.items, p.orders = map[mesh.ItemID]*pausedItem{}, map[mesh.Hash]time.Time{}
	}
	maps.DeleteFunc(p.items, func(_ mesh.ItemID, i *pausedItem) bool { return now.After(i.paidBy) })
	maps.DeleteFunc(p.orders, func(_ mesh.Hash, end time.Time) bool { return now.Sub(end) > 2*inspection.LongestPause*answer })
	end := now.Add(order.Lasts)
	if item.paidBy = itemPaidBy; end.After(item.until) {
		item.order, item.until = order.Text(), end
	}
	p.items[order.Item], p.orders[id], p.paidBy = &item, end, paidBy
	return true, nil
}

// others counts the other items that will still be paused at a time.
func (p *pauses) others(id mesh.ItemID, at time.Time) (n int) {
	for other, item := range p.items {
		if other != id && item.until.After(at) {
			n++
		}
	}
	return n
}

// find returns the order that pauses an item, and for how much longer, which is not positive if none does.
func (p *pauses) find(id mesh.ItemID, now time.Time) (order string, left time.Duration) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if item := p.items[id]; item != nil {
		return item.order, item.until.Sub(now)
	}
	return "", 0
}

// refuse answers a read of an item, if that is paused.
func (p *pauses) refuse(w http.ResponseWriter, id mesh.ItemID, now time.Time) bool {
	order, left := p.find(id, now)
	if left <= 0 {
		return false
	}
	w.Header().Set(inspection.PausedHeader, order)
	w.Header().Set("Retry-After", strconv.Itoa(int((left+time.Second-1)/time.Second)))
	http.Error(w, ErrPaused.Error(), http.StatusServiceUnavailable)
	return true
}

type untilPaused struct {
	w      io.Writer
	pauses *pauses
	item   mesh.ItemID
}

func (u untilPaused) Write(p []byte) (int, error) {
	if _, left := u.pauses.find(u.item, time.Now()); left > 0 {
		return 0, ErrPaused
	}
	return u.w.Write(p)
}
