package score

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A day is what a generated epoch of 40,000 providers holds.
type day struct {
	name     string
	auditors int
	bad      bool // a third of the auditors lie, and providers have the conditions below
	jobs     int
	worst    bool // every liar gives each run another result than its neighbours', which is the most to unpack
	losses   int  // claims by honest auditors, which are confirmed; some are of the same copy
}

// The conditions of providers on a bad day, each up to a percentile.
const (
	servesOnlyLiars = 5
	silentOnATenth  = 7
	dead            = 10
	dropsOneIn100   = 30 // slandered by every liar, and so contested
)

// BenchmarkDay times a verdict from signed batches with generated outcomes: for an
// auditor, which has checked the batches as they came, with a draft and without; and
// for an outsider, who starts from the published files. Run it with -cpu 1.
func BenchmarkDay(b *testing.B) {
	for _, d := range []day{
		{name: "calm", auditors: 300, jobs: 21_000},
		{name: "bad", auditors: 300, bad: true, jobs: 63_000, losses: 20_000},
		{name: "worst", auditors: 300, bad: true, worst: true, jobs: 63_000, losses: 20_000},
		{name: "bad-minute", auditors: 300, bad: true, jobs: 1050, losses: 20_000},
		{name: "calm-1000", auditors: 1000, jobs: 21_000},
		{name: "bad-1000", auditors: 1000, bad: true, jobs: 63_000, losses: 20_000},
	} {
		b.Run(d.name, func(b *testing.B) {
			in := d.input(b)
			want := must(Compute(in))
			d.check(b, want)
			same := func(b *testing.B, in Input, want *verdict.Table) {
				if must(Compute(in)).Root() != want.Root() {
					b.Fatal("another root")
				}
			}
			b.Run("undrafted", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					same(b, in, want)
				}
			})
			b.Run("drafting", func(b *testing.B) {
				var draft *Draft
				for b.Loop() {
					draft = draftOf(in)
				}
				with := liveBytes()
				runtime.KeepAlive(draft)
				b.ReportMetric(float64(with-liveBytes())/1e6, "MB-held")
			})
			without := func(omit func(*batch.Batch) bool) Input {
				less, liars := in, mesh.AuditorID(mesh.Faulty(d.auditors))
				less.Set = inputs.New(in.Set.Epoch, in.Set.Adopt, slices.DeleteFunc(slices.Clone(in.Set.Batches), func(b *batch.Batch) bool {
					return b.Author < liars && omit(b)
				}), nil)
				return less
			}
			for _, c := range []struct {
				name          string
				heard, agreed Input
			}{
				{"own-set", in, in},
				{"other-set", in, without(func(b *batch.Batch) bool { return b.Slot == slots-1 })}, // so every liar is read again
				{"liars-unheard", without(func(*batch.Batch) bool { return true }), in},
			} {
				b.Run(c.name, func(b *testing.B) {
					want := must(Compute(c.agreed))
					b.ReportAllocs()
					for b.Loop() {
						b.StopTimer()
						c.agreed.Draft = draftOf(c.heard)
						b.StartTimer()
						same(b, c.agreed, want)
					}
				})
			}
			prev, set := in.Prev.Encode(), in.Set.Encode()
			b.Run("outsider", func(b *testing.B) {
				scope := batch.Scope{Mesh: in.Prev.Mesh, Slots: slots, Charter: in.Genesis.Charter}
				for b.Loop() {
					read := Input{Genesis: in.Genesis, Prev: must(verdict.DecodeTable(prev)), Set: must(inputs.Open(scope, set)), Catalogs: in.Catalogs}
					same(b, read, want)
				}
				b.ReportMetric(float64(len(set))/1e6, "MB")
			})
		})
	}
}

