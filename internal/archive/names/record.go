package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The tree of paths has one record for each path, with its versions. The current ones come first.

// fields returns the fields of f in the order in which they are stored.
func (f *File) fields() (flags [10]*bool, texts [7]*string, signed [4]*int64, unsigned [4]*uint64) {
	return [...]*bool{&f.Unsettled, &f.Linked, &f.Searched, &f.Inventoried, &f.Added, &f.Earlier, &f.Dropped, &f.Last, &f.Unfinished, &f.Disputed},
		[...]*string{&f.Link, &f.ACL, &f.DefaultACL, &f.Attributes, &f.AttributesLeft, &f.Mount, &f.Stamp},
		[...]*int64{&f.Modified, &f.ModifiedSeconds, &f.Imported, &f.Deleted},
		[...]*uint64{&f.Device, &f.Revision, &f.Inherited, &f.Size}
}

// hasTagged is the bit after the flags. It says that tagged fields end the version.
const hasTagged = 1 << 10

func encodeVersions(versions []File) []byte {
	w := wire.Writer{Buf: make([]byte, 0, 160*len(versions))}
	for i := range versions {
		f := &versions[i]
		flags, texts, signed, unsigned := f.fields()
		var bits uint64
		for bit, set := range flags {
			if *set {
				bits |= 1 << bit
			}
		}
		tagged := f.tagged()
		if !tagged.IsZero() {
			bits |= hasTagged
		}
		w.Fixed(f.ID[:])
		w.Uint(bits)
		w.Uint(uint64(f.Mode))
		w.Uint(uint64(f.Through))
		for _, text := range texts {
			w.Bytes([]byte(*text))
		}
		for _, n := range signed {
			w.Uint(uint64(*n))
		}
		for _, n := range unsigned {
			w.Uint(*n)
		}
		if !tagged.IsZero() {
			tagged.Write(&w)
		}
	}
	return w.Buf
}

func decodeVersions(path string, record []byte) (versions []File, err error) {
	r := wire.NewReader("record of a path", record)
	for r.Left() > 0 && r.Err() == nil {
		versions = append(versions, File{Path: path})
		f := &versions[len(versions)-1]
		flags, texts, signed, unsigned := f.fields()
		r.Fixed(f.ID[:])
		bits := r.UintUpTo(2*hasTagged - 1)
		f.Mode, f.Through = r.Uint32(), int(r.Uint())
		for bit, set := range flags {
			*set = bits&(1<<bit) != 0
		}
		for _, text := range texts {
			*text = string(r.Bytes(len(record)))
		}
		for _, n := range signed {
			*n = int64(r.Uint())
		}
		for _, n := range unsigned {
			*n = r.Uint()
		}
		if bits&hasTagged != 0 {
			fields := fileFields.Read(r)
			if f.setTagged(fields); fields.IsZero() || f.tagged() != fields {
				r.Failf("a tagged field that says nothing must be left out")
			}
		}
	}
	return slices.Clip(versions), r.Close()
}
