package auditor

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// reckoningFile holds the reckoning, as text.
	reckoningFile = "reckoning"
	// reckoningGain lets a reckoning that is behind gain one part in so many, to make up for downtime.
	reckoningGain = 8
	// maxTidyPause is the pause between looks at what has grown old, unless an epoch is shorter.
	maxTidyPause = time.Minute
)

// A reckoning is the time by which verdicts age. Neither the wall clock nor the latest verdict
// will do, since clocks that all jump ahead move both. It begins at a verdict's cutoff, and
// then follows the wall clock, but never much faster than the monotonic one. Zero is unknown.
type reckoning struct{ time.Time }

// after returns the reckoning once some monotonic time has passed.
func (r reckoning) after(passed time.Duration, wall time.Time) reckoning {
	return reckoning{r.Add(min(max(wall.Sub(r.Time), 0), passed+passed/reckoningGain))}
}

// present returns the epoch that both the reckoning and the wall clock have reached.
func (r reckoning) present(schedule mesh.Schedule, wall time.Time) mesh.Epoch {
	epoch := mesh.Epoch(math.MaxUint64)
	for _, t := range []time.Time{r.Time, wall} {
		if e, _, _ := schedule.At(t); !t.IsZero() {
			epoch = min(epoch, e)
		}
	}
	return epoch
}

// openShelf opens the published folder, and drops nothing that is young by the stored reckoning.
func (n *node) openShelf() (*shelf, error) {
	durable.RemoveStale(n.cfg.DataDir, "."+reckoningFile+"*", 0)
	var r reckoning
	if text, err := os.ReadFile(filepath.Join(n.cfg.DataDir, reckoningFile)); err == nil && r.UnmarshalText(text) != nil {
		r = reckoning{}
	}
	dir, err := publish.OpenAt(filepath.Join(n.cfg.DataDir, PublicDir), n.cfg.Genesis, n.cfg.Keep, r.present(n.schedule, n.now().Wall))
	if err != nil {
		return nil, err
	}
	if err := durable.Ensure(dir.Path(layout.AuditorsMark), nil); err != nil { // a full disk must not keep it from serving
		n.log.Warn("cannot mark the published folder, to keep mirrors out of it", "error", err)
	}
	return &shelf{Dir: dir, reckoned: r}, nil
}

// keepRetention ages the kept verdicts. A failure costs only space, and so only warns.
func (n *node) keepRetention(ctx context.Context) {
	r, last, warned := n.shelf.reckoned, n.now(), false
	for ok := true; ok; ok = wait.For(ctx, min(n.schedule.EpochLength(), maxTidyPause)) {
		now, latest := n.now(), n.shelf.Latest()
		passed := now.Mono - last.Mono
		if last = now; latest == nil {
			continue
		}
		if r.IsZero() {
			r = reckoning{n.schedule.Cutoff(latest.Epoch)}
		}
		if r = r.after(passed, now.Wall); r.present(n.schedule, now.Wall) < latest.Epoch {
			if e := n.shelf.Vouched(); e > 0 && r.Before(n.schedule.Start(e-1)) {
				r = reckoning{n.schedule.Start(e - 1)}
			}
		}
		// The next verdict may come before the next look.
		n.shelf.SetPresent(r.present(n.schedule, now.Wall) + 1)
		err := errors.Join(n.shelf.Tidy(), durable.WriteFile(filepath.Join(n.cfg.DataDir, reckoningFile), r.UTC().AppendFormat(nil, time.RFC3339Nano)))
		if err != nil && !warned {
			n.log.Warn("cannot tidy the published folder, and will try again", "error", err)
		}
		warned = err != nil
	}
}

// keepShrinking stores large old tables as deltas. It works a slot after each verdict, when clients have had that.
func (n *node) keepShrinking(ctx context.Context) {
	for {
		select {
		case <-n.shelf.Announcement().Superseded:
		case <-ctx.Done():
			return
		}
		wait.For(ctx, n.schedule.SlotLength())
		rested := n.history.resting(ctx)
		if err := n.shelf.Shrink(publish.LargeTable, rested); err != nil {
			n.log.Warn("an old table stays whole for now", "error", err)
		}
	}
}
