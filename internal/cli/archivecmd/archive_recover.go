package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *archiveFlags) recoverCommand() *cobra.Command {
	var reach connect.ArchiveFlags
	var backTo uint64
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the archive's folder from the mesh, or bring it up to date",
		Long: `Fetches the catalog and the names from the auditors, and large packs of names from the providers. It needs only
the genesis, and a working key or --phrase-file. Run it also on a folder that is damaged, or restored from a backup.
It signs nothing, and can be interrupted and run again.`,
		Example: "  auditmesh archive recover --genesis genesis.json --archive-secret archive.key",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.recover(cmd, &reach, backTo) },
	}
	flags := cmd.Flags()
	flags.StringVar(&reach.Genesis, "genesis", "", "the mesh's genesis `file` (default: the archive's own)")
	option.WordListVar(flags, &reach.Options.Servers, "server", "`URL` of an auditor or mirror, if the founding auditors have all left")
	option.WordListVar(flags, &reach.Allow, "allow", "loopback or private `network` that providers may be in")
	flags.Uint64Var(&backTo, "back-to", 0, "after a theft of the key: fetch no change, and set aside those after this `number`")
	return cmd
}

func (f *archiveFlags) recover(cmd *cobra.Command, reach *connect.ArchiveFlags, backTo uint64) error {
	for _, url := range reach.Options.Servers {
		if err := mesh.CheckURL(url); err != nil {
			return exit.UsageError(fmt.Errorf("--server: %w", err))
		}
	}
	genesis, err := mesh.LoadGenesis(cmp.Or(reach.Genesis, filepath.Join(f.dir, archive.GenesisFile)))
	if err != nil {
		return fmt.Errorf("%w; --genesis names the mesh", err)
	}
	a, err := recovery.Adopt(cmd.Context(), f.dir, f.key, genesis, reach.Options.Servers...)
	if err != nil {
		return err
	}
	defer f.connect(cmd, a).Close()
	a.ReadsAsRoot = f.phraseFile != ""
	fetcher, err := reach.Fetcher(a)
	if err != nil {
		return err
	}
	var got *recovery.Recovered
	if cmd.Flags().Changed("back-to") {
		got, err = recovery.GoBack(cmd.Context(), a, backTo, fetcher)
	} else {
		got, err = recovery.Recover(cmd.Context(), a, recovery.Recovery{Servers: reach.Options.Servers, Fetcher: fetcher})
	}
	if got == nil {
		return err
	}
	if !got.Confirmed {
		cmd.PrintErrln("warning: too few auditors answered to be sure that there is no later change")
	}
	if owed, _ := a.Owed(); !owed.IsZero() {
		a.Warn("the mesh has only the first changes of an interrupted command; 'archive submit' signs the rest")
	}
	lost, _, errLost := recovery.Tell(a)
	if lost.Count() > 0 {
		a.Warn(lost.Err().Error())
	}
	return errors.Join(err, errLost, display.Show(cmd, got, func(w io.Writer) {
		fmt.Fprintf(w, "%s is at change %d (root %s), and has the names of %d files.\n", f.dir, got.Catalog.Seq, got.Catalog.Root.Short(), got.Files)
		if lost.Count() > 0 {
			fmt.Fprintln(w, "It had signed changes that the mesh does not have. They are set aside, and a warning says what to do.")
		}
		if got.Unsalvaged {
			fmt.Fprintf(w, "Its damaged catalog, now %s, has changes that the mesh does not have; run their commands again.\n", archive.DamagedDir)
		}
		if got.DamagedManifest != "" {
			fmt.Fprintf(w, "Its manifest was damaged, and is kept as %s. Repeat any import or drop whose names were not stored in the mesh.\n", got.DamagedManifest)
		}
		if got.Manifests == 0 && err == nil {
			fmt.Fprintln(w, "The mesh holds no names; 'archive place' stores them.")
		}
	}))
}
