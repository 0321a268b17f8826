// Package audit is what an auditor does in a slot.
//
// A Desk decides what to ask, what to follow up and what to report. A Machine
// runs its slots in time, and decides by the link which reads count. Neither has a
// clock, socket or goroutine, so simulations drive them directly. A Runner drives
// a Machine from a real clock against real providers.
package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/job/carry"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// DefaultExtraPerSecond is the default budget for contests and make-up challenges.
const DefaultExtraPerSecond = 2000

// Reasons not to run a slot.
var (
	ErrSigned     = errors.New("the slot is already signed, or its epoch final")
	ErrNoSeat     = errors.New("none of this auditor's keys is on the epoch's roster")
	ErrOverloaded = errors.New("a verdict is late, and this auditor is too short of processor time to audit as well")
)

// View is what an epoch is audited under.
type View struct {
	Catalog challenge.Catalog
	Charter *mesh.Charter
	// Listings, if not nil, gives the addresses of a provider that is moving, which
	// are tried if the catalog's takes no connection. It is safe for concurrent use.
	Listings func(mesh.ProviderID) []catalog.Provider
}

// Setup is what a Desk needs.
type Setup struct {
	Genesis *mesh.Genesis
	// Secrets are the auditor's keys: one, or two while it changes them.
	Secrets []*keys.Secret
	// View returns an epoch's charter with catalog version seq, or if seq is 0
	// with the version that the epoch should be planned under. It is called
	// for every slot, and an error stops that slot from being run.
	View func(epoch mesh.Epoch, seq uint64) (View, error)
	// Zone, if not nil, returns the DNS zone in which a provider's URL is looked up,
	// or "" if reading there takes no name server.
	Zone func(url string) string
	// Overloaded, if not nil, reports whether slots should stay unopened for now.
	Overloaded func() bool
	// Verdict returns an epoch's final verdict, if the auditor has it. It may be nil.
	Verdict func(mesh.Epoch) (*verdict.Table, error)
	// Vouchers, if shared with scoring, spares that checking job records again.
	Vouchers *docket.Vouchers
	// Records holds the job records to carry. If it is nil, there are none.
	Records *carry.Book
	// Disputes holds the results that clients call wrong. If it is nil, there are none.
	Disputes *rerun.Disputes
	// RunsNoJobs says that this machine cannot run jobs. The auditor then neither claims nor votes on any.
	RunsNoJobs bool
	// Trials has a Machine raise alarms, hold trials and report findings. Nonce should differ
	// at each start, so that their reads do not repeat.
	Trials bool
	Nonce  [16]byte
	// ExtraPerSecond caps contests and make-up challenges. 0 means the default.
	ExtraPerSecond int
	// MaxInFlight caps the reads that await an answer. 0 means the default.
	MaxInFlight int
	// Tips holds what others have said of lost copies. If it is nil, there are none.
	Tips *exam.Tips
	// LeastReads replaces exam.DefaultLeastReads, for a simulation of part of a large mesh.
	LeastReads int
}

// term is the auditor's state for one epoch.
type term struct {
	View
	plan    *challenge.Plan
	others  map[uint64]*challenge.Plan // under other catalog versions; nil if unavailable
	self    mesh.AuditorID
	secret  *keys.Secret // for the next slot; see followKey
	first   *keys.Secret // for what must stay the same through the epoch
	clients job.Clients

	runs    *runs
	tally   *tally
	jobs    map[uint64]bool         // short IDs seen in a batch
	jobsBy  map[mesh.ProviderID]int // the same, counted by provider
	forgers map[mesh.AuditorID]bool // carried a forged record
	peers   map[mesh.AuditorID]*spotChecks
	idle    map[mesh.AuditorID]bool // those reported
}

// Desk is an auditor's decisions. It is not safe for concurrent use.
type Desk struct {
	Setup
	mesh  mesh.Hash
	stats Stats
	// generate is Seams.Generate, under a Machine.
	generate generator
	rand     *rand.Rand // from a VRF output that is never revealed

	now, before *term
	slot        mesh.Slot  // the latest opened
	closed      closedSlot // the latest
	final       mesh.Epoch
	recalled    mesh.Epoch                    // the agenda knows of the losses that were released up to this verdict
	verdict     verdict.Header                // the latest
	signed      map[batch.Origin]*batch.Batch // own, of epochs that are not final
	unheard     map[batch.Origin]bool         // of those, signed here and not yet stored
	receipted   map[batch.Origin]mesh.Hash    // own batches that a quorum acknowledged, by their IDs
	early       []*batch.Batch                // of epochs that have not been opened

	lastHeard map[mesh.AuditorID]*batch.Batch // of each seat

	adopted mesh.CatalogRef   // the newest catalog version that a verdict has adopted
	newest  challenge.Catalog // that one, or the last that was at hand; nil before any

	agenda   *agenda.Agenda
	exams    *exam.Examiner
	reruns   *rerun.Machine
	returns  returns
	reaching bool                    // most runs passed in the slot that was last closed
	idle     map[mesh.AuditorID]bool // found, and not yet reported
}

