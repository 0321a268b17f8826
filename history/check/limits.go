package check

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
)

// The rules on what a flooding client or peer can cost.

const (
	mostMemory = 200e6
	// mostGrowth is how much more an auditor may store in a flood. A small mesh's epochs take a few hundred KB.
	mostGrowth = 8e6
	// A stranger's flood leaves the wait for a verdict as it is in a healthy mesh. Members get the patience for attacks.
	healthyWait = 2 * time.Second
)

// flood is a span of time in which an auditor was flooded.
type flood struct {
	seat     int
	from, to time.Time
}

// floods takes members that flood to do so to everyone, throughout the run.
func (h *History) floods() (floods []flood) {
	for _, e := range h.events {
		if e.Flood != nil {
			floods = append(floods, flood{e.Machine, e.Flood.Since, e.Time})
		}
	}
	for seat := 0; h.run.OnlyFloods && seat < h.hosts(); seat++ {
		floods = append(floods, flood{seat, h.g.Start(h.g.Schedule.FirstEpoch), h.g.Cutoff(h.run.Epochs).Add(patience)})
	}
	return floods
}

// flooded returns the verdicts whose cutoff fell in a flood, with nothing else amiss.
func (h *History) flooded() []*verdict {
	floods := h.floods()
	return slices.DeleteFunc(h.whole(), func(v *verdict) bool {
		cutoff := h.g.Cutoff(v.Epoch)
		during := func(f flood) bool { return f.from.Before(cutoff) && f.to.After(cutoff) }
		ailed := slices.ContainsFunc(h.between(h.g.Start(v.Epoch).Add(-record.Settle), v.seen), func(e record.Event) bool {
			return e.Fault != nil || e.Pulse != nil && e.Machine < h.hosts() && ailing(e.Pulse)
		})
		return ailed || !slices.ContainsFunc(floods, during)
	})
}

func memoryBounded(h *History, r *Result) {
	for _, e := range h.events {
		if e.Gauge != nil {
			r.expect(e.Gauge.Memory <= mostMemory, "auditor %d took %d MB at %s", e.Machine, e.Gauge.Memory/1e6, h.when(e.Time))
		}
	}
}

// growth returns how much an auditor's folder grew in a flood, if that was gauged.
func (h *History) growth(f flood) (grown int, gauged bool) {
	var sizes []int
	for _, e := range h.between(f.from.Add(-gap), f.to.Add(gap)) {
		if e.Gauge != nil && e.Machine == f.seat && e.Gauge.Disk > 0 {
			sizes = append(sizes, e.Gauge.Disk)
		}
	}
	if len(sizes) < 2 {
		return 0, false
	}
	return slices.Max(sizes) - sizes[0], true
}

func floodFillsNoDisk(h *History, r *Result) {
	for _, f := range h.floods() {
		if grown, gauged := h.growth(f); gauged {
			r.expect(grown <= mostGrowth, "auditor %d stored %d MB in the flood from %s", f.seat, grown/1e6, h.when(f.from))
		}
	}
}

// floodStarvesNobody wants every slot of every honest auditor in the input set.
func floodStarvesNobody(h *History, r *Result) {
	for _, v := range h.flooded() {
		short := h.incomplete(v) + len(v.inputs.Forks)
		r.expect(short <= h.run.Liars, "epoch %d lacks slots of %d auditors", v.Epoch, short)
	}
}

// floodDelaysNothing times each verdict until the last honest auditor has served it.
func floodDelaysNothing(h *History, r *Result) {
	limit := healthyWait
	if h.run.OnlyFloods {
		limit = patience
	}
	for _, v := range h.flooded() {
		wait, all := h.waitForAll(v)
		if all || v.Epoch < h.run.Epochs || len(h.pulses) > 0 { // meshlab may stop before all have served the last
			r.expect(all && wait <= limit, "epoch %d had not reached every honest auditor's clients after %v", v.Epoch, min(wait, limit))
		}
	}
}

// waitForAll returns the time from cutoff until as many auditors as are honest had served a verdict, or a later one.
func (h *History) waitForAll(v *verdict) (wait time.Duration, all bool) {
	served := map[int]bool{}
	for _, s := range h.heads {
		if s.Epoch >= v.Epoch {
			served[s.machine], wait = true, s.got.Sub(h.g.Cutoff(v.Epoch))
		}
		if len(served) >= v.N()-h.run.Liars {
			return wait, true
		}
	}
	return wait, false
}

func floodStaysOutside(h *History, r *Result) {
	for _, e := range h.events {
		if e.Flood != nil && e.Flood.Handshakes > 0 {
			r.expect(e.Flood.Admitted == 0, "auditor %d talked to a stranger after %d handshakes", e.Machine, e.Flood.Admitted)
		}
	}
}

// printLoad writes what each flood sent and cost, the archive's commands that failed, and the most memory that an auditor took.
func (h *History) printLoad(w io.Writer) {
	memory, growth := 0, 0
	for _, e := range h.events {
		if f := e.Flood; f != nil {
			fmt.Fprintf(w, "auditor %d was flooded with %d connections, %d MB and %d handshakes\n", e.Machine, f.Connections, f.Sent/1e6, f.Handshakes)
		} else if c := e.Change; c != nil && c.Exit != 0 {
			fmt.Fprintf(w, "at %s, %.50s exited with %d: %.200q\n", h.when(e.Time), strings.Join(c.Args, " "), c.Exit, c.Output)
		} else if e.Gauge != nil {
			memory = max(memory, e.Gauge.Memory)
		}
	}
	for _, f := range h.floods() {
		grown, _ := h.growth(f)
		growth = max(growth, grown)
	}
	for _, v := range h.flooded() {
		wait, _ := h.waitForAll(v)
		fmt.Fprintf(w, "in a flood, the honest auditors had served epoch %d after %v\n", v.Epoch, wait.Round(time.Millisecond))
	}
	if memory > 0 {
		fmt.Fprintf(w, "an auditor took at most %d MB of memory, and stored %d KB in a flood\n", memory/1e6, growth/1e3)
	}
}
