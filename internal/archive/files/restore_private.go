package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An ItemReader writes a range of an item, verified, to w.
type ItemReader func(ctx context.Context, id mesh.ItemID, offset, length uint64, w io.Writer) error

// ErrItemGone is what a member's ItemReader returns for an item that is proved to have been dropped. Its file is left out.
var ErrItemGone = errors.New("its item has been dropped")

// A Meter hears how much work there is, and how much is done, as those of an Archive do.
type Meter struct{ Expect, Progress func(items, bytes uint64) }

// RestorePrivate is Restore for a member, who has a private folder's names and no folder of the archive.
func RestorePrivate(ctx context.Context, v names.View, read ItemReader, folder, target string, how Restoring, meter Meter) (*Restored, error) {
	how.Began = cmp.Or(how.Began, time.Now())
	r := newRestorer(target, how, meter)
	r.readItem = read
	err := r.restore(ctx, v, folder)
	return &r.report, cmp.Or(err, ctx.Err())
}

// readListed is the ItemReader that goes by the archive's own catalog.
func (r *Restorer) readListed(ctx context.Context, id mesh.ItemID, offset, length uint64, w io.Writer) error {
	return r.reader.Read(id, nil, func(it download.Item) ([]download.Share, error) {
		return download.Range(ctx, r.reader.Fetcher, it, offset, length, w)
	})
}

// decrypt completes a part with the plain bytes of a private file. If what the part had proves wrong, it starts over.
func (r *Restorer) decrypt(ctx context.Context, f names.File, part *os.File, progress io.Writer) error {
	file, err := encrypted.Open(f.Encrypted, f.Size, func(ctx context.Context, offset, length uint64, w io.Writer) error {
		return r.readItem(ctx, f.Encrypted.Item, offset, length, w)
	})
	if err != nil {
		return err
	}
	had, err := part.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	for _, from := range []uint64{min(uint64(had), f.Size), 0} {
		if err := part.Truncate(int64(from)); err != nil {
			return err
		}
		if err := file.WriteRange(ctx, from, f.Size, io.MultiWriter(download.Sparse(part, from), progress)); err != nil || from == 0 {
			return err
		}
		if id, err := content.Hash(io.NewSectionReader(part, 0, int64(f.Size)), f.Size, nil); err != nil || id == f.ID {
			return err
		}
	}
	return fmt.Errorf("item %s does not give the file", f.Encrypted.Item)
}