// NewDesk returns a desk that has heard nothing.
func NewDesk(setup Setup) *Desk {
	setup.ExtraPerSecond = cmp.Or(setup.ExtraPerSecond, DefaultExtraPerSecond)
	setup.Records = cmp.Or(setup.Records, carry.New(setup.Genesis.Schedule))
	setup.Tips, setup.LeastReads = cmp.Or(setup.Tips, new(exam.Tips)), cmp.Or(setup.LeastReads, exam.DefaultLeastReads)
	setup.Disputes = cmp.Or(setup.Disputes, new(rerun.Disputes))
	d := &Desk{
		Setup: setup, mesh: setup.Genesis.ID(), agenda: agenda.New(setup.Genesis.ID(), setup.Vouchers),
		signed: map[batch.Origin]*batch.Batch{}, unheard: map[batch.Origin]bool{}, receipted: map[batch.Origin]mesh.Hash{},
		verdict: verdict.Origin(setup.Genesis).Header,
		idle:    map[mesh.AuditorID]bool{}, lastHeard: map[mesh.AuditorID]*batch.Batch{},
	}
	d.returns = newReturns()
	d.reruns = rerun.New(setup.Genesis.Schedule, rerunHost{d})
	d.agenda.Carry = func(a batch.Admission) bool {
		return a.Epoch == d.now.plan.Epoch && d.Tips.Admit(a, len(d.now.Charter.Roster)) == nil
	}
	d.exams = exam.New(exam.Setup{
		Schedule: setup.Genesis.Schedule, Agenda: d.agenda, Tips: setup.Tips, LeastReads: setup.LeastReads,
		Released: d.spared, MayBeNewer: d.mayBeNewer, FailedPercent: d.failedPercent, RecheckJob: d.recheckJob, Note: d.note,
		Newest: func() challenge.Catalog { return d.newest },
		Down:   func(p mesh.ProviderID) bool { return d.now.tally.down(p) },
	})
	return d
}

// Learn takes a verdict and the state that docket.Load found in it.
func (d *Desk) Learn(t *verdict.Table, state *docket.State) {
	h := &t.Header
	if h.Epoch <= d.final {
		return
	}
	d.final, d.verdict, d.returns.last = h.Epoch, *h, t
	d.Records.Learn(h.Epoch, state.Paid.Has)
	d.Records.Forget(state.Paid.First())
	d.learnLosses(h.Epoch, h.After.Catalog, state)
	maps.DeleteFunc(d.signed, func(o batch.Origin, _ *batch.Batch) bool { return o.Epoch <= h.Epoch })
	maps.DeleteFunc(d.unheard, func(o batch.Origin, _ bool) bool { return o.Epoch <= h.Epoch })
	maps.DeleteFunc(d.receipted, func(o batch.Origin, _ mesh.Hash) bool { return o.Epoch <= h.Epoch })
	d.early = slices.DeleteFunc(d.early, func(b *batch.Batch) bool { return b.Epoch <= h.Epoch })
}

