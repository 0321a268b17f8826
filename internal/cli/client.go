package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// clientFlags are shared by the commands that read a mesh.
type clientFlags struct {
	genesis string
	allow   []string
	options client.Options
	epoch   uint64
}

func addGenesisFlag(cmd *cobra.Command, path *string) {
	cmd.PersistentFlags().StringVar(path, "genesis", "genesis.json", "the mesh's genesis `file`, the one thing that is trusted")
}

func (f *clientFlags) add(cmd *cobra.Command) *cobra.Command {
	addGenesisFlag(cmd, &f.genesis)
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.options.StateDir, "state", "", "`folder` that records the highest epoch seen (default: under ~/.local/state/auditmesh)")
	wordListVar(flags, &f.options.Servers, "server", "`URL` of an auditor or mirror to try before the mesh's own list")
	flags.BoolVar(&f.options.OnlyServers, "only", false, "ask no server but those given with --server")
	wordListVar(flags, &f.allow, "allow", "loopback or private `network` that auditors and providers may be in, such as 10.0.0.0/8")
	return cmd
}

// addWithEpoch is add for commands that can look into history.
func (f *clientFlags) addWithEpoch(cmd *cobra.Command) *cobra.Command {
	cmd.PersistentFlags().Uint64Var(&f.epoch, "epoch", 0, "use the verdict of this `epoch` (default: the latest)")
	return f.add(cmd)
}

func (f *clientFlags) addCatalogFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.options.CatalogDir, "catalog", "", "`folder` to keep the downloaded catalog in (default: inside --state)")
}

func (f *clientFlags) open(cmd *cobra.Command) (*client.Client, error) {
	var err error
	if f.options.Allow, err = fetch.ParseAllow(f.allow); err != nil {
		return nil, usageError(fmt.Errorf("--allow: %w", err))
	}
	for _, url := range f.options.Servers {
		if err := mesh.CheckURL(url); err != nil {
			return nil, usageError(fmt.Errorf("--server: %w", err))
		}
	}
	if f.options.OnlyServers && len(f.options.Servers) == 0 {
		return nil, usageError(errors.New("--only needs at least one --server"))
	}
	genesis, err := client.LoadGenesis(f.genesis)
	if err != nil {
		return nil, err
	}
	if f.options.Progress == nil {
		f.options.Progress = slowProgress(cmd)
	}
	return client.New(genesis, f.options)
}

// withVerdict makes a command's body from one that reads the chosen verdict.
func (f *clientFlags) withVerdict(run func(cmd *cobra.Command, v *client.Verdict, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.open(cmd)
		if err != nil {
			return err
		}
		v, err := f.choose(cmd, c)
		if err != nil {
			return err
		}
		return asAnswer(run(cmd, v, args))
	}
}

func (f *clientFlags) choose(cmd *cobra.Command, c *client.Client) (*client.Verdict, error) {
	if f.epoch != 0 {
		return c.At(cmd.Context(), client.Epoch(f.epoch))
	}
	v, err := c.Latest(cmd.Context())
	if err != nil {
		return nil, err
	}
	warnIfStale(cmd, v)
	return v, nil
}

// warnIfStale says why the latest verdict may not show the present state, if it may not.
func warnIfStale(cmd *cobra.Command, v *client.Verdict) {
	if v.Unconfirmed != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: using verdict %d from the client's own record, because %v\n", v.Epoch, v.Unconfirmed)
	} else if v.Thin && !v.Overdue() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the latest verdict, of epoch %d, verifies under half of the providers; their standings may be out of date\n", v.Epoch)
	} else if v.Overdue() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the latest verdict, of epoch %d, is %v old; the next is late\n", v.Epoch, roundAge(v.Age()))
	}
}

// asAnswer gives the client's sound answers of "no" their exit code.
func asAnswer(err error) error {
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoHolder) || errors.Is(err, client.ErrMismatch) {
		return negative(err)
	}
	return err
}
