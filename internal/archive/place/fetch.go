package place

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// An item of up to tinyItem bytes that the archive has at hand costs less to upload than to assign.
	tinyItem = 16 << 10
	// An item of over largeItem bytes is fetched from every holder that has time, so that it gets all their uplinks.
	// One holder sends a smaller one within minutes, and more streams may delay challenges; see journal/decisions/repair-speed.md.
	largeItem = 256 << 20
	// maxStalls is how many targets may stall on an item before its holders are blamed, and the archive sends it.
	maxStalls = 2
)

// copyTo stores a source's item at a provider. The provider fetches it from other holders if
// it can, and otherwise the archive uploads it.
func (c *copier) copyTo(ctx context.Context, s *source, target mesh.ProviderID) error {
	if c.DryRun {
		return nil
	}
	c.log.note(c.archive, s.task.item, target, true)
	err := errCannotFetch
	serving := s.servingHolders(target)
	assigned := len(serving) > 0 && (c.pool.fetches(target) || slices.Contains(c.begun[s.task.item.ID], target))
	if assigned {
		err = c.assignInTurn(ctx, s, c.provider(target), serving)
	}
	unfetched := errors.Is(err, errCannotFetch)
	if unfetched {
		err = c.upload(ctx, s, target)
	}
	if err != nil {
		c.log.note(c.archive, s.task.item, target, false)
	}
	switch {
	case errors.Is(err, errDropped):
		s.err = errDropped
	case errors.Is(err, errFetchSlow):
		s.slow = append(s.slow, target)
	case errors.Is(err, errFetchStalls):
		s.stalled = append(s.stalled, target)
	case err == nil:
		if s.copiedTo = append(s.copiedTo, target); assigned {
			c.pool.noteAssigned(target, unfetched)
		}
	}
	return err
}

// serving returns the holders of a task's item that a target can probably fetch from, given those that the task has added.
func (t task) serving(added []mesh.ProviderID) []mesh.ProviderID {
	mayServe := plan.Holders(t.copies, func(c plan.Copy) bool {
		return !c.State.Gone() && c.State != plan.Assigned && c.Outage == plan.NoOutage
	})
	doubtful := t.doubtful()
	sure := slices.DeleteFunc(slices.Concat(added, mayServe), func(p mesh.ProviderID) bool { return slices.Contains(doubtful, p) })
	if len(sure) > 0 {
		return sure
	}
	return mayServe
}

// servingHolders is task.serving for a source's next copy. It returns nil if the archive should upload that.
func (s *source) servingHolders(target mesh.ProviderID) []mesh.ProviderID {
	hopeless := len(s.stalled)+len(s.slow) >= maxStalls && !slices.Contains(s.slow, target)
	if hopeless || slices.Contains(s.stalled, target) || s.task.item.Size <= tinyItem && s.ready() {
		return nil
	}
	return s.task.serving(s.copiedTo)
}

// sourcesFor lists all the holders for a target's assignment. The target reads from the chosen ones
// side by side, and turns to the others if those fail it or keep it waiting.
func (s *source) sourcesFor(target mesh.ProviderID, chosen, serving []mesh.ProviderID) (sources []download.Holder) {
	listed := []mesh.ProviderID{target}
	add := func(tier download.Tier, providers ...mesh.ProviderID) {
		for _, id := range providers {
			if p := s.copier.provider(id); !slices.Contains(listed, id) {
				listed = append(listed, id)
				sources = append(sources, download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock, Key: p.Key}, Name: p.Name, Tier: tier})
			}
		}
	}
	add(download.Preferred, chosen...)
	add(download.Backup, serving...)
	add(download.LastResort, archive.HolderIDs(s.task.item)...)
	return sources
}

// assignInTurn has a target fetch an item, once both it and a holder have time. The task leaves the archive's line to others meanwhile.
func (c *copier) assignInTurn(ctx context.Context, s *source, to *catalog.Provider, serving []mesh.ProviderID) error {
	if s.fetched == nil { // otherwise the place also bounds the archive's temporary files
		s.task.place.leave()
	}
	f := &fetching{source: s, target: to.ID}
	err := f.inTurn(ctx, to, serving)
	if f.order != nil {
		c.verifier.recheckSources(ctx, s.task, f.order.last.Sources)
	}
	if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	return nil
}

func (f *fetching) inTurn(ctx context.Context, to *catalog.Provider, serving []mesh.ProviderID) (err error) {
	c, turns := f.copier, &f.copier.tasks.turns
	first, served, err := turns.takeHolder(ctx, serving, f.task.class())
	if err != nil {
		return err
	}
	defer served()
	fetches := turns.at(to.ID).fetches
	if f.task.class().small {
		fetches = turns.at(to.ID).smallFetches
	}
	if f.leaveTurn, err = c.enter(ctx, to.ID, fetches, f.task.class()); err != nil {
		return err
	}
	defer func() { f.leaveTurn() }()
	chosen := []mesh.ProviderID{first}
	for _, id := range serving {
		if id == first || f.task.item.Size <= largeItem {
			continue
		}
		if served, free := turns.tryHolder(id); free {
			defer served()
			chosen = append(chosen, id)
		}
	}
	f.holder, f.order = first, c.newOrder(f.task.item, to, f.sourcesFor(to.ID, chosen, serving), c.pool.holding[to.ID])
	err = f.follow(ctx)
	c.pool.judge(ctx, to.ID, err)
	return err
}

// callOff ends the fetches that were left running in case no other target did better.
func (s *source) callOff(ctx context.Context) {
	c := s.copier
	for _, target := range slices.Concat(s.slow, s.stalled) {
		c.newOrder(s.task.item, c.provider(target), nil, false).cancel(ctx, c.stall())
	}
	for _, target := range slices.Concat(s.slow, s.stalled, c.begun[s.task.item.ID], s.uploadedTo) {
		transfer.FetchNotes.Remove(c.archive, health.Placed{Item: s.task.item.ID, Provider: target})
	}
}
