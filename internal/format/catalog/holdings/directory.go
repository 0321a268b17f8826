package holdings

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
)

const (
	pageRows = 64
	rowSize  = treeSize + 8
)

// A Row is what the index keeps for one provider.
type Row struct {
	Tree
	// LastRelease is the newest change that took a placement away, or zero.
	LastRelease uint64
}

// A Directory holds every provider's Row, in pages so that an edit rewrites
// few of them. The zero Directory is empty.
type Directory struct {
	refs  []pack.Ref
	pages [][]byte // one is nil if it has no rows yet
}

// LoadDirectory reads and checks the directory that Write stored at ref.
// It shares the pages that are the same in a similar directory, which may be empty.
func LoadDirectory(src pack.Source, ref pack.Ref, similar Directory) (Directory, error) {
	top, err := src.Node(ref)
	if err != nil {
		return Directory{}, err
	}
	count := len(top) / pack.RefSize
	d := Directory{make([]pack.Ref, count), make([][]byte, count)}
	for i := range count {
		if d.refs[i] = pack.ReadRef(top[i*pack.RefSize:]); d.refs[i] == 0 {
			continue
		}
		page, err := src.Node(d.refs[i])
		if err != nil {
			return Directory{}, err
		}
		if len(page) != pageRows*rowSize {
			return Directory{}, pack.Damaged(d.refs[i], "not a directory page")
		}
		if i < len(similar.pages) && bytes.Equal(page, similar.pages[i]) {
			d.pages[i] = similar.pages[i]
		} else {
			d.pages[i] = page
		}
	}
	return d, nil
}

// Row returns a provider's row, which is zero if it never held anything.
func (d Directory) Row(provider uint32) Row {
	page := int(provider / pageRows)
	if page >= len(d.pages) || d.pages[page] == nil {
		return Row{}
	}
	b := d.pages[page][provider%pageRows*rowSize:]
	return Row{readTree(b), binary.BigEndian.Uint64(b[treeSize:])}
}

// Write stores d with some rows replaced, and returns where.
func (d Directory) Write(out *pack.Writer, rows map[uint32]Row) pack.Ref {
	refs := slices.Clone(d.refs)
	written := -1
	for _, provider := range slices.Sorted(maps.Keys(rows)) {
		page := int(provider / pageRows)
		if page == written {
			continue
		}
		refs = append(refs, make([]pack.Ref, max(0, page+1-len(refs)))...)
		refs[page], written = out.Add(d.page(page, rows)), page
	}
	var top []byte
	for _, ref := range refs {
		top = pack.AppendRef(top, ref)
	}
	return out.Add(top)
}

func (d Directory) page(page int, replaced map[uint32]Row) []byte {
	b := make([]byte, 0, pageRows*rowSize)
	for i := range pageRows {
		provider := uint32(page*pageRows + i)
		row, ok := replaced[provider]
		if !ok {
			row = d.Row(provider)
		}
		b = binary.BigEndian.AppendUint64(appendTree(b, row.Tree), row.LastRelease)
	}
	return b
}
