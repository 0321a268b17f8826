package packer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxIdleRounds is how often in a row other commands may undo all of a round's work before a run gives up.
const maxIdleRounds = 10

// A Report says what was signed into the catalog, or in a dry run would be.
type Report struct {
	place.Striped
	// Deferred counts the items that MaxBytes leaves for later, and Failed has those that have no stripe for another reason.
	Deferred          uint64
	Failed, StruckOut archive.Listing[archive.Problem]
}

// AddTo adds the report to that of the whole copies which the same command made.
func (r Report) AddTo(c *place.Copied) {
	r.Retired, r.Waiting = c.Stripes.Retired, c.Stripes.Waiting
	c.Stripes, c.Deferred = r.Striped, c.Deferred+r.Deferred
	c.Failed.Join(r.Failed)
	c.StruckOut.Join(r.StruckOut)
}

// A Packer is one command's work on stripes. It tries no item again that it has failed at. Its methods must not overlap.
type Packer struct {
	Codes Codes
	// Capacity, unless it is 0, is a lower limit than the code's on the length of a stripe.
	Capacity uint64
	// Budget is what is left of MaxBytes.
	Budget *place.Budget

	archive *archive.Archive
	how     transfer.Copying
	spent   uint64 // of MaxBytes
	placing bool   // it works for the command place
	copies  int    // that place was asked for, or 0
	lost    map[stripe.ID]lostStripe
	witness *place.Witness
	// unplaced has the items that the command answers for, and that the last look found not stored.
	// awaiting has those that got no whole copies since they are to have a stripe, and renewed those that have been given a further one.
	unplaced map[mesh.ItemID]health.Level
	awaiting []mesh.ItemID
	renewed  map[mesh.ItemID]bool

	mu     sync.Mutex
	report Report
	passed outcomes
	// left has those that it has found no code for. It is false for one that has no file and no holder, which
	// each Pack looks at again: it may be from another folder's import, whose names are still to come.
	left map[mesh.ItemID]bool
	// The shards that are uploaded and the bytes that are moved, and how many are to be.
	done, expected struct{ shards, bytes uint64 }
}

// New returns a Packer that goes by the archive's codes.
func New(a *archive.Archive, how transfer.Copying) (*Packer, error) {
	codes, err := ReadCodes(a)
	how.Silent = cmp.Or(how.Silent, new(transfer.SilentProviders))
	return &Packer{
		Codes: codes, Budget: place.NewBudget(how.MaxBytes), archive: a, how: how, witness: place.NewWitness(),
		passed: outcomes{of: map[mesh.ItemID]outcome{}}, left: map[mesh.ItemID]bool{}, unplaced: map[mesh.ItemID]health.Level{}, renewed: map[mesh.ItemID]bool{},
	}, err
}

// Report returns what it has done so far.
func (p *Packer) Report() Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.report
	r.Failed = p.passed.failures()
	return r
}

// HasWork reports whether Pack may have any, given whether some items are stored nowhere or some stripes are lost. It asks no provider.
func HasWork(a *archive.Archive, unplaced, lost bool) (bool, error) {
	codes, errCodes := ReadCodes(a)
	_, strays, errStrays := settings.Strays(a.Version)
	notes, _ := os.ReadDir(a.Path(notesDir))
	imports, _ := unconfirmed.Open(a)
	return lost || len(notes)+len(strays) > 0 || len(imports) > 0 && health.CodingOf(a.Version) != nil || unplaced && codes.mayCode(a.Version), cmp.Or(errCodes, errStrays)
}

// Pack gives stripes to the new items that are to have one, and to those whose stripes are lost.
// each visits at least the items that have no holder and
// no layout, in whichever version is then the archive's newest. Pack returns how much it has used of MaxBytes.
func (p *Packer) Pack(ctx context.Context, each transfer.EachItem) (spent uint64, err error) {
	before := p.spent
	maps.DeleteFunc(p.left, func(_ mesh.ItemID, forGood bool) bool { return !forGood })
	if err = p.confirmUnlisted(ctx); err == nil {
		err = p.run(ctx, func() (*writer, []Batch, error) { return p.gatherNew(ctx, each) })
	}
	if err == nil {
		err = p.run(ctx, func() (*writer, []Batch, error) { return p.gatherLost(ctx) })
	}
	if err == nil && !p.placing { // place does it last
		err = p.confirmAll(ctx)
	}
	return p.spent - before, err
}

