package place

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// mostWitnessed bounds the copies that a Witness remembers as served. They take about 100 MB, and any others are asked for again.
const mostWitnessed = 1 << 22

// A Witness keeps what one command has itself seen of copies and shards. Any key that may store can list a holder, and
// a verdict learns of a death only later. So a holder counts for deleting an original only once it has answered this command.
// It is safe for concurrent use.
type Witness struct {
	seed maphash.Seed

	mu sync.Mutex
	// served and unanswered go by the provider's name, as transfer.Copy does.
	served     map[uint64]struct{}
	unanswered map[namedCopy]mesh.ProviderID
	timeouts   map[mesh.ProviderID]int // in a row
}

type namedCopy struct {
	item     mesh.ItemID
	provider string
}

// NewWitness returns one that has seen nothing.
func NewWitness() *Witness {
	return &Witness{seed: maphash.MakeSeed(), served: map[uint64]struct{}{}, unanswered: map[namedCopy]mesh.ProviderID{}, timeouts: map[mesh.ProviderID]int{}}
}

// Saw takes a copy that its provider has just confirmed or served.
func (w *Witness) Saw(item mesh.ItemID, provider string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.unanswered, namedCopy{item, provider}); len(w.served) < mostWitnessed {
		w.served[maphash.Comparable(w.seed, namedCopy{item, provider})] = struct{}{}
	}
}

// Watching returns how with a verdict that also has the copies which gave no answer, so that they are replaced.
// The witness hears of the copies that are made by it.
func (w *Witness) Watching(a *archive.Archive, how transfer.Copying) transfer.Copying {
	watching := how
	watching.Verdict = func() *health.Health { return w.newest(a, how) }
	watching.Made = func(c transfer.Copy) {
		if w.Saw(c.Item, c.Provider); how.Made != nil {
			how.Made(c)
		}
	}
	return watching
}

func (w *Witness) newest(a *archive.Archive, how transfer.Copying) *health.Health {
	h := Newest(a, how)
	w.mu.Lock()
	defer w.mu.Unlock()
	h.Unanswered = make(map[health.Placed]bool, len(w.unanswered))
	for c, p := range w.unanswered {
		h.Unanswered[health.Placed{Item: c.item, Provider: p}] = true
	}
	return h
}

// Grade judges some items of the archive's version, which are to have so many copies if they have no stripe. It first reads a
// little from each holder that it has not seen. A layout counts only if this folder has at some time read the item through it.
func (w *Witness) Grade(ctx context.Context, a *archive.Archive, how transfer.Copying, copies int, items []catalog.Item) ([]health.Grade, error) {
	coding := health.CodingOf(a.Version)
	read, err := layoutsRead(a, coding, items)
	if err != nil {
		return nil, err
	}
	trusts := func(id mesh.ItemID, l stripe.Layout) bool { return read[unconfirmed.MarkOf(id, l)] }
	shards, err := shardsOf(a.Version, coding, items, trusts)
	if err == nil {
		err = w.ask(ctx, a, how, slices.Concat(items, shards))
	}
	if err != nil {
		return nil, err
	}
	return gradeAll(a, w.newest(a, how), copies, items, trusts)
}

// gradeAll takes every holder's time for copying to be over, since the caller asks each for its copy.
func gradeAll(a *archive.Archive, h *health.Health, copies int, items []catalog.Item, trusts func(mesh.ItemID, stripe.Layout) bool) ([]health.Grade, error) {
	storage, err := storageFor(a, h, copies)
	if err != nil {
		return nil, err
	}
	storage.Trusts = trusts
	grades := make([]health.Grade, len(items))
	for i, it := range items {
		it.Holders = slices.Clone(it.Holders)
		for j := range it.Holders {
			it.Holders[j].Due = 0
		}
		if grades[i], err = storage.Of(it); err != nil {
			return nil, err
		}
	}
	return grades, nil
}

// layoutsRead says, for each layout of some items, whether the folder has read it.
func layoutsRead(a *archive.Archive, coding *health.Coding, items []catalog.Item) (map[unconfirmed.Mark]bool, error) {
	read := map[unconfirmed.Mark]bool{}
	for _, it := range items {
		for _, l := range coding.Layouts(it) {
			read[unconfirmed.MarkOf(it.ID, l)] = false
		}
	}
	if len(read) == 0 {
		return read, nil
	}
	return read, unconfirmed.EachRead(a, func(m unconfirmed.Mark) {
		if _, asked := read[m]; asked {
			read[m] = true
		}
	})
}

// shardsOf returns the listed shards of some items' trusted layouts.
func shardsOf(v *catalog.Version, coding *health.Coding, items []catalog.Item, trusts func(mesh.ItemID, stripe.Layout) bool) (found []catalog.Item, _ error) {
	stripes := map[stripe.ID]bool{}
	for _, it := range items {
		for _, l := range coding.Layouts(it) {
			if trusts(it.ID, l) {
				for _, e := range l {
					stripes[e.Stripe] = true
				}
			}
		}
	}
	for id := range stripes {
		record, _, err := stripe.Get(v, id)
		if err == nil {
			err = v.Find(record.Shards, func(_ int, shard catalog.Item) {
				shard.Holders = slices.Clone(shard.Holders)
				found = append(found, shard)
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// ask reads the end of each copy that it has not asked for yet. A daemon checks an item's ID before it stores it, so it serves no part of a wrong one.
func (w *Witness) ask(ctx context.Context, a *archive.Archive, how transfer.Copying, items []catalog.Item) error {
	reader, err := transfer.NewReader(a, how.Fetcher, nil)
	if err != nil {
		return err
	}
	judge := Newest(a, how).Judge(health.Policy{})
	var asking errgroup.Group
	asking.SetLimit(probesAtOnce)
	for _, it := range items {
		for _, holder := range it.Holders {
			p := &reader.Version.Providers()[holder.Provider]
			if it.Size == 0 || !w.isToAsk(it.ID, p, judge.Copy(&it.ID, holder).State.Gone()) {
				continue
			}
			asking.Go(func() error {
				brief, cancel := context.WithTimeout(ctx, stallOf(&how)) // a holder that only pauses must not cost its items a new stripe
				defer cancel()
				length := min(it.Size, probeBytes)
				_, err := reader.Verify(brief, p, it.ID, it.Size, it.Size-length, length)
				w.take(it.ID, p, err == nil, brief.Err() != nil || line.TimedOut(err))
				return nil
			})
		}
	}
	_ = asking.Wait() // they give no errors
	return ctx.Err()
}

// isToAsk reports whether a copy is yet to be asked for. One that is gone by the verdict, or whose holder keeps silent, counts as unanswered at once.
func (w *Witness) isToAsk(item mesh.ItemID, p *catalog.Provider, gone bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := namedCopy{item, p.Name}
	_, served := w.served[maphash.Comparable(w.seed, c)]
	if !served && (gone || w.timeouts[p.ID] >= maxStrikes) {
		w.unanswered[c] = p.ID
	}
	_, unanswered := w.unanswered[c]
	return !served && !unanswered
}

func (w *Witness) take(item mesh.ItemID, p *catalog.Provider, served, timedOut bool) {
	if served {
		w.Saw(item, p.Name)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !served {
		w.unanswered[namedCopy{item, p.Name}] = p.ID
	}
	if w.timeouts[p.ID]++; served || !timedOut {
		delete(w.timeouts, p.ID)
	}
}
