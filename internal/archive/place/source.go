package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A source finds an item's bytes when they are first needed, and checks them,
// so that a provider is never blamed for refusing wrong ones.
type source struct {
	copier *copier
	task   task
	// The bytes are in an imported file, or were fetched from holders, or err says why not.
	original *transfer.Original
	fetched  *os.File
	err      error

	// copiedTo are the providers that the task has given a copy, and uploadedTo those of them that got it from the archive.
	copiedTo, uploadedTo []mesh.ProviderID
	// The fetches of these targets have stalled, or go on slowly. patient means that no other target is left to try.
	stalled, slow []mesh.ProviderID
	patient       bool
	// elsewhere, unless nil, reports whether another provider could take the copy that is under way.
	elsewhere func() bool

	filesTried   int
	holdersTried bool
	why          []error // of each attempt
}

// find makes the bytes ready. Imported files come first, unless some disk hangs.
func (s *source) find(ctx context.Context) error {
	if err := s.task.place.take(ctx); err != nil {
		return err
	}
	for !s.ready() && s.err == nil {
		switch paths := s.copier.originals.Paths[s.task.item.ID][s.filesTried:]; {
		case !s.holdersTried && (len(paths) == 0 || transfer.HungReads.Load() > 0 && len(s.task.item.Holders) > 0):
			s.holdersTried = true
			if err := s.download(ctx); err != nil {
				s.why = append(s.why, err)
			}
		case len(paths) > 0:
			patience := transfer.OriginalPatience
			if s.holdersTried || len(s.task.item.Holders) == 0 {
				patience = transfer.LastPatience
			}
			s.tryNextFile(ctx, patience)
		default:
			s.err = fmt.Errorf("it cannot be read: %w%s", errors.Join(s.why...), s.remedy())
		}
	}
	return s.err
}

// remedy says what to do about an unreadable item that has no imported file, such as a pack of names whose head was given up.
func (s *source) remedy() string {
	if id := s.task.item.ID; len(s.copier.originals.Paths[id]) == 0 {
		return fmt.Sprintf("; if its copies are gone for good and you have no other, give it up with 'auditmesh archive drop %s'", id)
	}
	return ""
}

// findOriginal is find without the holders. It reports whether an imported file has the bytes.
func (s *source) findOriginal(ctx context.Context) bool {
	for s.original == nil && s.filesTried < len(s.copier.originals.Paths[s.task.item.ID]) && transfer.HungReads.Load() == 0 {
		s.tryNextFile(ctx, transfer.OriginalPatience)
	}
	return s.original != nil
}

func (s *source) tryNextFile(ctx context.Context, patience time.Duration) {
	originals, item := s.copier.originals, s.task.item
	original := originals.At(originals.Paths[item.ID][s.filesTried], item, patience)
	s.original = &original
	s.filesTried++
	s.spoiled(ctx)
}

func (s *source) ready() bool { return s.original != nil || s.fetched != nil }

// spoiled reports whether the imported file in use does not have the item's bytes, or
// no longer. If so, find moves on from it.
func (s *source) spoiled(ctx context.Context) bool {
	if s.original == nil {
		return false
	}
	err := s.original.Check(ctx)
	if err != nil {
		s.why, s.original = append(s.why, fmt.Errorf("file %q: %w", s.original.Path, err)), nil
	}
	return err != nil
}

// open returns the bytes that find has made ready.
func (s *source) open(ctx context.Context) io.ReadCloser {
	if s.original != nil {
		return s.original.Open(ctx)
	}
	return io.NopCloser(io.NewSectionReader(s.fetched, 0, int64(s.task.item.Size)))
}

func (s *source) download(ctx context.Context) error {
	file, err := durable.Nameless(s.copier.archive.Dir)
	if err != nil {
		return err
	}
	err = s.copier.reader.Read(s.task.item.ID, s.task.doubtful(), func(it download.Item) ([]download.Share, error) {
		shares, err := download.Range(ctx, s.copier.reader.Fetcher, it, 0, it.Size, file)
		for _, share := range shares {
			if holder, found := s.copier.holderNamed(s.task.item, it.Holders[share.Holder].Name); found {
				s.copier.verifier.noteIfDamaged(ctx, s.task.item, holder, share.FailedAt, share.Err)
			}
		}
		return shares, err
	})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.fetched = file
	return nil
}

func (s *source) close() {
	if s.fetched != nil {
		s.fetched.Close()
		s.fetched = nil
	}
}
