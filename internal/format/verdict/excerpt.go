package verdict

import (
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Query asks for rows of one section.
type Query struct {
	Section SectionName
	merkle.Query
}

// Exact returns the query for the row under key.
func Exact(section SectionName, key []byte) Query { return Query{section, merkle.Query{Key: key}} }

// Prefix returns the query for all rows whose keys start with prefix.
func Prefix(section SectionName, prefix []byte) Query {
	return Query{section, merkle.Query{Key: prefix, Prefix: true}}
}

// Reader is a Table, its File, or the Excerpt of it that a proof shows.
type Reader interface {
	// Find returns every matching row of the whole table, or an error.
	Find(Query) ([]merkle.Row, error)
}

// File builds proofs from a table's file without loading it. It is safe for
// concurrent use.
type File struct {
	Header
	parts []*io.SectionReader // one for each of Header.Sections, as are maps
	maps  []*merkle.File
}

// OpenFile reads the header of the table in r.
func OpenFile(r io.ReaderAt, size int64) (*File, error) {
	parts, err := merkle.OpenPack("verdict table", r, size)
	if err != nil {
		return nil, err
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("%w verdict table: no header", wire.ErrMalformed)
	}
	encoded, err := merkle.ReadPart(parts[0], maxHeader)
	if err != nil {
		return nil, fmt.Errorf("verdict table: %w", err)
	}
	f := &File{parts: parts[1:]}
	if f.Header, err = DecodeHeader(encoded); err != nil {
		return nil, err
	}
	if len(f.parts) != len(f.Sections) {
		return nil, fmt.Errorf("%w verdict table: %d sections, and the header lists %d", wire.ErrMalformed, len(f.parts), len(f.Sections))
	}
	for i, part := range f.parts {
		m, err := merkle.Open(part, part.Size(), f.Sections[i].Count)
		if err != nil {
			return nil, fmt.Errorf("verdict table: section %q: %w", f.Sections[i].Name, err)
		}
		f.maps = append(f.maps, m)
	}
	return f, nil
}

// Check checks every byte of the file against its header, as DecodeTable does, without loading it.
func (f *File) Check() error {
	for i, s := range f.Sections {
		if err := f.maps[i].Check(s.Commitment); err != nil {
			return fmt.Errorf("verdict table: section %q: %w", s.Name, err)
		}
	}
	return nil
}

// StoredSection is a section, and its place in a table's file.
type StoredSection struct {
	*merkle.File
	Start, End int64
}

// Stored returns one of the file's sections, which may be empty.
func (f *File) Stored(name SectionName) StoredSection {
	i := f.sectionIndex(name)
	if i < 0 {
		return StoredSection{File: new(merkle.File)}
	}
	_, start, size := f.parts[i].Outer()
	return StoredSection{f.maps[i], start, start + size}
}

// Find implements Reader. It trusts the file.
func (f *File) Find(q Query) ([]merkle.Row, error) {
	if i := f.sectionIndex(q.Section); i >= 0 {
		return f.maps[i].Find(q.Query)
	}
	return nil, nil
}

// Prove returns one proof that answers all the queries: for each section of
// the header, a Merkle proof, or no bytes if nothing was asked of it.
func (f *File) Prove(queries ...Query) ([]byte, error) { return f.AppendProof(nil, queries...) }

// AppendProof appends what Prove returns.
func (f *File) AppendProof(dst []byte, queries ...Query) (_ []byte, err error) {
	w := wire.Writer{Buf: dst}
	asked := make([]merkle.Query, 0, 8)
	for i, s := range f.Sections {
		asked = asked[:0]
		for _, q := range queries {
			if q.Section == s.Name {
				asked = append(asked, q.Query)
			}
		}
		start := len(w.Buf)
		if len(asked) > 0 {
			if w.Buf, err = f.maps[i].AppendProof(w.Buf, asked...); err != nil {
				return nil, fmt.Errorf("section %q: %w", s.Name, err)
			}
		}
		w.Enclose(start)
	}
	return w.Buf, nil
}

// Excerpt is the part of a table that a verified proof shows.
type Excerpt struct {
	header   *Header
	sections []*merkle.Excerpt
}

// VerifyExcerpt checks a proof from File.Prove against the header.
func (h *Header) VerifyExcerpt(proof []byte) (*Excerpt, error) {
	r := wire.NewReader("table proof", proof)
	e := &Excerpt{h, make([]*merkle.Excerpt, len(h.Sections))}
	for i, s := range h.Sections {
		if part := r.Bytes(len(proof)); len(part) > 0 {
			var err error
			if e.sections[i], err = merkle.Verify(part, s.Commitment); err != nil {
				return nil, fmt.Errorf("section %q of verdict %d: %w", s.Name, h.Epoch, err)
			}
		}
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return e, nil
}

// Find implements Reader. A query that the proof leaves open is merkle.ErrNotProved.
func (e *Excerpt) Find(q Query) (rows []merkle.Row, err error) {
	i := e.header.sectionIndex(q.Section)
	if i < 0 {
		return nil, nil
	}
	if err = merkle.ErrNotProved; e.sections[i] != nil {
		rows, err = e.sections[i].Find(q.Query)
	}
	if err != nil {
		return nil, fmt.Errorf("section %q of verdict %d: %w", q.Section, e.header.Epoch, err)
	}
	return rows, nil
}
