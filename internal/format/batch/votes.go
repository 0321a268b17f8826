package batch

import (
	"cmp"
	"iter"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxVotes bounds the batches on whose claims one batch may vote.
const MaxVotes = 4096

// Origin names the batch that made some claims.
type Origin struct {
	Epoch  mesh.Epoch     `json:"epoch"`
	Slot   mesh.Slot      `json:"slot"`
	Author mesh.AuditorID `json:"author"`
}

// Origin returns the batch's place.
func (h *Header) Origin() Origin { return Origin{h.Epoch, h.Slot, h.Author} }

// Compare orders origins from the oldest.
func (o Origin) Compare(p Origin) int {
	return cmp.Or(cmp.Compare(o.Epoch, p.Epoch), cmp.Compare(o.Slot, p.Slot), cmp.Compare(o.Author, p.Author))
}

// Tag ties a confirmation to one version of the batch that made the claims.
// Without it an accuser could show true claims to the voters and get a version
// with false ones into the input set.
type Tag [10]byte

// NewTag returns the tag for votes on the batch claims, cast in a batch with
// the given seed. The seed is secret until then, so colliding versions cannot
// be prepared, which is why 80 bits are enough.
func NewTag(seed [32]byte, claims mesh.Hash) Tag {
	sum := mesh.Sum("votes", seed[:], claims[:])
	return Tag(sum[:])
}

// Votes is what rechecking the claims of one batch found. Bit i is claim i.
type Votes struct {
	Origin
	Confirmed, Refuted uint32
	Tag                Tag // only if some are confirmed
}

// VoteList is Votes by rising origin, kept in their encoded form: an epoch
// under attack has a million of them.
type VoteList struct{ data []byte }

// NewVoteList packs up to MaxVotes votes, whose origins must rise strictly.
// Those on one slot form a group that names the slot once.
func NewVoteList(votes []Votes) VoteList {
	var w wire.Writer
	for len(votes) > 0 {
		n := 1
		for n < len(votes) && votes[n].Epoch == votes[0].Epoch && votes[n].Slot == votes[0].Slot {
			n++
		}
		w.Uint(uint64(votes[0].Epoch)*mesh.MaxSlots + uint64(votes[0].Slot))
		w.Count(n - 1)
		next := uint64(0)
		for _, v := range votes[:n] {
			w.Uint(uint64(v.Author) - next)
			next = uint64(v.Author) + 1
			w.Uint(uint64(v.Confirmed))
			w.Uint(uint64(v.Refuted))
			if v.Confirmed != 0 {
				w.Fixed(v.Tag[:])
			}
		}
		votes = votes[n:]
	}
	return VoteList{w.Buf}
}

// Size returns the length of the encoded votes.
func (l VoteList) Size() int { return len(l.data) }

// All yields the votes in order.
func (l VoteList) All() iter.Seq[Votes] {
	return func(yield func(Votes) bool) { walkVotes(wire.NewReader("votes", l.data), yield) }
}

func walkVotes(r *wire.Reader, yield func(Votes) bool) {
	for least := uint64(0); r.Left() > 0; {
		when := r.UintUpTo(1 << 60)
		if when < least {
			r.Failf("slots are repeated or out of order")
		}
		least = when + 1
		next := uint64(0)
		for range r.Count(MaxVotes-1) + 1 {
			author := next + uint64(r.Uint32())
			next = author + 1
			v := Votes{Origin: Origin{mesh.Epoch(when / mesh.MaxSlots), mesh.Slot(when % mesh.MaxSlots), mesh.AuditorID(author)}}
			if v.Confirmed, v.Refuted = r.Uint32(), r.Uint32(); v.Confirmed != 0 {
				r.Fixed(v.Tag[:])
			}
			if author >= 1<<32 || v.Confirmed&v.Refuted != 0 || v.Confirmed|v.Refuted == 0 {
				r.Failf("votes on auditor %d are empty, contradictory or out of range", author)
			}
			if r.Err() != nil || !yield(v) {
				return
			}
		}
	}
}

func (l VoteList) write(w *wire.Writer) { w.Bytes(l.data) }

func readVotes(r *wire.Reader) VoteList {
	data := r.Bytes(MaxBytes)
	if len(data) == 0 {
		return VoteList{}
	}
	inner, count := wire.NewReader("votes", data), 0
	walkVotes(inner, func(Votes) bool { count++; return count <= MaxVotes })
	if count > MaxVotes {
		r.Failf("votes on more than %d batches", MaxVotes)
	} else if err := inner.Close(); err != nil {
		r.Failf("%v", err)
	}
	return VoteList{data}
}