// Open begins a slot. Slots are closed in the order in which they were opened.
func (d *Desk) Open(epoch mesh.Epoch, slot mesh.Slot) (*Sheet, error) {
	// A clock that steps back into a signed slot must not end the later epoch's term.
	if epoch <= d.final || d.now != nil && d.signed[batch.Origin{Epoch: epoch, Slot: slot, Author: d.now.self}] != nil {
		return nil, ErrSigned
	}
	if d.Overloaded != nil && d.Overloaded() {
		return nil, ErrOverloaded
	}
	view, err := d.View(epoch, 0)
	if err != nil {
		return nil, err
	}
	if d.now == nil || d.now.plan.Epoch != epoch {
		if err := d.begin(epoch, view); err != nil {
			return nil, err
		}
	}
	t, schedule := d.now, d.Genesis.Schedule
	t.followKey(view.Charter, d.Secrets)
	origin := batch.Origin{Epoch: epoch, Slot: slot, Author: t.self}
	d.reseed(origin)
	d.agenda.BeginSlot(epoch)
	d.slot = slot
	d.exams.Enter(d.slotOf(t, origin))
	d.openNewest(epoch)
	d.recallReleased()
	d.beginReruns()
	d.hearEarly()
	if d.signed[origin] != nil {
		return nil, ErrSigned
	}

	contests := t.tally.contests(slot, int(t.Charter.Params.ContestExtra))
	for i, c := range contests {
		if d.exams.Wanted(c.provider) { // finding its losses needs the room more
			contests[i].longest = 0
		}
	}
	d.stats.Contests += uint64(len(contests))
	quotas := t.runs.allot(slot, schedule.Slots, contests, int(schedule.SlotLength().Seconds()*float64(d.ExtraPerSecond)), d.goesOn)
	d.exams.Open(func(run int) int { return int(quotas[run].challenges) })
	s := d.newSheet(origin, quotas)
	s.lateVerdict = d.agenda.LateVerdict()
	return s, nil
}

// begin plans an epoch.
func (d *Desk) begin(epoch mesh.Epoch, view View) error {
	t := &term{
		View: view, others: map[uint64]*challenge.Plan{}, clients: job.ClientsOf(view.Charter),
		jobs: map[uint64]bool{}, jobsBy: map[mesh.ProviderID]int{}, forgers: map[mesh.AuditorID]bool{},
		peers: map[mesh.AuditorID]*spotChecks{}, idle: map[mesh.AuditorID]bool{},
	}
	for _, secret := range d.Secrets {
		public := secret.Public()
		if seat := slices.IndexFunc(view.Charter.Roster, func(a mesh.Auditor) bool { return a.Keys.Sign == public.Sign }); seat >= 0 {
			t.self, t.secret = view.Charter.Roster[seat].ID, secret
		}
	}
	if t.secret == nil {
		return ErrNoSeat
	}
	t.first = t.secret
	var err error
	if t.plan, err = challenge.NewPlan(view.Catalog, epoch); err != nil {
		return err
	}
	t.runs, t.tally = newRuns(t.plan), newTally(t.plan, len(view.Charter.Roster), d.Genesis.Schedule.Slots)
	if d.before, d.now = d.now, t; d.before != nil && d.before.plan.Epoch+1 != epoch {
		d.before = nil
	}
	for origin, b := range d.signed { // only after the clock has jumped away and back
		if origin.Epoch == epoch {
			d.recall(t, b)
		}
	}
	return nil
}

// followKey takes up the auditor's key in a charter. While verdicts are late, an epoch may have begun under an earlier one.
func (t *term) followKey(charter *mesh.Charter, secrets []*keys.Secret) {
	seat, seated := charter.Roster.Seat(t.self)
	for _, secret := range secrets {
		if seated && secret != t.secret && secret.Public().Sign == charter.Roster[seat].Keys.Sign {
			t.secret = secret
		}
	}
}

func (d *Desk) reseed(o batch.Origin) {
	var w wire.Writer
	w.Uint(uint64(o.Epoch))
	w.Uint(uint64(o.Slot))
	seed, _ := d.now.secret.Prove(mesh.Sum("private seed", d.mesh[:], w.Buf))
	d.rand = rand.New(rand.NewChaCha8(seed))
}

// Hear takes a valid batch once it is stored: a peer's once, and the auditor's
// own any number of times. Own batches from before a restart must come before
// the first Open. They say which slots are signed and which runs have ended.
func (d *Desk) Hear(b *batch.Batch) {
	if d.now == nil || b.Epoch > d.now.plan.Epoch {
		if b.Epoch > d.final {
			d.early = append(d.early, b)
		}
		return
	}
	t := d.termOf(b.Epoch)
	if b.Author == d.now.self && b.Epoch > d.final {
		switch origin := b.Origin(); {
		case d.unheard[origin]:
			delete(d.unheard, origin)
		case d.signed[origin] != nil:
			return
		default:
			if d.signed[origin] = b; t != nil {
				d.recall(t, b)
			}
			d.statementsReceipted(b)
		}
	}
	d.take(t, b)
}

