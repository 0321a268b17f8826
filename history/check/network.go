package check

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

const (
	// slack allows for the time between pulses, and for clocks that differ between machines.
	slack = 2 * record.Tick
	// gap is the longest silence that is not taken for a fault.
	gap = 4 * record.Tick
)

func (h *History) pulsesIn(machine int, from, to time.Time) []record.Event {
	all := h.pulses[machine]
	index := func(t time.Time) int {
		return sort.Search(len(all), func(i int) bool { return !all[i].Time.Before(t) })
	}
	return all[index(from):max(index(from), index(to))]
}

// ever reports whether any pulse of a machine between two times passes a test.
func (h *History) ever(machine int, from, to time.Time, test func(*record.Pulse) bool) bool {
	return slices.ContainsFunc(h.pulsesIn(machine, from, to), func(e record.Event) bool { return test(e.Pulse) })
}

// steadily reports whether a machine never went longer than limit without a pulse that passes a test.
func (h *History) steadily(machine int, from, to time.Time, limit time.Duration, test func(*record.Pulse) bool) bool {
	last := from
	for _, e := range h.pulsesIn(machine, from, to) {
		if e.Time.Sub(last) > limit {
			return false
		}
		if test(e.Pulse) {
			last = e.Time
		}
	}
	return to.Sub(last) <= limit
}

func hears(machine int) func(*record.Pulse) bool {
	return func(p *record.Pulse) bool { return slices.Contains(p.Heard, machine) }
}

func running(p *record.Pulse) bool { return p.Running }
func skewed(p *record.Pulse) bool  { return p.Skew != 0 }
func ailing(p *record.Pulse) bool  { return !p.Running || p.Full || p.Starved || p.Choked || skewed(p) }

// quorumPossible reports whether a quorum of auditors could have exchanged any
// word between two times, even through others or one after another.
func (h *History) quorumPossible(c *format.Charter, from, to time.Time) bool {
	n, seated := h.hosts(), h.machines(c)
	reaches := make([][]bool, n)
	for a := range n {
		reaches[a] = make([]bool, n)
		for b := range n {
			reaches[a][b] = h.ever(a, from, to, running) && h.ever(b, from, to, running) && h.ever(b, from, to, hears(a))
		}
	}
	for via := range n {
		for a := range n {
			for b := range n {
				reaches[a][b] = reaches[a][b] || reaches[a][via] && reaches[via][b]
			}
		}
	}
	for a := range n {
		group := 0
		for _, b := range seated {
			if reaches[a][b] && reaches[b][a] {
				group++
			}
		}
		if group >= c.Quorum() {
			return true
		}
	}
	return false
}

// healthy reports whether an auditor had no trouble of its own between two times.
func (h *History) healthy(machine int, from, to time.Time) bool {
	return h.pulses[machine] != nil && h.steadily(machine, from, to, gap, running) && !h.ever(machine, from, to, ailing) && !h.launched(machine, from, to)
}

// stalled reports whether a whole machine stood still, in or just around an epoch, for longer than a link allows.
func (h *History) stalled(machine int, v *verdict) bool {
	from, to := h.g.Start(v.Epoch).Add(-v.AnswerTime()), h.g.Start(v.Epoch+1).Add(v.AnswerTime()+slack)
	return slices.ContainsFunc(h.pulsesIn(machine, from, to.Add(gap)), func(e record.Event) bool {
		return e.Pulse.Stall > v.Tolerance() && e.Time.Add(-e.Pulse.Stall).Before(to)
	})
}

// stranded counts the auditors that heard enough peers for a link, but not a provider's machine, for two pulses in a row of an epoch.
func (h *History) stranded(v *verdict, provider int) (count int) {
	seated := h.machines(v.Charter)
	for _, machine := range seated {
		inARow := 0
		for _, e := range h.pulsesIn(machine, h.g.Start(v.Epoch), h.g.Cutoff(v.Epoch)) {
			peers := slices.DeleteFunc(slices.Clone(e.Pulse.Heard), func(heard int) bool { return !slices.Contains(seated, heard) })
			if inARow++; len(peers) < v.Link() || slices.Contains(e.Pulse.Heard, h.farm(provider)) {
				inARow = 0
			} else if inARow == 2 {
				count++
				break
			}
		}
	}
	return count
}

