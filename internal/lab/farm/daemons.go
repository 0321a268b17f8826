package farm

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A daemon is a provider that follows verdicts, checks its copies and states those that it lacks.
// It has a client, a state folder and a server of its own.
type daemon struct {
	*farm
	id     mesh.ProviderID
	key    *client.Key
	client *client.Client
	// begins is when it first looks for a verdict. Real daemons start at all times of a slot.
	begins time.Time
	newest atomic.Pointer[client.Verdict]

	current *client.Verdict
	duty    provider.Duty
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
		begins := f.Schedule.Cutoff(f.Schedule.First).Add(f.Daemons.Hold + rand.N(f.Schedule.SlotLength()))
		d := &daemon{farm: f, id: p, key: world.ProviderKey(p), client: cl, begins: begins}
		log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("provider", name)
		server := provider.NewServer(provider.Config{Store: storage.Lent(d.kept), Secret: d.key, Authority: provider.Follow(ctx, g, log, d.look), Log: log})
		f.daemons[p] = server
		running.Go(func() {
			defer server.Close()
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
	before, entry := d.newest.Load(), record.Entry{Kind: record.Looked, Who: d.ledger.farm, Provider: d.id}
	v, err := d.client.Poll(ctx)
	var charters *mesh.Charters
	if err == nil {
		if before == nil || v.Epoch > before.Epoch {
			if _, err = v.Provider(ctx, d.id); err == nil {
				d.newest.Store(v)
				entry.Epoch = v.Epoch
			}
		}
		var unfetched error
		charters, unfetched = v.Charters(ctx)
		err = errors.Join(err, unfetched)
	}
	if entry.Epoch != 0 || err != nil {
		d.report(ctx, entry, began, err)
	}
	return charters, provider.Standing{}, err
}

// report logs work that has just ended, unless the run has.
func (d *daemon) report(ctx context.Context, entry record.Entry, began time.Time, err error) {
	if entry.Took = time.Since(began); err != nil {
		entry.Note = err.Error()
	}
	if ctx.Err() == nil {
		d.ledger.log.Add(entry)
	}
}

// Latest implements provider.Verdicts.
func (d *daemon) Latest(ctx context.Context) (provider.Duty, bool) {
	v := d.newest.Load()
	if v == d.current {
		return d.duty, v != nil
	}
	account, err := v.Account(ctx, d.id)
	if err != nil || account == nil {
		return provider.Duty{}, false
	}
	postponed, err := v.Postponed(ctx)
	if err != nil {
		return provider.Duty{}, false
	}
	d.current, d.duty = v, provider.Duty{Epoch: v.Epoch, Catalog: v.CatalogVersion(), Copies: account.Copies, Postponed: postponed.Last()}
	return d.duty, true
}

// Placements implements provider.Verdicts.
func (d *daemon) Placements(ctx context.Context) (_ mesh.ProviderID, all []client.Placement, err error) {
	err = d.current.Placements(ctx, d.id, func(p client.Placement) error {
		all = append(all, p)
		return nil
	})
	return d.id, all, err
}

// Notify implements provider.Verdicts.
func (d *daemon) Notify(ctx context.Context) error {
	began := time.Now()
	epoch, _, _ := d.Schedule.At(began)
	err := d.client.NotifyUnserved(ctx, d.current, d.key, d.id)
	d.report(ctx, record.Entry{Kind: record.Notified, Who: d.ledger.farm, Provider: d.id, Epoch: epoch}, began, err)
	return err
}
