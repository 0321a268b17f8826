package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Pending follows the archive's chain beyond a version, through changes that
// auditors hold and no verdict may have adopted. It keeps none of them, since a
// rival may yet displace them. It is for one goroutine.
type Pending struct {
	// Listed, if not nil, is called with each provider's record in a change that Read has verified.
	Listed func(catalog.Provider)
	// Awaited loses each of its items that is listed or dropped in a change that Read has verified.
	Awaited map[mesh.ItemID]bool
	// AwaitedRecords loses each of its records to which such a change gives that value.
	AwaitedRecords map[catalog.RecordKey][]byte

	seq uint64
	// tips has the root of each change seq that was met, and the charter that says who may sign the next.
	tips map[mesh.Hash]*mesh.Charter

	// founding has the changes that are known to lead to the genesis. oldest is the one before those, which is yet to be read from pool.
	founding map[mesh.CatalogRef]bool
	oldest   mesh.CatalogRef
	pool     *Pool
}

// PendingFromStart begins with change 1. The changes up to the founding are known by their hashes, since the archive may have had other keys then.
func (p *Pool) PendingFromStart(founding mesh.CatalogRef) *Pending {
	return &Pending{founding: map[mesh.CatalogRef]bool{}, oldest: founding, pool: p}
}

func (p *Pending) traceFounding(ctx context.Context) error {
	for p.oldest.Seq > 0 {
		h, err := p.pool.ChangeHeader(ctx, p.oldest)
		if err != nil {
			return err
		}
		p.founding[p.oldest] = true
		p.oldest = mesh.CatalogRef{Seq: h.Seq - 1, Root: h.Prev}
	}
	return nil
}

// follows reports whether a header is that of a next change.
func (p *Pending) follows(h *catalog.Header) bool {
	if h == nil || h.Seq != p.seq+1 {
		return false
	} else if h.Seq <= uint64(len(p.founding)) {
		return p.founding[h.Ref()]
	}
	charter := p.tips[h.Prev]
	return charter != nil && charter.MaySign(h.Signer)
}

// PendingAfter starts from a trusted version.
func PendingAfter(v *catalog.Version) *Pending { return PendingAfterRef(v.Ref(), v.Charter()) }

// PendingAfterRef is PendingAfter for a caller that has no catalog. It takes the charter of that version.
func PendingAfterRef(ref mesh.CatalogRef, charter *mesh.Charter) *Pending {
	return &Pending{seq: ref.Seq, tips: map[mesh.Hash]*mesh.Charter{ref.Root: charter}}
}

// Read calls edited with each item that a change since the last call lists or
// drops. It returns nil once a quorum of the auditors has said that it holds no
// later change. Any change that a quorum had taken before has then been read, as an
// honest auditor is in both. A lying auditor can add items, until it is found out.
func (p *Pending) Read(ctx context.Context, auditors []Server, edited func(mesh.ItemID)) error {
	if err := p.traceFounding(ctx); err != nil {
		return err
	}
	for {
		next, err := p.survey(ctx, auditors)
		if err != nil || len(next) == 0 {
			return err
		}
		tips := map[mesh.Hash]*mesh.Charter{}
		for h, holders := range next {
			if tips[h.Ref().Root], err = p.readChange(ctx, &h, holders, edited); err != nil {
				return err
			}
		}
		p.seq, p.tips = p.seq+1, tips
	}
}

// survey returns the next changes that the first quorum to answer holds, with their holders.
func (p *Pending) survey(ctx context.Context, auditors []Server) (map[catalog.Header][]Server, error) {
	type answer struct {
		from   Server
		header *catalog.Header
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, seq := make(chan answer, len(auditors)), p.seq+1
	for _, s := range auditors {
		go func() {
			h, err := s.changeHeader(ctx, seq)
			answers <- answer{s, h, err}
		}()
	}
	next, failures, needed := map[catalog.Header][]Server{}, new(Unserved), mesh.Quorum(len(auditors))
	for range auditors {
		a := <-answers
		if a.err != nil && !errors.Is(a.err, fs.ErrNotExist) {
			failures.add(a.from, a.err)
			continue
		}
		if h := a.header; p.follows(h) {
			next[*h] = append(next[*h], a.from)
		}
		if needed--; needed == 0 {
			return next, nil
		}
	}
	return nil, fmt.Errorf("too few auditors say whether the archive has sent change %d: %w", seq, failures)
}

func (s Server) changeHeader(ctx context.Context, seq uint64) (*catalog.Header, error) {
	body, err := s.Stream(ctx, layout.Change(seq))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return catalog.ReadHeader(body)
}

// readChange reads a change from the first holder that serves it whole, and returns the charter after it.
func (p *Pending) readChange(ctx context.Context, h *catalog.Header, holders []Server, edited func(mesh.ItemID)) (*mesh.Charter, error) {
	failures := new(Unserved)
	for _, s := range holders {
		charter, err := p.changeEdits(ctx, s, h, edited)
		switch {
		case err != nil:
			failures.add(s, err)
		case charter != nil:
			return charter, nil
		default:
			return p.tips[h.Prev], nil
		}
	}
	return nil, fmt.Errorf("change %d: %w", h.Seq, failures)
}

func (p *Pending) changeEdits(ctx context.Context, s Server, h *catalog.Header, edited func(mesh.ItemID)) (*mesh.Charter, error) {
	body, err := s.Stream(ctx, layout.Change(h.Seq))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if _, err := catalog.ReadHeader(body); err != nil {
		return nil, err
	}
	var providers []catalog.Provider
	keep := func(record catalog.Provider) { providers = append(providers, record) }
	if p.Listed == nil {
		keep = nil
	}
	met := map[mesh.ItemID]bool{}
	var written []catalog.RecordKey
	charter, err := catalog.ReadChange(h, body, catalog.Visitor{
		Provider: keep,
		Record: func(key catalog.RecordKey, value []byte) {
			if want, awaited := p.AwaitedRecords[key]; awaited && bytes.Equal(value, want) {
				written = append(written, key)
			}
		},
		Item: func(id mesh.ItemID, _ bool) {
			edited(id)
			if p.Awaited[id] {
				met[id] = true
			}
		},
	})
	if err != nil {
		return nil, err
	}
	for id := range met {
		delete(p.Awaited, id)
	}
	for _, key := range written {
		delete(p.AwaitedRecords, key)
	}
	for _, record := range providers {
		p.Listed(record)
	}
	return charter, nil
}
