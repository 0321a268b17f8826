package place

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxStrikes is how many uploads in a row may fail before a provider is left alone.
	maxStrikes = 3
	// leastRoom is how much room a home must have to count towards the choice of a code.
	leastRoom = 256 << 10
	// defaultBusy is how long a provider may say that it is busy before it is given up on.
	defaultBusy = 30 * time.Second
)

// A pool chooses providers for a command's new copies, and keeps track of how their
// uploads go. It is safe for concurrent use, except for fill.
type pool struct {
	insist       bool // on providers that fail
	busyPatience time.Duration
	callTime     time.Duration

	// These change only in fill.
	providers []catalog.Provider
	offers    []plan.Provider
	homes     health.Homes
	openHomes int               // those that take shards
	holding   []bool            // by provider: whether it has copies that are known to be complete
	idle      []mesh.ProviderID // open, and holding nothing
	inUse     []mesh.ProviderID // open, and holding something
	onTrial   []mesh.ProviderID // failed, and holding nothing
	unserving []mesh.ProviderID // failed or lapsed, and with no copy that auditors ask for
	emptied   []mesh.ProviderID // lately, by a move or a release
	unused    []mesh.ProviderID // idle, and too new to have passed, or back from retirement

	mu      sync.Mutex
	chooser *plan.Chooser
	records map[mesh.ProviderID]*record
	doubts  map[mesh.ProviderID]doubt // see silence.go
	watched map[*watchedUpload]struct{}
	struck  archive.Listing[archive.Problem] // the providers that were given up on, and why
}

// A record is how the uploads to one provider have gone.
type record struct {
	strikes   int
	busySince time.Time // zero unless it has been busy since its last success
	out       bool
	// fetched and unfetched count the assignments that it has finished, and those for which it needed an upload.
	fetched, unfetched int
	// These are the last times at which an upload to it moved, at which it confirmed one, and at which it was called.
	moved, answered, called time.Time
}

// fillPool offers the providers of the newest version. Those that were given up on stay so.
func (c *copier) fillPool(h *health.Health) (err error) {
	if c.inPlace, err = findInPlace(c.archive, c.DryRun); err != nil {
		return err
	}
	p, v := c.pool, c.archive.Version
	p.providers, p.idle, p.inUse, p.onTrial, p.unserving, p.unused, p.emptied = v.Providers(), nil, nil, nil, nil, nil, nil
	leaving := leavingProviders(c.archive)
	unavailable := map[mesh.ProviderID]uint64{}
	for placed := range h.Unavailable {
		unavailable[placed.Provider]++
	}
	p.holding = make([]bool, len(p.providers))
	offers := make([]plan.Provider, len(p.providers))
	p.homes = c.members.homes(p.providers)
	for id, host := range p.providers {
		offer := &offers[id]
		*offer = plan.Provider{Payee: cmp.Or(host.Payee, host.Name), Owner: c.members.owners[host.ID], Home: p.homes[id], Passed: h.Passed(host.ID), RunsJobs: host.RunsJobs, Room: plan.Unlimited}
		offer.Network, offer.Relays = c.networks.whereIs(host, c.members.networks)
		if id < len(h.Sleeps) {
			offer.Sleeps = h.Sleeps[id]
		}
		if host.Retired || host.Kind != catalog.Daemon {
			continue
		}
		held, errHeld := v.Holdings(host.ID, catalog.Eventually)
		complete, errComplete := v.Holdings(host.ID, 0)
		if err := cmp.Or(errHeld, errComplete); err != nil {
			return err
		}
		p.holding[id] = complete.Placements > 0
		if c.Targets != nil && !c.Targets(host.ID) || p.struckOut(host.ID) || !c.members.takes(&host) {
			continue
		}
		offer.Open, offer.Held = p.insist || h.TakesCopies(host.ID), held.Bytes
		if host.Capacity > 0 {
			offer.Room = host.Capacity - min(c.inPlace.used(host.ID, held), host.Capacity)
		}
		emptying, lately := c.settings.Moves[settings.Move{From: host.ID}], !leaving[host.ID].IsZero()
		returned := c.members.returns[host.ID] > v.LastRelease(host.ID)
		emptied := lately && held.Placements == 0
		if offer.Leaving = emptying; emptied {
			p.emptied = append(p.emptied, host.ID)
		}
		// Otherwise it would get back just what a move has taken off it.
		offer.Draining = emptying || emptied || v.ReleasedSince(host.ID, c.began)
		offer.NoMending = emptying || lately || !h.Vouches(host.ID)
		switch {
		case offer.Open && held.Placements == 0:
			p.idle = append(p.idle, host.ID)
			if returned && !emptying || offer.Passed == 0 && !h.Vouches(host.ID) && v.LastRelease(host.ID) == 0 {
				p.unused = append(p.unused, host.ID)
			}
		case offer.Open:
			p.inUse = append(p.inUse, host.ID)
		case held.Placements == 0:
			if h.Untested(host.ID) && !h.Usable(host.ID) { // a pass that has only lapsed ends with the copies
				p.onTrial = append(p.onTrial, host.ID)
			}
		case !emptying && h.Untested(host.ID) && unavailable[host.ID]+uint64(h.Row(host.ID).Lost) >= held.Placements:
			p.unserving = append(p.unserving, host.ID)
		}
	}
	p.offers = offers
	source := c.Random
	if source == nil {
		totals := v.Totals() // which a change of the settings leaves as they are
		source = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, c.uploader.Basis.Chain, totals.Placements, totals.Bytes)))
	}
	p.chooser = plan.NewChooser(offers, h.Epochs(health.Probation), rand.New(source))
	p.openHomes = p.chooser.Homes(leastRoom)
	for id, host := range p.providers { // the verdict has been asked afresh
		p.setDoubt(mesh.ProviderID(id), doubtUnfit, false)
		if offers[id].Open && c.Silent.Has(host.URL) {
			p.setDoubt(host.ID, doubtSilent, true)
			p.recordOf(host.ID).called = time.Now()
		}
	}
	return nil
}

