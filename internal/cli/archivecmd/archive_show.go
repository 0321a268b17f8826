package archivecmd

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// archiveView is what 'archive show' prints.
type archiveView struct {
	Catalog   mesh.CatalogRef    `json:"catalog"`
	Scheduled *archive.Scheduled `json:"scheduled,omitempty"`
	Totals    catalog.Totals     `json:"totals"`
	Charter   *mesh.Charter      `json:"charter"`
	Providers []providerHolds    `json:"providers"`
}

type providerHolds struct {
	catalog.Provider
	catalog.Holdings
}

func (f *archiveFlags) showCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show",
		Short:   "Print the roster, the providers and the catalog's totals, as last signed",
		Example: "  auditmesh archive show --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			v := a.Version
			outlook, err := a.Outlook()
			if err != nil {
				return err
			}
			view := archiveView{Catalog: v.Ref(), Scheduled: outlook.Scheduled, Totals: a.Totals(), Charter: outlook.Charter}
			for _, p := range v.Providers() {
				held, err := v.Holdings(p.ID, catalog.Eventually)
				if err != nil {
					return err
				}
				view.Providers = append(view.Providers, providerHolds{p, held})
			}
			return display.Show(cmd, view, func(w io.Writer) { view.print(w, a) })
		},
	}
}

func (view archiveView) print(w io.Writer, a *archive.Archive) {
	if g := a.Genesis; g != nil {
		fmt.Fprintf(w, "mesh\t%s (%s), now in epoch %d\n", g.Name, g.ID().Short(), a.Epoch())
	}
	fmt.Fprintf(w, "change\t%d (root %s)\n", view.Catalog.Seq, view.Catalog.Root.Short())
	fmt.Fprintf(w, "items\t%d, in %d copies of %s in all\n", view.Totals.Items, view.Totals.Placements, humanize.IBytes(view.Totals.Bytes))
	if s := view.Scheduled; s != nil {
		fmt.Fprintf(w, "scheduled\t%s from epoch %d\n", s.Params.Differences(view.Charter.Params), s.From)
	}
	fmt.Fprintf(w, "key\t%x\n\nAUDITOR\tID\tPEER\tURL\n", view.Charter.Archive)
	for _, auditor := range view.Charter.Roster {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", auditor.Name, auditor.ID, display.Printable(auditor.Peer), auditor.URL)
	}
	fmt.Fprint(w, "\nPROVIDER\tID\tKIND\tCOPIES\tSIZE\tURL\n")
	for _, p := range view.Providers {
		kind := p.Kind.String()
		if p.Retired {
			kind = "retired"
		} else if p.RunsJobs {
			kind += ", jobs"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%s\t%s\n", p.Name, p.ID, kind, p.Placements, humanize.IBytes(p.Bytes), p.URL)
	}
	if len(view.Charter.Clients) > 0 {
		fmt.Fprint(w, "\nCLIENT\tKEY\n")
	}
	for _, c := range view.Charter.Clients {
		fmt.Fprintf(w, "%s\t%x\n", c.Name, c.Key)
	}
}
