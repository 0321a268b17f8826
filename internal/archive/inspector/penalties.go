package inspector

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Sanction is what a provider's record in the catalog holds against it. The zero value is nothing.
type Sanction struct {
	Conviction rule.Conviction `json:"conviction,omitzero"`
	// CutPercent is how much of its pay for storage it loses by a limit on downloads, or by a stop.
	CutPercent uint8 `json:"cut_percent,omitzero"`
	// MonthlyBytes is the stated or measured limit that the cut is for, or 0.
	MonthlyBytes uint64 `json:"monthly_bytes,omitzero"`
}

// SanctionOf returns what a provider's record holds against it.
func SanctionOf(p *catalog.Provider) (s Sanction) {
	if c, convicted := p.Conviction(); convicted {
		s.Conviction = rule.Conviction{Failed: c.Failed, LastPassed: c.LastPassed}
	}
	if l, limited := p.DownloadLimit(); limited {
		s.CutPercent, s.MonthlyBytes = 100-l.PayPercent, l.MonthlyBytes
	}
	return s
}

// Convicts reports whether it has a conviction.
func (s Sanction) Convicts() bool { return s.Conviction.Failed != 0 }

// Stops reports whether the provider's copies neither count nor earn, convicted or not.
func (s Sanction) Stops() bool { return s.CutPercent == 100 }

// Stated returns the part of it that is for a stated limit alone. That holds beside a conviction, and after a pardon.
func (s Sanction) Stated() Sanction {
	if stated := cutFor(inspection.Limits{MonthlyDownloads: s.MonthlyBytes}); stated.CutPercent == s.CutPercent {
		return stated
	}
	return Sanction{}
}

// With returns it with a conviction.
func (s Sanction) With(c rule.Conviction) Sanction {
	s.Conviction = c
	return s
}

// cutFor returns what some limits on downloads cost.
func cutFor(limits inspection.Limits) Sanction {
	if monthly, percent := rule.PayFor(limits); percent < 100 {
		return Sanction{CutPercent: 100 - percent, MonthlyBytes: monthly}
	}
	return Sanction{}
}

// A Penalty changes what the catalog holds against a provider, for worse or for better.
type Penalty struct {
	Provider mesh.ProviderID
	From, To Sanction
	// Tested says that the inspector has decided on it, and not a person. Grounds are the last tests that led to it.
	Tested  bool
	Grounds []grounds.Test
	// Stopped says that failed tests call for its cut, and not only a stated limit.
	Stopped bool
	// Change is the change that has it, once it is signed.
	Change mesh.CatalogRef
}

// Due returns what the catalog should hold against the provider.
func (e *Entry) Due() Sanction {
	var due Sanction
	switch {
	case e.Stop != nil && e.Conviction == nil: // a conviction takes its place, so that a pardon repays that time
		if due.CutPercent = 100; e.Limits != nil && rule.UsedUp(*e.Limits) {
			due.MonthlyBytes = e.Limits.MonthlyDownloads
		}
	case e.Limits != nil:
		due = cutFor(e.Speed.Lower(*e.Limits))
	case e.Listed.MonthlyBytes > 0: // its daemon has yet to be asked
		due.CutPercent, due.MonthlyBytes = e.Listed.CutPercent, e.Listed.MonthlyBytes
	}
	if due.CutPercent == e.Listed.CutPercent {
		due.MonthlyBytes = e.Listed.MonthlyBytes // which is not worth a change by itself
	}
	if e.Conviction != nil {
		due.Conviction = *e.Conviction
	}
	return due
}

