package explain

import (
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// writeInspection says what the archive's inspections hold against a provider, and what its operator can do.
func writeInspection(w io.Writer, p *verdict.ProviderRow) {
	switch i := p.Inspection; {
	case p.Convicted():
		fmt.Fprintf(w, "The archive has convicted it: inspections found that it %s. It gets no pay for storage after epoch %d, and its copies are replaced.\n", i.Failed.Fault(), i.LastPassed)
		fmt.Fprintf(w, "%s Then ask the archive for a pardon, which repays what was withheld.\n", i.Failed.Remedy())
	case i.CutPercent == 100:
		fmt.Fprintln(w, "It does not serve the archive's test reads, or its --monthly-downloads is too low or used up. So its copies neither count nor earn, until it passes the tests again.")
		fmt.Fprintf(w, "%s This is no conviction, but failing the tests for three days leads to one, unless a stated limit is the cause.\n", mesh.Serving.Remedy())
	case i.CutPercent > 0:
		fmt.Fprintf(w, "Its limit on downloads lowers its pay for storage by %d%%. A higher --monthly-downloads, or none, earns more.\n", i.CutPercent)
	}
	if p.Standing.ByArchive() {
		fmt.Fprintf(w, "The auditors had no say in that. By their reports alone it %s.\n", outcome(new(p.Audited())))
	}
}
