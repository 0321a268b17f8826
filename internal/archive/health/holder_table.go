package health

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A HolderTable has one holder of each shard, by stripe, in three bytes. It shows which stripes
// surely have K shards, in a hundredth of the time that looking up their shards takes.
//
// It needs no updating to stay true, since a provider that has had no copy released still holds all that it did.
// It only proves less with age.
type HolderTable struct {
	// since is the version of its oldest row, and upTo that of its newest. It has all stripes of the latter.
	since, upTo mesh.CatalogRef
	// Each row has a stripe's ID, K-1, the number of holders as two bytes, and those.
	rows []byte
}

const (
	tableMagic  = "\x01amholders"
	refBytes    = 8 + len(mesh.Hash{})
	rowStart    = len(stripe.ID{}) + 3
	holderBytes = 3
	// A table is made anew if it leaves in doubt one in mostDoubtful of its stripes, or lacks one in mostNewer.
	// It gets the rows that it lacks once those are one in fewNewer.
	mostDoubtful, mostNewer, fewNewer = 64, 8, 256
)

var errBadTable = errors.New("the table of the shards' holders is damaged, or of another release")

// Encode returns the table with a checksum.
func (t *HolderTable) Encode() []byte {
	data := append(make([]byte, 0, len(t.rows)+128), tableMagic...)
	for _, ref := range []mesh.CatalogRef{t.since, t.upTo} {
		data = append(binary.BigEndian.AppendUint64(data, ref.Seq), ref.Root[:]...)
	}
	data = append(data, t.rows...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// DecodeHolderTable is the inverse of Encode. The table keeps data.
func DecodeHolderTable(data []byte) (*HolderTable, error) {
	end := len(data) - crc32.Size
	if end < len(tableMagic)+2*refBytes || string(data[:len(tableMagic)]) != tableMagic || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, errBadTable
	}
	t, rest := new(HolderTable), data[len(tableMagic):end]
	for _, ref := range []*mesh.CatalogRef{&t.since, &t.upTo} {
		*ref, rest = mesh.CatalogRef{Seq: binary.BigEndian.Uint64(rest), Root: mesh.Hash(rest[8:])}, rest[refBytes:]
	}
	t.rows = rest
	for len(rest) >= rowStart && len(rest) >= rowLength(rest) {
		rest = rest[rowLength(rest):]
	}
	if len(rest) > 0 {
		return nil, errBadTable
	}
	return t, nil
}

func rowLength(row []byte) int {
	return rowStart + holderBytes*int(binary.BigEndian.Uint16(row[rowStart-2:]))
}

// add appends a stripe's row. Of a shard's holders it takes one whose copy is in the best state.
func (t *HolderTable) add(st *Stripe) {
	var holders []byte
	for _, copies := range st.Shards {
		if len(copies) > 0 {
			p := slices.MinFunc(copies, func(x, y plan.Copy) int { return int(x.State) - int(y.State) }).Provider
			holders = append(holders, byte(p>>16), byte(p>>8), byte(p))
		}
	}
	t.rows = append(append(t.rows, st.ID[:]...), byte(st.Code.K-1))
	t.rows = append(binary.BigEndian.AppendUint16(t.rows, uint16(len(holders)/holderBytes)), holders...)
}

// doubtful returns the stripes whose sure holders are in under K homes, and the number of all stripes.
func (t *HolderTable) doubtful(sureHomes []uint32) (ids []stripe.ID, stripes int) {
	counted := make([]int, len(sureHomes)+1) // by home, the last stripe that it has counted for
	for rest := t.rows; len(rest) > 0; rest = rest[rowLength(rest):] {
		stripes++
		needed := int(rest[len(stripe.ID{})]) + 1
		for holders := rest[rowStart:rowLength(rest)]; len(holders) > 0 && needed > 0; holders = holders[holderBytes:] {
			p := int(holders[0])<<16 | int(holders[1])<<8 | int(holders[2])
			if p < len(sureHomes) && sureHomes[p] != 0 && counted[sureHomes[p]] != stripes {
				counted[sureHomes[p]] = stripes
				needed--
			}
		}
		if needed > 0 {
			ids = append(ids, stripe.ID(rest))
		}
	}
	return ids, stripes
}

// sureHomes has, by provider, its home if all the shards that it had in version since are still listed there and none is gone. The others have 0.
func (s *Stripes) sureHomes(since uint64) []uint32 {
	homes := make([]uint32, len(s.Version.Providers()))
	for p := range mesh.ProviderID(len(homes)) {
		if standing := s.Judge.standing(p); !standing.findings && !standing.plain.State.Gone() && !s.Version.ReleasedSince(p, since) {
			homes[p] = s.Homes.Of(p)
		}
	}
	return homes
}

// EachMaybeLost is Each, but leaves out stripes for which a table shows K shards that are not gone. The table may be nil, or of another chain.
// It returns a better table, or nil if that one is good enough.
func (s *Stripes) EachMaybeLost(t *HolderTable, visit func(*Stripe) error) (better *HolderTable, err error) {
	if t == nil || s.Store.Expect(t.since) != nil || s.Store.Expect(t.upTo) != nil {
		return s.eachIntoTable(visit)
	}
	ids, stripes := t.doubtful(s.sureHomes(t.since.Seq))
	newer, err := stripesEditedSince(s.Store, t.upTo.Seq)
	if err != nil {
		return nil, err
	}
	if len(ids) > stripes/mostDoubtful || len(newer) > stripes/mostNewer {
		return s.eachIntoTable(visit)
	}
	ids = slices.DeleteFunc(ids, func(id stripe.ID) bool { return newer[id] })
	added := new(HolderTable)
	for _, id := range slices.AppendSeq(ids, maps.Keys(newer)) {
		st, err := s.Get(id)
		if st != nil && err == nil {
			if newer[id] {
				added.add(st)
			}
			err = visit(st)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(newer) <= stripes/fewNewer {
		return nil, nil
	}
	return &HolderTable{t.since, s.Version.Ref(), slices.Concat(t.rows, added.rows)}, nil
}

func (s *Stripes) eachIntoTable(visit func(*Stripe) error) (*HolderTable, error) {
	t := &HolderTable{since: s.Version.Ref(), upTo: s.Version.Ref()}
	err := s.Each(func(st *Stripe) error {
		t.add(st)
		return visit(st)
	})
	if err != nil {
		return nil, err
	}
	return t, nil
}