// followCatalog takes up what a person or another service has signed about a provider.
func (in *Inspector) followCatalog(p *catalog.Provider, e *Entry, now time.Time) {
	if p.Fields.IsZero() && e.Listed == (Sanction{}) || in.view.Ref().Seq < e.ListedAt {
		return
	}
	was, is := e.Listed, SanctionOf(p)
	if is == was {
		return
	}
	displaced, at, err := in.traceSanction(p, e)
	if err != nil {
		in.Log.Error("cannot tell yet who has changed a provider's penalty", "provider", p.Name, "error", err)
		return
	}
	switch e.Listed, e.ListedAt, e.ListedRoot = is, at.Seq, at.Root; {
	case is.Convicts():
		e.Conviction = new(is.Conviction)
	case displaced: // nobody has decided that, so what is due is signed again
	case was.Convicts(), was.Stops() && !is.Stops() && (e.Stop != nil || e.Conviction != nil):
		in.pardon(p.ID)
	case is.Stops() && is.MonthlyBytes == 0 && e.Stop == nil:
		e.AssumeStop(now)
	}
}

// traceSanction reports whether a rival has displaced the change that listed an entry's sanction, and returns the change that listed p's.
func (in *Inspector) traceSanction(p *catalog.Provider, e *Entry) (displaced bool, at mesh.CatalogRef, err error) {
	a := in.Archive
	if a.Store.Expect(in.view.Ref()) != nil { // the inspector's handle is behind
		if err := errors.Join(a.Reload(), a.Store.Expect(in.view.Ref())); err != nil {
			return false, at, err
		}
	}
	if e.ListedRoot != (mesh.Hash{}) {
		err = a.Store.Expect(mesh.CatalogRef{Seq: e.ListedAt, Root: e.ListedRoot})
		if displaced = errors.Is(err, catalog.ErrConflict); err != nil && !displaced {
			return false, at, err
		}
	}
	conviction, _ := p.Conviction()
	limit, _ := p.DownloadLimit()
	header, err := a.Store.Header(min(cmp.Or(max(conviction.Change, limit.Change), math.MaxUint64), in.view.Ref().Seq))
	if err != nil {
		return false, at, err
	}
	return displaced, header.Ref(), nil
}

// pardon forgets all evidence against a provider. No later conviction withholds its pay up to now.
func (in *Inspector) pardon(p mesh.ProviderID) {
	in.notes.Providers[p].Record = rule.NewRecord(in.view.health.Epoch + 1)
}

// PenaltiesDue returns what the inspector has decided about some providers, and has yet to sign.
func (n *Notes) PenaltiesDue(providers []catalog.Provider) (due []Penalty) {
	for i := range min(len(providers), len(n.Providers)) {
		p, e := &providers[i], &n.Providers[i]
		to := e.Due()
		if to != e.Listed && (!p.Retired || to.Convicts()) && (!to.Convicts() || !e.Listed.Convicts()) {
			penalty := Penalty{Provider: p.ID, From: e.Listed, To: to, Tested: true, Stopped: e.Stop != nil}
			if to.Convicts() || e.Stop != nil || e.Speed.Limit > 0 {
				penalty.Grounds = slices.Clone(e.Grounds)
			}
			due = append(due, penalty)
		}
	}
	return due
}

// startSigning hands the penalties that are due to the signer, unless it is at work.
func (in *Inspector) startSigning(ctx context.Context, now time.Time) {
	if in.signing || now.Before(in.signAt) {
		return
	}
	in.signAt = now.Add(in.Gap / 8)
	due := in.notes.PenaltiesDue(in.view.Providers())
	if len(due) == 0 {
		return
	}
	in.signing = true
	in.save()
	in.start(ctx, func() func() {
		signed, err := in.Sign(ctx, due)
		return func() {
			in.signing = false
			for _, p := range signed {
				e := &in.notes.Providers[p.Provider]
				e.Listed, e.ListedAt, e.ListedRoot = p.To, p.Change.Seq, p.Change.Root
			}
			if len(signed) > 0 {
				in.save()
				in.Log.Info("signed the results of inspections", "providers", len(signed), "change", signed[0].Change.Seq)
			}
			if err != nil {
				in.signAt = time.Now().Add(in.Gap / 2)
				in.Log.Error("results of inspections wait", "error", err)
			}
		}
	})
}
