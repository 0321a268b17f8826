package providercmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// receptionPatience is how long join waits for a reception that is busy, or that the service has not connected to.
const receptionPatience = 30 * time.Second

// newProviderJoinCommand is serve, with the steps before it.
func newProviderJoinCommand() *cobra.Command {
	f := new(providerServeFlags)
	cmd := f.command()
	cmd.Use, cmd.Args = "join INVITATION", cobra.ExactArgs(1)
	cmd.Short = "Join a mesh with an invitation, and start serving"
	cmd.Long = `Makes a key, fetches the mesh's genesis, tests that this machine can be reached,
asks the archive to list it, and serves until it is stopped.

The key, the genesis and these flags are kept in the folder 'member' inside --dir.
So from then on, 'auditmesh provider serve --dir DIR' is enough.`
	cmd.Example = "  auditmesh provider join am1_... --dir /srv/items --capacity 2TB --payee ann@example.org"
	flags := cmd.Flags()
	name := flags.String("name", "", "public `name`, which cannot be changed (default: one made from the key)")
	payee := flags.String("payee", "", "public `account` that rewards go to (default: the name)")
	url := flags.String("url", "", "fixed public `URL` of this daemon (default: find one, and keep it up to date)")
	cmd.Flag("capacity").Usage = "space offered, such as 2TB"
	cmd.Flag("key").Usage = "secret key `file` of a provider that the archive already lists (default: make one)"
	for _, flag := range []string{"bucket", "region", "genesis", "archive-key"} {
		cmd.Flag(flag).Hidden = true
	}
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("capacity")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		change := request.Change{
			Join: &request.Join{Name: *name}, URL: option.IfGiven(cmd, "url", url), Payee: option.IfGiven(cmd, "payee", payee),
			Capacity: new(f.config.Capacity), RunsJobs: option.IfGiven(cmd, "jobs", new(f.config.Jobs > 0)),
		}
		inv, err := invitation.Parse(args[0])
		if err = errors.Join(err, f.checkJoin(change)); err != nil {
			return exit.UsageError(err)
		}
		if err := f.prepareJoin(cmd, inv, change); err != nil {
			return err
		}
		if f.joining = true; !display.WantsJSON(cmd) {
			f.logLevel.Set(slog.LevelError) // until it has joined, so that the log does not bury the steps
		}
		f.config.Capacity = 0 // the archive names it with each copy, so a later change needs no restart
		return f.serve(cmd)
	}
	return cmd
}

func (f *providerServeFlags) checkJoin(change request.Change) error {
	switch {
	case *change.Capacity == 0:
		return errors.New("--capacity must be over 0")
	case f.archiveKey != "":
		return errors.New("the invitation names the mesh, so leave out --archive-key")
	case change.URL != nil:
		return mesh.CheckURL(*change.URL)
	}
	return nil
}

// prepareJoin makes the member's folder, and leaves the request in it for the daemon to send.
func (f *providerServeFlags) prepareJoin(cmd *cobra.Command, inv *invitation.Invitation, change request.Change) (err error) {
	if _, err := member.Open(f.store.dir); errors.Is(err, member.ErrNotJoined) {
		if err := f.checkNeverJoined(true); err != nil {
			return err
		}
	}
	var secret *keys.Secret
	if f.key != "" {
		if secret, err = keys.Load(f.key); err != nil {
			return err
		}
	}
	desk := reception.Client{URL: inv.Reception, HTTP: receptionHTTP()}
	genesis, err := desk.Genesis(cmd.Context(), inv.Mesh)
	if err != nil {
		return err
	}
	folder, err := member.Create(f.store.dir, genesis, secret)
	if err != nil {
		return err
	}
	change.Join.Pass = inv.Pass(folder.Secret.Public().Sign)
	if err := checkInvitation(cmd.Context(), desk, folder, change.Join.Pass); err != nil {
		return err
	}
	if err := saveSettings(cmd, folder.Path(member.SettingsFile)); err != nil {
		return err
	}
	_, err = folder.Update(func(s *member.State) {
		s.Reception = inv.Reception
		s.Ask(member.Request{Topic: member.Join, Change: change, Fixed: change.URL != nil})
	})
	if err == nil {
		tell(cmd, "Joining the mesh %q. Back up your key, %s, and keep it private.", genesis.Name, folder.Path(member.KeyFile))
		tell(cmd, "Finding a way for others to reach this machine...")
	}
	return err
}

// checkInvitation finds out at once if an invitation is revoked or used up.
func checkInvitation(ctx context.Context, desk reception.Client, folder *member.Folder, pass []byte) error {
	test, err := request.Sign(folder.Secret, folder.Genesis.ID(), request.Test{Pass: pass})
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		err := desk.Test(ctx, test)
		if rejection, rejected := errors.AsType[*reception.Rejection](err); !rejected {
			return err
		} else if !rejection.Temporary() {
			return exit.NegativeError(err)
		} else if time.Since(began) > receptionPatience || !wait.For(ctx, time.Second) {
			return err
		}
	}
}

// receptionHTTP returns a client for the reception that the user's invitation names. It
// uses only IPv4, so that the reception sees the address at which auditors would call.
func receptionHTTP() *http.Client {
	return fetch.New(fetch.Config{Allow: fetch.Anywhere, OnlyIPv4: true}).HTTPClient()
}

// saveSettings adds the daemon's flags that were given to a settings file. It leaves out paths, since the store may move.
func saveSettings(cmd *cobra.Command, path string) error {
	earlier, err := option.ReadSettings(cmd.Root(), path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", path, err)
	}
	saved := map[string]any{}
	for name, values := range earlier {
		if saved[name] = []string(values); len(values) == 1 {
			saved[name] = values[0]
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		switch list, isList := flag.Value.(pflag.SliceValue); {
		case slices.Contains([]string{"dir", "key", "genesis", "capacity", "name", "payee", "url", "state", "config", "json"}, flag.Name):
		case isList:
			saved[flag.Name] = list.GetSlice()
		default:
			saved[flag.Name] = flag.Value.String()
		}
	})
	var text []byte
	if len(saved) > 0 {
		if text, err = yaml.Marshal(saved); err != nil {
			return err
		}
	}
	return durable.WriteFile(path, []byte("# Flags of `auditmesh provider serve`, one a line, such as \"download-rate: 2MB\".\n"), text)
}

// tell prints a line for the person at the terminal, beside the daemon's log.
func tell(cmd *cobra.Command, format string, args ...any) {
	if !display.WantsJSON(cmd) {
		fmt.Fprintln(cmd.OutOrStdout(), display.Printable(fmt.Sprintf(format, args...)))
	}
}
