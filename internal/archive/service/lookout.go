package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// lookoutFile has the lookout's tally, so that a restart misses no change.
	lookoutFile = "lookout.json"
	// keptDrops is how many drops the tally has. Beyond that the two oldest become one.
	keptDrops = 100
)

// A lookout counts what a thief would do: drops, new payees, and fewer copies. Somebody must notice those within a week.
type lookout struct {
	tally
	// payees has that of each provider as of the change that was seen last. It is nil before the first look.
	payees []string
}

// A tally is what the lookout has counted since a service first ran in the folder.
type tally struct {
	// Seen is the newest change that is counted.
	Seen      mesh.CatalogRef `json:"seen"`
	Drops     []status.Drop   `json:"drops,omitempty"`
	NewPayees uint64          `json:"new_payees,omitempty"`
}

func (t *tally) dropped() uint64 {
	if len(t.Drops) == 0 {
		return 0
	}
	return t.Drops[len(t.Drops)-1].Total
}

func (t *tally) addDrop(d status.Drop) {
	d.Total = t.dropped() + d.Items
	if t.Drops = append(slices.Clone(t.Drops), d); len(t.Drops) > keptDrops { // the service's state shares the old list
		t.Drops[1].Items += t.Drops[0].Items
		t.Drops = t.Drops[1:]
	}
}

// lookOut counts and logs the changes that the folder has gained since the last look, also by an earlier run of the service.
func (s *Service) lookOut(ctx context.Context, l *lookout, a *archive.Archive) error {
	if l.payees != nil && l.Seen == a.Version.Ref() {
		return nil
	}
	wanted, err := settings.Read(a.Version)
	if err != nil {
		return err
	}
	s.metrics.wanted.Set(float64(wanted.Copies))
	if l.payees == nil {
		if err := s.resume(ctx, l, a); err != nil {
			return err
		}
	}
	after, err := l.lastCounted(a)
	if err != nil {
		return err
	}
	next := l.tally
	if next.Seen, err = lastDue(a, after); err != nil {
		return err
	}
	err = a.EachSummary(ctx, after, func(change archive.Summary) error {
		if change.Change > next.Seen.Seq {
			return nil
		}
		items, err := s.itemsGivenUp(a, change)
		if items > 0 && err == nil {
			next.addDrop(status.Drop{Change: change.Change, Key: change.Signer, Items: uint64(items)})
			s.Log.Warn("a change drops items; if it is not yours, run 'auditmesh archive undo' within a week",
				"change", change.Change, "key", change.Signer, "items", items)
		}
		return err
	})
	if err != nil {
		return err
	}
	payees, changed := payeesOf(a.Version.Providers()), uint64(0)
	for id, payee := range payees[:min(len(payees), len(l.payees))] {
		if payee != l.payees[id] {
			changed++
		}
	}
	if next.NewPayees += changed; changed > 0 {
		s.Log.Info("providers have new payees", "providers", changed, "change", a.Version.Ref().Seq)
	}
	s.showTally(l.tally, next)
	if l.tally, l.payees = next, payees; s.How.DryRun {
		return nil
	}
	if err := a.WriteNote(lookoutFile, l.tally); err != nil { // a full disk must stop neither the alarm nor the census
		s.Log.Warn("cannot save which changes were checked for drops, so a restart reports them again", "error", err)
	}
	return nil
}

// resume reads the tally of the last run. The first run in a folder begins at its newest change.
func (s *Service) resume(ctx context.Context, l *lookout, a *archive.Archive) error {
	var saved tally
	if found, unread := a.ReadNote(lookoutFile, &saved); unread != nil {
		s.Log.Warn("cannot tell which changes were checked for drops; look at 'auditmesh archive changes'", "error", unread)
		saved = tally{Seen: a.Version.Ref()}
	} else if !found {
		saved.Seen = a.Version.Ref()
	}
	providers := a.Version.Providers()
	if saved.Seen != a.Version.Ref() {
		var err error
		if providers, err = providersAt(ctx, a.Store, min(saved.Seen.Seq, a.Version.Ref().Seq)); err != nil {
			return err
		}
	}
	s.showTally(tally{}, saved) // the counters go on where they were, so that an alert sees what a restart adds
	l.tally, l.payees = saved, payeesOf(providers)
	return nil
}

func (s *Service) showTally(before, now tally) {
	s.metrics.drops.Store(&now.Drops)
	s.metrics.dropped.Add(float64(now.dropped() - before.dropped()))
	s.metrics.payees.Add(float64(now.NewPayees - before.NewPayees))
}

// lastCounted returns the newest change of the folder's chain that is counted. Another chain may have displaced the one that was seen.
func (l *lookout) lastCounted(a *archive.Archive) (uint64, error) {
	shared, err := a.Store.LastShared(l.Seen)
	return cmp.Or(shared.Seq, min(l.Seen.Seq, a.Genesis.Catalog.Seq)), err
}

// lastDue returns the newest change that a verdict can adopt, from a number on. Any later ones are the first half of some work.
func lastDue(a *archive.Archive, from uint64) (mesh.CatalogRef, error) {
	for seq := a.Version.Ref().Seq; ; seq-- {
		h, err := a.Store.Header(seq)
		if err != nil {
			return mesh.CatalogRef{}, err
		} else if seq <= from || h.NotBefore != catalog.Eventually {
			return h.Ref(), nil
		}
	}
}

// providersAt returns the providers as of a change. It reads the chain if that version is gone.
func providersAt(ctx context.Context, store *catalog.Store, seq uint64) (all []catalog.Provider, err error) {
	if v, pruned := store.At(seq); pruned == nil {
		return v.Providers(), nil
	}
	set := func(p catalog.Provider) {
		if int(p.ID) == len(all) {
			all = append(all, p)
		}
		all[p.ID] = p
	}
	for change := uint64(1); change <= seq && err == nil; change++ {
		var h *catalog.Header
		if h, err = store.Header(change); err == nil && h.ProviderBytes > 0 {
			err = cmp.Or(store.Replay(change, catalog.Visitor{Provider: set}, func(catalog.Item, bool) {}), ctx.Err())
		}
	}
	return all, err
}

func payeesOf(providers []catalog.Provider) []string {
	payees := make([]string, len(providers))
	for id, p := range providers {
		payees[id] = cmp.Or(p.Payee, p.Name)
	}
	return payees
}
