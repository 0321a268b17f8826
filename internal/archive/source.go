package archive

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
			err = errors.New("it has changed since it was imported")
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

// download asks the holders in turn, each from where the last one stopped, until
// all have failed at one place. So copies with different damage make a whole one.
func (s *source) download(ctx context.Context) error {
	it, holders := s.task.item, s.task.sources
	if len(holders) == 0 && it.Size > 0 {
		return errors.New("no holder is left")
	}
	var failures []error // at have
	for turn, have := 0, uint64(0); have < it.Size; turn++ {
		p := s.copier.known[holders[turn%len(holders)]]
		from := fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock}
		n, err := s.copier.Fetcher.Read(ctx, s.file, from, it.ID, it.Size, have, it.Size-have)
		if n > 0 {
			have, failures = have+n, nil
		}
		if err == nil {
			break
		}
		if failures = append(failures, fmt.Errorf("holder %q: %w", p.Name, err)); len(failures) == len(holders) {
			return errors.Join(failures...)
		}
	}
	return nil
}

func (s *source) close() {
	if s.file != nil {
		s.file.Close()
	}
}
