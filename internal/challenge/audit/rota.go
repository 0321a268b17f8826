package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Re-runs of steady jobs can need more than their holders' line has. They then all run out of time,
// so that no cheat is convicted and no honest provider freed. So an auditor that meets a slow input
// re-runs that provider's jobs only in its own turn, which every auditor works out from its seat and
// the clock. The line then feeds them one by one, and an input that is slow even so is unserved.

// maxRotaSeats is the largest roster that takes turns. In a larger one each auditor would have
// so few that a cheat could keep a true claim from its votes, by stalling or with liars' claims.
const maxRotaSeats = 16

// A rota is the re-runs of one provider's jobs that wait for this auditor's turn.
type rota struct {
	provider mesh.ProviderID
	turn     time.Duration
	size     uint64 // of the input that was slow last
	touched  mesh.Epoch
	waiting  []*Inquiry
	running  bool
	ends     time.Time // the turn that was last begun
	spent    bool      // that turn has no time for more
	// These share the turns, so that neither liars' claims nor a held job can stop the sampling.
	claimsLast, doubtsLast bool
}

// rotas is all of an auditor's, oldest first.
type rotas struct {
	all []*rota
	now time.Time // when re-runs were last handed out
}

func (rs *rotas) of(p mesh.ProviderID) *rota {
	if i := slices.IndexFunc(rs.all, func(r *rota) bool { return r.provider == p }); i >= 0 {
		return rs.all[i]
	}
	return nil
}

// turnFor returns how long a turn at a job's input is: a re-run's patience, rounded so that auditors agree on it.
// It reports false if turns would keep a claim from being decided in its lifetime.
func (d *Desk) turnFor(j job.Job) (turn time.Duration, fits bool) {
	charter := d.now.Charter
	params := charter.Params
	params.JobMillis *= job.RerunFactor
	turn = job.Job{}.Patience(params)
	for 2*turn <= j.Patience(params) {
		turn *= 2
	}
	votes := time.Duration(charter.Roster.Faulty() + 1)
	return turn, len(charter.Roster) <= maxRotaSeats && votes*turn <= (docket.Lifetime-1)*d.Genesis.Schedule.EpochLength()
}

// turnEnd returns the end of the latest turn of this auditor's to have begun.
func (d *Desk) turnEnd(r *rota, now time.Time) time.Time {
	roster := d.now.Charter.Roster
	seat, _ := roster.Seat(d.now.self)
	place := time.Duration((seat + int(r.provider)) % len(roster))
	sinceStart := (time.Duration(now.UnixNano()) - place*r.turn) % (time.Duration(len(roster)) * r.turn)
	return now.Add(r.turn - sinceStart)
}

// awaitTurn keeps a re-run for later if its provider has a rota, and reports whether it did.
func (d *Desk) awaitTurn(q *Inquiry) bool {
	r := d.rotas.of(q.record.Provider)
	if r == nil || q.rota != nil {
		return false
	}
	r.waiting = append(r.waiting, q)
	return true
}

// takeTurns queues a re-run for each rota whose turn it is. That runs even if others delay it.
func (d *Desk) takeTurns(now time.Time) {
	before := d.rotas.now
	d.rotas.now = now
	for _, r := range d.rotas.all {
		if r.running || len(r.waiting) == 0 {
			continue
		}
		end := d.turnEnd(r, now)
		// A re-run that began late in a turn would run into the next auditor's. But no turn passes between two calls.
		begins := !end.Equal(r.ends) && (end.Sub(now) > r.turn*3/4 || end.Sub(before) > r.turn)
		if goesOn := end.Equal(r.ends) && !r.spent && end.After(now); !begins && !goesOn {
			continue
		}
		if d.weed(r); len(r.waiting) > 0 {
			q := slices.MinFunc(r.waiting, func(a, b *Inquiry) int { return d.compareInRota(r, a, b) })
			r.waiting = slices.DeleteFunc(r.waiting, func(other *Inquiry) bool { return other == q })
			q.rota, r.running, r.ends, r.spent = r, true, end, false
			kind := d.classOf(q)
			if r.claimsLast = kind == ofClaim; kind != ofClaim {
				r.doubtsLast = kind == ofDoubt
			}
			d.schedule(q)
		}
	}
}

