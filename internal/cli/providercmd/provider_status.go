package providercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/member"
)

const maySwitchOff = "This provider is retired, and no copy depends on it. You may switch it off, and delete its store."

// memberStatus is what a provider has asked for, and what the latest verdict says of it.
type memberStatus struct {
	member.State
	Epoch client.Epoch `json:"epoch"`
	// Row is nil until a verdict lists the provider.
	Row          *client.Provider `json:"row"`
	Copies       uint64           `json:"copies"`
	MaySwitchOff bool             `json:"may_switch_off"`
	// Farewell is what a provider is told once it has left. It may have to keep its store, and MaySwitchOff is then false.
	Farewell string `json:"farewell,omitempty"`
}

func newProviderStatusCommand() *cobra.Command {
	var f memberFlags
	return f.command(&cobra.Command{
		Use:     "status",
		Short:   "Show this provider's standing, and the answers to its requests",
		Example: "  auditmesh provider status --dir /srv/items",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string) error {
		status, err := f.status(cmd.Context())
		if status == nil {
			return err
		}
		return errors.Join(display.Show(cmd, status, status.print), err)
	})
}

// status returns what the folder has even if no verdict can be read, together with that error.
func (f *memberFlags) status(ctx context.Context) (*memberStatus, error) {
	state, err := f.sender.State()
	if err != nil {
		return nil, err
	}
	s := &memberStatus{State: state}
	if s.Name == "" {
		return s, nil
	}
	v, err := f.client.Latest(ctx)
	if err != nil {
		return s, err
	}
	if s.Row, err = listedRow(ctx, v, f.sender.Folder, state); err != nil {
		return s, err
	}
	if s.Epoch = v.Epoch; s.Row == nil {
		return s, nil
	}
	left, unknown := hasLeftForGood(ctx, f.client, v, s.Row, state, f.dir)
	if left {
		s.Farewell, s.MaySwitchOff = farewell(ctx, f.client.Genesis(), v, s.Row, f.dir)
		f.joined.releaseIf(s.MaySwitchOff)
	}
	account, err := v.Account(ctx, s.Row.ID)
	if account != nil {
		s.Copies = account.Copies
	}
	return s, errors.Join(unknown, err)
}

// listedRow returns a member's row in a verdict, or nil if the verdict is from before it joined.
func listedRow(ctx context.Context, v *client.Verdict, folder *member.Folder, state member.State) (*client.Provider, error) {
	if v.CatalogVersion() < state.JoinedIn {
		return nil, nil // any row is from an earlier stay
	}
	row, err := v.ProviderNamed(ctx, state.Name)
	if err == nil && row.Key != folder.Secret.Public().Sign {
		return nil, fmt.Errorf("the archive lists another key for %q than the one in %s", state.Name, folder.Path(member.KeyFile))
	}
	return row, err
}

// hasLeftForGood reports whether a provider holds nothing, and gets nothing unless a person asks for that. Only then is it told farewell.
// An error comes with false, and means that v says so but the auditors cannot confirm it. dir is the provider's store.
func hasLeftForGood(ctx context.Context, c *client.Client, v *client.Verdict, row *client.Provider, state member.State, dir string) (bool, error) {
	if state.MayReturnAfter(v.CatalogVersion()) || !hasLeft(ctx, c, v, row) {
		return false, nil
	}
	// One that has vanished is listed again when its daemon starts. One that is still leaving may have another provider's copies in its store.
	record, err := settings.FindMember(settingsIn(ctx, v), row.ID)
	if done := err == nil && !record.Vanished && !record.Leaving; !done {
		return false, nil
	}
	// A stolen key may have retired it, and the archive then has a week to take that back.
	if final, err := v.RetiredForGood(ctx, row.ID); !final {
		return false, err
	}
	// The folder need not know of a return, and copies can come before any verdict shows it.
	users, _ := folderstore.UsersOf(dir) // farewell reports a folder that cannot be read
	returned, err := v.ListedSince(ctx, append(users.Keys(), row.Key)...)
	if err != nil {
		return false, fmt.Errorf("this provider is retired, but keep its store, since the auditors do not say whether it has been listed again: %w", err)
	}
	return !returned, nil
}

// hasLeft reports whether a provider is retired, and is not challenged in v's epoch or any later one. row is from v, or nil.
//
// A retirement takes force two epochs after the verdict that adopts it, so the verdict before v must show it too.
// If that one cannot be read, the answer is false.
func hasLeft(ctx context.Context, c *client.Client, v *client.Verdict, row *client.Provider) bool {
	if row == nil || row.Standing != client.Retired || row.Runs > 0 {
		return false
	}
	before, err := c.At(ctx, v.Epoch-1)
	if err != nil {
		return false
	}
	earlier, err := before.Provider(ctx, row.ID)
	return err == nil && earlier.Standing == client.Retired
}

// farewell returns what to tell a provider that has left, and whether it may delete its store.
func farewell(ctx context.Context, genesis *client.Genesis, v *client.Verdict, row *client.Provider, dir string) (advice string, mayDelete bool) {
	if err := checkUnshared(ctx, genesis, v, row, dir); err != nil {
		return fmt.Sprintf("This provider is retired, but keep its store: %v", err), false
	}
	return maySwitchOff, true
}

// checkUnshared returns an error if a leaver's store may hold copies for another mesh, or for a provider that is still listed.
func checkUnshared(ctx context.Context, genesis *client.Genesis, v *client.Verdict, row *client.Provider, dir string) error {
	users, err := folderstore.UsersOf(dir)
	if err != nil {
		return err
	}
	done := folderstore.WithEarlierKeys(dir, meshUsers(genesis))
	for _, key := range users.Keys() {
		if other, err := v.ProviderWithKey(ctx, key); key == row.Key || errors.Is(err, client.ErrNotFound) {
			done = append(done, folderstore.KeyUser(key))
		} else if err != nil {
			return err
		} else {
			return fmt.Errorf("it has also been served for %q, which is still listed", other.Name)
		}
	}
	return users.Only(done...)
}

func (s *memberStatus) print(w io.Writer) {
	fmt.Fprintf(w, "name\t%s\n", cmp.Or(s.Name, "none, since it has not joined"))
	if s.Row != nil {
		fmt.Fprintf(w, "standing\t%s, in epoch %d\naddress\t%s\npayee\t%s\ncopies\t%d\n", s.Row.Standing, s.Epoch, s.Row.URL, cmp.Or(s.Row.Payee, s.Name), s.Copies)
	} else if s.Epoch > 0 {
		fmt.Fprintf(w, "standing\tnot in the verdict of epoch %d; the next one should have it\n", s.Epoch)
	}
	fmt.Fprintln(w, "\nRequests:")
	printRequests(w, s.Requests)
	if s.Farewell != "" {
		fmt.Fprintf(w, "\n%s\n", display.Printable(s.Farewell))
	} else if join := s.Last(member.Join); s.Leaving() && (join == nil || join.Outcome.Final()) {
		fmt.Fprintln(w, "\nThis provider is leaving. Keep it running while its copies move to others, and keep its store for a week after it is retired.")
	} else if s.Leaving() || s.Row != nil && s.Row.Standing == client.Retired {
		fmt.Fprintln(w, "\nThis provider may be given copies again, so keep its store. To leave for good, run 'auditmesh provider leave'.")
	}
}
