package auditor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor that cannot read its latest verdict resumes from the newest that it can, and signs
// nothing until it is back where it was. Catching up does that if a peer has the verdict. In case
// none has, the auditor also works forward by itself, from the certified heads and the input sets.

// regainPause follows a failure. It is longer than the machine's between requests to catch up, which thus get their turn.
const regainPause = 2 * time.Second

const troubleRegain trouble = "a final verdict is damaged or missing here, and has not been fetched or computed again yet"

// newestReadable returns the newest published verdict that is intact, or else the origin.
func (n *node) newestReadable() *held {
	latest := n.shelf.Latest()
	if latest == nil {
		return origin(n.cfg.Genesis)
	}
	h, err := n.load(latest)
	if err == nil {
		return h
	}
	n.log.Error("the latest verdict is damaged or cannot be read, and will be fetched or computed again", "error", err)
	n.metrics.diskFailures.Inc()
	stored, _ := n.shelf.Stored() // without them it begins further back
	for _, e := range slices.Backward(stored) {
		if head, err := n.shelf.CertifiedHead(e); err == nil && e < latest.Epoch {
			if h, err := n.load(head); err == nil {
				return h
			}
		}
	}
	return origin(n.cfg.Genesis)
}

// load reads the verdict of a certified head.
func (n *node) load(head *verdict.Head) (*held, error) {
	table, tableErr := n.shelf.TableOf(head)
	next, nextErr := n.charterOf(head.Next)
	after, afterErr := n.charterOf(head.After)
	if err := errors.Join(tableErr, nextErr, afterErr); err != nil {
		return nil, err
	}
	return &held{table: table, next: next, after: after, certificate: &head.Certificate}, nil
}

// charterOf reads a charter from the shelf, or else from the catalog.
func (n *node) charterOf(terms mesh.Terms) (*mesh.Charter, error) {
	charter, err := n.shelf.Charter(terms.Charter)
	if err != nil {
		if spare, err := n.charterAt(terms.Catalog); err == nil && spare.Hash() == terms.Charter {
			return spare, nil
		}
	}
	return charter, err
}

// startRegaining works on the next verdict, if that is known to be final. It takes turns with catching up.
func (s *session) startRegaining() {
	base := s.final
	if base.table.Epoch+1 >= s.floor {
		s.report(troubleRegain, nil)
		return
	}
	if s.fetching || s.now().Mono < time.Duration(s.regainAt.Load()) {
		return
	}
	s.fetching = true
	s.tasks.Go(func() {
		h, err := s.regain(s.ctx, base)
		if err != nil {
			h = nil
			s.report(troubleRegain, fmt.Errorf("epoch %d: %w", base.table.Epoch+1, err))
			s.regainAt.Store(int64(s.now().Mono + regainPause))
		}
		s.fetched <- h
	})
}

// regain publishes the verdict after base again, under the certificate that it had.
func (n *node) regain(ctx context.Context, base *held) (*held, error) {
	head, err := n.shelf.KeptHead(base.table.Epoch + 1)
	if err != nil {
		return nil, err
	}
	h, err := n.load(head)
	if err != nil {
		if h, err = n.recompute(ctx, base, head); err != nil {
			return nil, err
		}
	}
	return h, n.shelf.publish(h)
}

func (n *node) recompute(ctx context.Context, base *held, head *verdict.Head) (*held, error) {
	scope := n.pool.Scope(base.next)
	set, err := n.shelf.Inputs(head, scope)
	if err != nil {
		set, err = n.shelf.SpareInputs(head, scope)
	}
	if err != nil {
		if set, err = n.pool.Inputs(ctx, &head.Header, base.next); err != nil {
			return nil, err
		}
	}
	if err := n.requireCatalog(ctx, catalog.Goal{Ref: head.After.Catalog, Displace: true}); err != nil {
		return nil, err
	}
	h, err := n.compute(ctx, &scoring{ctx: ctx}, base, set, nil)
	if err != nil {
		return nil, err
	}
	if root := h.table.Root(); root != head.Certificate.Root {
		return nil, fmt.Errorf("its inputs give root %s, and %s is certified", root.Short(), head.Certificate.Root.Short())
	}
	return h.certified(&head.Certificate), nil
}
