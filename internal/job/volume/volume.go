// Package volume lays all that a job reads end to end: its input, its mounted items, its attached
// files and its module. So a sandbox needs one reader of its host, however many files the job has.
package volume

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// Alignment is that of the start of each item, of the attached files, and of the module. A read that
// begins at a multiple of it never begins in the gap before the byte that it is for.
const Alignment = 256 << 10

// keptParts is how many parts a Reader keeps in memory.
const keptParts = 8

// Layout has the offsets of a job's data. The input is at 0.
type Layout struct {
	Files    []int64 // in the manifest's order
	Attached int64
	Module   int64
	End      int64
}

// LayoutOf returns the layout of a job, whose manifest may be nil.
func LayoutOf(j job.Job, m *job.Manifest) Layout {
	l := Layout{End: int64(j.InputSize)}
	if m == nil {
		return l
	}
	place := func(size uint64) (start int64) {
		start = (l.End + Alignment - 1) / Alignment * Alignment
		l.End = start + int64(size)
		return start
	}
	l.Attached = place(m.AttachedBytes())
	next := l.Attached
	for _, f := range m.Files {
		if f.Attached() {
			l.Files = append(l.Files, next)
			next += int64(f.Size)
		} else {
			l.Files = append(l.Files, place(f.Size))
		}
	}
	l.Module = place(m.Module.Size)
	return l
}

// Sources give a job's data, and vouch for each byte.
type Sources struct {
	Input io.ReaderAt
	Items []io.ReaderAt // in the order of Manifest.Items
	Part  func(job.Part) ([]byte, error)
}

// Reader reads a job's data by its Layout. It is safe for concurrent use.
type Reader struct {
	segments []segment // by start
	load     func(job.Part) ([]byte, error)

	mu   sync.Mutex
	kept []keptPart // the most recently used last
}

// A segment is an item or a part.
type segment struct {
	start, size int64
	item        io.ReaderAt
	part        job.Part
}

type keptPart struct {
	part job.Part
	data []byte
}

// New returns the reader of a job, whose manifest may be nil.
func New(j job.Job, m *job.Manifest, from Sources) io.ReaderAt {
	if m == nil {
		return from.Input
	}
	layout, r := LayoutOf(j, m), &Reader{load: from.Part}
	add := func(s segment) {
		if s.size > 0 {
			r.segments = append(r.segments, s)
		}
	}
	add(segment{size: int64(j.InputSize), item: from.Input})
	next := layout.Attached
	for _, p := range m.Parts {
		add(segment{start: next, size: int64(p.Size), part: p})
		next += int64(p.Size)
	}
	items := from.Items
	for i, f := range m.Files {
		if !f.Attached() {
			add(segment{start: layout.Files[i], size: int64(f.Size), item: items[0]})
			items = items[1:]
		}
	}
	add(segment{start: layout.Module, size: int64(m.Module.Size), part: m.Module})
	return r
}

// ReadAt ends early, with io.EOF, at a gap between two segments.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		at := offset + int64(n)
		i, found := slices.BinarySearchFunc(r.segments, at, segment.compare)
		if !found {
			return n, io.EOF
		}
		s := r.segments[i]
		want := p[n : n+int(min(int64(len(p)-n), s.start+s.size-at))]
		var got int
		if got, err = r.read(s, want, at-s.start); got == len(want) {
			err = nil
		}
		n += got
	}
	return n, err
}

func (s segment) compare(offset int64) int {
	switch {
	case offset < s.start:
		return 1
	case offset >= s.start+s.size:
		return -1
	}
	return 0
}

func (r *Reader) read(s segment, p []byte, offset int64) (int, error) {
	if s.item != nil {
		return s.item.ReadAt(p, offset)
	}
	data, err := r.part(s.part)
	if err != nil {
		return 0, err
	}
	return copy(p, data[offset:]), nil
}

func (r *Reader) part(p job.Part) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.kept, func(k keptPart) bool { return k.part == p }); i >= 0 {
		used := r.kept[i]
		r.kept = append(slices.Delete(r.kept, i, i+1), used)
		return used.data, nil
	}
	data, err := r.load(p)
	if err != nil {
		return nil, err
	}
	if uint64(len(data)) != p.Size {
		return nil, fmt.Errorf("part %s has %d bytes, and the manifest says %d", p.Hash.Short(), len(data), p.Size)
	}
	if len(r.kept) == keptParts {
		r.kept = slices.Delete(r.kept, 0, 1)
	}
	r.kept = append(r.kept, keptPart{p, data})
	return data, nil
}
