package provider

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/fetched"
)

// This file joins package fetched to the daemon.

const (
	// fetchedFolder, in Config.Notes, has the inputs that were fetched from other providers.
	fetchedFolder = "fetched-inputs"
	// shardHoldersKeptFor is how long a connection to the holder of a shard is kept for the next request.
	shardHoldersKeptFor = 2 * time.Second
)

// openFetched runs even if the daemon takes no jobs now, so that earlier inputs expire.
func (s *Server) openFetched() {
	config := &s.config
	if config.Locate == nil || config.Fetch == nil || config.Authority == nil || config.Notes == "" {
		return
	}
	largest := func() uint64 {
		if charters := config.Authority.charter.Load(); charters != nil {
			return charters.Next.Params.JobInputBytes
		}
		return 0
	}
	s.fetched = fetched.Open(fetched.Config{
		Dir: filepath.Join(config.Notes, fetchedFolder), MinFree: config.MinFree, Largest: largest, Locate: config.Locate,
		Reader: s.NewFetcher().Keeping(fetch.NewPool(shards.KeptConnections, shardHoldersKeptFor)),
	})
}

func (s *Server) expireFetched() {
	if s.fetched != nil {
		s.fetched.Expire(time.Now())
	}
}

// mayFetch reports whether the store lacks an input, and the daemon can fetch it.
func (s *Server) mayFetch(ctx context.Context, id mesh.ItemID) bool {
	if s.fetched == nil {
		return false
	}
	_, release, err := s.config.Store.Open(ctx, id, content.Range{})
	if err == nil {
		release()
	}
	return fault.IsMissing(err)
}

// openAnyInput opens a job's input, from the store or else from its holders or its stripes.
func (s *Server) openAnyInput(ctx context.Context, asked job.Job) (io.ReaderAt, func(), error) {
	if s.mayFetch(ctx, asked.Input) {
		item, release, err := s.fetched.Get(ctx, asked.Input, asked.InputSize, asked.Tagged)
		if !errors.Is(err, fetched.ErrNoSource) {
			return fetchedReader{s.fetched, asked.Input, item}, release, err
		}
	}
	stored, err := s.openJobInput(ctx, asked)
	return stored, stored.close, err
}

// fetchedReader gives only verified bytes, as jobReader does.
type fetchedReader struct {
	inputs *fetched.Inputs
	id     mesh.ItemID
	item   content.Item
}

// ReadAt reads a range that lies within the item.
func (r fetchedReader) ReadAt(p []byte, offset int64) (int, error) {
	filled := bytes.NewBuffer(p[:0])
	err := r.item.Copy(filled, r.id, content.Range{Offset: uint64(offset), Length: uint64(len(p))})
	if err != nil && !errors.Is(err, os.ErrClosed) { // a read may outlast its job
		err = r.inputs.Discard(r.id, err)
	}
	return filled.Len(), err
}
