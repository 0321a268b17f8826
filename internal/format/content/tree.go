package content

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A tree file is a header and then every sixth level of the item's hash tree,
// top level first. Level 0 has one hash per group, and each level above has
// one per page of 64 hashes below it. So any range is proved by one contiguous
// run of each level: three reads for an item of 4 GiB, where a Bao outboard
// needs a dozen. Items of one group have no tree file.
const (
	treeMagic      = "\x01amtree\n" // starts with the version
	treeHeaderSize = uint64(len(treeMagic)) + 8
	pageHeight     = 6
	pageWidth      = 1 << pageHeight
	pageSize       = pageWidth * cvSize
	maxLevels      = 6 // enough for MaxSize
)

// layout says where each level of a tree file lies.
type layout struct {
	depth  int
	levels [maxLevels]span
}

func layoutOf(size uint64) (l layout) {
	for n := ceilDiv(size, GroupSize); n > 1; n = ceilDiv(n, pageWidth) {
		l.levels[l.depth].end = n * cvSize
		l.depth++
	}
	at := treeHeaderSize
	for i := l.depth - 1; i >= 0; i-- {
		l.levels[i] = span{at, at + l.levels[i].end}
		at = l.levels[i].end
	}
	return l
}

// pages returns the bytes of the file that hold pages first to last of a level.
func (l *layout) pages(level int, first, last uint64) span {
	all := l.levels[level]
	return span{all.start + first*pageSize, min(all.start+(last+1)*pageSize, all.end)}
}

// proving returns the parts of the file that prove data, in file order, with
// neighbours joined.
func (l *layout) proving(data span) []span {
	var parts []span
	for level := l.depth - 1; level >= 0; level-- {
		perPage := uint64(GroupSize) << (pageHeight * (level + 1))
		part := l.pages(level, data.start/perPage, (data.end-1)/perPage)
		if n := len(parts); n > 0 && part.start-parts[n-1].end <= pageSize {
			parts[n-1].end = part.end
		} else {
			parts = append(parts, part)
		}
	}
	return parts
}

// TreeSize returns the length of the tree file of an item of at most MaxSize
// bytes, or zero if the item is too small to need one.
func TreeSize(size uint64) uint64 { return layoutOf(size).levels[0].end }

func treeHeader(size uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte(treeMagic), size)
}

// CheckTree reports whether tree starts like the tree file of an item of the
// given size. It does not check the hashes; reading with Item.Copy does.
func CheckTree(tree io.ReaderAt, size uint64) error {
	header := make([]byte, treeHeaderSize)
	if err := readAt(tree, header, 0); err != nil {
		return fmt.Errorf("tree file: %w", err)
	}
	return checkHeader(header, size)
}

// ReadItemSize reads the header of a tree file, and returns the size of the item that it states.
func ReadItemSize(tree io.Reader) (uint64, error) {
	header := make([]byte, treeHeaderSize)
	if _, err := io.ReadFull(tree, header); err != nil {
		return 0, unexpected(err)
	}
	return statedSize(header)
}

func statedSize(header []byte) (uint64, error) {
	size := binary.LittleEndian.Uint64(header[len(treeMagic):])
	if !bytes.HasPrefix(header, []byte(treeMagic)) || size > MaxSize {
		return 0, fmt.Errorf("%w: the tree file's header is damaged, or not of version %d", ErrMismatch, treeMagic[0])
	}
	return size, nil
}

func checkHeader(header []byte, size uint64) error {
	was, err := statedSize(header)
	if err == nil && was != size {
		return fmt.Errorf("%w: hashed at %d bytes, now %d", ErrMismatch, was, size)
	}
	return err
}

// VerifyTree reads a whole tree file, and returns ErrMismatch unless it is the
// one of the given item. It needs none of the item's bytes, and memory for a
// 64th of the file.
func VerifyTree(tree io.Reader, id mesh.ItemID, size uint64) error {
	in, l := bufio.NewReader(tree), layoutOf(size)
	stored := make([]byte, treeHeaderSize, pageSize)
	if _, err := io.ReadFull(in, stored); err != nil {
		return unexpected(err)
	} else if !bytes.Equal(stored, treeHeader(size)) {
		return fmt.Errorf("%w: the tree file's header is wrong", ErrMismatch)
	}
	roots, flags := []cv{readCV(id[:])}, uint32(guts.FlagRoot) // of this level's pages
	for level := l.depth - 1; level >= 0; level, flags = level-1, 0 {
		var hashes []cv
		for index, root := range roots {
			stored = stored[:l.pages(level, uint64(index), uint64(index)).len()]
			if _, err := io.ReadFull(in, stored); err != nil {
				return unexpected(err)
			}
			if level == 0 {
				hashes = hashes[:0] // nothing lies below them
			}
			first := len(hashes)
			for hash := range slices.Chunk(stored, cvSize) {
				hashes = append(hashes, readCV(hash))
			}
			if merge(hashes[first:], flags) != root {
				return fmt.Errorf("%w: page %d of level %d of the tree file is wrong", ErrMismatch, index, level)
			}
		}
		roots = hashes
	}
	if _, err := in.ReadByte(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, fmt.Errorf("%w: the tree file is too long", ErrMismatch))
	}
	return nil
}