// reserve picks a provider for a copy, and counts the bytes against it.
func (p *pool) reserve(r plan.Request) (mesh.ProviderID, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.Choose(r)
}

// reserveAt counts bytes against one provider, if it has room for them.
func (p *pool) reserveAt(id mesh.ProviderID, size uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.Reserve(id, size)
}

// cancel gives back the bytes of a reservation that was not used, unless the provider said that it is full.
// Only it knows what else is on its disk, such as released copies.
func (p *pool) cancel(id mesh.ProviderID, size uint64, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.chooser.GiveBack(id, size); errors.Is(why, upload.ErrNoRoom) {
		p.chooser.Refused(id, size)
	} else if errors.Is(why, ErrSlow) {
		p.setDoubt(id, doubtSlow, true)
	}
}

func (p *pool) spread(staying []mesh.ProviderID, wanted int) plan.Spread {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.Spread(staying, wanted)
}

func (p *pool) misplaced(r plan.Request, wanted int) (mesh.ProviderID, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.Misplaced(r, wanted)
}

func (p *pool) wouldSpread(id mesh.ProviderID, staying []mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.WouldSpread(id, staying)
}

// recordOf returns a provider's record. The caller holds the lock.
func (p *pool) recordOf(id mesh.ProviderID) *record {
	if p.records[id] == nil {
		p.records[id] = new(record)
	}
	return p.records[id]
}

// enter waits for a turn at one of a target's gates. It fails if the target has been given up on meanwhile, or is leaving.
func (c *copier) enter(ctx context.Context, id mesh.ProviderID, g gate, k class) (leave func(), err error) {
	if leave, err = g.enter(ctx, k); err != nil {
		return nil, err
	}
	if err = c.newest.checkStays(id); err != nil {
		c.pool.close(id)
	} else if c.pool.struckOut(id) {
		err = errors.New("its last uploads failed")
	}
	if err != nil {
		leave()
	}
	return leave, err
}

func (p *pool) close(id mesh.ProviderID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chooser.Close(id)
}

// fetches reports whether a provider is worth an assignment. An old daemon takes none, and one
// behind a strict firewall reaches no holder.
func (p *pool) fetches(id mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.recordOf(id)
	return r.unfetched <= r.fetched
}

// noteAssigned records that a provider got an assigned copy, and whether it needed an upload for that.
func (p *pool) noteAssigned(id mesh.ProviderID, uploaded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if uploaded {
		p.recordOf(id).unfetched++
	} else {
		p.recordOf(id).fetched++
	}
}

func (p *pool) surplus(good []mesh.ProviderID, wanted int, always bool) []mesh.ProviderID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.chooser.Surplus(good, wanted, always)
}

// trim is surplus for a task that is about to run. It counts the room of the spared copies as free.
func (p *pool) trim(t task, always bool) []mesh.ProviderID {
	p.mu.Lock()
	defer p.mu.Unlock()
	good := plan.Holders(t.copies, func(c plan.Copy) bool { return c.State == plan.Good })
	spared := p.chooser.Surplus(good, t.aim.policy.Wanted(t.item), always)
	for _, id := range spared {
		p.chooser.Trimmed(id, t.item.Size)
	}
	return spared
}

func (p *pool) struckOut(id mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.records[id] != nil && p.records[id].out
}

// blameless has the failures that say nothing against their target.
var blameless = []error{errSpoiled, errDropped, errCannotFetch, errFetchSlow, errHolderStalls, ErrCarrier}

// judge records whether a provider stored a copy. It is not blamed if ctx has ended.
func (p *pool) judge(ctx context.Context, id mesh.ProviderID, failure error) {
	if ctx.Err() != nil || slices.ContainsFunc(blameless, func(err error) bool { return errors.Is(failure, err) }) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch r := p.recordOf(id); {
	case failure == nil:
		r.strikes, r.busySince, r.answered = 0, time.Time{}, time.Now()
		p.setDoubt(id, doubtSilent|doubtLate|doubtSlow, false)
	case errors.Is(failure, upload.ErrNoRoom): // a smaller item may fit
	case errors.Is(failure, upload.ErrOldDaemon):
		p.strikeOut(id, failure)
	case !errors.Is(failure, upload.ErrBusy):
		if r.strikes++; r.strikes >= maxStrikes {
			p.strikeOut(id, failure)
		}
	case r.busySince.IsZero():
		r.busySince = time.Now()
	case time.Since(r.busySince) > p.busyPatience:
		p.strikeOut(id, failure)
	}
}

// strikeOut gives up on a provider. The caller holds the lock.
func (p *pool) strikeOut(id mesh.ProviderID, why error) {
	p.chooser.Close(id)
	if r := p.recordOf(id); !r.out {
		r.out = true
		p.struck.Add(archive.Problem{What: p.providers[id].Name, Why: why.Error()})
	}
}

// closeUnfit stops choosing the providers that a later version has retired, or a later verdict has failed.
func (p *pool) closeUnfit(now []catalog.Provider, h *health.Health) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, was := range p.providers {
		if now[was.ID].Retired && !was.Retired {
			p.strikeOut(was.ID, errors.New("it was retired meanwhile"))
		} else if !p.insist && !h.TakesCopies(was.ID) {
			p.chooser.Close(was.ID)
		}
	}
}
