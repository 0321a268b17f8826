package farm

import (
	"context"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
	"github.com/auditmesh/auditmesh/internal/upkeep/duty"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// A daemon is a provider that follows verdicts, checks its copies and states those that it lacks.
// It has a client, a state folder and a server of its own.
type daemon struct {
	*duty.Follower
	*farm
	id mesh.ProviderID
	// begins is when it first looks for a verdict. Real daemons start at all times of a slot.
	begins time.Time
	seen   mesh.Epoch
	// owesNotice says that its checker has asked for a notice. That is sent noticeAfter into an epoch, unless the epoch is notified.
	owesNotice  bool
	noticeAfter time.Duration
	notified    mesh.Epoch
}

// unheard leaves out what a real daemon does besides: its page, pruning, scrubbing and takedowns.
var unheard = duty.Hooks{
	Verdict:  func(*client.Verdict, *client.Provider) {},
	Charters: func(context.Context, *mesh.Charters) {},
	Listing:  func(*prune.Listing) {},
}

// startDaemons starts those of this farm. They run until ctx ends.
func (f *farm) startDaemons(ctx context.Context, g *mesh.Genesis, dataDir string, running *sync.WaitGroup) error {
	f.daemons = map[mesh.ProviderID]*provider.Server{}
	for p := range mesh.ProviderID(f.Providers) {
		if !f.IsDaemon(p) || f.FarmOf(p) != f.ledger.farm {
			continue
		}
		name := world.ProviderName(p)
		cl, err := client.New(g, client.Options{StateDir: filepath.Join(dataDir, name), Allow: f.Hosts.Allow})
		if err != nil {
			return err
		}
		key, begins := world.ProviderKey(p), f.Schedule.Cutoff(f.Schedule.First).Add(f.Daemons.Hold+rand.N(f.Schedule.SlotLength()))
		d := &daemon{Follower: duty.NewFollower(cl, key, unheard), farm: f, id: p, begins: begins, noticeAfter: f.drawNoticeTime()}
		log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("provider", name)
		server := provider.NewServer(provider.Config{Store: storage.Lent(d.kept), Secret: key, Authority: provider.Follow(ctx, g, log, d.look), Log: log})
		f.daemons[p] = server
		running.Go(func() {
			defer server.Close()
			wait.Until(ctx, begins)
			server.CheckCopies(ctx, d, f.Schedule, log)
		})
	}
	return nil
}

// kept returns an item, unless the scenario has the daemon lose it.
func (d *daemon) kept(id mesh.ItemID) (content.Item, error) {
	if d.React(world.Request{Provider: d.id, Item: id, Time: time.Now()}).Lost {
		return content.Item{}, fs.ErrNotExist
	}
	return d.stored(id)
}

// look is one look for a verdict, unless the scenario holds the daemons back.
func (d *daemon) look(ctx context.Context) (*mesh.Charters, provider.Standing, error) {
	wait.Until(ctx, d.begins)
	began := time.Now()
	if began.Sub(d.Schedule.Cutoff(d.Schedule.First))%d.Epoch < d.Daemons.Hold {
		return nil, provider.Standing{}, nil
	}
	charters, standing, err := d.Look(ctx)
	if standing.Epoch > d.seen || err != nil {
		d.seen = standing.Epoch
		d.report(ctx, record.Entry{Kind: record.Looked, Epoch: standing.Epoch}, began, err)
	}
	return charters, standing, err
}

// report logs work that has just ended, unless the run has.
func (d *daemon) report(ctx context.Context, entry record.Entry, began time.Time, err error) {
	entry.Who, entry.Provider = d.ledger.farm, d.id
	if entry.Took = time.Since(began); err != nil {
		entry.Note = err.Error()
	}
	if ctx.Err() == nil {
		d.ledger.log.Add(entry)
	}
}

// A statement counts for one epoch, so short epochs need many times the real rate of notices.
// To keep that down, a daemon sends only one round in each, and the daemons take turns.

// drawNoticeTime returns a time in an epoch after the daemons' looks, and before its last two slots.
func (f *farm) drawNoticeTime() time.Duration {
	slot := f.Schedule.SlotLength()
	from := f.Schedule.Grace() + f.Daemons.Hold + slot
	return from + rand.N(max(f.Epoch-2*slot-from, 1))
}

// Notify leaves the notice to Latest.
func (d *daemon) Notify(context.Context) error {
	d.owesNotice = true
	return nil
}

// Latest also sends a notice that is due. The checker calls it many times in a slot.
func (d *daemon) Latest(ctx context.Context) (provider.Duty, bool) {
	began := time.Now()
	if epoch, _, _ := d.Schedule.At(began); d.owesNotice && epoch > d.notified && began.Sub(d.Schedule.Start(epoch)) >= d.noticeAfter {
		d.owesNotice, d.notified = false, epoch
		d.report(ctx, record.Entry{Kind: record.Notified, Epoch: epoch}, began, d.Follower.Notify(ctx))
	}
	return d.Follower.Latest(ctx)
}
