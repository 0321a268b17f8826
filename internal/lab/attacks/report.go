package attacks

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Options says how much to measure.
type Options struct {
	Liars      int    `json:"liars"` // of 300
	Epochs     int    `json:"epochs"`
	CaseEpochs int    `json:"case_epochs"`
	Flood      int    `json:"flood"`
	Providers  int    `json:"providers"` // in the mesh in which trust is measured
	Tries      int    `json:"tries"`     // attacks that the search tries for each aim
	Seed       uint64 `json:"seed"`
}

// seed returns the seed of one trial, so that no result depends on which
// trials ran before it.
func (o Options) seed(part string, trial int) uint64 {
	seed := o.Seed
	for _, b := range fmt.Appendf(nil, "%s/%d/%d", part, o.Liars, trial) {
		seed = (seed ^ uint64(b)) * 0x100000001b3
	}
	return seed
}

// withRivals reports whether the rivals judge an epoch too. They have no
// memory and are slow, so they see every ninth, starting with the second.
func withRivals(epoch int) bool { return epoch%9 == 1 }

// Check is one target and what was measured against it.
type Check struct {
	Name     string `json:"name"`
	Target   string `json:"target"`
	Measured string `json:"measured"`
	Met      bool   `json:"met"`
	// Limit marks a miss that is no worse than what the docs state as a limit.
	Limit bool `json:"limit"`
}

// Table is the detail behind some checks.
type Table struct {
	Title   string     `json:"title"`
	Columns []string   `json:"columns"`
	Rows    [][]string `json:"rows"`
}

// Report is everything measured for one number of liars.
type Report struct {
	Options
	Checks []Check `json:"checks"`
	Tables []Table `json:"tables"`
}

func (r *Report) check(name, target string, met bool, format string, args ...any) {
	r.Checks = append(r.Checks, Check{name, target, fmt.Sprintf(format, args...), met, false})
}

// Missed returns how many targets were missed, and how many of those are stated limits.
func (r *Report) Missed() (all, limits int) {
	for _, c := range r.Checks {
		if !c.Met {
			if all++; c.Limit {
				limits++
			}
		}
	}
	return all, limits
}

// Print writes the tables, and then the checks.
func (r *Report) Print(w io.Writer) error {
	summary := Table{Title: "Targets (* a limit that docs/concepts/scoring.md states)", Columns: []string{"", "", "target", "measured"}}
	for _, c := range r.Checks {
		outcome := "MISSED"
		if c.Met {
			outcome = "met"
		} else if c.Limit {
			outcome = "missed*"
		}
		summary.Rows = append(summary.Rows, []string{outcome, c.Name, c.Target, c.Measured})
	}
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "== %d liars of %d auditors, %d epochs, seed %d, generated reports ==\n\n", r.Liars, auditors, r.Epochs, r.Seed)
	for _, t := range append(r.Tables[:len(r.Tables):len(r.Tables)], summary) {
		fmt.Fprintf(out, "%s\n%s\n", t.Title, strings.Join(t.Columns, "\t"))
		for _, row := range t.Rows {
			fmt.Fprintln(out, strings.Join(row, "\t"))
		}
		fmt.Fprintln(out)
	}
	return out.Flush()
}

// A meter averages.
type meter struct{ sum, count float64 }

func (m *meter) add(v float64) { m.sum, m.count = m.sum+v, m.count+1 }

func (m *meter) note(happened bool) {
	if m.count++; happened {
		m.sum++
	}
}

func (m *meter) merge(other meter) { m.sum, m.count = m.sum+other.sum, m.count+other.count }

func (m *meter) mean() float64 { return m.sum / m.count }

func percent(share float64) string {
	if share == 0 || share == 1 {
		return fmt.Sprintf("%.0f%%", 100*share)
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}

func meanOf(values []float64) float64 {
	var m meter
	for _, v := range values {
		m.add(v)
	}
	return m.mean()
}
