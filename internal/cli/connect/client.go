// Package connect turns a command's flags into a client of the mesh, and looks up the providers, auditors
// and items that its arguments name.
package connect

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Flags are shared by the commands that read a mesh.
type Flags struct {
	Genesis string
	Allow   []string
	Options client.Options
	Epoch   uint64
}

// AddGenesisFlag adds --genesis to cmd.
func AddGenesisFlag(cmd *cobra.Command, path *string) {
	cmd.PersistentFlags().StringVar(path, "genesis", "genesis.json", "the mesh's genesis `file`, the one thing that is trusted")
}

// Add adds the flags to cmd, and returns cmd.
func (f *Flags) Add(cmd *cobra.Command) *cobra.Command {
	AddGenesisFlag(cmd, &f.Genesis)
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.Options.StateDir, "state", "", "`folder` that records the highest epoch seen (default: under ~/.local/state/auditmesh)")
	option.WordListVar(flags, &f.Options.Servers, "server", "`URL` of an auditor or mirror to try before the mesh's own list")
	flags.BoolVar(&f.Options.OnlyServers, "only", false, "ask no server but those given with --server")
	option.WordListVar(flags, &f.Allow, "allow", "loopback or private `network` that auditors and providers may be in, such as 10.0.0.0/8")
	return cmd
}

// AddWithEpoch is Add for commands that can look into history.
func (f *Flags) AddWithEpoch(cmd *cobra.Command) *cobra.Command {
	cmd.PersistentFlags().Uint64Var(&f.Epoch, "epoch", 0, "use the verdict of this `epoch` (default: the latest)")
	return f.Add(cmd)
}

// AddCatalogFlag adds --catalog, for commands that download the catalog.
func (f *Flags) AddCatalogFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.Options.CatalogDir, "catalog", "", "`folder` to keep the downloaded catalog in (default: inside --state)")
}

// Open checks the flags, and returns a client.
func (f *Flags) Open(cmd *cobra.Command) (*client.Client, error) {
	var err error
	if f.Options.Allow, err = fetch.ParseAllow(f.Allow); err != nil {
		return nil, exit.UsageError(fmt.Errorf("--allow: %w", err))
	}
	for _, url := range f.Options.Servers {
		if err := mesh.CheckURL(url); err != nil {
			return nil, exit.UsageError(fmt.Errorf("--server: %w", err))
		}
	}
	if f.Options.OnlyServers && len(f.Options.Servers) == 0 {
		return nil, exit.UsageError(errors.New("--only needs at least one --server"))
	}
	genesis, err := client.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, err
	}
	if f.Options.Progress == nil {
		f.Options.Progress = display.SlowProgress(cmd)
	}
	return client.New(genesis, f.Options)
}

// OpenWarning is Open for a command that leaves the choice of verdict to its reads or jobs. It warns once if they go by a stale one.
func (f *Flags) OpenWarning(cmd *cobra.Command) (*client.Client, error) {
	var first sync.Once
	f.Options.Searched = func(v *client.Verdict) { first.Do(func() { WarnIfStale(cmd, v) }) }
	return f.Open(cmd)
}

// WithVerdict makes a command's body from one that reads the chosen verdict.
func (f *Flags) WithVerdict(run func(cmd *cobra.Command, v *client.Verdict, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.Open(cmd)
		if err != nil {
			return err
		}
		v, err := f.Choose(cmd, c)
		if err != nil {
			return err
		}
		return AsAnswer(run(cmd, v, args))
	}
}

// Choose returns the verdict of --epoch, or else the latest, with a warning if that is stale.
func (f *Flags) Choose(cmd *cobra.Command, c *client.Client) (*client.Verdict, error) {
	if f.Epoch != 0 {
		return c.At(cmd.Context(), client.Epoch(f.Epoch))
	}
	v, err := c.Latest(cmd.Context())
	if err != nil {
		return nil, err
	}
	WarnIfStale(cmd, v)
	return v, nil
}

// WarnIfStale says why the latest verdict may not show the present state, if it may not.
func WarnIfStale(cmd *cobra.Command, v *client.Verdict) {
	if v.Unconfirmed != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: using verdict %d from the client's own record, because %v\n", v.Epoch, v.Unconfirmed)
	} else if v.Thin && !v.Overdue() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the latest verdict, of epoch %d, verifies under half of the providers; their standings may be out of date\n", v.Epoch)
	} else if v.Overdue() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the latest verdict, of epoch %d, is %v old; the next is late\n", v.Epoch, display.RoundAge(v.Age()))
	}
}

// AsAnswer gives the client's sound answers of "no" their exit code.
func AsAnswer(err error) error {
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoHolder) || errors.Is(err, client.ErrMismatch) {
		return exit.NegativeError(err)
	}
	return err
}

// NewestCharter returns the newest charter that a verdict announces, which has the archive's keys.
func NewestCharter(ctx context.Context, v *client.Verdict) *mesh.Charter {
	if charters, err := v.Charters(ctx); err == nil {
		return charters.After
	}
	return v.Charter()
}
