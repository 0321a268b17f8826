package repack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var errNeedsOperator = errors.New("it has bytes that were taken down, and this key may not repack it; run 'auditmesh repair' with the archive's main key, or that of a service")

// A Report says what was given up, or in a dry run would be. The packer's report has the new stripes.
type Report struct {
	Released uint64 // whole copies
	// Retired counts the stripes that were taken out of the catalog, and Waiting those that no item needs and that are still listed.
	Retired, Waiting int
	// Left counts the listed stripes that still have bytes of the items which Purge was given.
	Left int
	// NeedOperator counts the stripes that are due to be repacked or retired, which the key may not do.
	NeedOperator int
	Failed       archive.Listing[archive.Problem]
}

// AddTo adds the report to that of the same command's copies.
func (r Report) AddTo(c *place.Copied) {
	c.Released, c.Stripes.Retired, c.Stripes.Waiting = c.Released+r.Released, r.Retired, r.Waiting
	c.Unfreed.Join(r.Failed)
}

// Tidy does all that is due, as far as the archive's key may. With how.TrimAll it repacks every stripe that has any dropped bytes.
// enough, unless nil, is asked after each round of releasing copies, and reports whether to leave the rest to the next call.
func Tidy(ctx context.Context, a *archive.Archive, p *packer.Packer, how transfer.Copying, enough func() bool) (Report, error) {
	return (&run{archive: a, packer: p, how: how, enough: enough}).all(ctx)
}

// Purge is Tidy for only the stripes that have bytes of some dropped items, however few.
func Purge(ctx context.Context, a *archive.Archive, p *packer.Packer, how transfer.Copying, dropped map[mesh.ItemID]bool) (Report, error) {
	return (&run{archive: a, packer: p, how: how, named: dropped, onlyNamed: true}).all(ctx)
}

// A run is one call of Tidy or Purge.
type run struct {
	archive   *archive.Archive
	packer    *packer.Packer
	how       transfer.Copying
	named     map[mesh.ItemID]bool
	onlyNamed bool
	enough    func() bool

	// hurried is set while withdrawn stripes are retired. Their items' new stripes need not have been audited.
	hurried bool

	// silent has the stripes that count as lost in this run; see passOverSilent.
	silent []stripe.ID

	last *survey
	// worked means that the run may have changed the catalog since that survey.
	worked bool
	report Report
}

func (r *run) all(ctx context.Context) (Report, error) {
	a := r.archive
	if err := a.HoldNewest(); err != nil || health.CodingOf(a.Version) == nil {
		return r.report, err
	}
	if !r.how.DryRun {
		if err := a.Ready(); err != nil {
			return r.report, err
		}
	}
	may := func(rights mesh.Rights) bool { return r.how.DryRun || a.May(rights) }
	var err error
	mayRetire := may(mesh.MayDrop) || may(mesh.MayRetire|mesh.MayRelease)
	if mayRetire { // first, since a takedown may be waiting
		if err = r.deleteFalseLayouts(ctx); err == nil {
			err = r.inRounds(ctx, func(u *use) bool { return u.needed == 0 }, r.retire)
		}
		if err == nil {
			err = r.repack(ctx)
		}
		if err == nil {
			r.hurried = true
			err = r.inRounds(ctx, func(u *use) bool { return u.needed == 0 && u.withdrawn }, r.retire)
			r.hurried = false
		}
	}
	if err == nil && may(mesh.MayRelease) {
		more := !r.onlyNamed
		err = r.inRounds(ctx, func(u *use) bool { return u.copied && more }, func(ctx context.Context, s *survey, ids map[stripe.ID]bool) error {
			before := r.report.Released
			err := r.releaseCopies(ctx, s, ids)
			more = r.enough == nil || r.report.Released == before || !r.enough()
			return err
		})
	}
	if err != nil {
		return r.report, err
	}
	s, err := r.lastSurvey()
	if err != nil {
		return r.report, err
	}
	for _, u := range s.where(r.concerns) {
		if u.needed == 0 && !r.how.DryRun {
			r.report.Waiting++
		}
		if u.named {
			r.report.Left++
		}
		if !mayRetire && (u.needed == 0 || u.isWasteful(r.how.TrimAll)) {
			r.report.NeedOperator++
		}
		if u.tainted() && !mayRetire {
			r.fail("stripe "+u.id.String(), errNeedsOperator)
		}
	}
	if !mayRetire {
		short, err := r.choose(s, nil, r.packer.LongestStripe)
		r.report.NeedOperator = max(r.report.NeedOperator, len(short))
		return r.report, err
	}
	return r.report, nil
}

func (r *run) concerns(u *use) bool { return u.named || !r.onlyNamed }

// survey returns that of the newest version. It takes a new one only if something has been signed.
func (r *run) survey() (_ *survey, err error) {
	if err := r.archive.HoldNewest(); err != nil {
		return nil, err
	}
	if r.last == nil || r.last.version.Ref() != r.archive.Version.Ref() {
		r.last, err = takeSurvey(r.archive, r.how, r.named, r.silent)
	}
	r.worked = false
	return r.last, err
}

