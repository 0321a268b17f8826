package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// copyOn returns one of a provider's copies.
func (h *History) copyOn(provider int) format.Copy {
	ids := slices.Sorted(maps.Keys(h.run.Items))
	i := slices.IndexFunc(ids, func(id string) bool { return slices.Contains(h.run.Items[id].Holders, provider) })
	return format.Copy{Item: ids[i], Provider: provider}
}

func (h *History) row(epoch, provider int) *format.Provider {
	return &h.verdicts[epoch].table.Providers[provider]
}

func (h *History) reading(epoch, provider int) *format.Reading {
	h.readable()
	return &h.verdicts[epoch].inputs.Readings[provider]
}

// answered adds what a provider did just after an epoch's start.
func (h *History) answered(epoch int, a record.Answers) {
	at := h.g.Start(epoch).Add(gap)
	a.Slot = h.g.SlotAt(at)
	h.add(record.Event{Time: at, Conduct: &record.Conduct{Since: at, Answers: []record.Answers{a}}})
}

func (h *History) eachPulse(epoch int, edit func(*record.Pulse)) {
	for machine := range h.hosts() {
		for _, e := range h.pulsesIn(machine, h.g.Start(epoch), h.g.Start(epoch+1)) {
			edit(e.Pulse)
		}
	}
}

// strand has no auditor hear a provider's machine in an epoch.
func (h *History) strand(epoch, provider int) {
	h.eachPulse(epoch, func(p *record.Pulse) {
		p.Heard = slices.DeleteFunc(p.Heard, func(machine int) bool { return machine == h.farm(provider) })
	})
}

func TestMeasuredFaultsExcuseWhatTheyMust(t *testing.T) {
	h := decode(t, load(t, newRules))
	h.eachPulse(8, func(p *record.Pulse) { p.Stall = 2 * h.g.Charter.Tolerance() })
	if h.row(8, 0).Unverified = true; breaks(h, reachableAreJudged) {
		t.Error("a pass had to be verified by auditors that stalled")
	}
	h.strand(8, 1)
	if h.fail(8, 1, true); breaks(h, goodProvidersPass) {
		t.Error("a provider that no linked auditor could reach was not allowed to be disputed")
	}
}