// take acts on a batch. Its term is nil if this desk did not plan its epoch.
func (d *Desk) take(t *term, b *batch.Batch) {
	under := cmp.Or(t, d.now)
	if b.Catalog == under.Catalog.Ref().Seq || !d.void(b) {
		d.agenda.Hear(under.plan, under.Charter.Roster, b)
	}
	if len(b.Claims) > 0 {
		d.exams.Heard()
	}
	if b.Admissions.Size() > 0 {
		d.exams.HeardAdmissions()
	}
	if t == nil {
		return
	}
	if seat, ok := t.Charter.Roster.Seat(b.Author); ok {
		t.tally.hear(seat, b)
		d.lastHeard[b.Author] = b
		d.sampleJobs(t, b)
		d.spotCheck(t, b)
	}
}

// void reports whether b names a catalog version that its epoch's verdict is sure not to read.
func (d *Desk) void(b *batch.Batch) bool {
	h := &d.verdict
	switch b.Catalog {
	case h.Next.Catalog.Seq:
		return false
	case h.After.Catalog.Seq:
		return b.Epoch < h.Epoch+adoptionLag
	}
	return !d.readable(b.Catalog) && (b.Catalog < h.After.Catalog.Seq || b.Epoch <= h.Epoch+adoptionLag)
}

// readable reports whether the latest verdict reads batches that name a catalog version.
func (d *Desk) readable(seq uint64) bool {
	return slices.ContainsFunc(d.verdict.Readable, func(r mesh.CatalogRef) bool { return r.Seq == seq })
}

func (d *Desk) hearEarly() {
	early := d.early
	d.early = nil
	slices.SortFunc(early, func(a, b *batch.Batch) int { return a.Origin().Compare(b.Origin()) })
	for _, b := range early {
		d.Hear(b)
	}
}

func (d *Desk) termOf(epoch mesh.Epoch) *term {
	for _, t := range [...]*term{d.now, d.before} {
		if t != nil && t.plan.Epoch == epoch {
			return t
		}
	}
	return nil
}

func (d *Desk) recall(t *term, own *batch.Batch) {
	if plan := d.planOf(t, own); plan != nil {
		t.runs.recall(plan, own)
	}
}

// planOf returns the plan that a batch was drawn from, or nil if scoring would
// not read the batch or the catalog version is not at hand.
func (d *Desk) planOf(t *term, b *batch.Batch) *challenge.Plan {
	if b.Catalog == t.Catalog.Ref().Seq {
		return t.plan
	}
	plan, tried := t.others[b.Catalog]
	if !tried && (d.readable(b.Catalog) || b.Author == t.self) {
		view, err := d.View(b.Epoch, b.Catalog)
		if err == nil {
			plan, err = challenge.NewPlan(view.Catalog, b.Epoch)
		}
		d.note(err)
		t.others[b.Catalog] = plan
	}
	return plan
}

// Acknowledged takes the header of an own batch for which there is a receipt.
func (d *Desk) Acknowledged(h *batch.Header) {
	d.receipted[h.Origin()] = h.ID(d.mesh)
	if b := d.signed[h.Origin()]; b != nil {
		d.statementsReceipted(b)
	}
}

// shorten leaves out the runs that ended in batches with a receipt. Only those
// are sure to be in the input set.
func (d *Desk) shorten(s *Sheet, results batch.Results) batch.Results {
	var series batch.Series
	for slot := range s.Slot {
		origin := batch.Origin{Epoch: s.Epoch, Slot: slot, Author: s.Author}
		if b := d.signed[origin]; b != nil && b.ID() == d.receipted[origin] {
			series.Next(b.Catalog, &b.Results)
		}
	}
	return series.Shorten(s.Catalog.Ref().Seq, results)
}

// Sign signs the body that Close returned. It refuses if
// a batch for the slot has come to light since the slot was opened.
func (d *Desk) Sign(s *Sheet, body batch.Body) (*batch.Batch, error) {
	if d.signed[s.Origin] != nil || s.Epoch <= d.final {
		return nil, fmt.Errorf("epoch %d, slot %d: %w", s.Epoch, s.Slot, ErrSigned)
	}
	body.Results = d.shorten(s, body.Results)
	b := batch.Sign(s.signer, d.mesh, batch.Header{Version: s.plan.Version(), Epoch: s.Epoch, Slot: s.Slot, Author: s.Author, Catalog: s.Catalog.Ref().Seq}, body)
	d.signed[s.Origin], d.unheard[s.Origin] = b, true
	d.stats.Batches++
	return b, nil
}
