package explain

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// writeTests lists the inspections that led to a penalty.
func (x *Explanation) writeTests(w io.Writer) {
	if x.TestsUnknown {
		fmt.Fprintln(w, "No server gave the tests that led to its penalty.")
	}
	if len(x.Tests) == 0 {
		return
	}
	fmt.Fprintln(w, "\nThe archive gives these as its last tests before the penalty:")
	fmt.Fprintln(w, "TIME\tTEST\tOUTCOME\tCOUNTED\tSERVED\tTOOK\tITEM")
	for _, t := range x.Tests {
		counted, unit := "for it", cmp.Or(units[t.Kind], "bytes")
		if t.Failed {
			counted = "against it"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d of %d %s\t%.1fs\t%s\n", stamp(t.Time), t.Kind, t.Outcome, counted, t.Served, t.Asked, unit, float64(t.Millis)/1000, t.Item)
	}
	if !x.Provider.Convicted() && slices.ContainsFunc(x.Tests, func(t grounds.Test) bool { return t.Failed && t.Kind == "pause" }) {
		fmt.Fprintf(w, "In a pause it must serve a copy while the other holders do not. %s\n", mesh.Keeping.Remedy())
	}
}

// units says what the tests count, but for downloads.
var units = map[string]string{"pause": "KiB", "hash": "blocks"}

// writeInspection says what the archive's inspections hold against a provider, and what its operator can do.
func writeInspection(w io.Writer, p *verdict.ProviderRow) {
	switch i := p.Inspection; {
	case p.Convicted():
		fmt.Fprintf(w, "The archive has convicted it: inspections found that it %s. It gets no pay for storage after epoch %d, and its copies are replaced.\n", i.Failed.Fault(), i.LastPassed)
		fmt.Fprintf(w, "%s Then ask the archive for a pardon, which repays what was withheld.\n", i.Failed.Remedy())
	case i.CutPercent == 100:
		fmt.Fprintln(w, "It does not serve the archive's test reads, or nearly always sends them at under 10 kB/s, or its --monthly-downloads is too low or used up. So its copies neither count nor earn, until it passes the tests again.")
		fmt.Fprintf(w, "%s This is no conviction, but failing the tests for three days leads to one, unless a stated limit is the cause.\n", mesh.Serving.Remedy())
	case i.CutPercent > 0:
		fmt.Fprintf(w, "Its limit on downloads, as it states it or as the archive has measured it, lowers its pay for storage by %d%%. A higher --monthly-downloads and --download-rate, or none, earn more. So does leaving 0.5 Mbit/s of the uplink free.\n", i.CutPercent)
	}
	if p.Standing.ByArchive() {
		fmt.Fprintf(w, "The auditors had no say in that. By their reports alone it %s.\n", outcome(new(p.Audited())))
	}
}
