package relay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/score/reward"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A relay asks the auditors once a slot, and at least every eagerPause while a newcomer waits or the last try failed.
const leastPause, eagerPause = 200 * time.Millisecond, 30 * time.Second

// A Recorder looks for the latest verdict, and keeps it across restarts. It returns the
// charters of the newest that it has, or nil if it has none.
type Recorder func(context.Context) (*mesh.Charters, error)

// ErrUnrecorded marks a Recorder's error if the record cannot be read or written.
var ErrUnrecorded = errors.New("the relay takes no new list")

// Follow keeps the relay's list of providers up to date, until ctx ends.
func (r *Relay) Follow(ctx context.Context, genesis *mesh.Genesis, options remote.Options, record Recorder) {
	f := newFollower(genesis, options)
	slot := max(genesis.Schedule.SlotLength(), leastPause)
	var succeeded time.Time
	caughtUp := false
	for first := true; first || wait.For(ctx, min(slot, eagerPause)); first = false {
		_, newcomers, known := r.tenants.count()
		if newcomers == 0 && time.Since(succeeded) < slot {
			continue
		}
		unrecorded := f.findAuditors(ctx, record)
		behind := f.readVerdict(ctx)
		if f.head.Epoch > f.recorded && f.head.Epoch >= genesis.Schedule.First { // it has come meanwhile
			unrecorded = f.findAuditors(ctx, record)
		}
		incomplete := f.pending.Read(ctx, f.auditors, func(mesh.ItemID) {})
		// A list that may lack the newest providers replaces no older one, which may have them.
		// After a restart, the first new list is by no older verdict than the recorded one.
		notBack := caughtUp || f.head.Epoch >= f.recorded
		// No list is by a newer verdict than that, since a restart would forget it.
		onRecord := f.head.Epoch <= max(f.recorded, genesis.Schedule.First-1) && !errors.Is(unrecorded, ErrUnrecorded)
		if (incomplete == nil || !known && len(f.keys) > 0) && notBack && onRecord {
			r.keepProviders(maps.Clone(f.keys))
			caughtUp = true
		}
		if err := errors.Join(unrecorded, behind, incomplete); err == nil {
			succeeded = time.Now()
		} else if ctx.Err() == nil {
			r.config.Log.Warn("cannot bring the list of providers up to date", "error", err)
		}
	}
}

// follower takes the providers that the latest verdict has not retired or may have audited, and all that a
// change names which was not in force in that verdict's epoch. The verdict alone is not enough: auditors can
// challenge a provider before any verdict has it, and for an epoch after a verdict has retired it.
type follower struct {
	pool     *remote.Pool
	options  remote.Options
	head     *verdict.Header
	recorded mesh.Epoch // of the newest verdict that is kept across restarts
	auditors []remote.Server
	pending  *remote.Pending
	keys     map[keys.SignKey]bool
}

func newFollower(genesis *mesh.Genesis, options remote.Options) *follower {
	pool := remote.New(genesis, options)
	f := &follower{pool: pool, options: options, head: pool.Origin()}
	f.restart(genesis.Charter, pool.PendingFromStart(genesis.Catalog), map[keys.SignKey]bool{})
	return f
}

// restart begins anew from the providers of a catalog version, and the changes after it.
func (f *follower) restart(charter *mesh.Charter, pending *remote.Pending, providers map[keys.SignKey]bool) {
	f.keys, f.pending = providers, pending
	f.pending.Listed = func(p catalog.Provider) { f.keys[p.Key] = true }
	f.setRoster(charter.Roster)
}

func (f *follower) setRoster(roster mesh.Roster) {
	f.pool.SetRoster(roster)
	if f.options.Only {
		f.auditors = f.pool.Named()
		return
	}
	f.auditors = nil
	for _, a := range roster {
		f.auditors = append(f.auditors, remote.NewServer(a.URL, f.options.RosterHTTP))
	}
}

// findAuditors turns to the auditors that the recorded verdict names. After a
// restart the follower knows only those of the genesis, who may all have gone.
func (f *follower) findAuditors(ctx context.Context, record Recorder) error {
	charters, err := record(ctx)
	if charters == nil {
		return err
	}
	if f.recorded = charters.Epoch; f.recorded <= f.head.Epoch {
		return err
	}
	f.pool.SetRoster(slices.Concat(charters.Own.Roster, charters.Next.Roster, charters.After.Roster))
	return nil
}

func (f *follower) readVerdict(ctx context.Context) error {
	found, err := f.pool.Latest(ctx, f.head)
	if errors.Is(err, remote.ErrNothingNewer) || err != nil && f.pool.Due() <= f.head.Epoch {
		return nil
	} else if err != nil {
		return err
	}
	head := &found.Head.Header
	charter, err := f.pool.Charter(ctx, head.Terms.Charter)
	if err != nil {
		return err
	}
	next, err := f.pool.Charter(ctx, head.Next.Charter)
	if err != nil {
		return err
	}
	table, err := f.pool.Table(ctx, head.Epoch, head.Root())
	if err != nil {
		return err
	}
	rows, err := table.ProviderRows()
	if err != nil {
		return err
	}
	// While verdicts are late, auditors go by an older catalog than the terms. Only their reports show that they have stopped.
	providers, planUnknown := map[keys.SignKey]bool{}, reward.PlanUnknown(charter, rows)
	for _, row := range rows {
		if row.Standing != verdict.Retired || row.Runs > 0 || planUnknown {
			providers[row.Key] = true
		}
	}
	f.head = head
	f.restart(charter, remote.PendingAfterRef(head.Terms.Catalog, charter), providers)
	f.setRoster(next.Roster)
	return nil
}