// lastSurvey is survey for a look at whether there is work. It passes over what others have signed during the run.
// In a large archive they do so every minute, which is about as long as a survey takes.
func (r *run) lastSurvey() (*survey, error) {
	if r.last != nil && !r.worked {
		return r.last, nil
	}
	return r.survey()
}

// inRounds calls work once for each stripe that suits, a round's worth at a time.
func (r *run) inRounds(ctx context.Context, suits func(*use) bool, work func(context.Context, *survey, map[stripe.ID]bool) error) error {
	tried := map[stripe.ID]bool{}
	for {
		s, err := r.lastSurvey()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		uses, err := r.withoutWaiting(s.where(func(u *use) bool { return r.concerns(u) && suits(u) && !tried[u.id] }), stripesPerRound)
		if err != nil || len(uses) == 0 {
			return err
		}
		ids := oneRound(uses)
		for id := range ids {
			tried[id] = true
		}
		r.worked = true
		if err := work(ctx, s, ids); names.IsUnread(err) {
			r.fail(fmt.Sprintf("%d stripes", len(ids)), err)
		} else if err != nil {
			return err
		}
	}
}

// withoutWaiting leaves out the stripes that some item needs, and that have not been audited enough.
// It judges a few thousand at a time, to bound the memory, and leaves out the rest once it has enough.
func (r *run) withoutWaiting(uses []*use, enough int) (ready []*use, _ error) {
	for some := range slices.Chunk(uses, stripesJudgedAtOnce) {
		var layouts []stripe.Layout
		for _, u := range some {
			if u.needed > 0 {
				layouts = append(layouts, stripe.Layout{{Stripe: u.id}})
			}
		}
		unsettled, err := r.unsettled(layouts)
		if err != nil {
			return nil, err
		}
		ready = append(ready, slices.DeleteFunc(some, func(u *use) bool { _, waits := unsettled[u.id]; return waits })...)
		if len(ready) >= enough {
			break
		}
	}
	return ready, nil
}

// repack has the wasteful and the short stripes written anew, with the codes that they have if those fit the mesh.
func (r *run) repack(ctx context.Context) error {
	tried := map[stripe.ID]bool{}
	s, err := r.lastSurvey()
	if err != nil {
		return err
	}
	if due, err := r.choose(s, tried, r.packer.LongestStripe); len(due) == 0 || err != nil {
		return err // without asking any provider
	}
	defer func() { r.worked = true }()
	return r.packer.Repack(ctx, func(capacity func(stripe.Code) uint64, homes int) (code stripe.Code, items []packer.Item, err error) {
		s, err := r.survey()
		if err != nil {
			return code, nil, err
		}
		due, err := r.choose(s, tried, capacity)
		if len(due) == 0 {
			return code, nil, err
		}
		ids := oneRound(due)
		for id := range ids {
			tried[id] = true
		}
		items, err = s.neededIn(ids)
		return due[0].codeFor(homes, s.stated), items, err
	})
}

// choose returns some stripes of one code whose items are to be packed together.
func (r *run) choose(s *survey, tried map[stripe.ID]bool, capacity func(stripe.Code) uint64) ([]*use, error) {
	wasteful := s.where(func(u *use) bool { return r.concerns(u) && !tried[u.id] && u.isWasteful(r.how.TrimAll) })
	if len(wasteful) > 0 {
		slices.SortStableFunc(wasteful, func(x, y *use) int { return falseFirst(!x.tainted(), !y.tainted()) })
		first := wasteful[0]
		return slices.DeleteFunc(wasteful, func(u *use) bool { return u.code != first.code || u.withdrawn != first.withdrawn }), nil
	}
	capacities := map[stripe.Code]uint64{}
	short, err := r.withoutWaiting(s.where(func(u *use) bool {
		if capacities[u.code] == 0 {
			capacities[u.code] = capacity(u.code)
		}
		return !r.onlyNamed && !tried[u.id] && u.isShort(capacities[u.code])
	}), stripesJudgedAtOnce)
	for len(short) > 0 && err == nil {
		code := short[0].code
		if join := toJoin(slices.DeleteFunc(slices.Clone(short), func(u *use) bool { return u.code != code }), capacities[code]); join != nil {
			return join, nil
		}
		short = slices.DeleteFunc(short, func(u *use) bool { return u.code == code })
	}
	return nil, err
}

// neededIn returns the items whose best layouts are in some stripes. Neighbours stay neighbours.
func (s *survey) neededIn(ids map[stripe.ID]bool) (items []packer.Item, err error) {
	var claims []claim
	err = s.each(ids, func(c coded) error {
		if best := s.best(c); len(best) == 1 && ids[best[0].Stripe] {
			claims = append(claims, claim{c.ID, c.Size, best})
		}
		return nil
	})
	slices.SortFunc(claims, func(x, y claim) int {
		return cmp.Or(x.layout[0].Stripe.Compare(y.layout[0].Stripe), cmp.Compare(x.layout[0].Offset, y.layout[0].Offset))
	})
	for _, c := range claims {
		items = append(items, packer.Item{ID: c.item, Size: c.size})
	}
	return items, err
}

func (r *run) fail(what string, why error) {
	r.report.Failed.Add(archive.Problem{What: what, Why: why.Error()})
}
