package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *archiveFlags) pardonCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pardon PROVIDER...",
		Short: "Take back a provider's conviction, and forget the evidence against it",
		Long: `The next verdict lists the provider again, and 'auditmesh rewards' then pays what the
conviction withheld. Copies that have been replaced and released do not return.
The service goes on inspecting it. A pardon also ends a stop for failed downloads.`,
		Example: "  auditmesh archive pardon attic",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.simply(func(a *archive.Archive, names []string) error {
			if err := a.Begin(); err != nil {
				return err
			}
			providers, err := providersNamed(a, names)
			if err != nil {
				return err
			}
			var pardons []inspector.Penalty
			for _, p := range providers {
				from := inspector.SanctionOf(&p)
				pardons = append(pardons, inspector.Penalty{Provider: p.ID, From: from, To: from.Stated()})
			}
			if _, err := inspector.Impose(a, inspector.Verdicts{}, pardons); err != nil {
				return err
			}
			for _, p := range providers {
				inspector.NotePardon(a, p.ID)
			}
			return nil
		}),
	}
}

// providersNamed returns each provider once.
func providersNamed(a *archive.Archive, names []string) (providers []catalog.Provider, err error) {
	seen := map[string]bool{}
	for _, name := range names {
		p, err := a.Provider(name)
		if err != nil {
			return nil, err
		} else if !seen[name] {
			seen[name], providers = true, append(providers, p)
		}
	}
	return providers, nil
}

type convictFlags struct {
	mesh       connect.ArchiveFlags
	failed     string
	lastPassed uint64
	asRoot     bool
}

func (f *archiveFlags) convictCommand() *cobra.Command {
	own := new(convictFlags)
	cmd := &cobra.Command{
		Use:   "convict [PROVIDER...]",
		Short: "Sign the penalties that wait for the daily limit, or convict a provider by hand",
		Long: `A working key may convict three providers a day, or 1% of all if that is more. With no
provider named, this signs the penalties that the service has decided and could not sign.
Read 'auditmesh archive inspections' first: so many at once may be a fault of the service.

With names it convicts those providers, on evidence of your own. Pay for storage is then
withheld from the next epoch on, or from the one after --last-passed.`,
		Example: "  auditmesh archive convict --root\n  auditmesh archive convict attic --failed keeping --last-passed 700",
		Args: func(_ *cobra.Command, names []string) error {
			if (own.failed == "") != (len(names) == 0) {
				return errors.New("give both providers and --failed, or neither")
			}
			return new(mesh.InspectionKind).UnmarshalText([]byte(own.failed))
		},
		RunE: f.changing(own.convict),
	}
	cmd.Flags().StringVar(&own.failed, "failed", "", "the `kind` of inspection that they have failed: keeping, serving or whole")
	cmd.Flags().Uint64Var(&own.lastPassed, "last-passed", 0, "the last `epoch` for which they are paid (default: that of the latest verdict)")
	cmd.Flags().BoolVar(&own.asRoot, "root", false, "sign with the root key, which has no daily limit")
	own.mesh.Add(cmd)
	return cmd
}

func (f *convictFlags) convict(cmd *cobra.Command, a *archive.Archive, names []string) (outcome, error) {
	watch := watchVerdicts(cmd, &f.mesh, a)
	h, err := watch.latest()
	if err != nil {
		return outcome{}, err
	}
	if !cmd.Flags().Changed("last-passed") {
		f.lastPassed = uint64(h.Epoch)
	}
	if err := a.Begin(); err != nil {
		return outcome{}, err
	}
	penalties, err := f.penalties(a, names)
	if err == nil && f.asRoot {
		err = a.ActAsRoot()
	}
	if err != nil {
		return outcome{}, err
	}
	adopted := func(e mesh.Epoch) (uint64, error) { return adoptedBy(watch.client)(cmd.Context(), e) }
	signed, err := inspector.Impose(a, inspector.Verdicts{Latest: h.Epoch, Adopted: adopted}, penalties)
	if len(signed) == 0 || err != nil && !errors.Is(err, inspector.ErrOverLimit) {
		return outcome{}, err
	}
	text := func(w io.Writer) {
		fmt.Fprintf(w, "Penalties: %d. The next verdict shows them, without waiting for the change to take force.\n", len(signed))
	}
	return outcome{details: map[string]int{"penalties": len(signed)}, text: text, shortfall: err}, nil
}

func (f *convictFlags) penalties(a *archive.Archive, names []string) (penalties []inspector.Penalty, err error) {
	if len(names) == 0 {
		notes, err := inspector.ReadNotes(a)
		return notes.PenaltiesDue(a.Version.Providers()), err
	}
	conviction := rule.Conviction{LastPassed: mesh.Epoch(f.lastPassed)}
	if err := conviction.Failed.UnmarshalText([]byte(f.failed)); err != nil {
		return nil, err
	}
	providers, err := providersNamed(a, names)
	for _, p := range providers {
		if from := inspector.SanctionOf(&p); !from.Convicts() {
			penalties = append(penalties, inspector.Penalty{Provider: p.ID, From: from, To: from.Stated().With(conviction)})
		} else if from.Conviction.Failed != conviction.Failed {
			return nil, fmt.Errorf("%s is convicted already, for failing %s", p.Name, from.Conviction.Failed)
		}
	}
	return penalties, err
}

// adoptedBy returns a service.Inspections.Adopted that asks a client.
func adoptedBy(c *client.Client) func(context.Context, mesh.Epoch) (uint64, error) {
	return func(ctx context.Context, epoch mesh.Epoch) (uint64, error) {
		v, err := c.At(ctx, epoch)
		if err != nil {
			return 0, err
		}
		return v.CatalogVersion(), nil
	}
}