// A class is a kind of re-run in a rota.
type class int

const (
	ofClaim class = iota // by an accuser in good standing
	ofDoubt              // a try of the auditor's own at a slow or held job, or a doubted accuser's claim
	ofSample
)

func (d *Desk) classOf(q *Inquiry) class {
	switch {
	case q.claim != nil && !d.agenda.Doubted(*q.claim, d.now.plan.Epoch):
		return ofClaim
	case q.claim != nil || q.doubt != nil:
		return ofDoubt
	}
	return ofSample
}

// compareInRota orders the re-runs that wait for a turn. Of equals, the one that has waited longest goes first.
func (d *Desk) compareInRota(r *rota, a, b *Inquiry) int {
	order := []class{ofClaim, ofDoubt, ofSample}
	if r.doubtsLast {
		order[1], order[2] = order[2], order[1]
	}
	if r.claimsLast {
		order[0], order[1], order[2] = order[1], order[2], order[0]
	}
	kind := d.classOf(a)
	if other := d.classOf(b); kind != other {
		return slices.Index(order, kind) - slices.Index(order, other)
	}
	if kind == ofSample {
		return cmp.Compare(b.record.Due, a.record.Due) // the newest leaves the most time for a claim
	}
	// What could convict the provider, or free its pay, goes before what could only hold it.
	rank := func(q *Inquiry) int {
		if q.doubt == nil || d.agenda.State().Holding(q.record) {
			return 0
		}
		return 1
	}
	return rank(a) - rank(b)
}

// weed drops the waiting re-runs that could change nothing any more.
func (d *Desk) weed(r *rota) {
	epoch := d.now.plan.Epoch
	r.waiting = slices.DeleteFunc(r.waiting, func(q *Inquiry) bool {
		gone := d.pointless(q)
		if q.claim != nil {
			gone = gone || epoch >= q.claim.Epoch()+docket.Lifetime
		} else {
			gone = gone || q.record.Due < epoch && !d.claimable(q.record)
		}
		if gone {
			d.abandon(q)
		}
		return gone
	})
}

// noteTurn takes a re-run that has ended. A slow input begins a rota, and one
// that came fast enough for all auditors to have read it at once ends it.
func (d *Desk) noteTurn(q *Inquiry, slow bool) {
	r := d.rotas.of(q.record.Provider)
	if turn, fits := d.turnFor(q.record.Job); slow && fits {
		if r == nil {
			r = &rota{provider: q.record.Provider}
			d.rotas.all = append(d.rotas.all, r)
		}
		r.turn, r.size = turn, q.record.InputSize
	}
	if r == nil {
		return
	}
	took := d.rotas.now.Sub(q.began)
	if q.rota == r {
		r.running, r.spent = false, d.rotas.now.Add(2*took).After(r.ends)
		r.claimsLast = r.claimsLast && q.vote != agenda.Confirm
	}
	switch {
	case slow:
		r.touched = d.now.plan.Epoch
	case q.err != nil || q.vote == agenda.Dismiss || q.record.InputSize < r.size/2: // says nothing of the line
	case took > q.record.Patience(d.now.Charter.Params)/time.Duration(len(d.now.Charter.Roster)):
		r.touched = d.now.plan.Epoch
	default:
		d.endRota(r)
	}
}

func (d *Desk) endRota(r *rota) {
	d.rotas.all = slices.DeleteFunc(d.rotas.all, func(other *rota) bool { return other == r })
	for _, q := range r.waiting {
		d.schedule(q)
	}
}

// tendRotas begins a slot. It ends the rotas whose lines have not been slow for long.
func (d *Desk) tendRotas() {
	for _, r := range slices.Clone(d.rotas.all) {
		if d.weed(r); d.now.plan.Epoch > r.touched+2*docket.Lifetime {
			d.endRota(r)
		}
	}
}
