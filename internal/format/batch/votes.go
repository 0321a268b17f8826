package batch

import (
	"cmp"
	"iter"
	"slices"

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
	if o.Epoch != p.Epoch {
		return cmp.Compare(o.Epoch, p.Epoch)
	}
	return cmp.Compare(uint64(o.Slot)<<32|uint64(o.Author), uint64(p.Slot)<<32|uint64(p.Author))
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

// AllClaims is the mask of a vote that is the same on every claim of a batch.
const AllClaims = 1<<32 - 1

// Votes is what rechecking the claims of one batch found. Bit i is claim i.
type Votes struct {
	Origin
	Confirmed, Refuted uint32
	// Silent is the part of Confirmed whose copies were not served, and not refused either. It needs V3.
	Silent uint32
	// Tag goes with confirmations. In V2 it is zero if they are of claims that
	// a verdict carries, since those have only one version.
	Tag Tag
}

// The shapes of a vote in V2, which are written in the low bits of its gap.
const (
	refutesAll = iota
	confirmsAll
	mixed          // the two masks follow
	withSilent     // all three masks follow
	tagged     = 4 // added to the last three if a tag follows
	voteShapes = 8
)

// VoteList is Votes by rising origin, kept in their encoded form: an epoch
// under attack has a million of them.
type VoteList struct {
	data    []byte
	version Version // V2 also stands for V3
	silent  bool    // some votes have Silent set
}

// NewVoteList packs up to MaxVotes votes, whose origins must rise strictly.
// Those on one slot form a group that names the slot once.
func NewVoteList(votes []Votes) VoteList { return packVotes(votes, V2) }

func packVotes(votes []Votes, version Version) VoteList {
	if len(votes) == 0 {
		return VoteList{}
	}
	var w wire.Writer
	silent := version > V1 && slices.ContainsFunc(votes, func(v Votes) bool { return v.Silent != 0 })
	for len(votes) > 0 {
		n := 1
		for n < len(votes) && votes[n].Epoch == votes[0].Epoch && votes[n].Slot == votes[0].Slot {
			n++
		}
		w.Uint(uint64(votes[0].Epoch)*mesh.MaxSlots + uint64(votes[0].Slot))
		w.Count(n - 1)
		next := uint64(0)
		for _, v := range votes[:n] {
			v.write(&w, uint64(v.Author)-next, version)
			next = uint64(v.Author) + 1
		}
		votes = votes[n:]
	}
	return VoteList{w.Buf, version, silent}
}

func (v *Votes) write(w *wire.Writer, gap uint64, version Version) {
	shape, hasTag := uint64(mixed), v.Confirmed != 0
	if version == V1 {
		w.Uint(gap)
	} else {
		if v.Silent != 0 {
			shape = withSilent
		} else if v.Confirmed == AllClaims && v.Refuted == 0 {
			shape = confirmsAll
		} else if v.Refuted == AllClaims && v.Confirmed == 0 {
			shape = refutesAll
		}
		head := gap*voteShapes + shape
		if hasTag = hasTag && v.Tag != (Tag{}); hasTag {
			head += tagged
		}
		w.Uint(head)
	}
	if shape >= mixed {
		w.Uint(uint64(v.Confirmed))
		w.Uint(uint64(v.Refuted))
	}
	if shape == withSilent {
		w.Uint(uint64(v.Silent))
	}
	if hasTag {
		w.Fixed(v.Tag[:])
	}
}

// read fills in all but the origin, and returns the gap before its author.
func (v *Votes) read(r *wire.Reader, version Version) (gap uint64) {
	shape := uint64(mixed)
	if version == V1 {
		gap = uint64(r.Uint32())
	} else {
		head := r.UintUpTo(voteShapes<<32 - 1)
		gap, shape = head/voteShapes, head%voteShapes
	}
	switch shape &^ tagged {
	case refutesAll:
		v.Refuted = AllClaims
	case confirmsAll:
		v.Confirmed = AllClaims
	case mixed:
		v.Confirmed, v.Refuted = r.Uint32(), r.Uint32()
	case withSilent:
		if v.Confirmed, v.Refuted, v.Silent = r.Uint32(), r.Uint32(), r.Uint32(); v.Silent == 0 || v.Silent&^v.Confirmed != 0 {
			r.Failf("the silent votes are none, or not among the confirmations")
		}
	}
	if shape&tagged != 0 || version == V1 && v.Confirmed != 0 {
		r.Fixed(v.Tag[:])
	}
	if v.Confirmed&v.Refuted != 0 || v.Confirmed|v.Refuted == 0 || shape&tagged != 0 && v.Confirmed == 0 {
		r.Failf("votes are empty or contradictory, or have a tag and confirm nothing")
	}
	return gap
}

// in returns the same votes as a version codes them.
func (l VoteList) in(version Version) VoteList {
	if version = min(version, V2); l.version == version {
		return l
	}
	return packVotes(slices.Collect(l.All()), version)
}

// Size returns the length of the encoded votes.
func (l VoteList) Size() int { return len(l.data) }

// SizeIn returns the length of the votes in a batch of a version.
func (l VoteList) SizeIn(version Version) int { return len(l.in(version).data) }

// All yields the votes in order.
func (l VoteList) All() iter.Seq[Votes] {
	return func(yield func(Votes) bool) { walkVotes(wire.NewReader("votes", l.data), l.version, yield) }
}

func walkVotes(r *wire.Reader, version Version, yield func(Votes) bool) {
	for least := uint64(0); r.Left() > 0; {
		when := r.UintUpTo(1 << 60)
		if when < least {
			r.Failf("slots are repeated or out of order")
		}
		least = when + 1
		next := uint64(0)
		for range r.Count(MaxVotes-1) + 1 {
			var v Votes
			author := next + v.read(r, version)
			if next = author + 1; author >= 1<<32 {
				r.Failf("auditor %d is out of range", author)
			}
			v.Origin = Origin{mesh.Epoch(when / mesh.MaxSlots), mesh.Slot(when % mesh.MaxSlots), mesh.AuditorID(author)}
			if r.Err() != nil || !yield(v) {
				return
			}
		}
	}
}

func readVotes(r *wire.Reader, version Version) VoteList {
	silent := false
	data := readNested(r, "votes", func(r *wire.Reader) {
		count := 0
		walkVotes(r, version, func(v Votes) bool {
			count, silent = count+1, silent || v.Silent != 0
			return count <= MaxVotes
		})
		if silent && version < V3 {
			r.Failf("silent votes need version 3")
		}
		if count > MaxVotes {
			r.Failf("votes on more than %d batches", MaxVotes)
		}
	})
	if data == nil {
		return VoteList{}
	}
	return VoteList{data, min(version, V2), silent}
}
