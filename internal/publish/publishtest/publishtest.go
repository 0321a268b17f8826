// Package publishtest closes and publishes epochs for tests. Batches, scoring,
// certificates and files are real; only the challenges' outcomes are made up,
// and nothing is exchanged or agreed.
//
//	m := publishtest.New(t, catalogtest.New(t, 4, providers, items))
//	m.Close(publishtest.Epoch{})
//	server := httptest.NewServer(m.Handler())
package publishtest

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/score"
)

// Mesh is a test mesh with its published files. Auditors that changes add must
// come from meshtest.Auditor.
type Mesh struct {
	*catalogtest.Mesh
	Root      string // of Published
	Published *publish.Dir
	Last      *verdict.Table

	tb testing.TB
}

// New publishes the genesis of m.
func New(tb testing.TB, m *catalogtest.Mesh) *Mesh {
	p := &Mesh{Mesh: m, Root: tb.TempDir(), Last: verdict.Origin(m.Genesis), tb: tb}
	var err error
	p.Published, err = publish.Open(p.Root, m.Genesis, 0)
	p.check(err)
	return p
}

func (m *Mesh) check(err error) {
	m.tb.Helper()
	if err != nil {
		m.tb.Fatal(err)
	}
}

// Handler serves the mesh as an auditor does.
func (m *Mesh) Handler() http.Handler {
	mux := http.NewServeMux()
	serve.Routes(mux, m.Published, m.Store)
	return mux
}

