package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// addressPatience is how long the daemon looks for an address before it says why it has none. join then ends.
const addressPatience = 30 * time.Second

// recallMember gives the daemon the key, the genesis and the flags that join has left in its store, if it has.
func (f *providerServeFlags) recallMember(cmd *cobra.Command) error {
	if f.store.dir == "" || f.archiveKey != "" {
		return nil
	}
	note := f.joinedNote() // before the saved flags, which are gone with the disk
	folder, err := member.Open(f.store.dir)
	if errors.Is(err, member.ErrNotJoined) {
		// With no key the daemon would take an empty mount point for a new store, and call every copy lost.
		if _, absent := os.Stat(note); absent == nil && f.key == "" {
			return fmt.Errorf("%s had a provider's key and has none now; mount its disk, or delete %s to serve it without one", f.store.dir, note)
		}
		return nil
	} else if err != nil {
		return err
	}
	if f.key = cmp.Or(f.key, folder.Path(member.KeyFile)); !cmd.Flag("genesis").Changed || f.joining {
		f.mesh.genesis = folder.Path(member.GenesisFile)
	}
	if folder.Secret, err = keys.Load(f.key); err != nil {
		return err
	}
	if folder.Genesis, err = mesh.LoadGenesis(f.mesh.genesis); err != nil {
		return err
	}
	if f.member = folder; note != "" {
		if err := durable.Ensure(note, nil); err != nil {
			cmd.PrintErrf("warning: cannot note that this store has a key; give --state a folder on another disk: %v\n", err)
		}
	}
	return applyMemberSettings(cmd, folder)
}

// joinedNote returns the path of a file outside the store that says that the store has a key, or "" if there is no such place.
func (f *providerServeFlags) joinedNote() string {
	home, _ := durable.StateHome()
	base := cmp.Or(f.mesh.options.StateDir, home)
	if f.joining { // its --state is saved in the store, where a later serve may not find it
		base = home
	}
	store, err := filepath.Abs(f.store.dir)
	if base == "" || err != nil {
		return ""
	}
	return filepath.Join(base, "joined-"+mesh.Sum("joined store", []byte(store)).Short())
}

func applyMemberSettings(cmd *cobra.Command, folder *member.Folder) error {
	if _, err := os.Stat(folder.Path(member.SettingsFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return applySettingsFrom(cmd, folder.Path(member.SettingsFile))
}

// serveAsMember serves, while it keeps the daemon's address listed and repeats its requests.
func (f *providerServeFlags) serveAsMember(cmd *cobra.Command, server *provider.Server, public, admin net.Listener) error {
	state, err := f.member.State()
	if err != nil {
		f.config.Log.Warn("cannot read the record of requests to the archive", "error", err)
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancelCause(cmd.Context())
	defer stop(nil)

	news := &memberNews{providerServeFlags: f, cmd: cmd, stop: stop}
	agent := &member.Agent{
		Sender: member.Sender{Folder: f.member, HTTP: receptionHTTP(), ArchiveKey: f.newestArchiveKey},
		Log:    f.config.Log, Watch: func(s member.State) { news.watch(ctx, s) },
	}
	background.Go(func() { agent.Run(ctx) })
	if !state.HasFixedURL() {
		next := directAddress(&agent.Sender, public.Addr().(*net.TCPAddr).AddrPort().Port())
		background.Go(func() { f.followAddress(ctx, stop, agent, next) })
	}
	if err := server.Serve(ctx, public, admin); err != nil || cmd.Context().Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

func (f *providerServeFlags) newestArchiveKey(ctx context.Context) keys.SignKey {
	if v := f.verdicts.newest.Load(); v != nil {
		return archiveKeyBy(ctx, v.Verdict)
	}
	return f.member.Genesis.Charter.Archive
}

// A nextAddress waits until the daemon can be reached at another URL than last. If ctx ends first, the error says why it has none.
type nextAddress func(ctx context.Context, last string) (string, error)

// followAddress tells the agent of each new address. It ends a join that finds none.
func (f *providerServeFlags) followAddress(ctx context.Context, stop context.CancelCauseFunc, agent *member.Agent, next nextAddress) {
	first, cancel := context.WithTimeout(ctx, addressPatience)
	url, err := next(first, "")
	cancel()
	if err != nil && f.joining {
		stop(fmt.Errorf("this machine cannot be reached from the Internet: %w; forward the TCP port of --listen to it, or ask the archive for relays, and run this command again", err))
	} else if err != nil && ctx.Err() == nil {
		f.config.Log.Warn("cannot confirm that this daemon can be reached", "error", err)
		url, err = next(ctx, "")
	}
	for ; err == nil; url, err = next(ctx, url) {
		agent.FoundAt(url)
	}
}

// directAddress finds the daemon at a port of the address that the reception sees it call from.
func directAddress(sender *member.Sender, port uint16) nextAddress {
	return func(ctx context.Context, last string) (_ string, err error) {
		for ok := true; ok; ok = wait.For(ctx, max(sender.Genesis.Schedule.SlotLength(), 2*time.Second)) {
			info, failure := sender.Info(ctx)
			if url := "http://" + netip.AddrPortFrom(info.Seen, port).String(); failure == nil && url != last {
				if failure = sender.Test(ctx, url); failure == nil {
					return url, nil
				}
			}
			if ctx.Err() == nil {
				err = failure
			}
		}
		return "", cmp.Or(err, ctx.Err())
	}
}

// memberNews tells the user when the provider has joined, and when it has left.
type memberNews struct {
	*providerServeFlags
	cmd  *cobra.Command
	stop context.CancelCauseFunc

	told     member.Request // what was last said of the join
	checked  *ownVerdict    // the last that was searched for the retirement
	retired  bool
	compared sync.Once
}

func (n *memberNews) watch(ctx context.Context, state member.State) {
	n.watchJoin(state)
	v := n.verdicts.newest.Load()
	if v == nil {
		return
	}
	if v.row != nil && v.CatalogVersion() >= state.URLIn {
		// A folder from a backup may be wrong about the listed address. Two daemons with one key must not keep taking turns, so this is done once.
		n.compared.Do(func() { _, _ = n.member.Update(func(s *member.State) { s.URL = v.row.URL }) })
	}
	if state.Leaving() && !n.retired && v != n.checked && v.row == nil {
		row, err := listedRow(ctx, v.Verdict, n.member, state)
		if n.checked, n.retired = v, err == nil && isRetired(row); n.retired {
			n.config.Log.Info(maySwitchOff)
			tell(n.cmd, maySwitchOff)
		}
	}
}

func (n *memberNews) watchJoin(state member.State) {
	if join := state.Last(member.Join); n.joining && join != nil && (join.Outcome != n.told.Outcome || join.Reason != n.told.Reason) {
		switch n.told = *join; {
		case join.Outcome == request.Refused || join.Rejected:
			n.stop(negative(fmt.Errorf("not joined: %s", printable(join.Reason))))
		case join.Outcome == request.Done:
			tell(n.cmd, "Joined as %s, at %s. Leave this running; copies will come by themselves.", state.Name, state.URL)
			tell(n.cmd, "To start again later: auditmesh provider serve --dir %s", n.store.dir)
		default:
			tell(n.cmd, "Not joined yet: %s. This daemon keeps asking.", join.Reason)
		}
	}
}
