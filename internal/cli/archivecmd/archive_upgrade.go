package archivecmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/upgrade"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func (f *archiveFlags) upgradeCommand() *cobra.Command {
	var options upgrade.Options
	var reach connect.ArchiveFlags
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Move a mesh that an earlier release founded to the newest rules and formats",
		Long: `Auditors, relays and daemons upgrade first, and the archive goes last. This
command refuses, and says who is missing, until every auditor and suggested
relay runs this release, and upgraded daemons have room for repair. One change
then converts the catalog and switches the charter. That cannot be undone.

It makes the archive's root key, and shows the recovery phrase, which you must
write down. A new working key takes the place of archive.key, and providers take
its uploads two epochs later. The old key can sign nothing more.

Afterwards older daemons go on serving, but get no copies or jobs, and older
clients and gateways see no new verdict. Stop the earlier release's service
first. If this command is interrupted, run it again.

An archive on rules 7 has its root key and the formats already. For it only the
auditors and the service must upgrade first. The command then needs the recovery
phrase, changes the rules, and makes no phrase and no key.`,
		Example: "  auditmesh archive upgrade --dry-run\n  auditmesh archive upgrade --remove-auditor north",
		Args:    cobra.NoArgs,
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, _ []string) (_ outcome, err error) {
			if options.Fetcher, err = reach.Fetcher(a); err != nil {
				return outcome{}, err
			}
			options.Say = func(text string) { cmd.PrintErrln(display.Printable(text)) }
			shown := false
			options.ShowPhrase = func(phrase keys.Phrase) error {
				shown, a.Signed, a.MayHaveSigned = true, false, false // only the switch makes the phrase count
				return printPhrase(cmd.ErrOrStderr(), phrase)
			}
			if options.Anew { // the old mesh will take no change
				f.noSubmit, a.Guard = true, func(mesh.Roster) error { return nil }
			}
			result, err := upgrade.Run(cmd.Context(), a, options)
			if shown {
				err = voidingPhrase(a, err)
			}
			out := outcome{details: result, text: func(w io.Writer) { printUpgrade(w, a, result, options.Check, shown) }}
			if err == nil && !options.Check && !f.noSubmit {
				out.shortfall = checkNamesStored(a)
			}
			return out, err
		}),
	}
	reach.Add(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&options.Check, "dry-run", false, "only say whether the mesh is ready")
	flags.StringArrayVar(&options.RemoveAuditors, "remove-auditor", nil, "take the auditor with this `name` off the roster; may be repeated")
	flags.StringArrayVar(&options.RemoveRelays, "remove-relay", nil, "stop suggesting the relay at `host:port`; may be repeated")
	flags.BoolVar(&options.AcceptLittleRoom, "accept-little-room", false, "go ahead although upgraded daemons lack room for repair")
	flags.BoolVar(&options.AcceptLostNames, "accept-lost-names", false, "go ahead without the names that cannot be read, or were never sent")
	flags.BoolVar(&options.Anew, "anew", false, "ask nobody, since the mesh cannot go on and 'archive found --anew' follows")
	return cmd
}

// checkNamesStored fails, with exit code 3, if the converted names wait for providers.
func checkNamesStored(a *archive.Archive) error {
	if unstored, err := names.Unstored(a); !unstored || err != nil {
		return err
	}
	return exit.NegativeError(errors.New("only this folder has the converted names; run 'archive place' in it once the new rules are in force"))
}

func printUpgrade(w io.Writer, a *archive.Archive, result upgrade.Result, dryRun, newKey bool) {
	switch {
	case result.From >= result.To:
		fmt.Fprintf(w, "The archive is on rules %d already.\n", result.From)
	case dryRun:
		fmt.Fprintf(w, "The mesh is ready to go from rules %d to rules %d.\n", result.From, result.To)
	default:
		fmt.Fprintf(w, "The archive has gone from rules %d to rules %d.\n", result.From, result.To)
		if newKey {
			uploadsFrom(a).text(w)
		}
	}
}
