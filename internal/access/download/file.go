package download

import (
	"context"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// Resume makes file hold the item, fetching only what an earlier call left to
// do. What it finds there is hashed with the rest, and fetched again if it was
// wrong. Every byte fetched is also written to progress. Blocks of zeros become holes.
func Resume(ctx context.Context, r Reader, it Item, file *os.File, progress io.Writer) ([]Share, error) {
	fetchFrom := func(offset uint64) ([]Share, error) {
		return Range(ctx, r, it, offset, it.Size-offset, io.MultiWriter(Sparse(file, offset), progress))
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	found := min(uint64(info.Size()), it.Size)
	if uint64(info.Size()) > it.Size {
		if err := file.Truncate(int64(it.Size)); err != nil {
			return nil, err
		}
	}
	shares, err := fetchFrom(found)
	if err != nil || found == 0 {
		return shares, err
	}
	if id, err := content.Hash(io.NewSectionReader(file, 0, int64(it.Size)), it.Size, nil); err != nil || id == it.ID {
		return shares, err
	}
	if err := file.Truncate(0); err != nil {
		return shares, err
	}
	again, err := fetchFrom(0)
	return merge(shares, again), err
}
