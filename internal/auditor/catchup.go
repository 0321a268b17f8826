package auditor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// glanceHints is how many of the machine's suggested auditors a glance asks.
const glanceHints = 3

// catchUp fetches, checks and publishes the newest verdict after base.
func (n *node) catchUp(ctx context.Context, base *held, hints []mesh.Auditor) (*held, error) {
	leads := n.pool.Glance(ctx, base.table.Epoch, n.likelyHolders(hints))
	if leads == nil {
		return nil, remote.ErrNothingNewer
	}
	found, err := n.pool.CatchUp(ctx, &base.table.Header, leads...)
	if err != nil {
		return nil, err
	}
	head := found.Head
	// An auditor that only missed the last signatures has the rest already.
	fetched := n.shelf.stagedWith(head.Certificate.Root)
	if fetched == nil {
		if fetched, err = n.fetchVerdict(ctx, head); err != nil {
			return nil, err
		}
	}
	fetched = fetched.certified(&head.Certificate)
	if err := n.shelf.AddPath(found.Path); err != nil {
		return nil, err
	}
	// An input set may be left from before a crash or damage, and would be served again.
	n.history.dropDamagedInputs(found.Head)
	return fetched, n.shelf.publish(fetched)
}

func (n *node) fetchVerdict(ctx context.Context, head *verdict.Head) (h *held, err error) {
	h = new(held)
	if h.next, err = n.pool.Charter(ctx, head.Next.Charter); err != nil {
		return nil, err
	}
	if h.after, err = n.pool.Charter(ctx, head.After.Charter); err != nil {
		return nil, err
	}
	h.table, err = n.pool.Table(ctx, head.Epoch, head.Certificate.Root)
	return h, err
}

// likelyHolders returns the few servers to glance at. The machine asks to catch up every second
// of a partition, and a full search hears a third of the roster before it concludes that there is nothing.
func (n *node) likelyHolders(hints []mesh.Auditor) (likely []remote.Server) {
	wanted := slices.Clone(n.cfg.Bootstrap)
	for _, a := range hints[:min(len(hints), glanceHints)] {
		wanted = append(wanted, a.URL)
	}
	// One more at random, since the pool knows rosters that the machine does not.
	servers := n.pool.Servers()
	extra := rand.N(max(len(servers), 1))
	for i, s := range servers {
		if i == extra || slices.ContainsFunc(wanted, func(url string) bool { return strings.TrimRight(url, "/") == s.URL }) {
			likely = append(likely, s)
		}
	}
	return likely
}

func (s *session) startCatchUp(hints []mesh.Auditor) {
	if s.fetching {
		return
	}
	s.fetching = true
	base := s.final
	s.tasks.Go(func() {
		h, err := s.catchUp(s.ctx, base, hints)
		if err != nil {
			h = nil
		}
		if err != nil && !errors.Is(err, remote.ErrNothingNewer) {
			s.log.Debug("cannot catch up", "error", err)
		}
		s.fetched <- h
	})
}

func (s *session) hearFetched(h *held) {
	s.fetching = false
	if h == nil || h.table.Epoch <= s.final.table.Epoch {
		return
	}
	s.log.Info("caught up", "from", s.final.table.Epoch, "to", h.table.Epoch)
	if h.table.Epoch > s.final.table.Epoch+1 {
		s.history.tried.Store(false)
	}
	s.stopComputing()
	s.endScoring()
	s.report(troubleCompute, nil)
	namesOthers := h.summary().NamesOthers(s.final.summary())
	s.final, s.computed, s.requested = h.resting(), nil, nil
	s.apply(s.machine.CaughtUp(s.now(), h.summary()))
	s.announce(s.final)
	s.heads.offerAgain(h.table.Epoch)
	s.hearHeads()
	if namesOthers {
		s.searchAgain()
	}
	wait.Signal(s.history.gaps)
}
