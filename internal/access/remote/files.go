package remote

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Table returns the whole verdict of an epoch, whose root the caller trusts.
func (p *Pool) Table(ctx context.Context, e mesh.Epoch, root mesh.Hash) (*verdict.Table, error) {
	table, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (*verdict.Table, error) {
		body, err := s.Stream(ctx, layout.Table(e))
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return verdict.ReadTable(body, root)
	})
	if err != nil {
		return nil, fmt.Errorf("table of verdict %d: %w", e, err)
	}
	return table, nil
}

// Scope returns what the batches of an epoch under charter are checked against.
func (p *Pool) Scope(charter *mesh.Charter) batch.Scope {
	return batch.Scope{Mesh: p.Origin().Mesh, Slots: p.schedule.Slots, Charter: charter}
}

// Inputs returns the input set of a trusted verdict, with every signature in
// it checked under the charter of its epoch.
func (p *Pool) Inputs(ctx context.Context, h *verdict.Header, charter *mesh.Charter) (*inputs.Set, error) {
	scope := p.Scope(charter)
	set, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (*inputs.Set, error) {
		data, err := s.Get(ctx, layout.Inputs(h.Epoch), inputs.MaxBytes(scope))
		if err != nil {
			return nil, err
		}
		set, err := inputs.Open(scope, data)
		if err == nil && set.Root() != h.Inputs {
			return nil, inputs.ErrWrongSet
		}
		return set, err
	})
	if err != nil {
		return nil, fmt.Errorf("inputs of verdict %d: %w", h.Epoch, err)
	}
	return set, nil
}

// Charter returns the charter with a trusted hash.
func (p *Pool) Charter(ctx context.Context, hash mesh.Hash) (*mesh.Charter, error) {
	return Race(ctx, p, Small, func(ctx context.Context, s Server) (*mesh.Charter, error) {
		return p.Follower.Charter(hash, source{ctx, s})
	})
}
