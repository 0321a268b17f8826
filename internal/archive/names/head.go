package names

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A head is a history, and what else the names have as of its newest snapshot. Every edit makes a snapshot,
// so that snapshot's ID also names the head. The zero head has no names.
type head struct {
	snapshots []Snapshot // oldest first

	// chain is the root of the first change of the catalog that the head was made for.
	chain mesh.Hash
	// revision is no less than that of any File.
	revision uint64
	// top is a copy of the root node of the paths, so that a lost pack does not block them all.
	top []byte
	// copies has the wanted numbers of copies by folder, and codes the wanted codes.
	copies map[string]int
	codes  map[string]settings.Coding
	public publication.State
	// replaces are items that no snapshot needs. They are dropped once providers hold those that it does.
	replaces []mesh.ItemID
	// fields has the tagged fields.
	fields wire.Fields

	// draft is nil unless this folder made the newest snapshot, and no verdict is known to have adopted it.
	draft *draft
}

// maxTop is the largest root that a head has a copy of.
const maxTop = 64 << 10

func (h *head) isEmpty() bool { return len(h.snapshots) == 0 }

// newest returns the last snapshot, or the zero one.
func (h *head) newest() Snapshot { return h.before(0) }

// before returns the snapshot that is so many steps before the newest, or the zero one.
func (h *head) before(steps int) Snapshot {
	if steps >= len(h.snapshots) {
		return Snapshot{}
	}
	return h.snapshots[len(h.snapshots)-1-steps]
}

// extends reports whether the history of h begins with all that of another head.
func (h *head) extends(other *head) bool {
	n := len(other.snapshots)
	return n == 0 || n <= len(h.snapshots) && h.snapshots[n-1].ID == other.newest().ID
}

// includes reports whether the history has the edit that made a snapshot, perhaps made again.
func (h *head) includes(s Snapshot) bool {
	for _, ours := range slices.Backward(h.snapshots) {
		if ours.stamp == s.stamp {
			return true
		}
	}
	return false
}

// log returns the packs of the private names, in order.
func (h *head) log() nametree.Packs { return h.logAfter(0) }

// logAfter is log without the packs of the first so many snapshots.
func (h *head) logAfter(snapshots int) nametree.Packs {
	later := h.snapshots[snapshots:]
	packs := make(nametree.Packs, 0, len(later))
	for i := range later {
		packs = append(packs, later[i].packs...)
	}
	return packs
}

// packs returns all that the head needs: its log, and the items of the published names.
func (h *head) packs() nametree.Packs { return append(h.log(), h.public.Items()...) }

// write appends all of the head but its snapshots and its draft.
func (h *head) write(w *wire.Writer) {
	w.Fixed(h.chain[:])
	w.Uint(h.revision)
	w.Bytes(h.top)
	writeMap(w, h.copies, w.Count)
	writePublic(w, h.public)
	writeIDs(w, h.replaces)
	writeMap(w, h.codes, func(c settings.Coding) { c.Write(w) })
	h.fields.Write(w)
}

func readHead(r *wire.Reader) *head {
	h := new(head)
	r.Fixed(h.chain[:])
	h.revision, h.top = r.Uint(), r.Bytes(maxTop)
	h.copies, h.public, h.replaces = readCopies(r), readPublic(r), readIDs(r)
	h.codes = readMap(r, func() settings.Coding { return settings.ReadCoding(r) })
	h.fields = headFields.Read(r)
	return h
}

func readCopies(r *wire.Reader) map[string]int {
	return readMap(r, func() int { return int(r.UintUpTo(catalog.MaxHolders)) })
}

func writePublic(w *wire.Writer, public publication.State) {
	writeMap(w, public.Folders, func(folder string) { writeText(w, folder) })
	public.Packs.Encode(w)
	public.Root.Encode(w)
}

func readPublic(r *wire.Reader) (public publication.State) {
	public.Folders = readMap(r, func() string { return readText(r) })
	public.Packs, public.Root = nametree.DecodePacks(r), nametree.DecodeRef(r)
	return public
}

func writeText(w *wire.Writer, text string) { w.Bytes([]byte(text)) }
func readText(r *wire.Reader) string        { return string(r.Bytes(r.Left())) }

func writeList[T any](w *wire.Writer, list []T, write func(T)) {
	w.Count(len(list))
	for _, entry := range list {
		write(entry)
	}
}

func readList[T any](r *wire.Reader, read func() T) (list []T) {
	for n := r.Count(r.Left()); n > 0 && r.Err() == nil; n-- {
		list = append(list, read())
	}
	return list
}

func writeTexts(w *wire.Writer, texts []string) {
	writeList(w, texts, func(text string) { writeText(w, text) })
}

func readTexts(r *wire.Reader) []string { return readList(r, func() string { return readText(r) }) }

func writeIDs(w *wire.Writer, ids []mesh.ItemID) {
	writeList(w, ids, func(id mesh.ItemID) { w.Fixed(id[:]) })
}

func readIDs(r *wire.Reader) []mesh.ItemID {
	return readList(r, func() (id mesh.ItemID) {
		r.Fixed(id[:])
		return id
	})
}

func writeMap[V any](w *wire.Writer, m map[string]V, write func(V)) {
	writeList(w, slices.Sorted(maps.Keys(m)), func(key string) {
		writeText(w, key)
		write(m[key])
	})
}

func readMap[V any](r *wire.Reader, read func() V) map[string]V {
	m := map[string]V{}
	for n := r.Count(r.Left()); n > 0 && r.Err() == nil; n-- {
		key := readText(r)
		m[key] = read()
	}
	return m
}
