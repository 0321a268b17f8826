package service

import (
	"cmp"
	"context"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A lookout counts what a thief would do: drops, new payees, and fewer copies. Somebody must notice those within a week.
type lookout struct {
	// seen is the newest change that it has counted, and providers are those of that version.
	seen      mesh.CatalogRef
	providers []catalog.Provider
}

// lookOut counts and logs the changes that the folder has gained since the last call. The first call counts none.
func (s *Service) lookOut(ctx context.Context, l *lookout, a *archive.Archive) error {
	if l.seen == a.Version.Ref() {
		return nil
	}
	wanted, err := settings.Read(a.Version)
	if err != nil {
		return err
	}
	s.metrics.wanted.Set(float64(wanted.Copies))
	if l.seen.Seq > 0 {
		shared, err := a.Store.LastShared(l.seen) // another chain may have displaced it
		if err != nil {
			return err
		}
		if err := a.EachSummary(ctx, max(shared.Seq, a.Genesis.Catalog.Seq), s.noteDrops); err != nil {
			return err
		}
		s.notePayees(l.providers, a.Version)
	}
	l.seen, l.providers = a.Version.Ref(), a.Version.Providers()
	return nil
}

func (s *Service) noteDrops(change archive.Summary) error {
	if change.Dropped > 0 {
		s.metrics.dropped.Add(float64(change.Dropped))
		s.Log.Warn("a change drops items, as 'archive drop' and 'archive publish' do; if it is not yours, run 'auditmesh archive undo' within a week",
			"change", change.Change, "key", change.Signer, "items", change.Dropped)
	}
	return nil
}

func (s *Service) notePayees(before []catalog.Provider, v *catalog.Version) {
	changed := 0
	for id, p := range v.Providers()[:min(len(before), len(v.Providers()))] {
		if cmp.Or(p.Payee, p.Name) != cmp.Or(before[id].Payee, before[id].Name) {
			changed++
		}
	}
	if changed > 0 {
		s.metrics.payees.Add(float64(changed))
		s.Log.Info("providers have new payees", "providers", changed, "change", v.Ref().Seq)
	}
}
