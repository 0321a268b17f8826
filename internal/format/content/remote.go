package content

import (
	"fmt"
	"io"
)

// Opener starts reading length bytes of a remote file. The reader that it
// returns is not used after the next call to any Opener.
type Opener func(offset, length uint64) (io.Reader, error)

// Remote returns an Item that is good for one WriteSlice or Copy of r, for
// files where each seek costs a round trip. It fetches at most one run of each
// level of the tree, 32 bytes for every group of r, then opens the data once.
func Remote(size uint64, r Range, tree, data Opener) (Item, error) {
	groups, l := r.leaves(size, GroupSize), layoutOf(size)
	var held sparseFile
	for _, part := range l.proving(groups) {
		body, err := tree(part.start, part.len())
		if err != nil {
			return Item{}, fmt.Errorf("tree file: %w", err)
		}
		run := run{part.start, make([]byte, part.len())}
		if _, err := io.ReadFull(body, run.bytes); err != nil {
			return Item{}, fmt.Errorf("tree file: %w", unexpected(err))
		}
		held = append(held, run)
	}
	body, err := data(groups.start, groups.len())
	if err != nil {
		return Item{}, err
	}
	return Item{Size: size, Tree: held, Data: &forwardFile{body, int64(groups.start)}}, nil
}

// CheckingHeader returns an Opener of a tree file for Remote, which also checks that the file is for an item
// of that size. That takes no further request, since the header lies before the level that every read needs.
func CheckingHeader(tree Opener, size uint64) Opener {
	return func(offset, length uint64) (io.Reader, error) {
		if offset != treeHeaderSize {
			return tree(offset, length)
		}
		body, err := tree(0, offset+length)
		if err != nil {
			return nil, err
		}
		header := make([]byte, treeHeaderSize)
		if _, err := io.ReadFull(body, header); err != nil {
			return nil, unexpected(err)
		}
		return body, checkHeader(header, size)
	}
}

type run struct {
	offset uint64
	bytes  []byte
}

// sparseFile is the parts of a file that were fetched.
type sparseFile []run

func (f sparseFile) ReadAt(p []byte, offset int64) (int, error) {
	for _, r := range f {
		if at := uint64(offset); at >= r.offset && at+uint64(len(p)) <= r.offset+uint64(len(r.bytes)) {
			return copy(p, r.bytes[at-r.offset:]), nil
		}
	}
	return 0, fmt.Errorf("byte %d was not fetched", offset)
}

// forwardFile is a stream that allows reads only where the last one ended.
type forwardFile struct {
	r    io.Reader
	next int64
}

func (f *forwardFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset != f.next {
		return 0, fmt.Errorf("read at byte %d of a stream that is at %d", offset, f.next)
	}
	n, err := io.ReadFull(f.r, p)
	f.next += int64(n)
	return n, unexpected(err)
}
