package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// lookupTimeout bounds finding an item, a path or a page of names.
	lookupTimeout = 45 * time.Second
	// wordLifetime is how long the auditors' answer holds, on whether a verdict is still the latest.
	wordLifetime = time.Second
	// arrivalCheck is how often a request that is in doubt looks whether a newer verdict has arrived.
	arrivalCheck = 100 * time.Millisecond
	// retryPause is the least time between two searches for a verdict that fail.
	retryPause = time.Second
)

// Mesh is the Source that reads a live mesh.
type Mesh struct {
	client *client.Client
	names  Names

	inUse  atomic.Uint64        // the epoch of the last verdict
	asking singleflight.Group   // by the verdict's root
	word   atomic.Pointer[word] // the last
}

// A word is the auditors' answer on whether one verdict is the latest. If a quorum says so, it has no error.
type word struct {
	about client.Hash
	err   error
	at    time.Time
}

// covers goes by both clocks, since the monotonic one stands still while a laptop sleeps.
func (w *word) covers(v *client.Verdict) bool {
	return w != nil && w.about == v.Root && max(time.Since(w.at), time.Since(w.at.Round(0)).Abs()) < wordLifetime
}

// NewMesh returns a Source that reads through c. Run Follow beside it.
func NewMesh(c *client.Client) *Mesh { return &Mesh{client: c, names: c} }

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

// Open implements Source.
func (m *Mesh) Open(ctx context.Context, id client.ItemID) (Item, error) {
	file, err := m.client.Open(ctx, id)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Lookup implements Source.
func (m *Mesh) Lookup(ctx context.Context, path string) (*client.Name, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if _, err := m.Current(ctx); err != nil {
		return nil, err
	}
	return m.names.Lookup(ctx, path)
}

// List implements Source.
func (m *Mesh) List(ctx context.Context, o client.ListOptions) (*client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if o.Epoch == 0 {
		if _, err := m.Current(ctx); err != nil {
			return nil, err
		}
	}
	return m.names.List(ctx, o)
}

// Current implements Source. The client keeps names in memory, so without this check a
// gateway that is cut off from the auditors would go on listing old ones.
func (m *Mesh) Current(ctx context.Context) (client.Summary, error) {
	var doubted client.Hash
	var answers <-chan singleflight.Result
	for {
		v, err := m.client.Recent(ctx)
		if err != nil {
			return client.Summary{Epoch: client.Epoch(m.inUse.Load())}, err
		}
		if m.inUse.Store(uint64(v.Epoch)); !v.NextPossible() {
			return v.Summary, nil
		}
		if answers == nil || v.Root != doubted {
			doubted, answers = v.Root, m.asking.DoChan(v.Root.String(), func() (any, error) { return m.confirm(v) })
		}
		select {
		case answer := <-answers:
			if answer.Err == nil || !m.closing(v) || !wait.For(ctx, arrivalCheck) {
				return answer.Val.(client.Summary), answer.Err
			}
			answers = nil
		case <-time.After(arrivalCheck):
		case <-ctx.Done():
			return v.Summary, fmt.Errorf("no quorum has said that verdict %d is the latest: %w", v.Epoch, ctx.Err())
		}
	}
}

// closing reports whether the verdict after v is expected at any moment, and so is worth waiting for.
func (m *Mesh) closing(v *client.Verdict) bool {
	return v.Age() >= m.client.Genesis().Schedule.EpochLength() && !v.Overdue()
}

// confirm returns v if a quorum says that it is the latest, or else a newer verdict.
// Many requests share it, so it has none of their contexts.
func (m *Mesh) confirm(v *client.Verdict) (client.Summary, error) {
	if last := m.word.Load(); last.covers(v) {
		return v.Summary, last.err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	latest, err := m.client.Confirmed(ctx)
	if err == nil {
		v = latest
	}
	if v.NextPossible() { // otherwise no quorum was asked about it
		m.word.Store(&word{v.Root, err, time.Now()})
	}
	return v.Summary, err
}
