package archive

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A source finds an item's bytes when they are first needed, and checks them,
// so that a provider is never blamed for refusing wrong ones.
type source struct {
	copier *copier
	task   task
	file   *os.File
	err    error
}

func (s *source) open(ctx context.Context) (*os.File, error) {
	if s.file == nil && s.err == nil {
		s.err = s.find(ctx)
	}
	return s.file, s.err
}

func (s *source) find(ctx context.Context) (err error) {
	it := s.task.item
	var why []error
	for _, path := range s.copier.files[it.ID] {
		id, err := hashFile(ctx, path, it.Size)
		if err == nil && id != it.ID {
			err = errors.New("it has changed since it was imported; import it again, or drop it")
		}
		if err == nil {
			s.file, err = os.Open(path)
			return err
		}
		why = append(why, fmt.Errorf("file %q: %w", path, err))
	}
	if s.file, err = durable.Nameless(s.copier.archive.dir); err != nil {
		return err
	}
	if failures := s.download(ctx); failures != nil {
		return fmt.Errorf("it cannot be read: %w", errors.Join(append(why, failures)...))
	}
	return nil
}

func (s *source) download(ctx context.Context) error {
	return s.copier.reader.read(s.task.item.ID, s.task.doubtful, func(it download.Item) ([]download.Share, error) {
		return download.Range(ctx, s.copier.Fetcher, it, 0, it.Size, s.file)
	})
}

func (s *source) close() {
	if s.file != nil {
		s.file.Close()
	}
}
