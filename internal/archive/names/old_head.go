package names

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The fourth and fifth releases kept each head in an item, which a marker in the catalog named.
// Their log has the same trees of paths as today's, and also a tree with the history.

// oldHeadSuffix ends the name of such a head in the cache, where it is in the clear.
const oldHeadSuffix = ".head"

type oldHead struct {
	head   // with no snapshots
	item   nametree.Pack
	number uint64
	stamp  [16]byte
	log    nametree.Packs

	paths, history nametree.Ref
	// isDraft marks a head that was never signed, and that continues the listed head base.
	isDraft bool
	base    mesh.ItemID
}

func decodeOldHead(item nametree.Pack, plain []byte) (*oldHead, error) {
	h, r := &oldHead{item: item}, wire.NewReader("head of a snapshot", plain)
	r.Fixed(h.chain[:])
	h.number = r.Uint()
	r.Fixed(h.stamp[:])
	h.revision, h.log = r.Uint(), nametree.DecodePacks(r)
	h.paths, h.history = nametree.DecodeRef(r), nametree.DecodeRef(r)
	nametree.DecodeRef(r) // the paths of the first manifest
	h.top = r.Bytes(maxTop)
	readList(r, func() nametree.Ref { return nametree.DecodeRef(r) }) // earlier roots
	h.replaces = readIDs(r)
	r.Uint() // the revision of the numbers of copies
	h.copies = readCopies(r)
	r.Uint() // that of the published names
	h.public, h.isDraft = readPublic(r), r.Bool()
	r.Fixed(h.base[:])
	return h, r.Close()
}

func (h *oldHead) items() nametree.Packs { return slices.Concat(h.log, h.public.Items()) }

// accountsFor reports whether an item is the head, or one that it needs or replaces. A nil head accounts for none.
func (h *oldHead) accountsFor(id mesh.ItemID) bool {
	return h != nil && (id == h.item.ID || slices.Contains(h.replaces, id) || slices.ContainsFunc(h.items(), func(p nametree.Pack) bool { return p.ID == id }))
}

func saveOldHead(a *archive.Archive, item nametree.Pack, plain []byte) error {
	return writeChecked(cachePath(a, item.ID)+oldHeadSuffix, append(binary.BigEndian.AppendUint64(nil, item.Size), plain...))
}

// loadOldHeads returns the sound heads in the cache, the one with the longest history first.
func loadOldHeads(a *archive.Archive) (heads []*oldHead, err error) {
	ids, err := cachedIDs(a, oldHeadSuffix)
	for _, id := range ids {
		data, err := readChecked(cachePath(a, id) + oldHeadSuffix)
		if err != nil {
			return nil, err
		} else if len(data) < 8 {
			continue
		}
		h, err := decodeOldHead(nametree.Pack{ID: id, Size: binary.BigEndian.Uint64(data)}, data[8:])
		if err != nil {
			return nil, fmt.Errorf("%s%s: %w", id, oldHeadSuffix, err)
		}
		heads = append(heads, h)
	}
	slices.SortStableFunc(heads, func(x, y *oldHead) int {
		return cmp.Or(cmp.Compare(y.number, x.number), cmp.Compare(y.revision, x.revision))
	})
	return heads, err
}

// oldKey returns a key of the old history. That of a snapshot has its number and stamp, and that of a manifest 0 and its hash.
func oldKey(number uint64, rest []byte) string {
	return string(append(binary.BigEndian.AppendUint64(nil, number), rest...))
}

func (h *oldHead) key() string { return oldKey(h.number, h.stamp[:]) }

const oldKeyLength = 8 + 16

var (
	oldGapPrefix  = oldKey(0, []byte("names that were given up with their pack"))
	oldDropPrefix = oldKey(0, []byte("a drop that another folder of the archive made"))
)

// oldSkippedPrefix marks a gap that stands for snapshots which were lost with their head.
const oldSkippedPrefix = "the snapshots that were lost with the head "

// An oldHistory is all that can be read of the history of an old head.
type oldHistory struct {
	snapshots []Snapshot
	// keys has each snapshot and manifest whose names the head has, and whether it was a drop.
	keys    map[string]bool
	scopes  []oldScope
	gaps    []oldGap
	damaged bool
}

type oldScope struct {
	scope
	snapshot string
	change   uint64 // the folder's newest when it began
}

type oldGap struct {
	gap
	lost string
	// change and clock say when the names were given up.
	change uint64
	clock  int64
}

