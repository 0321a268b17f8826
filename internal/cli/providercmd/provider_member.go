package providercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
)

// addressPatience is how long join looks for an address, before it ends and says why it has none.
const addressPatience = 30 * time.Second

// recallMember gives the daemon the key, the genesis and the flags that join has left in its store, if it has.
func (f *providerServeFlags) recallMember(cmd *cobra.Command) error {
	if f.store.dir == "" || f.archiveKey != "" {
		return nil
	}
	folder, err := member.Open(f.store.dir)
	if errors.Is(err, member.ErrNotJoined) {
		return f.checkNeverJoined(false)
	} else if err != nil {
		return err
	}
	if f.key = cmp.Or(f.key, folder.Path(member.KeyFile)); !cmd.Flag("genesis").Changed || f.joining {
		f.mesh.Genesis = folder.Path(member.GenesisFile)
	}
	if folder.Secret, err = keys.Load(f.key); err != nil {
		return err
	}
	if folder.Genesis, err = mesh.LoadGenesis(f.mesh.Genesis); err != nil {
		return err
	}
	f.member, f.joined = folder, joinedNoteOf(f.store.dir, f.mesh.Options.StateDir)
	if err := f.joined.write(); err != nil {
		cmd.PrintErrf("warning: cannot note that this store has a key; give --state a folder on another disk: %v\n", err)
	}
	return applyMemberSettings(cmd, folder)
}

