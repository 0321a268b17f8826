package packer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// A stripe's table of contents comes first, so one item that cannot be read spoils it. A few large files are encoded as they are read,
// in the hope that none has changed. All other batches, and those where that has failed, are first copied to a spool, many items at once.

// So many files, and one more for each bytesPerFile of the stripe, can be opened in turn without much delay, even over a network.
const (
	fewFiles     = 16
	bytesPerFile = 4 << 20
)

// shardFiles has a temporary file for each shard of a stripe. Writes to one file would wait for each other.
type shardFiles []spool

func (w *writer) newShardFiles(code stripe.Code) (files shardFiles, _ error) {
	for range code.N {
		file, err := w.newSpool()
		if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}

// close frees the files side by side, since that takes a tenth as long as writing them.
func (f shardFiles) close() {
	var closers sync.WaitGroup
	for _, s := range f {
		closers.Go(func() { s.file.Close() })
	}
	closers.Wait()
}

// encode writes a stripe's shards, over whatever an earlier call has left. feed gives the stored forms, and fails unless they are right.
func (f shardFiles) encode(contents *stripe.Contents, feed func(io.Writer) error) (*note, error) {
	var writers []io.Writer
	for _, file := range f {
		writers = append(writers, file.from(0))
	}
	encoder, err := stripe.NewEncoder(contents, writers)
	if err != nil {
		return nil, err
	}
	errFeed := feed(encoder)
	s, err := encoder.Close()
	if err := cmp.Or(errFeed, err); err != nil {
		return nil, err
	}
	return &note{Stripe: s, Entries: contents.Entries()}, nil
}

func (b Batch) isOfFewFiles() bool {
	return uint64(len(b.Items)) <= fewFiles+b.length()/bytesPerFile && !slices.ContainsFunc(b.Items, func(it Item) bool { return len(it.Paths) == 0 })
}

func (w *writer) contentsOf(code stripe.Code, items []Item) (*stripe.Contents, error) {
	contents := stripe.NewContents(code, 0)
	for _, it := range items {
		if !contents.Add(it.ID, it.Size) {
			return nil, errors.New("its batch does not fit a stripe")
		}
	}
	return contents, w.setApart(contents)
}

// encodeFiles encodes a batch from each item's first file. It fails if any of those is not right.
func (w *writer) encodeFiles(ctx context.Context, b Batch, to shardFiles) (*note, error) {
	contents, err := w.contentsOf(b.Code, b.Items)
	if err != nil {
		return nil, err
	}
	tree, err := w.newSpool()
	if err != nil {
		return nil, err
	}
	defer tree.file.Close()
	return to.encode(contents, func(stored io.Writer) error {
		for _, it := range b.Items {
			if err := w.sources(it)[0].copyChecked(ctx, it, io.MultiWriter(stored, w.moved()), tree); err != nil {
				return err
			}
			if _, err := io.Copy(stored, tree.section(0, content.TreeSize(it.Size))); err != nil {
				return err
			}
		}
		return nil
	})
}

// encodeStaged encodes those of a batch's items that it can read from anywhere, and returns them. If there are none, it returns no note.
func (w *writer) encodeStaged(ctx context.Context, b Batch, to shardFiles) ([]Item, *note, error) {
	staged, err := w.newSpool()
	if err != nil {
		return nil, nil, err
	}
	defer staged.file.Close()
	items, forms, err := w.stage(ctx, b, staged)
	if err != nil || len(items) == 0 {
		return nil, nil, err
	}
	contents, err := w.contentsOf(b.Code, items)
	if err != nil {
		return nil, nil, err
	}
	n, err := to.encode(contents, func(stored io.Writer) error {
		_, err := bufio.NewReaderSize(until{ctx, io.MultiReader(forms...)}, 4*stripe.CellSize).WriteTo(struct{ io.Writer }{stored})
		return err
	})
	return items, n, err
}

// until is a reader that fails once a context has ended.
type until struct {
	ctx  context.Context
	from io.Reader
}

func (u until) Read(p []byte) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	return u.from.Read(p)
}
