package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// An item of up to tinyItem bytes that the archive has at hand costs less to upload than to assign.
	tinyItem = 16 << 10
	// An item of over largeItem bytes is fetched from every holder that has time, so that it gets all their uplinks.
	// One holder sends a smaller one within minutes, and more streams may delay challenges; see journal/repair-speed.md.
	largeItem = 256 << 20
	// maxStalls is how many targets may stall on an item before its holders are blamed, and the archive sends it.
	maxStalls = 2
	// A target is asked how far it is after a quarter of the time so far, within these bounds.
	shortestPoll = 5 * time.Millisecond
	longestPoll  = 15 * time.Second
	// slowestFetch, in bytes a second, is the mean pace below which a target counts as stalled.
	slowestFetch = 16 << 10
)

var (
	// errCannotFetch means that a target may take an upload, though it could not fetch the item.
	errCannotFetch = errors.New("it cannot fetch from the other holders")
	errFetchStalls = errors.New("its fetch from the other holders stalled")
)

// copyTo stores a source's item at a provider. The provider fetches it from other holders if
// it can, and otherwise the archive uploads it.
func (c *copier) copyTo(ctx context.Context, s *source, target mesh.ProviderID) error {
	if c.DryRun {
		return nil
	}
	err := errCannotFetch
	serving := s.servingHolders(target)
	assigned := len(serving) > 0 && c.pool.fetches(target)
	if assigned {
		err = c.assignInTurn(ctx, s, c.provider(target), serving)
	}
	uploaded := errors.Is(err, errCannotFetch)
	if uploaded {
		err = c.upload(ctx, s, target)
	}
	if errors.Is(err, errFetchStalls) {
		s.stalls++
	}
	if err != nil {
		return err
	}
	s.copiedTo = append(s.copiedTo, target)
	if uploaded {
		s.uploadedTo = append(s.uploadedTo, target)
	}
	if assigned {
		c.pool.noteAssigned(target, uploaded)
	}
	return nil
}

// servingHolders returns the holders that a target can probably fetch from, or nil if the archive should upload.
func (s *source) servingHolders(target mesh.ProviderID) []mesh.ProviderID {
	if s.stalls >= maxStalls || s.task.item.Size <= tinyItem && s.ready() {
		return nil
	}
	mayServe := plan.Holders(s.task.copies, func(c plan.Copy) bool {
		return c.Provider != target && !c.State.Gone() && c.State != plan.Assigned && c.Outage == plan.NoOutage
	})
	doubtful := s.task.doubtful()
	sure := slices.DeleteFunc(slices.Concat(s.copiedTo, mayServe), func(p mesh.ProviderID) bool { return slices.Contains(doubtful, p) })
	if len(sure) > 0 {
		return sure
	}
	return mayServe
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
	first, served, err := c.pool.takeHolder(ctx, serving)
	if err != nil {
		return err
	}
	defer served()
	end, err := c.pool.takeTurn(ctx, to.ID)
	if err == nil {
		chosen := []mesh.ProviderID{first}
		for _, id := range serving {
			if id != first && s.task.item.Size > largeItem && c.pool.tryHolder(id) {
				defer c.pool.freeHolder(id)
				chosen = append(chosen, id)
			}
		}
		err = c.assign(ctx, s.task.item, to, s.sourcesFor(to.ID, chosen, serving), c.pool.holding[to.ID])
		end(err)
	}
	if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	return nil
}

// assign gives a target an assignment, and waits for its end. That the copy is whole is only the target's word.
func (c *copier) assign(ctx context.Context, it catalog.Item, to *catalog.Provider, holders []download.Holder, holds bool) error {
	c.mu.Lock()
	uploader := c.uploader
	c.mu.Unlock()
	stall := cmp.Or(c.Stall, DefaultStall)
	client, target := assign.Client{HTTP: uploader.HTTP, Secret: uploader.Secret}, assign.Target{URL: to.URL, Key: to.Key}
	assignment := assign.Assignment{
		Item: it.ID, Size: it.Size, Sources: holders, Basis: uploader.Basis, Capacity: to.Capacity, Holds: holds,
		Within: min(DefaultStall+time.Duration(it.Size/slowestFetch)*time.Second, 7*24*time.Hour),
	}
	err := awaitFetch(ctx, it.Size, stall, func(ctx context.Context, assigned bool) (assign.Status, error) {
		if assigned {
			return client.Status(ctx, target, it.ID)
		}
		return client.Assign(ctx, target, assignment)
	})
	if errors.Is(err, errFetchStalls) {
		ctx, cancel := context.WithTimeout(ctx, min(stall, transfer.AskTimeout))
		defer cancel()
		_, _ = client.Cancel(ctx, target, it.ID) // if it does not hear, the assignment expires
	}
	return err
}

// awaitFetch follows one fetch to its end. ask gives the assignment, or asks for its status once it is assigned.
// A target is given up on if it makes no progress for stall, is too slow on the whole, or does not answer for an eighth of stall.
func awaitFetch(ctx context.Context, size uint64, stall time.Duration, ask func(ctx context.Context, assigned bool) (assign.Status, error)) error {
	began := time.Now()
	var answered time.Time
	var last assign.Status
	for progressed, most := began, uint64(0); ; {
		asking, cancel := context.WithTimeout(ctx, min(stall, 3*transfer.AskTimeout))
		status, err := ask(asking, !answered.IsZero() && last.State != assign.Unknown)
		cancel()
		switch {
		case errors.Is(err, assign.ErrUnsupported):
			return fmt.Errorf("%w: %w", errCannotFetch, err)
		case err == nil:
			last, answered = status, time.Now()
		case time.Since(answered) > stall/8: // so one that restarts may go on where it was
			return err
		}
		if ended, err := outcomeOf(last); ended {
			return err
		}
		if bytes := min(last.Bytes, size); bytes > most {
			most, progressed = bytes, time.Now()
		}
		limit := stall
		if most == size {
			limit += time.Duration(size/storeRate) * time.Second
		}
		if time.Since(progressed) > limit || time.Since(began) > limit+time.Duration(most/slowestFetch)*time.Second {
			return errFetchStalls
		}
		if !wait.For(ctx, min(max(time.Since(began)/4, shortestPoll), longestPoll, stall/16)) {
			return ctx.Err()
		}
	}
}

func outcomeOf(s assign.Status) (ended bool, err error) {
	switch {
	case s.State == assign.Done:
		return true, nil
	case s.State != assign.Failed && s.State != assign.Cancelled:
		return false, nil
	case s.Cause == assign.NoRoom:
		return true, upload.ErrNoRoom
	case s.Cause == assign.NoSource:
		return true, errCannotFetch
	}
	return true, fmt.Errorf("its fetch has ended as %v: %.200q", s.State, s.Detail)
}
