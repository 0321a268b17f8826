package providercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
	"github.com/auditmesh/auditmesh/internal/system/port"
	"github.com/auditmesh/auditmesh/internal/upkeep/page"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// noPage is the value of --page that turns it off.
const noPage = "off"

var errUnlisted = errors.New("no verdict that this daemon has seen lists it")

// listenForPage returns nil if the daemon has no page.
func (f *providerServeFlags) listenForPage() (net.Listener, error) {
	chosen := f.care.page
	if chosen == noPage || chosen == "" && f.member == nil {
		return nil, nil
	}
	l, err := port.Listen(cmp.Or(chosen, page.DefaultAddress))
	if err != nil && chosen == "" { // another daemon on this machine may have the usual port
		l, err = port.Listen("127.0.0.1:0")
	}
	if err != nil {
		return nil, fmt.Errorf("--page: %w", err)
	}
	f.care.pageURL = "http://" + l.Addr().String()
	f.config.Log.Info("serving this provider's page", "url", f.care.pageURL)
	return l, nil
}

// servePage serves until ctx ends.
func (f *providerServeFlags) servePage(ctx context.Context, l net.Listener, server *provider.Server, keeper *prune.Keeper) {
	config := page.Config{Daemon: shownDaemon{server, f}, Genesis: f.verdicts.client.Genesis(), Keeper: keeper, Port: f.port}
	config.Joined, config.Flags = f.member != nil, f.adviceFlags()
	web := &http.Server{Handler: page.New(ctx, config), ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	if err := httpd.Serve(ctx, web, l, 0); err != nil {
		f.config.Log.Warn("this provider's page has stopped", "error", err)
	}
}

// adviceFlags returns what the commands on the page need, in whichever folder they are run.
func (f *providerServeFlags) adviceFlags() page.Flags {
	path := func(given string) string {
		whole, _ := filepath.Abs(given) // it fails only if the daemon's own folder is gone
		return display.ShellWord(cmp.Or(whole, given))
	}
	flags := page.Flags{Store: "--dir " + path(f.store.dir), Genesis: "--genesis " + path(f.mesh.Genesis)}
	if bucket := f.store.bucket; bucket.URL != "" {
		if flags.Store = "--bucket " + display.ShellWord(bucket.URL); bucket.Region != "" {
			flags.Store += " --region " + display.ShellWord(bucket.Region)
		}
	}
	var servers []string
	for _, url := range f.mesh.Options.Servers {
		servers = append(servers, "--server", display.ShellWord(url))
	}
	if f.mesh.Options.OnlyServers {
		servers = append(servers, "--only")
	}
	for _, network := range f.mesh.Allow {
		servers = append(servers, "--allow", display.ShellWord(network))
	}
	flags.Servers = strings.Join(servers, " ")
	return flags
}

// shownDaemon is a page.Daemon.
type shownDaemon struct {
	*provider.Server
	*providerServeFlags
}

// listed returns the newest verdict with the provider's row. One that has joined finds its row after it has left, too.
func (d shownDaemon) listed(ctx context.Context) (*ownVerdict, error) {
	v := d.verdicts.newest.Load()
	if v != nil && v.row != nil {
		return v, nil
	} else if v == nil || d.member == nil {
		return nil, errUnlisted
	}
	state, err := d.member.State()
	if state.Name == "" {
		return nil, cmp.Or(err, errUnlisted)
	}
	row, err := listedRow(ctx, v.Verdict, d.member, state)
	if row == nil {
		return nil, cmp.Or(err, errUnlisted)
	}
	return &ownVerdict{v.Verdict, row}, nil
}

func (d shownDaemon) Standing(ctx context.Context) (page.Standing, error) {
	v, err := d.listed(ctx)
	if err != nil {
		return page.Standing{}, err
	}
	reasons := explain.Reasons(v.row, v.RosterSize)
	var state member.State
	if d.member != nil {
		state, err = d.member.State()
	}
	left := false
	if err == nil {
		left, _ = hasLeftForGood(ctx, d.verdicts.client, v.Verdict, v.row, state, d.store.dir) // status gives the reason
	}
	stage := page.InService
	switch {
	case left:
		advice, mayDelete := farewell(ctx, d.verdicts.client.Genesis(), v.Verdict, v.row, d.store.dir)
		d.joined.releaseIf(mayDelete)
		stage, reasons = page.Left, []string{advice}
	case state.Leaving() && hasLeft(ctx, d.verdicts.client, v.Verdict, v.row):
		stage = page.MayStop
	case state.Leaving():
		stage = page.Leaving
	}
	return page.Standing{Epoch: v.Epoch, Late: v.Overdue(), Row: *v.row, Stage: stage, Reasons: reasons}, nil
}

func (d shownDaemon) Lost(ctx context.Context) (lost []client.ItemID, _ error) {
	v, err := d.listed(ctx)
	if err != nil {
		return nil, err
	}
	findings, err := v.Findings(ctx)
	for _, found := range findings {
		if found.Provider == v.row.ID && found.Lost {
			lost = append(lost, found.Item)
		}
	}
	return lost, err
}

func (d shownDaemon) Suspension(ctx context.Context) (client.Reason, error) {
	v, err := d.listed(ctx)
	if err != nil {
		return client.Unlisted, err
	}
	return v.suspension(ctx)
}

// suspension returns what a fresh bulletin says of the provider, which must have a row.
func (v *ownVerdict) suspension(ctx context.Context) (client.Reason, error) {
	b, err := v.Bulletin(ctx, v.row.ID)
	if err == nil && b.Stale {
		err = errors.New("the auditors' newest bulletin is stale, or this machine's clock is wrong")
	} else if err == nil && b.Epoch > v.Epoch && !b.Reason(v.row.ID).Listed() { // a bulletin leaves out those that its verdict has failed
		err = errors.New("the daemon has yet to read the verdict that the newest bulletin builds on")
	}
	return b.Reason(v.row.ID), err
}

func (d shownDaemon) Reach(ctx context.Context) error {
	if d.member == nil {
		return fmt.Errorf("%w: only a provider that has joined by invitation has a reception to call it", page.ErrUntested)
	}
	state, err := d.member.State()
	if state.URL == "" {
		return fmt.Errorf("%w: %w", page.ErrUntested, cmp.Or(err, errors.New("the archive has yet to list one")))
	}
	err = d.agent.Test(ctx, state.URL)
	if err == nil || reception.Unreached(err) {
		return err // the reception has tried the address
	}
	return fmt.Errorf("%w: %w", page.ErrUntested, err)
}

func (d shownDaemon) Earnings(ctx context.Context, id client.ProviderID, from, to client.Epoch) (*client.Earnings, error) {
	return d.verdicts.client.Earnings(ctx, id, from, to)
}