// Epoch says what happens in an epoch. By default every challenge passes.
type Epoch struct {
	// Outcome gives the result of a challenge.
	Outcome func(mesh.AuditorID, mesh.Slot, batch.Target) mesh.Outcome
	// Results, in place of Outcome, gives a whole slot's results with no draws.
	Results func(a mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result
	// Confirmed and Open are claims that the first auditor makes in slot 0. All
	// auditors confirm the former, and nobody rechecks the latter.
	Confirmed, Open []batch.Claim
	// Edit changes a batch before it is signed.
	Edit func(*batch.Header, *batch.Body)
	// NoReceipts makes every batch list again the runs that have ended.
	NoReceipts bool
	// Silent auditors report nothing, and Forkers sign two versions of slot 0.
	Silent, Forkers []mesh.AuditorID
	// Falsify replaces the verdict that the auditors sign.
	Falsify func(*verdict.Table) *verdict.Table
}

// Close publishes the next epoch, which adopts the newest change.
func (m *Mesh) Close(e Epoch) *verdict.Head {
	m.tb.Helper()
	set := m.audit(e)
	table, err := score.Compute(score.Input{Genesis: m.Genesis, Prev: m.Last, Set: set, Catalogs: m.Store})
	m.check(err)
	if e.Falsify != nil {
		table = e.Falsify(table)
	}
	roster := m.Charter(table.Terms).Roster
	head := Certify(table.Header, roster, roster.Quorum())
	m.check(m.Published.AddCharter(m.Charter(table.After)))
	m.check(m.Published.Stage(table, set.Encode()))
	m.check(m.Published.Publish(head))
	m.Last = table
	return head
}

// Charter returns the charter of some terms.
func (m *Mesh) Charter(terms mesh.Terms) *mesh.Charter {
	version, err := m.Store.At(terms.Catalog.Seq)
	m.check(err)
	return version.Charter()
}

// Certify returns h with the signatures of the first seats of a roster.
func Certify(h verdict.Header, roster mesh.Roster, signers int) *verdict.Head {
	root, shares := h.Root(), map[int]keys.BLSSignature{}
	for seat, a := range roster[:signers] {
		shares[seat] = verdict.Sign(secret(a.ID), h.Mesh, h.Epoch, root)
	}
	certificate, err := verdict.NewPanel(h.Mesh, roster).Combine(h.Epoch, root, shares)
	if err != nil {
		panic(err) // the shares are our own
	}
	return &verdict.Head{Header: h, Certificate: certificate}
}

func secret(id mesh.AuditorID) *keys.Secret {
	_, s := meshtest.Auditor(id)
	return s
}

// auditing is the making of one epoch's batches.
type auditing struct {
	*Mesh
	Epoch
	plan    *challenge.Plan
	batches []*batch.Batch
	forks   []inputs.Fork
}

func (m *Mesh) audit(e Epoch) *inputs.Set {
	version, err := m.Store.At(m.Last.Next.Catalog.Seq)
	m.check(err)
	a := &auditing{Mesh: m, Epoch: e}
	a.plan, err = challenge.NewPlan(version, m.Last.Epoch+1)
	m.check(err)
	for _, auditor := range version.Charter().Roster {
		ended, series := make([]bool, a.plan.Runs()), new(batch.Series)
		for slot := range mesh.Slot(m.Genesis.Schedule.Slots) {
			if !slices.Contains(e.Silent, auditor.ID) {
				a.report(batch.Header{Epoch: a.plan.Epoch, Slot: slot, Author: auditor.ID, Catalog: version.Ref().Seq}, ended, series)
			}
		}
	}
	return inputs.New(a.plan.Epoch, m.Version.Ref(), a.batches, a.forks)
}

func (a *auditing) report(h batch.Header, ended []bool, series *batch.Series) {
	key, meshID := secret(h.Author), a.Last.Mesh
	seed := batch.Seed(key, meshID, h.Epoch, h.Slot)
	results, later := a.results(h, seed, ended)
	body := batch.Body{Results: batch.Compress(results)}
	if a.plan.Catalog.Charter().Rules().AsksAfterFailures {
		h.Version = a.plan.Version()
		body.SetLater(batch.Compress(later))
	}
	passed := body.Results.PassedRuns()
	tickets := make([]int, passed/challenge.Odds(passed)) // as many as honest work gives
	for i := range tickets {
		tickets[i] = i
	}
	body.Tickets = batch.NewSet(tickets)
	if len(a.batches) == 0 {
		body.Claims = slices.Concat(a.Confirmed, a.Open)
	} else if h.Slot == 1 && len(a.Confirmed) > 0 {
		claims := a.batches[0]
		body.Votes = batch.NewVoteList([]batch.Votes{{Origin: claims.Origin(), Confirmed: 1<<len(a.Confirmed) - 1, Tag: batch.NewTag(seed, claims.ID())}})
	}
	if a.Edit != nil {
		a.Edit(&h, &body)
	}
	if !a.NoReceipts {
		body.Results = series.Shorten(h.Catalog, body.Results)
		series.Next(h.Catalog, &body.Results)
	}
	b := batch.Sign(key, meshID, h, body)
	a.batches = append(a.batches, b)
	if h.Slot == 0 && slices.Contains(a.Forkers, h.Author) {
		a.forks = append(a.forks, inputs.Fork{Proof: [2]batch.Signed{b.Signed, batch.Sign(key, meshID, h, batch.Body{}).Signed}})
	}
}

// results returns a slot's results, and apart from them those of the runs that had failed before. It adds the slot's failures to ended.
func (a *auditing) results(h batch.Header, seed challenge.Seed, ended []bool) (results, later []batch.Result) {
	results, later = make([]batch.Result, len(ended)), make([]batch.Result, len(ended))
	if a.Results != nil {
		results = a.Results(h.Author, h.Slot, len(ended))
	}
	for run := range min(len(results), len(ended)) {
		switch {
		case a.Results != nil && ended[run]:
			later[run] = results[run]
		case a.Results != nil:
		case !ended[run]:
			results[run] = a.ask(h, seed, run)
		case a.plan.Catalog.Charter().Rules().AsksAfterFailures:
			later[run] = a.ask(h, seed, run)
		}
		ended[run] = ended[run] || results[run].End.Failed()
	}
	return results, later
}

// ask returns what a run's planned challenge meets.
func (a *auditing) ask(h batch.Header, seed challenge.Seed, run int) batch.Result {
	if a.Outcome == nil {
		return batch.Passed
	}
	target, err := a.plan.Draw(a.plan.Provider(run), challenge.Cast(seed, run, 0))
	a.check(err)
	if outcome := a.Outcome(h.Author, h.Slot, target); outcome != mesh.Pass {
		return batch.Result{End: outcome}
	}
	return batch.Passed
}