// page is up to 64 stored hashes with the five levels above them.
type page struct {
	at     span // in the file; empty until loaded
	filled bool // whether the levels above have been computed
	nodes  pageNodes
}

type pageNodes [2 * pageWidth]cv

// row returns the page's hashes at a height above the stored ones.
func (p *pageNodes) row(height int) []cv { return p[pageWidth>>height:] }

// fill computes the levels above the stored hashes, up to the page's two halves.
func (p *page) fill() {
	n := int(p.at.len() / cvSize)
	for height := 1; height < pageHeight; height, n = height+1, (n+1)/2 {
		hashRow(p.nodes.row(height), p.nodes.row(height - 1)[:n])
	}
	p.filled = true
}

// hashRow stores the parents of a row's hashes in above. A hash with no partner
// moves up unchanged, which is BLAKE3's shape.
func hashRow(above, row []cv) {
	for i := range len(row) / 2 {
		above[i] = hashParent(row[2*i], row[2*i+1], 0)
	}
	if len(row)%2 == 1 {
		above[len(row)/2] = row[len(row)-1]
	}
}

// treeReader finds nodes in a tree file. Walks go left to right, so keeping
// one page a level reads each page once.
type treeReader struct {
	file   io.ReaderAt
	top    *Top // may be nil
	layout layout
	pages  [maxLevels]*page
	buf    [pageSize]byte
}

func (t *treeReader) reset(it Item) {
	t.file, t.top, t.layout = it.Tree, it.Top, layoutOf(it.Size)
	for level := range t.layout.depth {
		if t.pages[level] == nil {
			t.pages[level] = new(page)
		}
		t.pages[level].at = span{}
	}
}

// find loads the page that a node's hash comes from, given the node's start and
// the width of its place, which is at least a group. It returns the node's
// height above the stored hashes, and its index in that row.
func (t *treeReader) find(start, width uint64) (p *page, height int, index uint64, err error) {
	height = bits.TrailingZeros64(width / GroupSize)
	level, height := height/pageHeight, height%pageHeight
	index, perPage := start/width, uint64(pageWidth>>height)

	p = t.pages[level]
	if at := t.layout.pages(level, index/perPage, index/perPage); p.at != at {
		stored := t.buf[:at.len()]
		if err := readAt(t.file, stored, at.start); err != nil {
			return nil, 0, 0, fmt.Errorf("tree file: %w", err)
		}
		p.at, p.filled = at, false
		for i := range len(stored) / cvSize {
			p.nodes.row(0)[i] = readCV(stored[i*cvSize:])
		}
	}
	return p, height, index % perPage, nil
}

// children returns the hashes under a node that is larger than a group.
func (t *treeReader) children(node span) (left, right cv, err error) {
	half, rest := node.split()
	if t.top != nil && half.len() >= blockSize {
		return t.top.subtree(half, half.len()), t.top.subtree(rest, half.len()), nil
	}
	p, height, index, err := t.find(node.start, half.len())
	if err != nil {
		return left, right, err
	}
	if !p.filled {
		p.fill()
	}
	pair := p.nodes.row(height)[index:]
	return pair[0], pair[1], nil
}

// subtree is stored.subtree for a place of at least a group.
func (t *treeReader) subtree(node span, width uint64) (cv, error) {
	if t.top != nil && width >= blockSize {
		return t.top.subtree(node, width), nil
	}
	p, height, index, err := t.find(node.start, width)
	if err != nil {
		return cv{}, err
	}
	return merge(p.nodes.row(0)[index<<height:][:ceilDiv(node.len(), width>>height)], 0), nil
}

// readAt fills p, and calls a file that ends too soon damaged.
func readAt(r io.ReaderAt, p []byte, offset uint64) error {
	if len(p) == 0 {
		return nil
	}
	n, err := r.ReadAt(p, int64(offset))
	switch {
	case n == len(p):
		return nil
	case err == io.EOF:
		return fmt.Errorf("%w: ends before byte %d", ErrMismatch, offset+uint64(len(p)))
	}
	return err
}
