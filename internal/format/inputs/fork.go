package inputs

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Fork stands in for all the batches of an author that signed two versions of
// one slot. Its reports count for nothing, so only their hashes are kept.
type Fork struct {
	Proof  [2]batch.Signed // two headers for the same slot
	Sealed []Sealed        // by slot, then ID
}

// Sealed names a batch that a seal covered.
type Sealed struct {
	Slot mesh.Slot `json:"slot"`
	ID   mesh.Hash `json:"id"`
}

// Author returns the auditor that forked.
func (f Fork) Author() mesh.AuditorID { return f.Proof[0].Author }

// Verify checks that the proof is two signed versions of one slot of epoch.
func (f Fork) Verify(scope batch.Scope, epoch mesh.Epoch) error {
	var ids [2]mesh.Hash
	for i := range f.Proof {
		var err error
		if ids[i], err = scope.Verify(&f.Proof[i]); err != nil {
			return fmt.Errorf("fork: %w", err)
		}
	}
	a, b := f.Proof[0], f.Proof[1]
	if a.Epoch != epoch || b.Epoch != epoch || a.Author != b.Author || a.Slot != b.Slot || ids[0] == ids[1] {
		return fmt.Errorf("the fork of auditor %d is not two versions of one slot of epoch %d", a.Author, epoch)
	}
	return nil
}

func compareSealed(a, b Sealed) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), bytes.Compare(a.ID[:], b.ID[:]))
}

// mergeForks leaves one fork for each author, with the first proof given and
// all the sealed hashes. It reorders forks.
func mergeForks(forks []Fork) (merged []Fork) {
	slices.SortStableFunc(forks, func(a, b Fork) int { return cmp.Compare(a.Author(), b.Author()) })
	for i, f := range forks {
		if i == 0 || forks[i-1].Author() != f.Author() {
			merged = append(merged, Fork{Proof: f.Proof})
		}
		last := &merged[len(merged)-1]
		last.Sealed = append(last.Sealed, f.Sealed...)
	}
	for i, f := range merged {
		slices.SortFunc(f.Sealed, compareSealed)
		merged[i].Sealed = slices.Compact(f.Sealed)
	}
	return merged
}

func (f Fork) encodeProof() []byte {
	var w wire.Writer
	f.Proof[0].Write(&w)
	f.Proof[1].Write(&w)
	return w.Buf
}

func (f Fork) encodeSealed() []byte {
	var w wire.Writer
	w.Count(len(f.Sealed))
	for _, s := range f.Sealed {
		w.Uint(uint64(s.Slot))
		w.Fixed(s.ID[:])
	}
	return w.Buf
}

// decodeFork joins a row of the map of forks with its proof.
func decodeFork(row merkle.Row, proof []byte) (Fork, error) {
	r := wire.NewReader("fork", proof)
	f := Fork{Proof: [2]batch.Signed{batch.ReadSigned(r), batch.ReadSigned(r)}}
	if !bytes.Equal(row.Key, authorKey(f.Author())) {
		r.Failf("its proof is about another auditor")
	}
	if err := r.Close(); err != nil {
		return Fork{}, err
	}
	r = wire.NewReader("fork", row.Value)
	for i := range r.Count(mesh.MaxAuditors * mesh.MaxSlots) {
		s := Sealed{Slot: mesh.Slot(r.UintUpTo(mesh.MaxSlots - 1))}
		r.Fixed(s.ID[:])
		if i > 0 && compareSealed(f.Sealed[i-1], s) >= 0 {
			r.Failf("sealed batches are repeated or out of order")
		}
		f.Sealed = append(f.Sealed, s)
	}
	return f, r.Close()
}