func (h *oldHead) readHistory(a *archive.Archive) (*oldHistory, error) {
	all := &oldHistory{keys: map[string]bool{h.key(): false}}
	tree := treeIn(a, h.log, h.history, nil)
	tree.Damaged = func(*nametree.NodeError) { all.damaged = true }
	if err := tree.Scan("", all.take); err != nil {
		return nil, err
	}
	if n := len(all.snapshots); n == 0 || all.snapshots[n-1].paths != h.paths {
		all.snapshots = append(all.snapshots, Snapshot{Number: h.number, Command: "(its record is lost)", stamp: h.stamp, paths: h.paths})
	}
	return all, nil
}

// take reads one record of the history.
func (all *oldHistory) take(key string, value []byte) error {
	if len(key) < oldKeyLength {
		return fmt.Errorf("the history of the names has the key %x", key)
	}
	number := binary.BigEndian.Uint64([]byte(key))
	switch {
	case !bytes.Equal(value, present):
		r := wire.NewReader("record of a snapshot", value)
		s := Snapshot{Number: number, Time: time.Unix(int64(r.Uint()), 0).UTC(), Command: readText(r), paths: nametree.DecodeRef(r)}
		copy(s.stamp[:], key[8:])
		all.snapshots, all.keys[key] = append(all.snapshots, s), strings.HasPrefix(s.Command, "drop ")
		return r.Close()
	case strings.HasPrefix(key, oldGapPrefix):
		r := wire.NewReader("gap in the names", []byte(key[len(oldGapPrefix):]))
		var g oldGap
		g.lost, g.from, g.last = readText(r), readText(r), readText(r)
		g.change, g.clock, g.opened, g.filled = r.Uint(), int64(r.Uint()), r.Uint(), r.Uint()
		all.takeGap(g)
		return r.Close()
	case strings.HasPrefix(key, oldDropPrefix):
		all.keys[key[len(oldDropPrefix):]] = true
	case number > 0 && len(key) > oldKeyLength:
		r := wire.NewReader("scope of a snapshot", []byte(key[oldKeyLength:]))
		s := oldScope{scope: scope{number: number, began: int64(r.Uint())}, snapshot: key[:oldKeyLength], change: r.Uint()}
		r.Take(len(mesh.Hash{}))
		for s.root = readText(r); r.Left() > 0 && r.Err() == nil; {
			s.unseen = append(s.unseen, readText(r))
		}
		all.scopes = append(all.scopes, s)
		return r.Close()
	case !all.keys[key]:
		all.keys[key] = false
	}
	return nil
}

// takeGap adds a gap. A second key, which follows the first, says that it was filled.
func (all *oldHistory) takeGap(g oldGap) {
	open := g
	open.filled = 0
	if i := slices.Index(all.gaps, open); i >= 0 {
		all.gaps[i] = g
	} else if g.filled == 0 {
		all.gaps = append(all.gaps, g)
	}
}

// convert returns the head in today's form. Snapshot 0 has the log and the doubts, and also those of first.
func (h *oldHead) convert(all *oldHistory, first Snapshot) *head {
	first.stamp, first.packs = h.stamp, h.log
	first.stamp[0]++
	for _, s := range all.scopes {
		if all.keys[s.snapshot] {
			s.kind = scopeDrop
		}
		s.number = min(s.number, h.number)
		first.scopes = append(first.scopes, s.scope)
	}
	skipped := map[uint64]bool{}
	for _, g := range all.gaps {
		g.since = g.opened + 1
		for _, s := range all.scopes { // one from a joined history may have a later number, and still not have known of the gap
			if s.change < g.change && s.began < g.clock {
				g.since = max(g.since, min(s.number, h.number)+1)
			}
		}
		first.gaps = append(first.gaps, g.gap)
		skipped[g.opened] = skipped[g.opened] || strings.HasPrefix(g.lost, oldSkippedPrefix)
	}
	if all.damaged { // its record of gaps may be among what is lost
		first.gaps = append(first.gaps, gapOfAll(1, h.number))
	}
	converted := h.head
	converted.add(first)
	for _, s := range all.snapshots {
		expected := converted.newest().Number + 1
		s.followsLoss = s.Number > expected || skipped[expected]
		s.name(s.encode(converted.newest().link()))
		converted.snapshots = append(converted.snapshots, s)
	}
	return &converted
}

// gapOfAll returns a gap of all paths, which only the scopes after a snapshot end.
func gapOfAll(opened, after uint64) gap {
	return gap{last: afterAllKeys, opened: opened, since: after + 1}
}
