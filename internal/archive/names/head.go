package names

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A head describes one snapshot: where its trees are, and which items hold them.
// The mesh has it encrypted, and the cache also in the clear.
type head struct {
	// item is the encrypted head. It is not part of the encoding.
	item nametree.Pack

	// chain is the root of the first change of the chain that the revisions go by.
	chain mesh.Hash
	// number and stamp name the snapshot; see historyKey.
	number uint64
	stamp  [16]byte
	// revision is no less than that of any File in the snapshot.
	revision uint64

	// packs hold the log, which has three trees: the paths, the history of snapshots,
	// and the paths as they were when a manifest was first converted.
	packs                     nametree.Packs
	paths, history, converted nametree.Ref
	// top is a copy of the root node of paths, and fallbacks has for each pack the last earlier root in it.
	// They limit what a lost pack costs; see salvage.
	top       []byte
	fallbacks []nametree.Ref
	// replaces are items of older heads. They are dropped once this one's have as many copies.
	replaces []mesh.ItemID

	copies folderCopies
	public publicNames

	// draft marks a head that is only in the cache, and that continues the listed head base.
	// Commands read it in place of that one, and the next edit signs it.
	draft bool
	base  mesh.ItemID
}

// items returns all the items that the snapshot needs.
func (h *head) items() nametree.Packs {
	if h.item.Size == 0 {
		return nil
	}
	return slices.Concat(h.packs, h.public.Items(), nametree.Packs{h.item})
}

func (h *head) needs(id mesh.ItemID) bool {
	return slices.ContainsFunc(h.items(), func(p nametree.Pack) bool { return p.ID == id })
}

func (h *head) encode() []byte {
	w := new(wire.Writer)
	w.Fixed(h.chain[:])
	w.Uint(h.number)
	w.Fixed(h.stamp[:])
	w.Uint(h.revision)
	h.packs.Encode(w)
	for _, root := range []nametree.Ref{h.paths, h.history, h.converted} {
		root.Encode(w)
	}
	w.Bytes(h.top)
	w.Count(len(h.fallbacks))
	for _, root := range h.fallbacks {
		root.Encode(w)
	}
	w.Count(len(h.replaces))
	for _, id := range h.replaces {
		w.Fixed(id[:])
	}
	w.Uint(h.copies.revision)
	encodeMap(w, h.copies.byFolder, w.Count)
	w.Uint(h.public.revision)
	encodeMap(w, h.public.Folders, func(folder string) { w.Bytes([]byte(folder)) })
	h.public.Packs.Encode(w)
	h.public.Root.Encode(w)
	w.Bool(h.draft)
	w.Fixed(h.base[:])
	return w.Buf
}

func decodeHead(item nametree.Pack, plain []byte) (*head, error) {
	h, r := &head{item: item}, wire.NewReader("head of a snapshot", plain)
	r.Fixed(h.chain[:])
	h.number = r.Uint()
	r.Fixed(h.stamp[:])
	h.revision = r.Uint()
	h.packs = nametree.DecodePacks(r)
	h.paths, h.history, h.converted = nametree.DecodeRef(r), nametree.DecodeRef(r), nametree.DecodeRef(r)
	h.top = r.Bytes(len(plain))
	for range r.Count(len(plain)) {
		h.fallbacks = append(h.fallbacks, nametree.DecodeRef(r))
	}
	h.replaces = make([]mesh.ItemID, r.Count(len(plain)))
	for i := range h.replaces {
		r.Fixed(h.replaces[i][:])
	}
	h.copies.revision = r.Uint()
	h.copies.byFolder = decodeMap(r, func() int { return int(r.UintUpTo(catalog.MaxHolders)) })
	h.public.revision = r.Uint()
	h.public.Folders = decodeMap(r, func() string { return string(r.Bytes(len(plain))) })
	h.public.Packs, h.public.Root = nametree.DecodePacks(r), nametree.DecodeRef(r)
	h.draft = r.Bool()
	r.Fixed(h.base[:])
	return h, r.Close()
}

func encodeMap[V any](w *wire.Writer, m map[string]V, encode func(V)) {
	w.Count(len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		w.Bytes([]byte(key))
		encode(m[key])
	}
}

func decodeMap[V any](r *wire.Reader, decode func() V) map[string]V {
	m := map[string]V{}
	for range r.Count(r.Left()) {
		key := string(r.Bytes(r.Left()))
		m[key] = decode()
	}
	return m
}
