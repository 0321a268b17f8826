package docket

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const rowVersion = 1

// appendTo appends the filing's value, which holds only its open claims.
func (f *Filing) appendTo(dst []byte) []byte {
	w := wire.Writer{Buf: dst}
	for _, v := range [...]uint64{rowVersion, uint64(f.Epoch), uint64(f.Slot), uint64(f.Author), uint64(f.Open)} {
		w.Uint(v)
	}
	w.Fixed(f.Batch[:])
	for i := range Members(f.Open) {
		f.Claims[i].Write(&w)
	}
	return w.Buf
}

func decodeFiling(value []byte) (f Filing, err error) {
	r := wire.NewReader("open claims", value)
	r.Version(rowVersion)
	f.Epoch, f.Slot = mesh.Epoch(r.Uint()), mesh.Slot(r.UintUpTo(mesh.MaxSlots-1))
	f.Author, f.Open = mesh.AuditorID(r.Uint32()), r.Uint32()
	r.Fixed(f.Batch[:])
	f.Claims = make([]batch.Claim, bits.Len32(f.Open))
	for i := range Members(f.Open) {
		f.Claims[i] = batch.ReadClaim(r, batch.V3)
	}
	return f, r.Close()
}

// ComparePlacements orders copies as their keys are ordered.
func ComparePlacements(a, b *batch.Target) int {
	return CompareCopies(&a.Item, a.Provider, &b.Item, b.Provider)
}

// CompareCopies is ComparePlacements for two items, each at a provider.
func CompareCopies(a *mesh.ItemID, atA mesh.ProviderID, b *mesh.ItemID, atB mesh.ProviderID) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Or(bytes.Compare(a[:], b[:]), cmp.Compare(atA, atB))
}
