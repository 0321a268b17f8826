package remote

import (
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

type offeredHeads struct {
	sync.Mutex
	byURL map[string]*verdict.Head
}

func (o *offeredHeads) note(s Server, head *verdict.Head) {
	o.Lock()
	defer o.Unlock()
	if o.byURL == nil {
		o.byURL = map[string]*verdict.Head{}
	}
	if kept := o.byURL[s.URL]; kept == nil || head.Epoch >= kept.Epoch {
		o.byURL[s.URL] = head
	}
}

// Offered returns the latest head that each server has sent to any glance or search, however that ended.
// They are not verified: some may be forged, and some true although their charters or handovers did not arrive.
func (p *Pool) Offered() []*verdict.Head {
	p.offered.Lock()
	defer p.offered.Unlock()
	return slices.Collect(maps.Values(p.offered.byURL))
}
