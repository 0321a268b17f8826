// Package inputs is the input set of an epoch: every batch that the verdict is
// computed from, the authors proved to have signed two versions of a slot, and
// the catalog change that the epoch adopts. Auditors agree on its root.
package inputs

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const version = 1

// Set is an input set. Treat it as immutable.
type Set struct {
	Epoch mesh.Epoch
	// Adopt is the newest change of the archive that a quorum of seals named.
	// It has the hash as well as the number, so that an archive that signs two
	// changes with one number cannot split the verdict.
	Adopt mesh.CatalogRef
	// Batches has at most one batch for each author and slot, in that order,
	// and none by the author of a fork.
	Batches []*batch.Batch
	// Forks has at most one fork for each author, in that order.
	Forks []Fork
}

// New returns the set of the given batches and forks, which may come in any
// order and with repeats. Batches by a fork's author move into its Sealed list.
// Two versions of a slot without a fork are the caller's bug, and panic.
func New(epoch mesh.Epoch, adopt mesh.CatalogRef, batches []*batch.Batch, forks []Fork) *Set {
	s := &Set{Epoch: epoch, Adopt: adopt}
	forks = slices.Clone(forks)
	for _, b := range batches {
		if i := slices.IndexFunc(forks, func(f Fork) bool { return f.Author() == b.Author }); i >= 0 {
			forks = append(forks, Fork{forks[i].Proof, []Sealed{{b.Slot, b.ID()}}})
		} else {
			s.Batches = append(s.Batches, b)
		}
	}
	s.Forks = mergeForks(forks)
	slices.SortFunc(s.Batches, compareBatches)
	s.Batches = slices.CompactFunc(s.Batches, func(a, b *batch.Batch) bool {
		if compareBatches(a, b) == 0 && a.ID() != b.ID() {
			panic("inputs: two versions of a slot, and no fork")
		}
		return a.ID() == b.ID()
	})
	return s
}

func compareBatches(a, b *batch.Batch) int {
	return cmp.Or(cmp.Compare(a.Author, b.Author), cmp.Compare(a.Slot, b.Slot))
}

// Batch returns an author's batch for a slot, or nil.
func (s *Set) Batch(author mesh.AuditorID, slot mesh.Slot) *batch.Batch {
	i, ok := slices.BinarySearchFunc(s.Batches, slot, func(b *batch.Batch, slot mesh.Slot) int {
		return cmp.Or(cmp.Compare(b.Author, author), cmp.Compare(b.Slot, slot))
	})
	if !ok {
		return nil
	}
	return s.Batches[i]
}

// Fork returns the proof that an author signed two versions of a slot, or nil.
func (s *Set) Fork(author mesh.AuditorID) *Fork {
	i, ok := slices.BinarySearchFunc(s.Forks, author, func(f Fork, id mesh.AuditorID) int { return cmp.Compare(f.Author(), id) })
	if !ok {
		return nil
	}
	return &s.Forks[i]
}

// Includes reports whether the set has the batch, whole or by its hash.
func (s *Set) Includes(author mesh.AuditorID, slot mesh.Slot, id mesh.Hash) bool {
	if f := s.Fork(author); f != nil {
		return slices.Contains(f.Sealed, Sealed{slot, id})
	}
	b := s.Batch(author, slot)
	return b != nil && b.ID() == id
}

// ScoresLike reports whether two sets differ at most in which versions of the forkers' batches were sealed.
// No rule reads those, so their verdicts differ only in the root of the input set.
func (s *Set) ScoresLike(other *Set) bool {
	return s.Epoch == other.Epoch && s.Adopt == other.Adopt &&
		slices.EqualFunc(s.Batches, other.Batches, func(a, b *batch.Batch) bool { return a.ID() == b.ID() }) &&
		slices.EqualFunc(s.Forks, other.Forks, func(a, b Fork) bool { return a.Author() == b.Author() })
}

// Observations returns how many challenges the batches report.
func (s *Set) Observations() (total uint64) {
	for _, b := range s.Batches {
		total += uint64(b.Results.Challenges())
	}
	return total
}

// Root returns the hash that auditors agree on and the verdict names. It
// hashes one short row a batch: about a millisecond at 300 auditors.
func (s *Set) Root() mesh.Hash {
	sum, _, _ := s.commit()
	return sum.root()
}

// commit builds the set's two maps. Equal unions must have equal roots, so it
// leaves out what a liar can supply in many forms: a batch's signature, and
// which two headers prove a fork.
func (s *Set) commit() (sum summary, batches, forks *merkle.Map) {
	var b merkle.Builder
	for _, each := range s.Batches {
		id := each.ID()
		b.Add(batchKey(each.Author, each.Slot), id[:])
	}
	batches = b.Map()
	for _, f := range s.Forks {
		b.Add(authorKey(f.Author()), f.encodeSealed())
	}
	forks = b.Map()
	return summary{s.Epoch, s.Adopt, batches.Commitment(), forks.Commitment()}, batches, forks
}

func authorKey(author mesh.AuditorID) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, 5), uint32(author))
}

func batchKey(author mesh.AuditorID, slot mesh.Slot) []byte {
	return append(authorKey(author), byte(slot))
}

// summary is what the root is the hash of.
type summary struct {
	epoch          mesh.Epoch
	adopt          mesh.CatalogRef
	batches, forks merkle.Commitment
}

const maxSummary = 256

func (s summary) root() mesh.Hash { return mesh.Sum("inputs", s.encode()) }

func (s summary) encode() []byte {
	var w wire.Writer
	w.Uint(version)
	w.Uint(uint64(s.epoch))
	s.adopt.Write(&w)
	s.batches.Write(&w)
	s.forks.Write(&w)
	return w.Buf
}

func decodeSummary(data []byte) (summary, error) {
	r := wire.NewReader("input set", data)
	r.Version(version)
	s := summary{mesh.Epoch(r.Uint()), mesh.ReadCatalogRef(r), merkle.ReadCommitment(r), merkle.ReadCommitment(r)}
	if s.batches.Count > mesh.MaxAuditors*mesh.MaxSlots || s.forks.Count > mesh.MaxAuditors {
		r.Failf("%d batches and %d forks are more than any roster can make", s.batches.Count, s.forks.Count)
	}
	return s, r.Close()
}
