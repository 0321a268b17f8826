// Package mirror copies a mesh's published files, checking each, into a folder
// that any static web server can serve.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// storeDir holds the imported catalog, which the published files are hard links into.
const storeDir = "catalog"

// maxGap is how many epochs in a row must be unavailable before Sync takes it
// that the auditors' history ends there. They fill their own gaps, but a mirror may
// have any, so a server that the user named is asked for every epoch.
const maxGap = 16

// maxRefusals is how often a named server may refuse that search in one pass, before it is left in peace.
const maxRefusals = 16

// Mirror is a folder of published files. One process may write it at a time.
type Mirror struct {
	root      string
	genesis   *mesh.Genesis
	pool      *remote.Pool
	dir       *publish.Dir
	store     *catalog.Store
	scrub     scrub
	posted    posted
	checkedAt time.Time           // when an earlier run read all files, if they can still be trusted
	trusted   *verdict.Head       // that of the last Sync
	unoffered map[mesh.Epoch]bool // beyond a gap, by every named server
	// Gradual spreads the checking of kept files over many calls of Sync, so that it
	// holds up no new verdict for long. Otherwise the first call checks them all, unless
	// an earlier run did so lately and nothing has touched them since.
	Gradual bool
	// Copying, if set, is told of each epoch before it is fetched.
	Copying func(mesh.Epoch)
	// CatalogProgress, if set, gets a copy of the changes as they are read.
	CatalogProgress io.Writer
}

// Open prepares a mirror at root, with the explorer page, that keeps verdicts
// for keep (0 is the default).
func Open(root string, g *mesh.Genesis, keep time.Duration, pool *remote.Pool) (m *Mirror, err error) {
	m = &Mirror{root: root, genesis: g, pool: pool, unoffered: map[mesh.Epoch]bool{}, scrub: scrub{intact: map[string]bool{}}, Copying: func(mesh.Epoch) {}}
	if err := checkVacant(root, g); err != nil {
		return nil, err
	}
	m.checkedAt = lastCheck(root, pool.Now())
	if m.dir, err = publish.OpenAt(root, g, keep, pool.Due()); err != nil {
		return nil, err
	}
	if err = explorer.Write(root); err != nil {
		return nil, err
	}
	if m.store, err = catalog.OpenCopy(filepath.Join(root, storeDir)); err != nil {
		return nil, err
	}
	m.posted.Serial = m.storedSerial()
	return m, nil
}

// mendFixedFiles puts back the files that no server need give, once in a round of the scrub.
func (m *Mirror) mendFixedFiles() error {
	if !m.scrub.turn(layout.Genesis) {
		return nil
	}
	return errors.Join(durable.Ensure(m.dir.Path(layout.Genesis), m.genesis.Encode()), m.dir.AddCharter(m.genesis.Charter), explorer.Write(m.root))
}

// Result says what one Sync did.
type Result struct {
	Latest mesh.Epoch `json:"latest"`
	Copied int        `json:"copied"`
	// Deleted counts the verdicts that were older than the mirror keeps.
	Deleted int `json:"deleted"`
	// Mended counts the verdicts and catalog files that were damaged or incomplete, and are now whole.
	Mended int `json:"mended"`
	// Missing lists the epochs that the mirror does not have in full, newest first, back
	// to its oldest or to where the servers' history seems to end. Each Sync asks for them again.
	Missing []mesh.Epoch `json:"missing"`
	// Late means that the verdict after Latest is overdue. Sync leaves it to its caller.
	Late bool `json:"late"`
}

// Sync copies whatever the mirror lacks or finds damaged, up to a trusted head and
// newest first. A new verdict appears only after all that is needed to use it, so the
// folder can be served meanwhile, and an interrupted Sync resumes.
//
// An older file that the servers fail to give holds up no other. Unless they say
// that they lack it, Sync then ends with an error that wraps a *remote.Unserved.
func (m *Mirror) Sync(ctx context.Context, head *verdict.Head) (Result, error) {
	p := &pass{Mirror: m, Result: Result{Latest: head.Epoch, Missing: []mesh.Epoch{}}, failed: map[remote.Server]int{}}
	m.trusted = head
	began := m.pool.Now()
	m.scrub.begin(m.checks())
	err := p.run(ctx, head)
	p.Deleted = m.dir.TakeDeleted()
	if err = cmp.Or(err, p.unserved); err == nil && !m.Gradual && !m.scrub.knowsOfDamage() {
		err = recordCheck(m.root, cmp.Or(m.checkedAt, began))
	}
	return p.Result, err
}

