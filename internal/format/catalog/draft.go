package catalog

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A Draft is a change before it is signed. It gives the new record of whatever
// it touches: a move, a release and a finished copy are all an item with a new
// list of holders.
type Draft struct {
	// NotBefore is the first epoch that may run under the change. It may be
	// lower than that of the change before, which is then passed over.
	NotBefore mesh.Epoch
	// Charter replaces the charter unless it is nil. The first change needs one.
	Charter *mesh.Charter
	// Providers are added or replaced. New ones take the next IDs.
	Providers []Provider
	// Items are added or replaced. They must come by rising ID (see Sorted), and
	// are streamed to disk, so the sequence may reuse its Holders.
	Items iter.Seq[Item]
	// Err, if set, is called when Items has ended. An error abandons the draft.
	Err func() error
	// Drop takes items out of the catalog, releasing their copies.
	Drop []mesh.ItemID
	// Records are added or replaced, and deleted where the value is empty. They need a tagged charter. See RecordKind.
	Records map[RecordKey][]byte
	// BeforeCommit, if set, is called when the change is signed, and none of it is in the store yet. An error abandons the draft.
	BeforeCommit func(mesh.CatalogRef) error
}

// SetRecord adds or replaces a record, or deletes it if value is empty.
func (d *Draft) SetRecord(key RecordKey, value []byte) {
	if d.Records == nil {
		d.Records = map[RecordKey][]byte{}
	}
	d.Records[key] = value
}

// Sorted returns items in the order that a Draft needs.
func Sorted(items ...Item) iter.Seq[Item] {
	return slices.Values(slices.SortedFunc(slices.Values(items), func(a, b Item) int { return CompareIDs(a.ID, b.ID) }))
}

// CompareIDs orders item IDs by their bytes.
func CompareIDs(a, b mesh.ItemID) int { return bytes.Compare(a[:], b[:]) }

// Commit checks a draft exactly as Import would, signs it and commits it as
// the next change. A draft that auditors would refuse is never signed.
func (s *Store) Commit(signer *keys.Secret, d Draft) (*Version, error) {
	unlock, err := s.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	prev, err := s.orEmpty(s.Head().Seq)
	if err != nil {
		return nil, err
	}
	h := &Header{Seq: prev.ref.Seq + 1, NotBefore: d.NotBefore, Prev: prev.ref.Root, Signer: signer.Public().Sign}
	if err := h.follows(prev); err != nil {
		return nil, err
	}
	st, err := s.stage()
	if err != nil {
		return nil, err
	}
	defer st.discard()
	if err := d.writeBody(io.NewOffsetWriter(st.change, int64(HeaderSize)), h); err != nil {
		return nil, err
	}
	if err := st.change.Truncate(int64(HeaderSize) + h.bodySize()); err != nil {
		return nil, err
	}
	if err := st.build(prev, h); err != nil {
		return nil, err
	}
	h.Signature = signer.Sign(h.digest())
	if _, err := st.change.WriteAt(h.encode(), 0); err != nil {
		return nil, err
	}
	if d.BeforeCommit != nil {
		if err := d.BeforeCommit(h.Ref()); err != nil {
			return nil, err
		}
	}
	if err := st.commit(h); err != nil {
		return nil, err
	}
	return s.stored(h.Seq)
}

// writeBody writes the draft and records its lengths and hash in h.
func (d Draft) writeBody(to io.Writer, h *Header) error {
	hash := sha256.New()
	w := &bodyWriter{out: bufio.NewWriterSize(io.MultiWriter(to, hash), 1<<18)}
	if d.Charter != nil {
		w.write(d.Charter.Encode())
	}
	h.CharterBytes = w.endPart()
	for _, p := range slices.SortedFunc(slices.Values(d.Providers), func(a, b Provider) int { return cmp.Compare(a.ID, b.ID) }) {
		if err := p.Check(); err != nil {
			return refuse("%w", err)
		}
		w.record(providerKey(p.ID), p.appendValue(nil))
	}
	if err := d.writeRecords(w); err != nil {
		return err
	}
	h.ProviderBytes = w.endPart()
	if err := d.writeItems(w); err != nil {
		return err
	}
	h.ItemBytes = w.endPart()
	if err := w.out.Flush(); err != nil {
		return err
	}
	h.Body = mesh.Hash(hash.Sum(nil))
	return h.checkLimits()
}

func (d Draft) writeRecords(w *bodyWriter) error {
	byKey := func(a, b RecordKey) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.ID[:], b.ID[:])) }
	for _, key := range slices.SortedFunc(maps.Keys(d.Records), byKey) {
		value := d.Records[key]
		if err := key.check(); err != nil {
			return refuse("%w", err)
		}
		if len(value) > MaxRecordBytes {
			return refuse("record %s has %d bytes, over the limit of %d", key, len(value), MaxRecordBytes)
		}
		w.record(key.inTree(), value)
	}
	return nil
}

func (d Draft) writeItems(w *bodyWriter) error {
	drop := slices.SortedFunc(slices.Values(d.Drop), CompareIDs)
	if d.Items == nil {
		d.Items = Sorted()
	}
	var value []byte
	for it := range d.Items {
		for ; len(drop) > 0 && CompareIDs(drop[0], it.ID) < 0; drop = drop[1:] {
			w.record((*trie.Key)(&drop[0]), nil)
		}
		if err := it.Check(); err != nil {
			return refuse("item %s: %w", it.ID, err)
		}
		value = it.appendValue(value[:0])
		w.record((*trie.Key)(&it.ID), value)
	}
	for _, id := range drop {
		w.record((*trie.Key)(&id), nil)
	}
	if d.Err != nil {
		return d.Err()
	}
	return nil
}

type bodyWriter struct {
	out     *bufio.Writer
	size    uint64 // of the current part
	scratch []byte
}

func (w *bodyWriter) write(b []byte) {
	_, _ = w.out.Write(b) // Flush reports the error
	w.size += uint64(len(b))
}

func (w *bodyWriter) record(key *trie.Key, value []byte) {
	w.scratch = trie.AppendRecord(w.scratch[:0], key, value)
	w.write(w.scratch)
}

func (w *bodyWriter) endPart() (size uint64) {
	size, w.size = w.size, 0
	return size
}