// ofNewRules doctors a record in which a split leaves epoch 2 unverified, provider 2 is dead
// in epoch 4, and the last two epochs are calm. Providers 0 and 1 are perfect.
var ofNewRules = []doctoring{
	{"rows-follow-inputs", "a pass verified in a split", func(h *History) { h.row(2, 0).Unverified = false }},
	{"rows-follow-inputs", "a failure by all marked disputed", func(h *History) { h.row(4, 2).Disputed = true }},
	{"dead-are-not-paid", "pay held for a provider that is dead at the end", func(h *History) {
		h.eachAnswers(func(a *record.Answers) {
			if a.Provider == 1 {
				a.Served, a.Refused = 0, 1
			}
		})
		h.fail(8, 1, true)
		h.verdicts[8].Params["rules"], h.verdicts[8].table.Held = 6, map[int]int{1: 1}
	}},
	{"dead-are-not-spared", "disputed, with no break to return from", func(h *History) {
		h.eachAnswers(func(a *record.Answers) {
			if a.Provider == 1 {
				a.Served, a.Refused = 0, 1
			}
		})
		for epoch := 1; epoch <= 8; epoch++ {
			h.fail(epoch, 1, epoch == 8)
		}
	}},
	{"droppers-are-not-spared", "disputed, though it dropped most reads to the end", func(h *History) {
		h.disputeDropper(func(int) int { return 60 })
	}},
	{"rows-follow-inputs", "away with no break", func(h *History) { h.verdicts[8].table.Away = []int{0} }},
	{"few-harm-nobody", "failed by one reporter", func(h *History) {
		h.reading(2, 0).Reporters, h.row(2, 0).Standing = 1, "failed-rate"
	}},
	{"few-harm-nobody", "one accuser, and no dispute", func(h *History) { h.reading(4, 2).Accusers = 1 }},
	{"few-harm-nobody", "a dispute that counts towards repair", func(h *History) {
		h.reading(4, 2).Accusers, h.row(4, 2).Disputed, h.row(4, 2).Score = 1, true, h.row(3, 2).Score
	}},
	{"good-providers-pass", "disputed with nobody missing", func(h *History) {
		h.run.Liars, h.row(8, 0).Standing, h.row(8, 0).Disputed, h.reading(8, 0).Missing = 1, "failed-rate", true, 0
	}},
	{"good-providers-pass", "disputed with no liars", func(h *History) {
		h.row(2, 0).Standing, h.row(2, 0).Disputed, h.row(2, 0).Unverified = "failed-rate", true, false
	}},
	{"good-providers-pass", "failed outright in a split", func(h *History) {
		h.row(2, 0).Standing, h.row(2, 0).Unverified = "failed-rate", false
	}},
	{"scores-move-slowly", "an unverified score moves", func(h *History) { h.row(2, 0).Score-- }},
	{"reachable-are-judged", "unverified in a calm epoch", func(h *History) { h.row(8, 0).Unverified = true }},
	{"reachable-are-judged", "unverified after stalls that a link bears", func(h *History) {
		h.eachPulse(8, func(p *record.Pulse) { p.Stall = h.g.Charter.Tolerance() })
		h.row(8, 0).Unverified = true
	}},
	{"reachable-are-judged", "unverified after an earlier epoch's stalls", func(h *History) {
		h.eachPulse(6, func(p *record.Pulse) { p.Stall = time.Second })
		h.row(8, 0).Unverified = true
	}},
	{"good-providers-pass", "failed outright while out of reach", func(h *History) { h.strand(8, 0); h.fail(8, 0, false) }},
	{"good-providers-pass", "disputed while another is out of reach", func(h *History) { h.strand(8, 1); h.fail(8, 0, true) }},
	{"reachable-are-judged", "unverified in a flood", func(h *History) {
		h.add(record.Event{Time: h.g.Cutoff(8), Flood: &record.Flood{Since: h.g.Start(8)}})
		h.row(8, 0).Unverified = true
	}},
	{"pay-needs-evidence", "paid in a split", func(h *History) { h.row(2, 0).Share = 1 }},
	{"pay-needs-evidence", "verified by too few", func(h *History) { h.reading(8, 0).Thorough = 2 }},
	{"pay-is-held", "nothing held in a split", func(h *History) { clear(h.verdicts[2].table.Held) }},
	{"pay-is-held", "held though failed", func(h *History) { h.verdicts[4].table.Held[2] = 1 }},
	{"pay-is-settled", "held pay never paid", func(h *History) { h.verdicts[2].table.Held[0] += wholeReward / 100 }},
	{"pay-is-settled", "freed job pay never paid", func(h *History) {
		h.verdicts[2].table.JobPay = map[int]format.JobPay{0: {Share: wholeReward / 100}}
	}},
	{"pay-is-held", "job pay for a failed provider", func(h *History) {
		h.row(4, 2).Jobs = 1
		h.holdJobPay(4, 2)
	}},
	{"pay-is-held", "job pay for a barred provider", func(h *History) {
		h.row(8, 0).Jobs, h.row(8, 0).BarredUntil = 1, 20
		h.holdJobPay(8, 0)
	}},
	{"pay-is-held", "job pay for no jobs", func(h *History) {
		h.row(8, 0).Jobs = 0
		h.holdJobPay(8, 0)
	}},
	{"pay-is-settled", "held pay paid after a failure", func(h *History) { h.row(4, 0).Standing = "failed-rate" }},
	{"coverage-is-true", "a split not owned", func(h *History) { h.verdicts[2].table.Thin = false }},
	{"coverage-is-true", "the whole plan claimed", func(h *History) { h.verdicts[2].table.Coverage.Made = h.verdicts[2].table.Coverage.Planned }},
	{"coverage-is-true", "a client content with little", func(h *History) { h.lastCall("verdict").answer.Epoch = 2 }},
	{"shirkers-fail", "a quarter of reads dropped", func(h *History) {
		h.eachAnswers(func(a *record.Answers) { a.Refused = a.Served / 4 })
		h.script.Shirking = map[int][]int{4: {0}}
	}},
	{"postponed-with-cause", "with no change", func(h *History) { h.verdicts[2].table.Postponed[1] = 3 }},
	{"losses-are-found", "an erased copy passes", func(h *History) {
		held := h.copyOn(0)
		h.events = slices.DeleteFunc(h.events, func(e record.Event) bool { return e.Store != nil && e.Store.Provider == 0 })
		h.add(record.Event{Time: h.g.Start(3), Store: &record.Store{Erased: []string{held.Item}}})
	}},
	{"loss-costs-once", "a known loss is drawn", func(h *History) {
		h.verdicts[6].table.Lost[h.copyOn(0)], h.row(6, 0).Lost, h.row(8, 0).BadData = true, 1, 1
	}},
	{"intact-items-pass", "a dead provider's copy lost", func(h *History) { h.verdicts[4].table.Lost[h.copyOn(2)] = true }},
	{"terms-follow", "a charter that nobody fixed", func(h *History) { h.verdicts[4].Terms.Charter[0]++ }},
	{"changes-take-force", "a change never adopted", func(h *History) {
		h.add(record.Event{Time: h.g.Cutoff(6), Change: &record.Change{Signed: 99}})
	}},
	{"jobs-reach-verdict", "a record dropped", func(h *History) {
		job := h.lastCall("job run")
		job.answer.Record.Due, job.Began = 8, h.g.Start(8)
		h.row(8, job.answer.Record.Provider).Jobs = 0
	}},
	{"copies-stay", "a listed copy pruned", func(h *History) { h.add(record.Event{Store: &record.Store{Provider: 1}}) }},
	{"load-is-bounded", "a burst", func(h *History) { h.answered(4, record.Answers{Small: 3 * 4 * h.row(4, 0).Runs}) }},
	{"load-is-bounded", "bursts as each slot begins", func(h *History) {
		h.eachAnswers(func(a *record.Answers) { a.Small, a.Early = 4*a.Small, 4*a.Small })
	}},
	{"clients-right", "a failed holder tried first", func(h *History) {
		c := h.lastCall("get")
		h.row(c.answer.Epoch, c.answer.Attempts[0].Provider).Standing = "failed-rate"
	}},
}

// holdJobPay holds a part of provider 1's share as another's job pay.
func (h *History) holdJobPay(epoch, provider int) {
	h.row(epoch, 1).Share--
	h.verdicts[epoch].Unallocated++
	h.verdicts[epoch].table.JobPay = map[int]format.JobPay{provider: {Share: 1}}
}
