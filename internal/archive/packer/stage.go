package packer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Holders are asked for readStep bytes of an item at a time. A download may hold all of that in memory.
	readStep = 16 << 20
	// readingRoom bounds the sum of those steps, and readsAtOnce the number of items that are read.
	readingRoom = 384 << 20
	readsAtOnce = 128
)

// An Item is one that is to be stored in a stripe.
type Item struct {
	ID   mesh.ItemID
	Size uint64
	// Paths are files that may have its bytes. Searched means that those need no search for secret keys.
	Paths    []string
	Searched bool
	// originals opens the Paths.
	originals *place.Originals
	// lost means that its stripes are. They may still give it, since damage costs only the rows that it is in.
	lost bool
	// silent, unless nil, is shared by the items of a stripe that has too few holders left for any row. Once
	// one has failed there, the others do not wait for the same holders.
	silent *atomic.Bool
}

// A source gives a range of an item's bytes. Whoever uses one checks them.
type source struct {
	name string
	open opener
	// public means that the bytes need no search for secret keys.
	public bool
}

type opener func(ctx context.Context, offset, length uint64) io.ReadCloser

// opening makes an opener of a download. Closing its reader ends the download.
func opening(download func(ctx context.Context, to io.Writer, offset, length uint64) error) opener {
	return func(ctx context.Context, offset, length uint64) io.ReadCloser {
		r, w := io.Pipe()
		go func() { w.CloseWithError(download(ctx, w, offset, length)) }()
		return r
	}
}

// sources returns the ways to an item's bytes: its files, its holders, and the stripes that were uploaded and are not listed.
func (w *writer) sources(it Item) (all []source) {
	reader := w.sender.Reader()
	listed, _, _ := reader.Version.Item(it.ID) // reading from it meets the same error
	layouts, _ := stripe.Layouts(reader.Version, it.ID, it.Size)
	stored, patience := len(listed.Holders)+len(layouts) > 0, transfer.LastPatience
	if stored && !it.lost {
		patience = transfer.OriginalPatience
	}
	for _, path := range it.Paths {
		file := it.originals.At(path, catalog.Item{ID: it.ID, Size: it.Size}, patience)
		all = append(all, source{fmt.Sprintf("file %q", file.Path), file.OpenRange, it.Searched})
	}
	if stored && (it.silent == nil || !it.silent.Load()) {
		all = append(all, source{"its holders", opening(func(ctx context.Context, to io.Writer, offset, length uint64) error {
			var err error
			for end := offset + length; offset < end && err == nil; offset += readStep {
				err = reader.Read(it.ID, nil, func(from download.Item) ([]download.Share, error) {
					return download.Range(ctx, reader.Fetcher, from, offset, min(readStep, end-offset), to)
				})
			}
			if err != nil && it.silent != nil && errors.Is(err, shards.ErrTooFew) {
				it.silent.Store(true)
			}
			return err
		}), true})
	}
	for _, way := range w.unlisted.ways(it.ID, it.Size) {
		all = append(all, source{"an earlier upload", opening(func(ctx context.Context, to io.Writer, offset, length uint64) error {
			_, err := reader.UnlistedShards(w.sender.Secret()).Item(ctx, itemIn(reader.Version, it, way), offset, length, to)
			return err
		}), true})
	}
	return all
}

// copyChecked writes an item's bytes and its tree file. It fails unless they are the item's, and may be published.
func (s source) copyChecked(ctx context.Context, it Item, to io.Writer, tree io.WriterAt) error {
	data := s.open(ctx, 0, it.Size)
	defer data.Close()
	hash := intake.Hash
	if s.public {
		hash = content.Hash
	}
	id, err := hash(io.TeeReader(data, to), it.Size, tree)
	if err == nil && id != it.ID {
		return transfer.ErrChanged
	}
	return err
}

// fromAny calls use with each source of an item until one serves.
func (w *writer) fromAny(ctx context.Context, it Item, use func(source) error) error {
	weight := int64(min(max(it.Size, readingRoom/readsAtOnce), readStep))
	if err := w.reading.Acquire(ctx, weight); err != nil {
		return err
	}
	defer w.reading.Release(weight)
	var why error
	if it.lost {
		why = errors.New("too few shards of its stripe are left; import the file again if you have it, or else drop it")
	}
	for _, s := range w.sources(it) {
		err := use(s)
		if err == nil || errors.Is(err, errSpool) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		why = errors.Join(why, fmt.Errorf("%s: %w", s.name, err))
	}
	return fmt.Errorf("%w: %w", errUnreadable, cmp.Or(why, errors.New("no local file or holder is left to read it from")))
}

var (
	errUnreadable = errors.New("it cannot be read")
	errSpool      = errors.New("a temporary file in the archive's folder")
)

// A spool is a temporary file. Its errors are told apart from those of an item's source.
type spool struct{ file *os.File }

func (s spool) WriteAt(p []byte, at int64) (int, error) {
	n, err := s.file.WriteAt(p, at)
	return n, spoolError(err)
}

func (s spool) ReadAt(p []byte, at int64) (int, error) {
	n, err := s.file.ReadAt(p, at)
	return n, spoolError(err)
}

func spoolError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", errSpool, err)
}

func (s spool) from(at uint64) *io.OffsetWriter { return io.NewOffsetWriter(s, int64(at)) }

func (s spool) section(at, length uint64) *io.SectionReader {
	return io.NewSectionReader(s, int64(at), int64(length))
}

// stage copies the stored forms of a batch's items to a spool, so that a file which changes
// later changes no shard. It returns those that were right, and leaves the others out.
func (w *writer) stage(ctx context.Context, b Batch, to spool) (staged []Item, forms []io.Reader, err error) {
	items := b.Items
	var mu sync.Mutex
	failed := map[mesh.ItemID]bool{}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(readsAtOnce)
	starts := make([]uint64, len(items)+1)
	for i, it := range items {
		at := starts[i]
		starts[i+1] = at + stripe.StoredSize(it.Size)
		readers.Go(func() error {
			err := w.fromAny(ctx, it, func(s source) error {
				return s.copyChecked(ctx, it, io.MultiWriter(to.from(at), w.moved()), to.from(at+it.Size))
			})
			if !errors.Is(err, errUnreadable) {
				return err
			}
			w.fail(Batch{Items: []Item{it}, Repacks: b.Repacks}, err)
			mu.Lock()
			defer mu.Unlock()
			failed[it.ID] = true
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, nil, err
	}
	for i, it := range items {
		if !failed[it.ID] {
			staged, forms = append(staged, it), append(forms, to.section(starts[i], starts[i+1]-starts[i]))
		}
	}
	return staged, forms, nil
}