// draftOf returns a draft that has heard a set's batches, slot by slot.
func draftOf(in Input) *Draft {
	draft := must(NewDraft(in.Genesis, in.Prev, in.Catalogs))
	for _, b := range slices.SortedFunc(slices.Values(in.Set.Batches), func(a, b *batch.Batch) int { return a.Origin().Compare(b.Origin()) }) {
		draft.Hear(b)
	}
	return draft
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func (d day) check(b *testing.B, t *verdict.Table) {
	totals := must(verdict.FindTotals(t))
	failed := totals.Standings[verdict.FailedRate] + totals.Standings[verdict.FailedRuns] + totals.Standings[verdict.FailedShutOut]
	if totals.Jobs != uint64(d.jobs) || totals.Lost < uint64(d.losses)*8/10 || d.bad != (failed > 3500) || failed > 4500 {
		b.Fatalf("the totals are %+v", totals)
	}
}

// A reporter writes the batches of a day.
type reporter struct {
	day
	*chain
	plan    *challenge.Plan
	rand    *rand.Rand
	luck    []int // by provider: its percentile
	records []job.Record
	lost    []batch.Claim
}

// input gets the runs from a seventh of the full catalog's placements, since their
// number costs a verdict nothing.
func (d day) input(b *testing.B) Input {
	const providers, items = 40_000, 1_620_000
	keys := meshtest.New(d.auditors)
	keys.Genesis.Charter.Params.PlacementsPerRun = 100 * uint64(d.auditors) / 300
	m := must(catalogtest.Build(b.TempDir(), keys, catalogtest.Providers(providers), catalogtest.Uneven(items, providers, 3)))
	c := &chain{Mesh: m, tb: b, last: verdict.Origin(m.Genesis)}
	c.finish(nil) // Later verdicts also read the rows of the one before.

	r := &reporter{day: d, chain: c, plan: c.plan(1), rand: rand.New(rand.NewPCG(1, 1)), luck: make([]int, providers)}
	for p := range r.luck {
		if r.luck[p] = 99; d.bad {
			r.luck[p] = r.rand.IntN(100)
		}
	}
	for i := range d.jobs {
		j := job.Job{Program: job.Program{Client: job.Tag(c.Genesis.Charter.Archive)}, Epoch: r.plan.Epoch, Provider: mesh.ProviderID(i % providers), Args: []string{fmt.Sprint(i)}}
		rec := job.Record{Job: j} // Scoring reads only the client's signature.
		must(0, rec.Countersign(c.Archive, c.last.Mesh, r.plan.Epoch))
		r.records = append(r.records, rec)
	}
	for len(r.lost) < d.losses {
		if p := mesh.ProviderID(r.rand.IntN(providers)); r.luck[p] >= servesOnlyLiars && r.luck[p] < silentOnATenth {
			r.lost = append(r.lost, r.claim(p))
		}
	}
	in := c.input(r.epoch())
	in.Vouchers = new(docket.Vouchers)
	return in
}

func (r *reporter) claim(p mesh.ProviderID) batch.Claim {
	for ; r.plan.RunsOf(p) == 0; p = (p + 1) % mesh.ProviderID(len(r.luck)) {
	}
	placed := must(r.plan.Catalog.Nth(p, r.plan.Epoch, r.rand.Uint64N(r.plan.Holdings(p).Placements)))
	return batch.Claim{Kind: batch.Lost, Provider: p, Item: placed.Item, Chunks: 1}
}

func (r *reporter) liars() int {
	if r.bad {
		return mesh.Faulty(r.auditors)
	}
	return 0
}

func (r *reporter) epoch() (batches []*batch.Batch) {
	ended, series := make([][]bool, r.auditors), make([]batch.Series, r.auditors)
	results := make([]batch.Result, r.plan.Runs())
	for slot := range slots {
		earlier := batches[max(0, len(batches)-r.auditors):]
		for seat := range r.auditors {
			if slot == 0 {
				ended[seat] = make([]bool, len(results))
			}
			for run := range results {
				if results[run] = (batch.Result{}); !ended[seat][run] {
					if results[run] = r.result(seat, slot, r.luck[r.plan.Provider(run)]); r.worst && seat < r.liars() {
						results[run] = batch.Result{Passes: uint8(1 + run%4)}
					}
					ended[seat][run] = results[run].End.Failed()
				}
			}
			h := batch.Header{Version: batch.V2, Epoch: r.plan.Epoch, Slot: mesh.Slot(slot), Author: mesh.AuditorID(seat), Catalog: 1}
			body := batch.Body{Results: shorten(&series[seat], 1, results), Evidence: r.evidence(seat, slot, earlier), Newest: 1}
			body.Tickets = ticketsFor(body.Results)
			batches = append(batches, batch.Sign(r.Auditors[seat], r.last.Mesh, h, body))
		}
	}
	return batches
}

// result is what a seat says of a run that has not ended. Of the liars, a third
// slander everyone at random moments, and a third fill their batches with noise.
func (r *reporter) result(seat, slot, luck int) batch.Result {
	silence, liar := batch.Result{End: mesh.NoAnswer}, seat < r.liars()
	switch {
	case liar && luck < servesOnlyLiars:
	case liar && luck < dropsOneIn100, liar && seat%3 == 0 && r.rand.IntN(4) == 0:
		return silence
	case liar && seat%3 == 1:
		return batch.Result{Passes: 1 + uint8(r.rand.IntN(2))}
	case luck >= dropsOneIn100:
	case luck >= dead:
		passes := uint8(1 + min(slot/2, 1))
		for asked := range passes {
			if r.rand.IntN(100) == 0 {
				return batch.Result{Passes: asked, End: mesh.NoAnswer}
			}
		}
		return batch.Result{Passes: passes}
	case luck < servesOnlyLiars, luck >= silentOnATenth, r.rand.IntN(10) == 0:
		return silence
	}
	return batch.Passed
}

// evidence has every liar make all the false claims that it may, and everyone vote
// on the claims of the slot before. Honest auditors share the losses and the jobs.
func (r *reporter) evidence(seat, slot int, earlier []*batch.Batch) (e batch.Evidence) {
	liars, turns := r.liars(), min(docket.MaxFilings/r.auditors, slots-1)
	part := func(total, slots int) (from, to int) {
		at, parts := slot*(r.auditors-liars)+seat-liars, slots*(r.auditors-liars)
		return min(at, parts) * total / parts, min(at+1, parts) * total / parts
	}
	if seat >= liars {
		from, to := part(len(r.records), slots)
		e.Jobs = batch.NewJobList(r.records[from:to]...)
		from, to = part(len(r.lost), turns)
		e.Claims = r.lost[from:to]
	}
	for seat < liars && slot < turns && len(e.Claims) < batch.MaxClaims {
		e.Claims = append(e.Claims, r.claim(mesh.ProviderID(r.rand.IntN(len(r.luck)))))
	}
	var votes []batch.Votes
	seed := batch.Seed(r.Auditors[seat], r.last.Mesh, r.plan.Epoch, mesh.Slot(slot))
	for _, on := range earlier {
		switch sameSide := int(on.Author) < liars == (seat < liars); {
		case len(on.Claims) == 0:
		case sameSide:
			votes = append(votes, batch.Votes{Origin: on.Origin(), Confirmed: batch.AllClaims, Tag: batch.NewTag(seed, on.ID())})
		default:
			votes = append(votes, batch.Votes{Origin: on.Origin(), Refuted: batch.AllClaims})
		}
	}
	e.Votes = batch.NewVoteList(votes)
	return e
}
