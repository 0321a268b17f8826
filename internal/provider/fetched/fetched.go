// Package fetched gets a daemon the inputs of jobs that its store lacks, and keeps the recent ones.
package fetched

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// cacheBytes bounds the inputs that are kept, unless the mesh allows one of over half as much.
	cacheBytes = 4 << 30
	// keptFor is how long an input stays after its last job.
	keptFor = 24 * time.Hour
	// busyPause is how often a job looks whether another has finished fetching its input.
	busyPause = 50 * time.Millisecond
)

// ErrNoSource means that an input is not listed, or that only its holders may run the job.
var ErrNoSource = errors.New("the input cannot be fetched")

// Config sets up Inputs.
type Config struct {
	Dir     string
	MinFree uint64 // that the inputs leave on its disk
	// Largest returns the size of the largest input that the mesh allows.
	Largest func() uint64
	// Locate returns an item with its stripes, by a verified verdict, or nil if that does not list it.
	Locate func(context.Context, mesh.ItemID) (*proof.ItemVerdict, error)
	Reader download.Reader
}

// Inputs is safe for concurrent use.
type Inputs struct {
	config  Config
	cache   *cache.Cache
	stripes *shards.Reader
}

// Open returns the inputs in a folder, which is made when it is first needed.
func Open(config Config) *Inputs {
	kept := cache.Open(config.Dir, func() uint64 { return max(cacheBytes, 2*config.Largest()) })
	kept.MinFree = config.MinFree
	return &Inputs{config, kept, shards.NewBackgroundReader(config.Reader)}
}

// Get returns an input, which it fetches unless it has it. Read it with Copy, and call
// release afterwards. Its errors, apart from ErrNoSource, are for the job's client. Without fromCopies, it fetches only an input that lies in a stripe.
func (in *Inputs) Get(ctx context.Context, id mesh.ItemID, size uint64, fromCopies bool) (item content.Item, release func(), err error) {
	if item, release, err = in.cache.Item(id, size); err == nil {
		return item, release, nil
	}
	located, err := in.config.Locate(ctx, id)
	switch {
	case err != nil:
		return item, nil, fault.Refuse(http.StatusServiceUnavailable, "this provider cannot learn where the job's input is: %w", err)
	case located == nil || len(located.Layouts) == 0 && (!fromCopies || len(located.Holders) == 0):
		return item, nil, ErrNoSource
	case located.Size != size:
		return item, nil, fault.Refuse(http.StatusConflict, "the input has %d bytes, not %d", located.Size, size)
	}
	if err := in.fetch(ctx, located); err != nil {
		return item, nil, err
	}
	if item, release, err = in.cache.Item(id, size); err != nil {
		return item, nil, fault.Unavailable("opening the job's input: %v", err)
	}
	return item, release, nil
}

// fetch completes an input, and goes on from whatever an earlier job got.
func (in *Inputs) fetch(ctx context.Context, item *proof.ItemVerdict) error {
	for {
		err := in.cache.Fill(item.ID, item.Size, func(w io.Writer, offset uint64) error {
			_, err := download.Range(ctx, in.config.Reader, in.stripes.Download(item), offset, item.Size-offset, w)
			return err
		})
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, cache.ErrBusy):
			wait.For(ctx, busyPause)
		case errors.Is(err, download.ErrUnreadable):
			return fault.Refuse(http.StatusFailedDependency, "this provider cannot fetch the job's input: %s", err.Error())
		case errors.Is(err, cache.ErrFull):
			return fault.Refuse(http.StatusInsufficientStorage, "this provider has no room for the job's input")
		default:
			return fault.Unavailable("keeping the job's input: %v", err)
		}
	}
}

// Discard deletes an input that could not be read, so that its next job fetches it again. It returns an error for the job's client.
func (in *Inputs) Discard(id mesh.ItemID, cause error) error {
	in.cache.Remove(id)
	return fault.Unavailable("reading the fetched input %v: %v", id, cause)
}

// RemoveWhere deletes the inputs that pass a test.
func (in *Inputs) RemoveWhere(test func(mesh.ItemID) bool) { in.cache.RemoveWhere(test) }

// Expire deletes the inputs that no job has used of late.
func (in *Inputs) Expire(now time.Time) { in.cache.Expire(now.Add(-keptFor)) }
