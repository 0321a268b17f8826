package inspectsim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
)

const day = 24 * time.Hour

// A trouble comes in spells, at random times and of random lengths.
type trouble struct {
	every, lasts time.Duration // on average; 0 means never

	began, ends, next time.Duration
	// severity is drawn for each spell, from 0 to 1.
	severity float64
}

// at reports whether a spell is on. Times must not fall.
func (t *trouble) at(now time.Duration, random *rand.Rand) bool {
	for t.every > 0 && now >= t.next {
		if t.next > 0 {
			t.began, t.severity = t.next, random.Float64()
			t.ends = t.began + time.Duration(random.ExpFloat64()*float64(t.lasts))
		}
		t.next = t.ends + 1 + time.Duration(random.ExpFloat64()*float64(t.every-t.lasts))
	}
	return now >= t.began && now < t.ends
}

// An honest provider has all of these troubles. Each kind of honest provider has some more often than the others do.
type honest struct {
	random *rand.Rand
	// sleeps is how long it is off each night, from bedtime.
	sleeps, bedtime time.Duration
	// In an outage nobody reaches it, and in a cut only the service does not.
	outages, cuts trouble
	// In a spell of stalls its disk stops for 20 s at a time, for up to three-tenths of the time. It always stalls for alwaysStalls.
	stalls       trouble
	alwaysStalls float64
	// While its uplink is full, a download gets from 5 to 60 kB/s, and auditors notice nothing.
	fullUplink trouble
	// chunks is how many it serves in a pause, and loss the chance that it loses one of those three times.
	chunks uint64
	loss   float64
	// slandered is the share of witnesses' reports on it that are lies.
	slandered float64

	// downSince sums up its time down in this hour, from a look each minute.
	looked    time.Duration
	downSince float64
}

// An Honest is a kind of honest provider.
type Honest struct {
	Name string
	edit func(*honest)
}

var (
	ordinary = Honest{"ordinary", func(*honest) {}}
	sleeper  = Honest{"sleeps 8 hours a night", func(h *honest) { h.sleeps = 8 * time.Hour }}
)

// HonestKinds are the ordinary volunteer, and the look-alikes of cheats.
var HonestKinds = []Honest{
	ordinary,
	sleeper,
	{"slow disk, or 600 ms line with loss", func(h *honest) { h.chunks, h.loss = 12, 0.02 }},
	{"disk stalls in daily spells of 4 hours", func(h *honest) { h.stalls = trouble{every: day, lasts: 4 * time.Hour} }},
	{"disk stalls a tenth of all time", func(h *honest) { h.stalls, h.alwaysStalls = trouble{}, 0.1 }},
	{"uplink full for 3 hours a day", func(h *honest) { h.fullUplink = trouble{every: day, lasts: 3 * time.Hour} }},
	{"every lying witness picks on it alone", func(h *honest) { h.slandered = liars }},
	{"drops out for 4 minutes, 12 times a day", func(h *honest) { h.outages = trouble{every: 2 * time.Hour, lasts: 4 * time.Minute} }},
}

func newHonest(kind Honest, random *rand.Rand) *honest {
	h := &honest{
		random: random, bedtime: time.Duration(random.Int64N(int64(day))), chunks: rule.Chunks, loss: 0.001,
		// Liars that fail everybody do most harm by lying half of the time, since they are then still used.
		slandered:  liars * 0.5 * rule.Reputation(0.5).Chance(),
		outages:    trouble{every: 3 * day, lasts: time.Hour},
		cuts:       trouble{every: 180 * day, lasts: 3 * time.Hour},
		stalls:     trouble{every: 30 * day, lasts: 3 * time.Hour},
		fullUplink: trouble{every: 14 * day, lasts: 2 * time.Hour},
	}
	kind.edit(h)
	return h
}

// state returns whether it is off, and the share of the time for which its disk stalls.
func (h *honest) state(now time.Duration) (off bool, stalled float64) {
	if stalled = h.alwaysStalls; h.stalls.at(now, h.random) {
		stalled = 0.3 * h.stalls.severity
	}
	return h.outages.at(now, h.random) || (now+h.bedtime)%day < h.sleeps, stalled
}

// look counts the minutes up to now.
func (h *honest) look(now time.Duration) {
	for ; h.looked+time.Minute <= now; h.looked += time.Minute {
		off, stalled := h.state(h.looked + time.Minute)
		if h.downSince += stalled; off {
			h.downSince += 1 - stalled
		}
	}
}

func (h *honest) down(end time.Duration) float64 {
	h.look(end)
	share := h.downSince / 60
	h.downSince = 0
	return share
}

// stallsMidway returns for how long in a pause a stall can begin and count, against a stall's 20 s. A slow disk is read for longer.
func (h *honest) stallsMidway() float64 {
	if h.chunks < rule.Chunks {
		return 0.5
	}
	return 0.15
}

func (h *honest) test(q question, random *rand.Rand) rule.Observation {
	now, test := q.now, q.test
	h.look(now)
	off, stalled := h.state(now)
	draw := random.Float64()
	switch cut := h.cuts.at(now, h.random); {
	case cut && test == rule.Witness:
		return rule.Observation{}
	case off, cut, draw < 0.75*stalled:
		return failedAs(inspection.Absent)
	case test == rule.Pause && draw < 1.25*stalled: // a stall begins just after the control, and ends with the pause
		return failedAs(inspection.Borrowed)
	case test == rule.Pause && draw < (1.25+h.stallsMidway())*stalled:
		return stalledAfter(1 + random.Uint64N(h.chunks-1))
	case test == rule.Pause && draw > 1-h.loss:
		return rule.Observation{Outcome: inspection.Borrowed, Asked: rule.Chunks, Served: h.chunks - 1, Took: 27 * time.Second}
	case test == rule.Pause && h.chunks < rule.Chunks:
		return rule.Observation{Outcome: inspection.Slow, Asked: rule.Chunks, Served: h.chunks, Took: 20 * time.Second}
	case test == rule.Pause:
	case draw < 1.25*stalled, draw > 0.98, test == rule.Witness && random.Float64() < h.slandered: // 2% meet a witness's or a relay's trouble
		return failedAs(inspection.Refused)
	case h.fullUplink.at(now, h.random):
		return atRate(q, (5000+55_000*h.fullUplink.severity)*math.Exp(0.3*random.NormFloat64()))
	}
	return passed(q)
}
