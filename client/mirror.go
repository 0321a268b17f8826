package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/publish/mirror"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// MirrorResult says what one pass of Mirror copied.
type MirrorResult = mirror.Result

// MirrorOptions adjusts Mirror.
type MirrorOptions struct {
	// Keep is how much history to copy and keep. The default is 90 days.
	Keep time.Duration
	// Follow, if set, makes Mirror go on copying each new verdict and bulletin until ctx
	// ends, and is told of each pass. An error that it is told of is the
	// servers' fault, and the pass will be tried again.
	Follow func(MirrorResult, error)
}

// Mirror copies verdicts, their inputs, the catalog and the newest bulletin into dir, checking all
// of it. Any web server that serves dir is then enough for clients and Verify.
//
// It also checks the files that are already there, and replaces damaged ones: all of
// them at once, or with Follow some in each pass. It fails if no server confirms the
// latest verdict.
func (c *Client) Mirror(ctx context.Context, dir string, o MirrorOptions) (MirrorResult, error) {
	unlock, err := c.waitForLock(ctx, dir, "mirror.lock")
	if err != nil {
		return MirrorResult{}, err
	}
	defer unlock()
	m, err := mirror.Open(dir, c.genesis, o.Keep, c.pool)
	if err != nil {
		return MirrorResult{}, err
	}
	m.Copying = func(e Epoch) { c.options.Progress(fmt.Sprint("copying verdict ", e)) }
	m.CatalogProgress = c.catalogProgress()
	m.Gradual = o.Follow != nil
	if o.Follow != nil {
		ctx, stop := context.WithCancel(ctx)
		var copying sync.WaitGroup
		defer copying.Wait()
		defer stop()
		copying.Go(func() { c.mirrorBulletins(ctx, m) })
	}
	v, err := c.Latest(ctx)
	if o.Follow != nil && errors.Is(err, ErrNoVerdict) {
		v, err = c.Next(ctx, 0)
	}
	for ; err == nil; v, err = c.Next(ctx, v.Epoch) {
		result, err := syncMirror(ctx, m, v)
		if _, theirs := errors.AsType[*remote.Unserved](err); o.Follow == nil || err != nil && !theirs && v.Unconfirmed == nil {
			return result, err
		}
		o.Follow(result, err)
	}
	return MirrorResult{}, err
}

func syncMirror(ctx context.Context, m *mirror.Mirror, v *Verdict) (MirrorResult, error) {
	if v.Unconfirmed != nil {
		return MirrorResult{}, fmt.Errorf("the mirror cannot be brought up to date: %w", v.Unconfirmed)
	}
	late := v.Overdue() // before the copying, which may take long
	result, err := m.Sync(ctx, v.head)
	if result.Late = late; err != nil && len(result.Missing) > 0 {
		err = fmt.Errorf("the mirror lacks all or part of epochs %v: %w", result.Missing, err)
	}
	return result, cmp.Or(err, v.client.mirrorBulletin(ctx, m))
}

// mirrorInterval is how often a following mirror looks for a new bulletin.
const mirrorInterval = time.Second

// mirrorBulletins copies each new bulletin until ctx ends. Long copies of verdicts do not hold it up.
func (c *Client) mirrorBulletins(ctx context.Context, m *mirror.Mirror) {
	for wait.For(ctx, mirrorInterval) {
		_ = c.mirrorBulletin(ctx, m) // the pass for the next verdict reports a failure that lasts
	}
}

// mirrorBulletin copies the newest bulletin. A mesh that has none is mirrored without.
func (c *Client) mirrorBulletin(ctx context.Context, m *mirror.Mirror) error {
	v, err := c.recorded(ctx)
	if err != nil {
		return err
	}
	newest, err := c.wholeBulletin(ctx, v)
	if errors.Is(err, ErrNoBulletin) {
		return nil
	}
	return m.Post(newest)
}
