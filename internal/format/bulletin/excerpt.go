package bulletin

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxAsked is how many providers one proof may cover. For more, read the whole bulletin.
const MaxAsked = 64

// MaxProofBytes bounds what Prove returns.
const MaxProofBytes = 128 << 10

// Excerpt is what a bulletin says about some providers.
type Excerpt struct {
	Head Head
	// Entries has those of them that it lists, in rising order.
	Entries []Entry
}

// Excerpt returns what b says about the providers.
func (b *Bulletin) Excerpt(providers []mesh.ProviderID) *Excerpt {
	e := &Excerpt{b.Head, []Entry{}}
	for _, p := range distinct(providers) {
		e.add(p, b.List.Reason(p))
	}
	return e
}

func (e *Excerpt) add(p mesh.ProviderID, reason Reason) {
	if reason.Listed() {
		e.Entries = append(e.Entries, Entry{p, reason})
	}
}

func distinct(providers []mesh.ProviderID) []mesh.ProviderID {
	return slices.Compact(slices.Sorted(slices.Values(providers)))
}

// Prove returns the head, and a proof of the presence or absence of at most MaxAsked providers.
func (b *Bulletin) Prove(providers []mesh.ProviderID) ([]byte, error) {
	queries := make([]merkle.Query, len(providers))
	for i, p := range providers {
		queries[i] = query(p)
	}
	proof, err := b.List.rows.Prove(queries...)
	if err != nil {
		return nil, err
	}
	var w wire.Writer
	b.Head.Write(&w)
	w.Bytes(proof.Encode())
	return w.Buf, nil
}

// OpenProof checks that what Prove returned settles all the providers. Like Decode,
// it leaves the signature to the caller.
func OpenProof(data []byte, providers []mesh.ProviderID) (*Excerpt, error) {
	r := wire.NewReader("bulletin's proof", data)
	head, proof := ReadHead(r), r.Bytes(MaxProofBytes)
	if err := r.Close(); err != nil {
		return nil, err
	}
	proved, err := merkle.Verify(proof, head.List)
	if err != nil {
		return nil, fmt.Errorf("the bulletin's proof: %w", err)
	}
	e := &Excerpt{head, []Entry{}}
	for _, p := range distinct(providers) {
		reason, err := reasonIn(proved, p)
		if err != nil {
			return nil, fmt.Errorf("the bulletin's proof for provider %d: %w", p, err)
		}
		e.add(p, reason)
	}
	return e, nil
}
