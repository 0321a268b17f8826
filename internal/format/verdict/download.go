package verdict

import (
	"bytes"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// frontBytes of a table hold its header, and all of a small table.
const frontBytes = 32 << 10

// readFront checks the header at the start of a table's file from an untrusted
// server, and that no section is larger than its rows can fill. The File has only that start.
func readFront(r io.Reader, root mesh.Hash) (front []byte, f *File, size int64, err error) {
	if front, err = io.ReadAll(io.LimitReader(r, frontBytes)); err != nil {
		return nil, nil, 0, err
	}
	if _, size, err = merkle.Parts("verdict table", nil, front); err != nil {
		return nil, nil, 0, err
	}
	if f, err = OpenFile(bytes.NewReader(front), size); err != nil {
		return nil, nil, 0, err
	}
	if f.Root() != root {
		return nil, nil, 0, ErrWrongTable
	}
	for i, s := range f.Sections {
		if got := f.parts[i].Size(); got > int64(s.Count)*s.Name.maxRow() {
			return nil, nil, 0, fmt.Errorf("verdict table: %d bytes are too many for the %d rows of section %q", got, s.Count, s.Name)
		}
	}
	return front, f, size, nil
}

// ReadTable is OpenTable for a stream from an untrusted server.
func ReadTable(r io.Reader, root mesh.Hash) (*Table, error) {
	front, _, size, err := readFront(r, root)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data[copy(data, front):]); err != nil {
		return nil, fmt.Errorf("verdict table: %w", err)
	}
	return OpenTable(data, root)
}

// ReadSections is ReadTable for the wanted sections alone, which it asks for in rising ranges of the file.
// The others look empty in the result, so it must not be stored, or used to compute a verdict.
func ReadSections(open func(at, size int64) (io.Reader, error), root mesh.Hash, wanted func(SectionName) bool) (*Table, error) {
	r, err := open(0, frontBytes)
	if err != nil {
		return nil, err
	}
	front, f, _, err := readFront(r, root)
	if err != nil {
		return nil, err
	}
	t := &Table{Header: f.Header, maps: make([]*merkle.Map, len(f.Sections))}
	opened := int64(len(front)) // where the last range ends
	for i, s := range f.Sections {
		if !wanted(s.Name) {
			continue
		}
		stored := f.Stored(s.Name)
		data := make([]byte, stored.End-stored.Start)
		missing := data[copy(data, front[min(stored.Start, int64(len(front))):]):]
		if at := stored.End - int64(len(missing)); stored.End > opened {
			opened = f.endOfRun(i, wanted)
			if r, err = open(at, opened-at); err != nil {
				return nil, err
			}
		}
		if _, err = io.ReadFull(r, missing); err == nil {
			t.maps[i], err = merkle.Decode(data, s.Commitment)
		}
		if err != nil {
			return nil, fmt.Errorf("verdict table: section %q: %w", s.Name, err)
		}
	}
	return t, nil
}

// endOfRun returns where section i ends, or the last of the wanted ones that directly follow it.
func (f *File) endOfRun(i int, wanted func(SectionName) bool) int64 {
	for i+1 < len(f.Sections) && wanted(f.Sections[i+1].Name) {
		i++
	}
	return f.Stored(f.Sections[i].Name).End
}
