package grade

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// longStall is the stall, in seconds, from which a run's times say more of the machine than of the product.
const longStall = 1.0

// printProcesses writes a line for each role, and warns if the laboratory was short of anything.
func (r *Report) printProcesses(w io.Writer) {
	roles := map[string][]Process{}
	for name, p := range r.Processes {
		role, _, _ := strings.Cut(name, "-")
		roles[role] = append(roles[role], p)
	}
	stalled := 0
	fmt.Fprintln(w, "\nrole\tprocesses\tcores in all\tbusiest 10 s\tmost time without a core\tlongest stall")
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		var all Process
		for _, p := range roles[role] {
			all = Process{all.MeanPercent + p.MeanPercent, max(all.PeakPercent, p.PeakPercent), max(all.WaitedPercent, p.WaitedPercent), max(all.StallSeconds, p.StallSeconds)}
			if p.StallSeconds >= longStall {
				stalled++
			}
		}
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.0f%%\t%.0f%%\t%.2f s\n", role, len(roles[role]), all.MeanPercent/100, all.PeakPercent, all.WaitedPercent, all.StallSeconds)
	}
	if stalled > 0 {
		fmt.Fprintf(w, "WARNING: %d processes stalled for a second or more. Unless the scenario paused them, the laboratory was short of cores.\n", stalled)
	}
	for _, place := range slices.Sorted(maps.Keys(r.ListenOverflows)) {
		fmt.Fprintf(w, "WARNING: %d connections found a listen queue full on %s.\n", r.ListenOverflows[place], place)
	}
	if len(r.ListenOverflows) == 0 {
		fmt.Fprintln(w, "No listen queue overflowed.")
	}
}

func (r *Report) printPeriods(w io.Writer) {
	fmt.Fprintln(w, "\nfrom\tdown\tsuspended\tbulletins\treads\twithout one\tfirst byte, 99%\tnew client\ttrial reads\textra reads\tvoided\tauditor's core\tmost\tMbit/s\tmost")
	line := func(name string, p Period) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%.0f ms\t%.0f ms\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.2f\t%.2f\n", name, p.Down, p.Suspended, p.Bulletins, p.Reads, p.NoBulletin,
			p.FirstByte, p.FirstByteNew, p.TrialPercent, p.ExtraPercent, p.VoidedPercent, p.CorePercent.Median, p.CorePercent.Max, p.Mbit.Median, p.Mbit.Max)
	}
	for _, p := range r.Periods {
		line(fmt.Sprintf("%.0f s", p.From), p)
	}
	line("all", r.Whole)
}

func (r *Report) printGroups(w io.Writer) {
	fmt.Fprintln(w, "\ngroup\tsize\tsuspended\tlisted s: median/99%/most\tlast first try\tback s: median/99%/most\tthird of share\tdowntime listed\tsound and listed\tconnections/s\thome's peak")
	overloaded := 0
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		g := r.Groups[name]
		overloaded += g.OverloadedSuspended
		fmt.Fprintf(w, "%s\t%d\t%d\t%v\t%s\t%v\t%s\t%v\t%v\t%.2f\t%d\n", name, g.Providers, g.Suspended, &g.Listed, seconds(g.LastFirstTry),
			&g.Back, seconds(g.ThirdOfShare), &g.DowntimeListed, &g.SoundListed, g.MeanConnections, g.PeakConnections)
	}
	if overloaded > 0 {
		fmt.Fprintf(w, "WARNING: %d of the perfect providers that were suspended are at farms whose listen queues overflowed.\n", overloaded)
	}
	if r.GuessedBulletins > 0 {
		fmt.Fprintf(w, "%d reads used a bulletin that was not logged. The one before it was taken instead.\n", r.GuessedBulletins)
	}
}

func seconds(s float64) string {
	if s == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f s", s)
}

// String returns the median, the 99th percentile and the longest.
func (t *Times) String() string {
	if t.Count == 0 {
		return "-"
	}
	text := fmt.Sprintf("%.1f/%.1f/%.1f", t.Median, t.P99, t.Max)
	if t.Unfinished > 0 {
		text += fmt.Sprintf(" (%d of %d unfinished)", t.Unfinished, t.Count)
	}
	return text
}

// String returns a percentage.
func (s *Share) String() string {
	if s.Of == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", 100*float64(s.Part)/float64(s.Of))
}