// Convert gives stripes to the files under a folder that have only whole copies. It releases none of those; see package repack.
func (p *Packer) Convert(ctx context.Context, folder string) error {
	return p.run(ctx, func() (*writer, []Batch, error) { return p.gatherCopied(ctx, folder) })
}

// A Chooser returns some items that are to get a new stripe of one code, or none. It goes by the archive's version, and is
// told the longest stripe that can be written now, and on how many homes. It must return no item twice.
type Chooser func(capacity func(stripe.Code) uint64, homes int) (stripe.Code, []Item, error)

// Repack packs the items that each call of next returns, in their order, until that returns none.
func (p *Packer) Repack(ctx context.Context, next Chooser) error {
	return p.run(ctx, func() (*writer, []Batch, error) {
		w, err := p.newWriter(ctx)
		if err != nil {
			return nil, nil, err
		}
		code, items, err := next(w.capacity, w.sender.Homes())
		if err != nil || len(items) == 0 {
			return nil, nil, err
		}
		return w, w.cut(Batch{Code: code, Items: items, Repacks: true}, false), nil
	})
}

// run writes what gather returns, until that returns no writer. Other commands sign meanwhile, so each round begins with a new look at the catalog.
func (p *Packer) run(ctx context.Context, gather func() (*writer, []Batch, error)) error {
	defer p.archive.Expect(0, 0)
	for idle := 0; ; {
		if err := cmp.Or(ctx.Err(), p.archive.HoldNewest()); err != nil {
			return err
		}
		before := p.settled()
		w, batches, err := gather()
		if err != nil {
			return err
		} else if w == nil {
			break
		}
		if err := w.writeAll(ctx, p.admit(batches, idle == maxIdleRounds)); err != nil {
			return err
		}
		if idle++; p.settled() > before {
			idle = 0
		} else if idle > maxIdleRounds {
			return errKeepsChanging
		}
	}
	if p.how.DryRun {
		return nil
	}
	if err := p.passed.forgiveStored(p.archive); err != nil {
		return err
	}
	return sweep(p.archive, p.how)
}

var errKeepsChanging = errors.New("other commands keep changing the catalog; run this one again")

// settled counts the items that need no further round.
func (p *Packer) settled() uint64 { return p.report.Items + uint64(len(p.passed.of)+len(p.left)) }

// admit returns the batches that are to be written now, and reports the others.
func (p *Packer) admit(batches []Batch, giveUp bool) (admitted []Batch) {
	for _, b := range batches {
		cost := uploadBytes(b.Code, b.length()) + uint64(b.stripes-1)*uploadBytes(b.Code, 0)
		switch {
		case giveUp:
			p.fail(b, errKeepsChanging)
		case p.how.MaxBytes > 0 && cost > p.how.MaxBytes && !p.placing: // no later run would have room for it either
			p.fail(b, errors.New("its shards are larger than --max-bytes"))
		case p.how.MaxBytes > 0 && !p.Budget.Take(cost):
			p.report.Deferred += uint64(len(b.Items))
			p.passed.add(b, putOff, nil)
		case p.how.DryRun:
			p.spent, p.report.Uploaded = p.spent+cost, p.report.Uploaded+cost
			p.count(b, b.stripes)
			p.passed.add(b, putOff, nil)
		default:
			p.spent, admitted = p.spent+cost, append(admitted, b)
			p.expected.shards += uint64(b.stripes * b.Code.N)
			p.expected.bytes += cost + 2*b.length() // it is read before, and read back
		}
	}
	if len(admitted) > 0 {
		p.archive.Expect(p.expected.shards, p.expected.bytes)
	}
	return admitted
}

func (p *Packer) edit(change func(*Report)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.report)
}

func (p *Packer) count(b Batch, stripes int) {
	p.edit(func(r *Report) {
		r.Count, r.Items = r.Count+stripes, r.Items+uint64(len(b.Items))
		for _, it := range b.Items {
			r.Bytes += it.Size
		}
	})
}

func (p *Packer) fail(b Batch, why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.Repacks {
		p.passed.add(b, notRepacked, why)
	} else {
		p.passed.add(b, notCoded, why)
	}
}

// moved returns a writer that counts its bytes as progress.
func (p *Packer) moved() io.Writer { return transfer.OnWrite(func(n int) { p.progress(0, uint64(n)) }) }

func (p *Packer) progress(shards, bytes uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done.shards, p.done.bytes = p.done.shards+shards, p.done.bytes+bytes
	p.archive.Progress(p.done.shards, p.done.bytes)
}
