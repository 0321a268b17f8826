package synth

import (
	"errors"
	"io"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

const (
	hashSize = 32
	// pageHeight is how many levels of the hash tree lie between two of a tree file.
	pageHeight = 6
)

// dataFile is an item's bytes.
type dataFile item

func (f *dataFile) ReadAt(p []byte, offset int64) (n int, err error) {
	filler, tailAt := f.content.filler().bytes, f.chunks*guts.ChunkSize
	for at := int(offset); n < len(p); at = int(offset) + n {
		switch {
		case at < tailAt:
			n += copy(p[n:min(len(p), n+tailAt-at)], filler[at%len(filler):])
		case at < tailAt+tailSize-f.unused:
			n += copy(p[n:], f.tail[at-tailAt:tailSize-f.unused])
		default:
			return n, io.EOF
		}
	}
	return n, nil
}

// treeFile is the hashes in an item's tree file. One read must stay within one level.
type treeFile item

var errTreeRead = errors.New("a synthetic tree file gives only whole hashes of one level")

func (f *treeFile) ReadAt(p []byte, offset int64) (int, error) {
	it := (*item)(f)
	subtree := it.content.filler().subtree
	// The lowest level comes last. Each ends with the hash over the tail.
	end := int(content.TreeSize(it.size()))
	for height := groupHeight; it.chunks>>height > 0; height += pageHeight {
		whole := it.chunks >> height
		start := end - (whole+1)*hashSize
		if at := int(offset) - start; at >= 0 && at%hashSize == 0 && len(p)%hashSize == 0 && int(offset)+len(p) <= end {
			for b, i := p[:0], at/hashSize; len(b) < len(p); i++ {
				if i < whole {
					b = appendHash(b, subtree[height][i])
				} else {
					b = appendHash(b, guts.ChainingValue(it.edge(height)))
				}
			}
			return len(p), nil
		}
		end = start
	}
	return 0, errTreeRead
}
