package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// jobTerms finds the keys, limits and catalog that a job is judged by: any that its client
// could rightly have used. The plan's are no guide. A client goes by the newest version
// that its verdict adopts, which is ahead of the plan, and a claim is heard epochs later.
type jobTerms struct {
	genesis *mesh.Genesis
	mesh    mesh.Hash
	term    *term          // the running epoch's
	latest  verdict.Header // when the re-run begins
	view    func(epoch mesh.Epoch, seq uint64) (View, error)
	header  func(mesh.Epoch) (*verdict.Header, error) // of an earlier verdict; may be nil
	held    bool                                      // the latest verdict holds the job
}

func (d *Desk) jobTerms() jobTerms {
	return jobTerms{mesh: d.mesh, term: d.now, latest: d.verdict, view: d.View, genesis: d.Genesis}
}

// A jobView is what a record is re-run under.
type jobView struct {
	View
	// unproved says why the provider's signature could not be checked, or is nil. Without that, no result is wrong.
	unproved error
	// abandoned says that the newest version lists no holder of the input, and no stripe.
	abandoned bool
}

// viewFor returns what to re-run a record under. It returns rerun.ErrUnsigned only if it had
// every version at hand under which the record could have been signed.
//
// A hold can outlast those versions, so a held job is run without them. A verdict holds only
// a job whose client's signature it has checked itself, or that an honest auditor has.
func (t *jobTerms) viewFor(rec *job.Record) (jobView, error) {
	counting, unseen := t.versions(rec.Due, rec.Due)
	vouched := func(c challenge.Catalog) bool { return rec.VerifyClient(t.mesh, job.ClientsOf(c.Charter())) }
	if !t.held && !rec.VerifyClient(t.mesh, t.term.clients) && !slices.ContainsFunc(counting, vouched) {
		return jobView{}, cmp.Or(unseen, t.awaits(rec.Due, adoptionLag), rerun.ErrUnsigned)
	}
	// The client had the verdict before its job's epoch or, just after a cutoff, the one before that.
	ordered, unseen := t.versions(max(rec.Epoch, 2)-2, max(rec.Epoch, 1)-1)
	unseen = cmp.Or(unseen, t.awaits(rec.Epoch, 1))
	ordered = slices.DeleteFunc(ordered, func(c challenge.Catalog) bool { return int(rec.Provider) >= len(c.Providers()) })
	outlasted, view := t.held && unseen != nil && len(ordered) > 0, jobView{}
	if !slices.ContainsFunc(ordered, func(c challenge.Catalog) bool { return rec.VerifyProvider(t.mesh, c.Providers()[rec.Provider].Key) }) {
		if view.unproved = cmp.Or(unseen, rerun.ErrUnsigned); !outlasted {
			return jobView{}, view.unproved
		}
	}
	charter := *t.term.Charter
	for _, c := range ordered {
		charter.Params = job.Widest(charter.Params, c.Charter().Params)
	}
	// A record does not state the sizes of its module and files, and the limits that allowed them may be among the unseen.
	own := job.Widest(job.AnySize(charter.Params), mesh.Params{JobOutputBytes: rec.OutputBytes})
	if outlasted && own.Check(t.genesis.Schedule, t.genesis.Test) == nil {
		charter.Params = own
	}
	view.abandoned = isAbandoned(ordered[0], rec.Input)
	view.View = View{Catalog: t.catalogFor(rec, ordered), Charter: &charter, Listings: t.term.Listings}
	return view, nil
}

// isAbandoned reports whether a catalog is known to list no holder of an item, and no stripe. The layouts of a dropped item stay listed for a while.
func isAbandoned(c challenge.Catalog, id mesh.ItemID) bool {
	item, listed, err := c.Item(id)
	if err != nil || !listed {
		return err == nil
	}
	layouts, err := stripe.Layouts(c, id, item.Size)
	return err == nil && len(item.Holders)+len(layouts) == 0
}

// catalogFor returns the newest of some versions, which knows where providers are now. It has a job's
// input as the last to list it did. If none did, the re-run says so, unless the job is held.
func (t *jobTerms) catalogFor(rec *job.Record, newestFirst []challenge.Catalog) challenge.Catalog {
	for _, c := range newestFirst {
		if item, found, _ := c.Item(rec.Input); found {
			return withItem{newestFirst[0], c, item}
		}
	}
	if t.held {
		return withItem{newestFirst[0], newestFirst[0], catalog.Item{ID: rec.Input, Size: rec.InputSize}}
	}
	return newestFirst[0]
}

// withItem is a catalog version in which one item is found, even if it has been dropped.
type withItem struct {
	challenge.Catalog
	lister challenge.Catalog // the version that has the item's stripes and their shards
	item   catalog.Item
}

func (c withItem) Record(key catalog.RecordKey) ([]byte, error) { return c.lister.Record(key) }

func (c withItem) Records(kind uint8, prefix []byte, visit func(catalog.RecordID, []byte) error) error {
	return c.lister.Records(kind, prefix, visit)
}

func (c withItem) Item(id mesh.ItemID) (catalog.Item, bool, error) {
	if id == c.item.ID {
		return c.item, true, nil
	}
	return c.lister.Item(id)
}

// awaits returns an error if the verdict that came lag epochs before e is not known yet.
func (t *jobTerms) awaits(e, lag mesh.Epoch) error {
	if e > t.latest.Epoch+lag {
		return fmt.Errorf("the job may rest on verdict %d, which has not come yet", e-lag)
	}
	return nil
}

// versions returns, newest first, the plan's catalog version and those that the latest verdict
// and the verdicts of some epochs put in force. The error says why any is missing.
func (t *jobTerms) versions(from, to mesh.Epoch) (found []challenge.Catalog, unseen error) {
	headers := []*verdict.Header{&t.latest}
	for e := max(from, t.genesis.Schedule.First); e <= to && e < t.latest.Epoch && t.header != nil; e++ {
		if h, err := t.header(e); err != nil {
			unseen = fmt.Errorf("verdict %d: %w", e, err)
		} else {
			headers = append(headers, h)
		}
	}
	found = []challenge.Catalog{t.term.Catalog}
	for _, h := range headers {
		for _, ref := range [...]mesh.CatalogRef{h.Terms.Catalog, h.Next.Catalog, h.After.Catalog} {
			if slices.ContainsFunc(found, func(c challenge.Catalog) bool { return c.Ref() == ref }) {
				continue
			}
			if view, err := t.view(t.term.plan.Epoch, ref.Seq); err != nil {
				unseen = err
			} else if view.Catalog.Ref() != ref {
				unseen = fmt.Errorf("only a rival of catalog version %d is at hand", ref.Seq)
			} else {
				found = append(found, view.Catalog)
			}
		}
	}
	slices.SortFunc(found, func(a, b challenge.Catalog) int { return cmp.Compare(b.Ref().Seq, a.Ref().Seq) })
	return found, unseen
}
