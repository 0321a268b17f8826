package auditor

import (
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// headInbox carries the heads that servers send to the machine, however the search or glance that
// asked for them ends. It keeps each server's highest and its last, for the next verdict may name their signers.
type headInbox struct {
	arrived chan struct{}

	mu       sync.Mutex
	offered  map[string]*verdict.Certificate // by URL; not verified
	unread   map[string]bool
	verified []*verdict.Certificate // unread
	shown    shownHeads
}

func newHeadInbox() *headInbox {
	return &headInbox{
		arrived: make(chan struct{}, 1), offered: map[string]*verdict.Certificate{}, unread: map[string]bool{},
		shown: shownHeads{map[signing]*verdict.Certificate{}, map[string]*verdict.Head{}},
	}
}

// Offered implements remote.Observer.
func (in *headInbox) Offered(s remote.Server, head *verdict.Head) { in.offerHead(s.URL, head) }

// OfferedHandover implements remote.Observer. The handover is kept beside the server's latest head, which would displace it.
func (in *headInbox) OfferedHandover(s remote.Server, head *verdict.Head) {
	in.offerHead(s.URL+"#handover", head)
}

func (in *headInbox) offerHead(url string, head *verdict.Head) {
	in.mu.Lock()
	in.shown.claimed[url] = head
	in.mu.Unlock()
	in.offer(url, &head.Certificate)
}

func (in *headInbox) offer(url string, c *verdict.Certificate) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if kept := in.offered[url]; kept != nil && c.Epoch < kept.Epoch {
		url += "#lower" // either may be the true one, so both are kept
	}
	in.offered[url], in.unread[url] = c, true
	wait.Signal(in.arrived)
}

// Verified implements remote.Observer.
func (in *headInbox) Verified(found *remote.Found) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, head := range append(slices.Clone(found.Handovers), found.Head) {
		in.verified, in.shown.verified[signingOf(head)] = append(in.verified, &head.Certificate), &head.Certificate
	}
	wait.Signal(in.arrived)
}

// offerAgain marks the offers after a final epoch as unread, and forgets the rest.
func (in *headInbox) offerAgain(final mesh.Epoch) {
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.offered, func(_ string, c *verdict.Certificate) bool { return c.Epoch <= final })
	clear(in.unread)
	for url := range in.offered {
		in.unread[url] = true
	}
}

func (in *headInbox) takeUnread() (verified, offered []*verdict.Certificate) {
	in.mu.Lock()
	defer in.mu.Unlock()
	verified, in.verified = in.verified, nil
	for url := range in.unread {
		offered = append(offered, in.offered[url])
	}
	clear(in.unread)
	return verified, offered
}

// hearHeads gives the machine every head that has arrived. It stores those that prove an epoch final.
func (s *session) hearHeads() {
	verified, offered := s.heads.takeUnread()
	if len(verified) > 0 {
		s.apply(s.machine.Prove(s.now(), verified...))
	}
	if len(offered) > 0 {
		s.apply(s.machine.Examine(s.now(), offered...))
	}
}
