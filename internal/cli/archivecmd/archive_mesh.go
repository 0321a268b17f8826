package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func (f *archiveFlags) initCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "init RECORD...",
		Short:   "Start an archive from the records of four or more auditors, and any providers and clients",
		Example: "  auditmesh archive init records/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			records, err := archive.LoadRecords(args...)
			if err != nil {
				return err
			}
			if err := archive.CheckProviderNames(cmd.Context(), net.DefaultResolver, records); err != nil {
				return err
			}
			a, err := archive.Init(f.dir, f.key, records...)
			if err != nil {
				return err
			}
			defer a.Close()
			warnOfPrivateAddresses(cmd, records)
			wrapping, err := keys.WrappingPath()
			if err != nil {
				return err
			}
			out := membersOutcome(memberLines(records))
			list := out.text
			out.text = func(w io.Writer) {
				list(w)
				fmt.Fprintf(w, "The archive's public key is %x.\n", a.Version.Charter().Archive)
				fmt.Fprintf(w, "Its working key is %s, which is encrypted under %s.\n", a.KeyPath, wrapping)
				_ = printPhrase(w, a.NewPhrase) // Show reports a failed write
			}
			out.details = map[string]any{"records": out.details, "archive_key": a.Version.Charter().Archive, "recovery_phrase": a.NewPhrase.Text()}
			return f.report(cmd, a, true, out)
		},
	}
}

func (f *archiveFlags) foundCommand() *cobra.Command {
	var founding founding.Founding
	var start string
	var params []string
	var stale bool
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Write the genesis file, which founds the mesh on the catalog as it stands",
		Long: `Writes genesis.json in the archive's folder, unless a setting would void a promise.
Send it to every auditor, provider and client. Once the auditors run, 'archive
submit' gives them the catalog.`,
		Example: `  auditmesh archive found --name films --start 2030-01-07T09:00:00Z
  auditmesh archive found --name trial --test --epoch 10s --start 5s
  auditmesh archive found --name films --anew`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&founding.Name, "name", "", "the mesh's `name`")
	cmd.Flags().StringVar(&start, "start", "0s", "when the first epoch begins: an RFC 3339 `time`, or a wait such as 10m")
	cmd.Flags().DurationVar(&founding.Epoch, "epoch", time.Hour, "length of an epoch")
	cmd.Flags().DurationVar(&founding.Grace, "grace", 0, "time from an epoch's end to its cutoff (default: 10s, or a fifth of a short epoch)")
	cmd.Flags().IntVar(&founding.Slots, "slots", mesh.StandardSlots, "slots in an epoch")
	option.WordListVar(cmd.Flags(), &params, "param", "set a parameter, as `name=value`")
	cmd.Flags().BoolVar(&founding.Test, "test", false, "found a test mesh, which may have short epochs and times to answer")
	cmd.Flags().BoolVar(&founding.Anew, "anew", false, "replace a mesh that cannot go on; epochs keep their length, and continue upwards")
	cmd.Flags().Uint64Var((*uint64)(&founding.First), "first-epoch", 0, "`number` of the first epoch (default: the lowest allowed)")
	cmd.Flags().BoolVar(&stale, "stale", false, "with --anew, leave out the changes that only the old auditors hold, such as a thief's")
	_ = cmd.MarkFlagRequired("name")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var errStart, errParams error
		founding.Start, errStart = parseStart(start)
		founding.Params, errParams = parseParams(params)
		if err := errors.Join(errStart, errParams); err != nil {
			return exit.UsageError(err)
		}
		return f.found(cmd, founding, stale)
	}
	return cmd
}

func (f *archiveFlags) found(cmd *cobra.Command, how founding.Founding, stale bool) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	defer a.Close()
	a.Guard = func(mesh.Roster) error { return nil } // a new mesh does not depend on the old one's auditors
	if how.Anew && a.Genesis != nil {
		if err := RefuseStale(cmd, a, checkCurrent(cmd, a, true), stale); err != nil {
			return err
		}
		keepSchedule(cmd.Flags(), &how, a.Genesis.Schedule)
	}
	g, err := founding.Found(a, how)
	if err != nil && !how.Test && (how.Epoch > 0 && how.Epoch < time.Minute || how.Anew && a.Genesis != nil && a.Genesis.Test) {
		return fmt.Errorf("%w; a trial with short times needs --test", err)
	} else if err != nil {
		return err
	}
	path, s := a.Path(archive.GenesisFile), g.Schedule
	return display.Show(cmd, map[string]any{"genesis": path, "fingerprint": g.ID(), "schedule": s}, func(w io.Writer) {
		fmt.Fprintf(w, "genesis\t%s\nfingerprint\t%s\n", path, g.ID())
		fmt.Fprintf(w, "epochs\t%v each; epoch %d begins at %s\n", s.EpochLength(), s.First, s.Start(s.First).UTC().Format(time.RFC3339))
		fmt.Fprintln(w, "next\tsend the genesis to everyone; once the auditors run, 'auditmesh archive submit'")
	})
}

// keepSchedule gives a mesh that is founded anew the old one's times, unless flags say otherwise.
func keepSchedule(flags *pflag.FlagSet, founding *founding.Founding, old mesh.Schedule) {
	if !flags.Changed("slots") {
		founding.Slots = old.Slots
	}
	if !flags.Changed("epoch") {
		founding.Epoch, founding.Grace = old.EpochLength(), cmp.Or(founding.Grace, old.Grace())
	}
}

func parseStart(text string) (time.Time, error) {
	if wait, err := time.ParseDuration(text); err == nil && wait >= 0 {
		return time.Now().Add(wait), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start %q is neither a time such as 2030-01-07T09:00:00Z nor a wait such as 10m", text)
	}
	return start, nil
}

func parseParams(pairs []string) (map[string]uint64, error) {
	values := map[string]uint64{}
	for _, pair := range pairs {
		name, text, _ := strings.Cut(pair, "=")
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%q is not a parameter's name, =, and a whole number", pair)
		}
		values[name] = value
	}
	return values, nil
}

func (f *archiveFlags) paramsCommand() *cobra.Command {
	var from uint64
	cmd := &cobra.Command{
		Use:   "params NAME=VALUE...",
		Short: "Change parameters",
		Long: `With --from-epoch the values wait for that epoch, in place of any that were
scheduled, and other changes go ahead meanwhile. To call them off, set the
present values again. 'archive show --json' lists the parameters.

Only 'archive upgrade' changes the version of the rules.`,
		Example: "  auditmesh archive params rerun_percent=20\n  auditmesh archive params cheat_epochs=48 --from-epoch 900",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.changing(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			values, err := parseParams(args)
			if err != nil {
				return outcome{}, exit.UsageError(err)
			}
			return outcome{}, a.SetParams(values, mesh.Epoch(from))
		}),
	}
	cmd.Flags().Uint64Var(&from, "from-epoch", 0, "first `epoch` under the new values (default: as soon as possible)")
	var starts []string
	for _, name := range mesh.ParamNames() {
		starts = append(starts, name+"=")
	}
	cmd.ValidArgsFunction = cobra.FixedCompletions(starts, cobra.ShellCompDirectiveNoSpace|cobra.ShellCompDirectiveNoFileComp)
	return cmd
}
