package score

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// An eventful chain makes up epochs in which everything happens: outages, contests,
// lost and unavailable copies, withdrawals, releases, late changes, and wrong and held jobs.
//
// Pinned roots depend on every draw that it makes, so it must not change.
type eventful struct {
	*chain
	r       *rand.Rand
	records []job.Record // of recent jobs

	amend func([]*batch.Batch) // if not nil, may replace an epoch's batches before it is closed
}

const eventfulProviders = 8

func newEventful(t *testing.T, rules, seed uint64) *eventful {
	items, founders := catalogtest.Items(10*eventfulProviders, eventfulProviders, 1), meshtest.New(7)
	params := releasedParams
	params.Rules, params.MinRuns, params.CopyEpochs, params.CheatEpochs = rules, 21, 3, 4
	founders.Genesis.Charter.Params = params
	m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(eventfulProviders)), items)
	return &eventful{chain: &chain{Mesh: m, tb: t, items: items, last: verdict.Origin(m.Genesis)}, r: rand.New(rand.NewPCG(seed, 4))}
}

func (e *eventful) oneIn(n int) bool { return e.r.IntN(n) == 0 }

func (e *eventful) anyItem() catalog.Item { return e.items[e.r.IntN(len(e.items))] }

// play closes one epoch.
func (e *eventful) play() []verdict.ProviderRow {
	e.changeCatalog()
	state, seq := must(docket.Load(e.last)), e.last.Next.Catalog.Seq
	if e.oneIn(6) {
		seq = e.last.Terms.Catalog.Seq
	}
	results := e.results(seq)
	var batches, filed []*batch.Batch
	yes, silent := 2+e.r.IntN(6), e.oneIn(2)
	for slot := range mesh.Slot(slots) {
		earlier := filed
		for seat := range everyone {
			packed := results[seat][slot]
			if packed == nil {
				continue
			}
			h := batch.Header{Version: batch.V2, Epoch: e.last.Epoch + 1, Slot: slot, Author: mesh.AuditorID(seat), Catalog: seq}
			body := batch.Body{Results: *packed, Evidence: batch.Evidence{Tickets: day.Tickets(*packed)}}
			if slot < 2 {
				e.addEvidence(&body, state)
			}
			if slot == slots-2 {
				body.Votes = votesOn(earlier, batch.Seed(e.Auditors[seat], e.last.Mesh, h.Epoch, slot), seat < yes, silent)
			}
			b := batch.Sign(e.Auditors[seat], e.last.Mesh, h, body)
			if batches = append(batches, b); len(b.Claims) > 0 {
				filed = append(filed, b)
			}
		}
	}
	if e.amend != nil {
		e.amend(batches)
	}
	return e.finish(batches)
}

// changeCatalog sometimes releases a copy, and sometimes assigns it again by a change that is adopted late.
func (e *eventful) changeCatalog() {
	for range e.r.IntN(3) {
		item := e.anyItem()
		if _, listed, _ := e.Version.Item(item.ID); listed {
			e.Change(e.tb, catalog.Draft{Drop: []mesh.ItemID{item.ID}})
			if e.oneIn(2) {
				continue
			}
		}
		notBefore := e.last.Epoch + 1
		item.Holders = []catalog.Holder{{Provider: item.Holders[0].Provider, Due: notBefore + 3}}
		e.Change(e.tb, catalog.Draft{NotBefore: notBefore, Items: catalog.Sorted(item)})
	}
}

// results returns what each seat reports in each slot, or nil where it is down.
func (e *eventful) results(seq uint64) (all [7][slots]*batch.Results) {
	plan := e.plan(seq)
	down, from, until := []int{0, 0, 0, 1, 2, 5, 7}[e.r.IntN(7)], e.r.IntN(slots), slots+1-e.r.IntN(6)
	if e.oneIn(2) {
		from = 0
	}
	dead, unasked := mesh.ProviderID(e.r.IntN(2*eventfulProviders)), mesh.ProviderID(e.last.Epoch/4%(2*eventfulProviders))
	for seat := range all {
		ended, series := make([]bool, plan.Runs()), new(batch.Series)
		for slot := range slots {
			if seat < down && slot >= from && slot < until {
				continue
			}
			results := make([]batch.Result, plan.Runs())
			for run := range results {
				if p := plan.Provider(run); !ended[run] && p != unasked {
					results[run] = e.result(p, p == dead, slot)
					ended[run] = results[run].End.Failed()
				}
			}
			all[seat][slot] = new(shorten(series, seq, results))
		}
	}
	return all
}

// result reads from a provider that drops as many requests in 100 as its ID. The late slots hold a contest.
func (e *eventful) result(p mesh.ProviderID, dead bool, slot int) (res batch.Result) {
	reads := 1
	if p > 2 && slot >= slots-3 {
		reads += e.r.IntN(5)
	}
	for range reads {
		if dead || e.r.IntN(100) < int(p) {
			res.End = []mesh.Outcome{mesh.NoAnswer, mesh.NoAnswer, mesh.BadData}[e.r.IntN(3)]
			break
		}
		res.Passes++
	}
	return res
}

