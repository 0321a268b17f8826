package archivecmd

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func (f *archiveFlags) keysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "List the archive's working keys, or add, limit and revoke them",
		Long: `The root key is the recovery phrase, and stays offline. Working keys do the daily
work, each within the rights of its duty and a daily limit. The root can undo
whatever one does, for a week. Each command here but the list needs the root.`,
		Example: "  auditmesh archive keys\n  auditmesh archive keys add --duty depositor lab.json",
		Args:    cobra.NoArgs,
		RunE:    f.listKeys,
	}
	cmd.AddCommand(f.addKeyCommand(), f.limitKeyCommand(), f.revokeKeyCommand(), f.checkPhraseCommand(), f.newPhraseCommand())
	return cmd
}

func (f *archiveFlags) listKeys(cmd *cobra.Command, _ []string) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	authority, divided := a.Version.Charter().Authority()
	if !divided {
		return fmt.Errorf("this archive has one key, which may do everything; %w", archive.ErrNeedsUpgrade)
	}
	type line struct {
		mesh.WorkingKey
		Duty archive.Duty `json:"duty"`
	}
	view := struct {
		Root     keys.SignKey `json:"root"`
		RootKept bool         `json:"root_kept_here"`
		Working  []line       `json:"working"`
	}{Root: authority.Root, RootKept: a.KeepsRoot()}
	for _, key := range authority.Working {
		view.Working = append(view.Working, line{key, archive.DutyOf(key)})
	}
	return display.Show(cmd, view, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tDUTY\tBYTES A DAY\tPROVIDERS A DAY\tKEY")
		for _, l := range view.Working {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%x\n", l.Name, l.Duty, humanize.IBytes(l.DailyBytes), l.DailyProviders, l.Key)
		}
		fmt.Fprintf(w, "\nThe root key is %x.\n", view.Root)
		if view.RootKept {
			fmt.Fprintln(w, "This machine keeps it, since the mesh is a test or has yet to start.")
		}
	})
}

func (f *archiveFlags) addKeyCommand() *cobra.Command {
	var duty string
	cmd := &cobra.Command{
		Use:   "add --duty DUTY RECORD",
		Short: "Add a working key",
		Long: `The key is made on the machine that will use it, with 'auditmesh keys archive'.

  service    makes and releases copies, repacks stripes, and answers providers
  depositor  imports, places and publishes; cannot take an item or a copy away
  inspector  gives daemons orders, and records results; cannot read the names
  operator   does all that the archive's main key does`,
		Example: "  auditmesh keys archive --name lab --out lab     # on the depositor's machine\n  auditmesh archive keys add --duty depositor lab.json",
		Args:    cobra.ExactArgs(1),
		RunE: f.changing(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			records, err := loadInputRecords(a, args)
			if err != nil {
				return outcome{}, err
			}
			added, err := workingKeys(records, archive.Duty(duty))
			if err != nil {
				return outcome{}, err
			}
			err = a.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(added...) })
			out := uploadsFrom(a)
			when := out.text
			out.text = func(w io.Writer) {
				for _, r := range records {
					fmt.Fprintf(w, "%s %s has the fingerprint %s; confirm it by another channel.\n", duty, r.Name, r.Fingerprint())
				}
				when(w)
			}
			return out, err
		}),
	}
	cmd.Flags().StringVar(&duty, "duty", "", "what the key is for: service, depositor, inspector or operator")
	option.Offer(cmd, "duty", "service", "depositor", "inspector", "operator")
	_ = cmd.MarkFlagRequired("duty")
	return cmd
}

func workingKeys(records []archive.Record, duty archive.Duty) (added []mesh.WorkingKey, err error) {
	for _, r := range records {
		if r.Role != archive.RoleArchive {
			return nil, fmt.Errorf("%q is the record of a %s; make a working key with 'auditmesh keys archive'", r.Name, r.Role)
		}
		if err := r.Check(); err != nil {
			return nil, fmt.Errorf("record of %q: %w", r.Name, err)
		}
		key, err := archive.NewWorkingKey(r.Name, r.Keys.Sign, duty)
		if err != nil {
			return nil, exit.UsageError(err)
		}
		added = append(added, key)
	}
	return added, nil
}

// uploadsFrom says when providers will know a key that is added now.
func uploadsFrom(a *archive.Archive) outcome {
	if a.Genesis == nil {
		return outcome{text: func(io.Writer) {}}
	}
	epoch := a.Earliest()
	from := a.Genesis.Schedule.Cutoff(epoch).UTC()
	return outcome{details: map[string]time.Time{"uploads_from": from}, text: func(w io.Writer) {
		fmt.Fprintf(w, "Providers take uploads under the new key by the verdict of epoch %d, at about %s. Until then it can make no copies.\n",
			epoch, from.Format(time.RFC3339))
	}}
}