func applyMemberSettings(cmd *cobra.Command, folder *member.Folder) error {
	if _, err := os.Stat(folder.Path(member.SettingsFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return option.ApplySettingsFrom(cmd, folder.Path(member.SettingsFile))
}

// prepareMember makes the agent. Unless the user has fixed the address, it also has the daemon search for ways to be reached.
func (f *providerServeFlags) prepareMember(cmd *cobra.Command) {
	f.agent = &member.Agent{Sender: member.Sender{Folder: f.member, HTTP: receptionHTTP(), Charter: f.newestCharter}, Log: f.config.Log}
	f.config.Offered = func() uint64 {
		state, _ := f.member.State() // the agent reports a folder that fails
		return state.Capacity
	}
	state, err := f.member.State()
	if err != nil {
		f.config.Log.Warn("cannot read the record of requests to the archive", "error", err)
	}
	if state.HasFixedURL() {
		return
	}
	search := &f.reach.config
	search.Listed, search.PublicIP, search.Test = state.URL, f.agent.PublicIP, f.agent.Test
	search.NeedsRelay = !f.member.Genesis.Test
	search.Patience = max(f.member.Genesis.Schedule.EpochLength()/12, 10*time.Second)
	search.Granted = func() string {
		now, _ := f.member.State() // the agent reports a folder that fails
		return cmp.Or(now.URL, state.URL)
	}
	search.InService = func() bool {
		v := f.verdicts.newest.Load()
		return v != nil && v.row != nil
	}
	search.Relays, search.Confirm = f.suggestedRelays, f.confirmAddress
	if !cmd.Flag("map-port").Changed {
		search.MapPort = !archive.IsPrivateURL(state.Reception) // a mesh on this network needs no port on the router
	}
}

// serveAsMember serves, while it keeps the daemon's address listed and repeats its requests.
func (f *providerServeFlags) serveAsMember(cmd *cobra.Command, server *provider.Server, public, admin net.Listener) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancelCause(cmd.Context())
	defer stop(nil)

	news := &memberNews{providerServeFlags: f, cmd: cmd, stop: stop}
	f.agent.Watch = func(s member.State) { news.watch(ctx, s) }
	background.Go(func() { f.agent.Run(ctx) })
	if ways, searching := public.(*reach.Listener); searching {
		background.Go(func() { f.followAddress(ctx, stop, ways) })
	}
	if err := server.Serve(ctx, public, admin); err != nil || cmd.Context().Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

func (f *providerServeFlags) newestCharter(ctx context.Context) *mesh.Charter {
	if v := f.verdicts.newest.Load(); v != nil {
		return connect.NewestCharter(ctx, v.Verdict)
	}
	return f.member.Genesis.Charter
}

// followAddress tells the agent of each new address. It ends a join that finds none.
func (f *providerServeFlags) followAddress(ctx context.Context, stop context.CancelCauseFunc, ways *reach.Listener) {
	if f.joining {
		limited, cancel := context.WithTimeout(ctx, addressPatience)
		defer cancel()
		if _, err := ways.Next(limited, ""); errors.Is(err, reach.ErrNeedsRelay) {
			stop(fmt.Errorf("not joined: %w\nAsk the archive to suggest relays, or give --url with a fixed address or a name that follows yours. Then run this command again", err))
			return
		} else if err != nil {
			_, port, _ := net.SplitHostPort(ways.Addr().String())
			stop(fmt.Errorf("not joined: %w\nForward TCP port %s to this machine, or ask the archive to suggest relays. Then run this command again", err, port))
			return
		}
	}
	for url, err := ways.Next(ctx, ""); err == nil; url, err = ways.Next(ctx, url) {
		f.agent.FoundAt(url)
	}
}

// memberNews tells the user when the provider has joined, and when it has left.
type memberNews struct {
	*providerServeFlags
	cmd  *cobra.Command
	stop context.CancelCauseFunc

	told     member.Request // what was last said of the join
	checked  *ownVerdict    // the last that was searched for the reception and a retirement
	retired  bool
	compared sync.Once
	// reclaimsUntil is the last verdict at which the daemon may replace another's address.
	reclaimsUntil client.Epoch
	// beganOverdue means that its only verdict so far was old, as after a start with no network. It then counts from the next.
	beganOverdue bool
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
	if v == n.checked || state.Name == "" {
		return
	}
	if n.checked == nil || n.beganOverdue && n.reclaimsUntil > 0 {
		n.reclaimsUntil = v.Epoch + reclaimVerdicts
	}
	if v.row != nil {
		_ = n.joined.write() // a provider that had left may be listed again; the daemon warned of a failure when it started
	}
	n.checked, n.beganOverdue = v, n.checked == nil && v.Overdue()
	n.followReception(ctx, v.Verdict)
	n.followGrants(ctx, v, state)
	if v.row != nil && v.CatalogVersion() >= state.URLIn && v.row.URL != state.URL {
		n.watchOtherAddress(ctx, v)
	}
	if n.retired = n.retired && state.Leaving() && v.row == nil && !state.MayReturnAfter(v.CatalogVersion()); v.row == nil && !n.retired {
		n.watchRetirement(ctx, v.Verdict, state)
	}
}

// followGrants has the requests repeated whose grant the archive has undone or lost. If that fails, the next verdict is tried.
func (n *memberNews) followGrants(ctx context.Context, v *ownVerdict, state member.State) {
	authority, _ := connect.NewestCharter(ctx, v.Verdict).Authority()
	schedule := n.member.Genesis.Schedule
	shown := member.Shown{Change: v.CatalogVersion(), From: schedule.Start(schedule.First), Until: schedule.Start(v.Epoch).Add(-schedule.EpochLength())}
	known := state.HasGrantIn(shown, time.Now()) && n.readGrants(ctx, v, state, &shown) == nil
	_, _ = n.member.Update(func(s *member.State) { // the agent reports a folder that fails
		if s.UndoneBy(authority.Undone, time.Now()); known {
			s.RepeatLost(shown, time.Now())
		}
	})
}

// readGrants fills in what a verdict has of the provider's requests, if it lists this key.
func (n *memberNews) readGrants(ctx context.Context, v *ownVerdict, state member.State, shown *member.Shown) error {
	row, err := v.row, error(nil)
	if row == nil {
		row, err = v.ProviderNamed(ctx, state.Name)
	}
	if errors.Is(err, client.ErrNotFound) || err == nil && row.Key != n.member.Secret.Public().Sign {
		return nil
	} else if err != nil {
		return err
	}
	record, err := settings.FindMember(settingsIn(ctx, v.Verdict), row.ID)
	if err != nil {
		return err
	}
	shown.LastRequest = record.LastRequest
	shown.Has, err = v.HasChanges(ctx, state.InDoubt(*shown, time.Now())...)
	return err
}

// reclaimVerdicts is how many verdicts after a daemon's first can still bring a change from before its start.
const reclaimVerdicts = 3

// watchOtherAddress handles a verdict that lists another daemon with this key. The one that was started last is
// the provider. That may be this one, but not once it has seen the other answer, or has run since before the change.
func (n *memberNews) watchOtherAddress(ctx context.Context, v *ownVerdict) {
	if v.Epoch <= n.reclaimsUntil {
		if err := n.agent.Test(ctx, v.row.URL); reception.Unreached(err) {
			_, _ = n.member.Update(func(s *member.State) { s.URL = v.row.URL }) // so the agent asks for its own
			return
		} else if err == nil {
			n.reclaimsUntil = 0
		}
	}
	n.config.Log.Warn("the verdict lists another address for this key; stop this daemon if you have moved, or restart it if it is the only one", "listed", v.row.URL)
}

// followReception takes the reception's URL from a verdict's catalog. If that fails, the next verdict is tried.
func (n *memberNews) followReception(ctx context.Context, v *client.Verdict) {
	url, err := settings.FindReception(settingsIn(ctx, v))
	if err == nil && url != "" {
		_, _ = n.member.Update(func(s *member.State) { s.ReceptionIn(v.CatalogVersion(), url) }) // the agent reports a folder that fails
	}
}

// watchRetirement tells a retired provider that it may switch off, or asks to return if it did not want to leave.
func (n *memberNews) watchRetirement(ctx context.Context, v *client.Verdict, state member.State) {
	switch row, _ := listedRow(ctx, v, n.member, state); {
	case row == nil || row.Standing != client.Retired:
	case !state.Leaving():
		_, _ = n.member.Update(func(s *member.State) { s.RetiredIn(v.CatalogVersion(), time.Now()) })
	default:
		if n.retired, _ = hasLeftForGood(ctx, n.verdicts.client, v, row, state, n.store.dir); n.retired { // or else the next verdict is tried
			advice, mayDelete := farewell(ctx, n.verdicts.client.Genesis(), v, row, n.store.dir)
			n.joined.releaseIf(mayDelete)
			n.config.Log.Info(advice)
			tell(n.cmd, "%s", advice)
		}
	}
}

func (n *memberNews) watchJoin(state member.State) {
	if join := state.Last(member.Join); n.joining && join != nil && (join.Outcome != n.told.Outcome || join.Reason != n.told.Reason) {
		switch n.told = *join; {
		case join.Outcome == request.Refused && state.LeftSinceJoin(): // its copies must be served until they have moved
			tell(n.cmd, "This provider is leaving, so it no longer asks to join.")
			n.logLevel.Set(slog.LevelInfo)
		case join.Outcome == request.Refused || join.Rejected:
			n.stop(exit.NegativeError(fmt.Errorf("not joined: %s", display.Printable(join.Reason))))
		case join.Outcome == request.Done:
			tell(n.cmd, "Joined as %s, at %s. Leave this running; copies will come by themselves.", state.Name, state.URL)
			tell(n.cmd, "To start again later: auditmesh provider serve --dir %s", n.store.dir)
			if n.care.pageURL != "" {
				tell(n.cmd, "To see how it is doing, open %s", n.care.pageURL)
			}
			n.logLevel.Set(slog.LevelInfo)
		default:
			tell(n.cmd, "Not joined yet: %s. This daemon keeps asking.", join.Reason)
		}
	}
}
