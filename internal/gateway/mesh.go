package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// lookupTimeout bounds finding an item, a path or a page of names.
	lookupTimeout = 45 * time.Second
	// confirmedFor is how long a quorum's word holds that an overdue verdict is still the latest.
	confirmedFor = time.Minute
	// retryPause is the least time between two searches for a verdict that fail.
	retryPause = time.Second
)

// Mesh is the Source that reads a live mesh.
type Mesh struct {
	client *client.Client

	searching singleflight.Group // guards the fields below
	searchErr error              // of the last search
	searchDue time.Time
}

// NewMesh returns a Source that reads through c. Run Follow beside it.
func NewMesh(c *client.Client) *Mesh { return &Mesh{client: c} }

// Follow fetches each verdict and the root of its names as they appear, so that requests
// need not wait for them. It returns when ctx ends.
func (m *Mesh) Follow(ctx context.Context, log *slog.Logger) {
	for last := client.Epoch(0); ctx.Err() == nil; {
		v, err := m.client.Next(ctx, last)
		if err == nil {
			last = v.Epoch
			log.Info("verdict", "epoch", v.Epoch)
			_, err = m.List(ctx, client.ListOptions{Limit: 1})
		}
		if err != nil && ctx.Err() == nil {
			log.Warn("following the mesh", "error", err)
			wait.For(ctx, retryPause)
		}
	}
}

// Size implements Source.
func (m *Mesh) Size(ctx context.Context, id client.ItemID) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	size, err := m.client.Size(ctx, id)
	if errors.Is(err, client.ErrNotFound) { // only the latest verdict proves that
		if _, err = m.Current(ctx); err == nil {
			size, err = m.client.Size(ctx, id)
		}
	}
	return int64(size), err
}

// Read implements Source.
func (m *Mesh) Read(ctx context.Context, id client.ItemID, offset, length int64, w io.Writer) error {
	_, err := m.client.GetRange(ctx, id, uint64(offset), uint64(length), w)
	return err
}

// Lookup implements Source.
func (m *Mesh) Lookup(ctx context.Context, path string) (*client.Name, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if _, err := m.Current(ctx); err != nil {
		return nil, err
	}
	return m.client.Lookup(ctx, path)
}

// List implements Source.
func (m *Mesh) List(ctx context.Context, o client.ListOptions) (*client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if _, err := m.Current(ctx); err != nil {
		return nil, err
	}
	return m.client.List(ctx, o)
}

// Current implements Source. The client keeps names in memory, so without this check a
// gateway that is cut off from the auditors would go on listing old ones.
func (m *Mesh) Current(ctx context.Context) (client.Summary, error) {
	v, err := m.client.Recent(ctx)
	if err != nil {
		return client.Summary{}, err
	}
	if !v.Overdue() {
		return v.Summary, nil
	}
	select {
	case result := <-m.searching.DoChan("", func() (any, error) { return nil, m.search() }):
		return v.Summary, result.Err
	case <-ctx.Done():
		return v.Summary, ctx.Err()
	}
}

// search asks the servers for the latest verdict, unless they were asked a moment ago.
// Many requests share it, so it has none of their contexts.
func (m *Mesh) search() error {
	if time.Now().Before(m.searchDue) {
		return m.searchErr
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	_, err := m.client.Confirmed(ctx)
	pause := confirmedFor
	if err != nil {
		pause = retryPause
	}
	// Round drops the monotonic clock, which stands still while a laptop sleeps.
	m.searchErr, m.searchDue = err, time.Now().Add(pause).Round(0)
	return err
}