func (f *archiveFlags) limitKeyCommand() *cobra.Command {
	var size, providers uint64
	cmd := &cobra.Command{
		Use:   "limit NAME",
		Short: "Set how much a working key may sign in a day",
		Long: `Auditors refuse a change that would take its key past a limit. The bytes are those
of the changes, about 60 for each item that one edits, and not those of the data.

If auditors have refused a change already, they take none that follows it, and so
not this one. Set it aside first, with 'archive recover --back-to'.`,
		Example: "  auditmesh archive keys limit archive --bytes 20GB --providers 50000",
		Args:    cobra.ExactArgs(1),
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			return outcome{}, a.ChangeKeys(func(e *archive.KeyEdit) error {
				key, err := e.Named(args[0])
				if err == nil && cmd.Flags().Changed("bytes") {
					key.DailyBytes = size
				}
				if err == nil && cmd.Flags().Changed("providers") {
					key.DailyProviders = providers
				}
				return err
			})
		}),
	}
	cmd.Flags().Var((*option.ByteCount)(&size), "bytes", "bytes of changes, such as 4GiB")
	cmd.Flags().Uint64Var(&providers, "providers", 0, "`number` of providers added or edited")
	cmd.MarkFlagsOneRequired("bytes", "providers")
	for _, name := range []string{"bytes", "providers"} {
		cobra.CheckErr(cmd.Flags().SetAnnotation(name, option.NoSetting, nil))
	}
	return cmd
}

func (f *archiveFlags) checkPhraseCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "check-phrase",
		Short:   "Check that the recovery phrase was written down right",
		Long:    "It asks for the phrase, and exits with 0 if that is the archive's root key. It signs nothing.",
		Example: "  auditmesh archive keys check-phrase",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			if err := checkCurrent(cmd, a, true); err != nil { // another folder may have made another root
				return err
			}
			phrase, err := a.Phrase()
			if err != nil {
				return err
			}
			root := a.Version.Charter().Root()
			if phrase.Root().Public().Sign != root {
				return exit.NegativeError(archive.ErrOtherPhrase)
			}
			return display.Show(cmd, map[string]keys.SignKey{"root": root}, func(w io.Writer) { fmt.Fprintln(w, "That is the archive's recovery phrase.") })
		},
	}
}

func (f *archiveFlags) newPhraseCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "new-phrase",
		Short:   "Replace the recovery phrase, and with it the root key",
		Long:    "It needs the present phrase. Keep that one until a verdict has adopted the change.",
		Example: "  auditmesh archive keys new-phrase",
		Args:    cobra.NoArgs,
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, _ []string) (outcome, error) {
			if _, err := a.Root(); err != nil {
				return outcome{}, err
			}
			if err := f.checkRevocationsDone(cmd, a); err != nil {
				return outcome{}, err
			}
			phrase := keys.NewPhrase()
			if err := printPhrase(cmd.ErrOrStderr(), phrase); err != nil { // first, so that no crash leaves a root that nobody has
				return outcome{}, err
			}
			return outcome{}, voidingPhrase(a, a.ReplaceRoot(phrase))
		}),
	}
}

// checkRevocationsDone fails if the charter still lists a key that has been revoked. A new root would end that revocation.
func (f *archiveFlags) checkRevocationsDone(cmd *cobra.Command, a *archive.Archive) error {
	if f.noSubmit {
		return nil
	}
	charter := a.Version.Charter()
	for _, key := range deliver.Revoked(cmd.Context(), a, charter.KeysThat(0)...) {
		if working, listed := charter.WorkingKey(key); listed {
			return fmt.Errorf("key %q is revoked and still listed, so a new phrase would let it sign again; first finish 'auditmesh archive keys revoke %s', or the undo", working.Name, working.Name)
		}
	}
	return nil
}

func (f *archiveFlags) rotateKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rotate-key NEW-KEY-FILE",
		Short: "Replace the archive's main working key, if it is old or lost",
		Long: `It needs the root key, and not the old key. From then on name the new key with
--archive-secret, or put it in place of archive.key. For a stolen key use
'archive undo' or 'archive keys revoke', which a thief cannot outrun.`,
		Example: `  auditmesh keys archive --name films --out next
  auditmesh archive rotate-key next.key && mv next.key archive/archive.key`,
		Args: cobra.ExactArgs(1),
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			next, err := keys.Load(args[0])
			if err == nil && !f.noSubmit && len(deliver.Revoked(cmd.Context(), a, next.Public().Sign)) > 0 {
				err = fmt.Errorf("the key in %s has been revoked; make a new one", args[0])
			}
			if err == nil {
				err = a.RotateKey(next)
			}
			if err != nil {
				return outcome{}, err
			}
			return uploadsFrom(a), nil
		}),
	}
}