// addEvidence gives a batch some claims, job records, admissions and withdrawals.
func (e *eventful) addEvidence(body *batch.Body, state *docket.State) {
	item := e.anyItem()
	holder, losses := item.Holders[0].Provider, slices.DeleteFunc(slices.Clone(state.Placements), func(row verdict.PlacementRow) bool { return !row.Fails() })
	switch kind := e.r.IntN(16); {
	case kind == 0:
		body.Claims = []batch.Claim{{Kind: batch.Lost, Provider: holder, Item: item.ID, Chunks: 1}}
	case kind == 1:
		body.Admissions = e.admission(holder, item.ID, 1)
	case kind <= 5 && len(losses) > 0:
		switch loss := losses[e.r.IntN(len(losses))]; kind {
		case 2:
			body.Claims = []batch.Claim{docket.ClaimOn(batch.Restored, loss.Target)}
		case 3:
			body.Claims = []batch.Claim{docket.ClaimOn(batch.Lost, loss.Target)}
		default:
			body.Admissions = e.admission(loss.Provider, loss.Item, batch.Withdrawal)
		}
	case kind == 6 && len(e.records) > 0:
		claim := []batch.ClaimKind{batch.Unserved, batch.Unserved, batch.WrongJob}[e.r.IntN(3)]
		body.Claims = []batch.Claim{batch.ClaimOnJob(claim, new(e.records[e.r.IntN(len(e.records))]))}
	case kind == 7 && len(state.Holds) > 0 && e.oneIn(3):
		body.Claims = []batch.Claim{batch.ClaimOnJob(batch.RightJob, &state.Holds[e.r.IntN(len(state.Holds))].Record)}
	case kind >= 12:
		p, epoch := mesh.ProviderID(e.r.IntN(eventfulProviders)), e.last.Epoch+1
		j := job.Job{Program: job.Program{Client: job.Tag(e.Genesis.Charter.Archive)}, Epoch: epoch, Provider: p, Args: []string{strconv.Itoa(e.r.IntN(1000))}}
		j.Input = item.ID
		rec := job.Sign(catalogtest.ProviderKey(p), e.last.Mesh, j, job.Digest{})
		if err := rec.Countersign(e.Archive, e.last.Mesh, epoch); err != nil {
			e.tb.Fatal(err)
		}
		e.records = append(e.records[max(0, len(e.records)-20):], rec)
		body.Jobs = batch.NewJobList(e.records[e.r.IntN(len(e.records))], rec)
	}
}

func (e *eventful) admission(p mesh.ProviderID, item mesh.ItemID, version uint64) batch.AdmissionList {
	a := batch.Admission{Provider: p, Epoch: e.last.Epoch + 1, Catalog: version, Items: []mesh.ItemID{item}}
	a.Sign(catalogtest.ProviderKey(p), e.last.Mesh)
	return batch.NewAdmissionList(a)
}

// votesOn confirms or refutes every claim of some batches, which rise by origin.
func votesOn(filed []*batch.Batch, seed [32]byte, confirm, silent bool) batch.VoteList {
	var votes []batch.Votes
	for _, b := range filed {
		v := batch.Votes{Origin: b.Origin(), Refuted: 1}
		if confirm {
			v.Confirmed, v.Refuted, v.Tag = 1, 0, batch.NewTag(seed, b.ID())
		}
		if confirm && silent && b.Claims[0].Kind == batch.Lost {
			v.Silent = 1
		}
		votes = append(votes, v)
	}
	return batch.NewVoteList(votes)
}

// The root is the one that release 840c2e0 computed, and it commits to all the verdicts
// before it. No flag remakes it: if it changes, published verdicts no longer recompute.
func TestPromise3VerdictsUnderRules4Recompute(t *testing.T) {
	recomputes(t, 4, "a90d61318ca93cb980529aa24dd461d25d117b275e7757ed061cac39a73959ca", verdict.TrialsSection)
}

// The same holds of this root, which release 1cde446b computed.
func TestPromise3VerdictsUnderRules5Recompute(t *testing.T) {
	recomputes(t, 5, "a9d9d4b40251afb02587013c0bae4ea39b7a7d3d0fd1b17acd8f6523bf533892", verdict.PassedSection)
}

// recomputes plays 300 epochs, which must show every kind of event and a section that is the rules' own.
func recomputes(t *testing.T, rules uint64, want string, own verdict.SectionName) {
	e, seen := newEventful(t, rules, 1), map[string]int{}
	for range 300 {
		for _, row := range e.play() {
			if row.Disputed {
				seen["disputed"]++
			}
			seen[row.Standing.String()]++
		}
		for _, pay := range must(e.last.JobPays()) {
			if pay.Forfeits {
				seen["forfeit"]++
			}
		}
		for _, section := range e.last.Sections {
			seen[string(section.Name)]++
		}
	}
	for _, event := range []verdict.SectionName{
		verdict.JobHolds, verdict.JobPaySection, verdict.WrongJobs, verdict.UnavailableSection, own, verdict.ReleasedLosses,
		verdict.PostponedSection, verdict.AwaySection, verdict.ThinSection, verdict.HeldSection, "disputed", "forfeit", "unproven", "failed-rate",
	} {
		if seen[string(event)] < 3 {
			t.Errorf("only %d verdicts show %q", seen[string(event)], event)
		}
	}
	if got := e.last.Root().String(); got != want {
		t.Errorf("the last root is %s", got)
	}
}
