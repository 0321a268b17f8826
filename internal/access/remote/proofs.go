package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Answered is a verified answer with its proof.
type Answered struct {
	*proof.Answer
	Proof []byte
}

// Ask returns the answer to q under a trusted verdict. A live server sends the
// proof whole. For a static mirror it is built here, from ranges of its files.
func (p *Pool) Ask(ctx context.Context, h *verdict.Header, charter *mesh.Charter, q proof.Question) (Answered, error) {
	verifier := proof.Verifier{Header: h, Scope: p.Scope(charter)}
	answered, err := Race(ctx, p, Small, func(ctx context.Context, s Server) (a Answered, err error) {
		m := p.mirror.Load()
		if m == nil || m.URL != s.URL {
			m = nil
			if a.Proof, err = s.Get(ctx, layout.Proof(h.Epoch)+"?"+q.String(), proof.MaxBytes); errors.Is(err, fs.ErrNotExist) || errors.Is(err, errPage) || isPage(a.Proof) {
				m = &mirror{Server: s}
			}
		}
		if m != nil {
			a.Proof, err = m.buildProof(ctx, h, q)
		}
		if err == nil {
			a.Answer, err = verifier.Verify(q, a.Proof)
		}
		if m != nil {
			p.keep(m, err == nil)
		}
		return a, err
	})
	if err != nil {
		return Answered{}, fmt.Errorf("proof of %s in verdict %d: %w", q, h.Epoch, err)
	}
	return answered, nil
}

// keep saves what was read of a mirror for the next question, if it led to a
// valid proof. Otherwise some of it may be false.
func (p *Pool) keep(m *mirror, valid bool) {
	if valid && m.bytes.Load() <= maxKept {
		p.mirror.Store(m)
	} else {
		p.mirror.CompareAndSwap(m, nil)
	}
}

func (m *mirror) buildProof(ctx context.Context, h *verdict.Header, q proof.Question) ([]byte, error) {
	table, err := openRanged(ctx, m, layout.Table(h.Epoch), verdict.OpenFile)
	if err != nil {
		return nil, err
	}
	if table.Root() != h.Root() {
		return nil, verdict.ErrWrongTable
	}
	return proof.Files{
		Table:  table,
		Inputs: func() (*inputs.File, error) { return openRanged(ctx, m, layout.Inputs(h.Epoch), inputs.OpenFile) },
		Catalog: func(ref mesh.CatalogRef) (catalog.Prover, error) {
			return catalog.OpenRemote(ref, func(seq uint64) (io.ReaderAt, error) { return m.open(ctx, layout.Tree(seq)) })
		},
		Ahead:      func(queries []verdict.Query) { readAhead(table, queries) },
		AheadItems: proveAhead,
	}.Build(q)
}

// rangesAtOnce bounds the requests that one question has in flight at a static mirror.
const rangesAtOnce = 6

// readAhead proves each query on its own, side by side, which fetches the
// blocks that their joint proof needs in the round trips of one.
func readAhead(table *verdict.File, queries []verdict.Query) {
	if len(queries) < 2 {
		return
	}
	var readers errgroup.Group
	readers.SetLimit(rangesAtOnce)
	for _, q := range queries {
		readers.Go(func() error { _, err := table.Prove(q); return err })
	}
	_ = readers.Wait() // the joint proof meets the same error
}

// proveAhead does the same for the shards of a stripe.
func proveAhead(prover catalog.Prover, ids []mesh.ItemID) {
	var readers errgroup.Group
	readers.SetLimit(rangesAtOnce)
	for _, id := range ids {
		readers.Go(func() error { _, err := prover.ProveItem(id); return err })
	}
	_ = readers.Wait()
}

func openRanged[T any](ctx context.Context, m *mirror, name string, open func(io.ReaderAt, int64) (*T, error)) (*T, error) {
	file, err := m.open(ctx, name)
	if err != nil {
		return nil, err
	}
	return open(file, file.size)
}