func (h *History) sound(c *format.Charter, from, to time.Time) int {
	return len(h.soundGroup(c, from, to))
}

// soundGroup returns auditors that had no trouble between two times and all heard
// each other throughout. It may miss the largest such group.
func (h *History) soundGroup(c *format.Charter, from, to time.Time) []int {
	group := slices.DeleteFunc(h.machines(c), func(machine int) bool { return !h.healthy(machine, from, to) })
	for {
		cuts := make([]int, len(group))
		for i, a := range group {
			for j, b := range group {
				if !h.steadily(a, from, to, gap, hears(b)) {
					cuts[i]++
					cuts[j]++
				}
			}
		}
		if len(group) == 0 || slices.Max(cuts) == 0 {
			return group
		}
		worst := slices.Index(cuts, slices.Max(cuts))
		group = slices.Delete(group, worst, worst+1)
	}
}

// between returns the events from one time up to another.
func (h *History) between(from, to time.Time) []record.Event {
	index := func(t time.Time) int {
		return sort.Search(len(h.events), func(i int) bool { return !h.events[i].Time.Before(t) })
	}
	return h.events[index(from):max(index(from), index(to))]
}

// blips reports whether a split was staged between two times that pulses may have missed. It still breaks a link.
func (h *History) blips(from, to time.Time) bool {
	began := map[string]time.Time{}
	return slices.ContainsFunc(h.between(from.Add(-gap-slack), to.Add(gap+slack)), func(e record.Event) bool {
		if e.Fault == nil || e.Fault.Do != "partition" {
			return false
		}
		since := began[e.Fault.Note]
		began[e.Fault.Note] = e.Time
		return e.Fault.Ended && e.Time.Sub(since) < gap+slack && e.Time.After(from) && since.Before(to)
	})
}

func (h *History) launched(machine int, from, to time.Time) bool {
	return slices.ContainsFunc(h.between(from, to), func(e record.Event) bool { return e.Machine == machine && e.Launch != nil })
}

// trouble says in a few words what the pulses show between two times.
func (h *History) trouble(from, to time.Time) string {
	alive := func(*record.Pulse) bool { return true }
	signs := []struct {
		name string
		has  func(machine int) bool
	}{
		{"down", func(machine int) bool {
			return !h.steadily(machine, from, to, gap, alive) || h.ever(machine, from, to, func(p *record.Pulse) bool { return !p.Running })
		}},
		{"restarted", func(machine int) bool { return h.launched(machine, from, to) }},
		{"cut off", func(machine int) bool {
			return h.ever(machine, from, to, func(p *record.Pulse) bool { return len(p.Heard) <= h.g.Charter.Quorum() })
		}},
		{"full", func(machine int) bool { return h.ever(machine, from, to, func(p *record.Pulse) bool { return p.Full }) }},
		{"starved", func(machine int) bool {
			return h.ever(machine, from, to, func(p *record.Pulse) bool { return p.Starved })
		}},
		{"throttled", func(machine int) bool {
			return h.ever(machine, from, to, func(p *record.Pulse) bool { return p.Choked })
		}},
		{"stalled", func(machine int) bool {
			return h.ever(machine, from, to, func(p *record.Pulse) bool { return p.Stall > h.g.Charter.Tolerance() })
		}},
		{"clock", func(machine int) bool { return h.ever(machine, from, to, skewed) }},
	}
	var words []string
	for _, sign := range signs {
		var machines []int
		for machine := range h.hosts() {
			if h.pulses[machine] != nil && sign.has(machine) {
				machines = append(machines, machine)
			}
		}
		if len(machines) == h.hosts() {
			words = append(words, sign.name+" all")
		} else if machines != nil {
			words = append(words, fmt.Sprint(sign.name, " ", machines))
		}
	}
	return strings.Join(words, ", ")
}