// checks returns how many kept files a pass may read again.
func (m *Mirror) checks() int {
	switch {
	case m.Gradual:
		return checksPerPass
	case m.checkedAt.IsZero():
		return math.MaxInt
	}
	return 0
}

// A pass is one call of Sync.
type pass struct {
	*Mirror
	Result
	unserved error                 // the first that was put off
	failed   map[remote.Server]int // how often, in the search beyond a gap
}

func (p *pass) run(ctx context.Context, head *verdict.Head) error {
	if err := p.checkStillOurs(); err != nil {
		return err
	}
	// By this machine's clock, since the auditors' may be ahead.
	p.dir.SetPresent(max(p.pool.Due(), p.dir.Vouched()))
	if err := p.mendFixedFiles(); err != nil {
		return err
	}
	if err := p.mendCatalog(ctx); err != nil {
		return err
	}
	if err := p.store.Bind(p.genesis); err != nil { // it reads a change, which may have needed mending
		return cmp.Or(p.unserved, err)
	}
	if err := p.pool.Catalog(ctx, p.store, head.After.Catalog, p.CatalogProgress); err != nil {
		return err
	}
	if err := p.linkCatalog(); err != nil {
		return err
	}
	// Every client needs the handovers and charters, however old they are.
	found, err := p.fetchHead(ctx, head.Epoch)
	if err != nil {
		return err
	}
	if err := p.mendHandovers(found.Path); err != nil {
		return err
	}
	if err := p.copyEpochs(ctx); err != nil {
		return err
	}
	if err := p.checkStillOurs(); err != nil {
		return err
	}
	return errors.Join(p.fitCatalog(ctx), p.dir.Tidy())
}

// putOff leaves a failure of the servers for the end of the pass, and returns any other.
func (p *pass) putOff(err error) error {
	if _, theirs := errors.AsType[*remote.Unserved](err); !theirs {
		return err
	}
	p.unserved = cmp.Or(p.unserved, err)
	return nil
}

func (p *pass) copyEpochs(ctx context.Context) error {
	var unasked []mesh.Epoch // they are missing only if the mirror has an older one
	for e, gap := p.Latest, 0; e >= max(p.genesis.Schedule.First, p.dir.Horizon(p.Latest)); e-- {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		held := p.dir.Has(layout.Table(e)) || p.dir.Has(layout.Inputs(e))
		if held || gap >= maxGap && p.offered(ctx, e) {
			p.Missing, unasked = append(p.Missing, unasked...), nil
		} else if gap >= maxGap {
			unasked = append(unasked, e)
			continue
		}
		if p.whole(e) {
			gap = 0
			continue
		}
		err := p.copy(ctx, e)
		if err == nil {
			if gap = 0; held {
				p.Mended++
			} else {
				p.Copied++
			}
			continue
		}
		if !p.dir.Has(layout.Table(p.Latest)) {
			return err
		}
		if p.Missing, gap = append(p.Missing, e), gap+1; !remote.Absent(err) && p.putOff(err) != nil {
			return err
		}
	}
	return nil
}

// offered reports whether a server that the user named has an epoch's head. A failure to say is put off.
// A server that gives no answer, or maxRefusals, is asked no more in this pass.
// Once all have said that they lack an epoch, a Mirror does not search for it again.
func (p *pass) offered(ctx context.Context, e mesh.Epoch) bool {
	if p.unoffered[e] {
		return false
	}
	named, lacking := p.pool.Named(), 0
	for _, s := range named {
		if p.failed[s] >= maxRefusals {
			continue
		}
		_, err := s.Get(ctx, layout.Head(e), verdict.MaxHeadBytes)
		if err == nil {
			return true
		} else if errors.Is(err, fs.ErrNotExist) {
			lacking++
			continue
		}
		if p.failed[s]++; !errors.As(err, new(*remote.StatusError)) {
			p.failed[s] = maxRefusals
		}
		p.unserved = cmp.Or(p.unserved, error(&remote.Unserved{Causes: []error{fmt.Errorf("searching %s for verdict %d: %w", s.URL, e, err)}}))
	}
	if lacking > 0 && lacking == len(named) {
		p.unoffered[e] = true
	}
	return false
}

