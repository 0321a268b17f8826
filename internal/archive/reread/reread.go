// Package reread reads whole, once in each cycle, the copies that nobody else scrubs: those at stock servers,
// and at daemons that say they do not. Challenges only sample, so damage there would otherwise pass for good.
//
// A round goes through a provider's copies by the first byte of their IDs, spread over the cycle. Damage
// is noted and reported as for any read of the archive's, so the copy is replaced and no longer paid for.
package reread

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// DefaultCycle is the same as that of a daemon's scrub.
	DefaultCycle = 30 * 24 * time.Hour
	// Parts is how many a round has.
	Parts = 256
	// readersAtOnce is how many providers are read at a time, each one copy after the other.
	readersAtOnce = 16
	// mostLeft bounds the copies that a round leaves for later. It goes no further meanwhile.
	mostLeft = 1000
)

// A Rereader keeps the rounds of one archive.
type Rereader struct {
	Cycle   time.Duration
	Fetcher *fetch.Fetcher
	// ReportDamage, unless nil, tells the auditors of damage at an offset.
	ReportDamage func(context.Context, health.Placed, uint64)
	Log          *slog.Logger

	survey survey

	mu      sync.Mutex
	notes   notes
	loaded  bool
	reading map[mesh.ProviderID]bool
	readers sync.WaitGroup
}

// Step starts the reads that are due by now, and does not wait for them. It takes over the handle a.
// It first asks the daemons that are due whether they scrub.
func (r *Rereader) Step(ctx context.Context, a *archive.Archive, h *health.Health, now time.Time) error {
	reader, err := transfer.NewReader(a, r.Fetcher, h)
	if err != nil {
		return err
	}
	r.survey.renew(ctx, r.Fetcher, a.Version.Providers(), h, r.Cycle, now)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.loaded {
		r.notes, r.reading, r.loaded = readNotes(a), map[mesh.ProviderID]bool{}, true
	}
	r.notes.follow(a.Version.Providers(), r.survey.scrubs, r.Cycle, now)
	// The provider that is furthest behind goes first.
	for _, p := range slices.SortedFunc(maps.Keys(r.notes.Rounds), r.notes.compare) {
		before := r.notes.Rounds[p]
		if len(r.reading) == readersAtOnce || r.reading[p] || isDown(h, p) || before.Next >= before.due(r.Cycle, now) && len(before.Left) == 0 {
			continue
		}
		r.reading[p] = true
		r.readers.Go(func() {
			(&pass{r, a, reader, h, &a.Version.Providers()[p]}).run(ctx, before, now)
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.reading, p)
		})
	}
	return a.WriteNote(notesFile, r.notes)
}

// Wait returns once no read is under way, and saves how far they have come.
func (r *Rereader) Wait(a *archive.Archive) error {
	r.readers.Wait()
	if !r.loaded {
		return nil
	}
	return a.WriteNote(notesFile, r.notes)
}

// A pass reads what is due from one provider.
type pass struct {
	*Rereader
	archive  *archive.Archive
	reader   *transfer.Reader
	health   *health.Health
	provider *catalog.Provider
}

func (p *pass) run(ctx context.Context, at round, now time.Time) {
	var again []catalog.Placement
	var parts [Parts][]catalog.Placement
	due := at.due(p.Cycle, now)
	err := p.reader.Version.HeldBy(p.provider.ID, func(c catalog.Placement) error {
		if part := int(c.Item[0]); part >= at.Next && part < due {
			parts[part] = append(parts[part], c)
		} else if slices.Contains(at.Left, c.Item) {
			again = append(again, c)
		}
		return nil
	})
	if err != nil {
		p.Log.Error("cannot list the copies to read whole", "provider", p.provider.Name, "error", err)
		return
	}
	for at.Left = p.read(ctx, again); ctx.Err() == nil; at.Next++ {
		if at.Next == Parts && len(at.Left) == 0 {
			at = round{Began: maxTime(at.Began.Add(p.Cycle), now), Finished: now}
			due = 0
		}
		if p.keep(at); at.Next >= due || len(at.Left) >= mostLeft {
			return
		}
		at.Left = append(slices.Clip(at.Left), p.read(ctx, parts[at.Next])...)
	}
}

func (p *pass) keep(at round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, kept := p.notes.Rounds[p.provider.ID]; kept {
		p.notes.Rounds[p.provider.ID] = at
	}
}

// read returns the copies that are neither whole nor known to be damaged. It skips those that count for nothing anyway.
func (p *pass) read(ctx context.Context, copies []catalog.Placement) (left []mesh.ItemID) {
	h := p.health
	for _, c := range copies {
		placed := health.Placed{Item: c.Item, Provider: p.provider.ID}
		if c.Size == 0 || !h.Finished(catalog.Holder{Due: c.Due}) || h.Lost[placed] || h.Damaged[placed] || h.Unavailable[placed] != 0 {
			continue
		}
		at, err := p.reader.Verify(ctx, p.provider, c.Item, c.Size, 0, c.Size)
		outcome := fetch.OutcomeOf(err)
		switch {
		case err == nil:
			continue
		case outcome == mesh.BadData:
			p.Log.Warn("a copy is damaged", "provider", p.provider.Name, "item", c.Item, "error", err)
			transfer.DamageNotes.Write(p.archive, placed, at)
		default:
			left = append(left, c.Item)
		}
		// Auditors read there themselves, and mark the copy if it is wrong or stays silent.
		if p.ReportDamage != nil && outcome != mesh.NotAsked && len(left) <= mostReported {
			p.ReportDamage(ctx, placed, at)
		}
	}
	return left
}

// mostReported bounds the silent copies of one part that auditors are told of. More than that is an outage.
const mostReported = 4

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