// whole reports whether an epoch's files are there, and not known to be damaged.
func (m *Mirror) whole(e mesh.Epoch) bool {
	if !m.dir.Has(layout.Head(e)) || !m.dir.Has(layout.Table(e)) || !m.dir.Has(layout.Inputs(e)) {
		return false
	}
	return m.scrub.passes(layout.Epoch(e), func() error {
		head, err := m.dir.CertifiedHead(e)
		if err != nil {
			return err
		}
		charter, err := m.dir.Charter(head.Terms.Charter)
		if err != nil {
			return err
		}
		_, badTable := m.dir.Table(e)
		_, badInputs := m.dir.Inputs(head, m.pool.Scope(charter))
		return errors.Join(badTable, badInputs)
	})
}

// copy publishes one epoch, fetching only the files that are not intact here. If the
// servers lack its inputs, it publishes the verdict all the same, and reports them missing.
func (m *Mirror) copy(ctx context.Context, e mesh.Epoch) error {
	m.Copying(e)
	found, err := m.fetchHead(ctx, e)
	if err != nil {
		return err
	}
	head := found.Head
	older := m.dir.Latest() != nil && e <= m.dir.Latest().Epoch
	if older && m.dir.Has(layout.Table(e)) {
		if err := m.dir.Mend(head, nil, nil); err != nil { // the table is checked against it
			return err
		}
	}
	var table *verdict.Table
	if _, err := m.dir.Table(e); err != nil || !older {
		if table, err = m.pool.Table(ctx, e, head.Certificate.Root); err != nil {
			return err
		}
	}
	var set *inputs.Set
	var absent error
	if _, err := m.dir.Inputs(head, m.pool.Scope(found.Charter())); err != nil {
		if set, absent = m.pool.Inputs(ctx, &head.Header, found.Charter()); absent != nil && !remote.MostLack(absent) {
			return absent
		}
	}
	if older {
		err = m.dir.Mend(head, table, set)
	} else {
		err = m.publish(head, table, set)
	}
	if err = cmp.Or(err, absent); err == nil {
		m.scrub.note(layout.Epoch(e), true)
	}
	return err
}

func (m *Mirror) publish(head *verdict.Head, table *verdict.Table, set *inputs.Set) error {
	if err := m.checkStillOurs(); err != nil {
		return err
	}
	var pieces [][]byte
	if set != nil {
		pieces = set.Pieces()
	}
	if err := m.dir.Stage(table, pieces...); err != nil {
		return err
	}
	return m.dir.Publish(head)
}

// fetchHead also publishes the path to the head, and the charters that it announces,
// which an auditor that catches up from the mirror needs.
func (m *Mirror) fetchHead(ctx context.Context, e mesh.Epoch) (*remote.Found, error) {
	found, err := m.pool.HeadBelow(ctx, m.trusted, m.dir.CertifiedHead, e)
	if err != nil {
		return nil, err
	}
	for _, terms := range []mesh.Terms{found.Head.Next, found.Head.After} {
		charter, err := m.pool.Charter(ctx, terms.Charter)
		if err != nil {
			return nil, fmt.Errorf("a charter of verdict %d: %w", e, err)
		}
		if err := m.dir.AddCharter(charter); err != nil {
			return nil, err
		}
	}
	return found, m.dir.AddPath(found.Path)
}

// mendHandovers replaces those on the way to a head whose certificate is damaged. AddPath compares only roots.
func (m *Mirror) mendHandovers(path *verdict.Path) error {
	for _, head := range path.Handovers {
		if _, err := m.dir.CertifiedHead(head.Epoch); err != nil {
			if err := m.dir.Mend(head, nil, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
