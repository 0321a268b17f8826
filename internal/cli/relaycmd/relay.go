// Package relaycmd has the relay command.
package relaycmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/relay"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/port"
)

type relayFlags struct {
	listen, admin string
	mesh          connect.Flags
	config        relay.Config
}

// NewCommand returns the command 'auditmesh relay'.
func NewCommand() *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Forward requests to providers that are behind NAT",
		Long: `Lets the mesh's providers be reached through this machine. Their daemons dial
it, so they need no open port. Anyone with a public IPv4 address can run a relay.
It needs no key, stores no items, and forwards for nobody outside the mesh.`,
		Example: `  auditmesh relay --address relay.example.org:7700 --rate 10MB --monthly-traffic 5TB`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.mesh.Add(cmd)
	cmd.Flag("state").Usage = "`folder` for the latest verdict, the list of providers and the count of this month's traffic (default: under ~/.local/state/auditmesh)"
	flags := cmd.Flags()
	flags.StringVar(&f.config.Address, "address", "", "`host:port` at which others reach the relay")
	flags.StringVar(&f.listen, "listen", "", "`address` to listen on (default: the port of --address)")
	flags.StringVar(&f.admin, "metrics", "", "`address` for /metrics, /healthz and /readyz (default: off)")
	flags.IntVar(&f.config.Providers, "max-providers", relay.DefaultProviders, "most providers to forward for")
	flags.IntVar(&f.config.Connections, "max-connections", relay.DefaultConnections, "most connections of readers open at once")
	flags.Var((*option.ByteCount)(&f.config.Rate), "rate", "most bytes a second for all downloads, uploads and jobs together (default: no limit)")
	flags.Var((*option.ByteCount)(&f.config.Monthly), "monthly-traffic", "stop forwarding after this many bytes in a calendar month (default: no limit)")
	_ = cmd.MarkFlagRequired("address") // the flag exists
	return cmd
}

func (f *relayFlags) run(cmd *cobra.Command) error {
	if err := f.complete(); err != nil {
		return err
	}
	log, flush := streams.StartLog(cmd.ErrOrStderr(), slog.NewJSONHandler, nil)
	defer flush()
	c, err := f.mesh.Open(cmd)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := f.nameFiles(c.Genesis().ID()); err != nil {
		return err
	}
	f.config.Log = log
	server, err := relay.New(f.config)
	if err != nil {
		return err
	}
	public, err := port.Listen(f.listen)
	if err != nil {
		return err
	}
	defer public.Close()
	var admin net.Listener
	if f.admin != "" {
		if admin, err = port.Listen(f.admin); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	guard := fetch.New(fetch.Config{Allow: c.Allowed()})
	go server.Follow(ctx, c.Genesis(), remote.Options{
		Servers: f.mesh.Options.Servers, Only: f.mesh.Options.OnlyServers,
		HTTP: guard.ChosenClient(http.DefaultTransport), RosterHTTP: guard.HTTPClient(),
	}, recorder(c))
	log.Info("relaying", "address", f.config.Address, "listen", public.Addr().String())
	defer log.Info("stopped")
	return server.Serve(ctx, public, admin)
}

// recorder keeps the latest verdict in the client's state folder.
func recorder(c *client.Client) relay.Recorder {
	return func(ctx context.Context) (*mesh.Charters, error) {
		v, err := c.Latest(ctx)
		if errors.Is(err, client.ErrNoVerdict) {
			return nil, nil // the relay reports that itself, if one is due
		} else if errors.Is(err, client.ErrState) {
			return nil, fmt.Errorf("%w: %w", relay.ErrUnrecorded, err)
		} else if err != nil {
			return nil, err
		}
		return v.Charters(ctx)
	}
}

// complete checks the flags, and fills in those whose default depends on another.
func (f *relayFlags) complete() error {
	if err := relayed.CheckHost(f.config.Address); err != nil {
		return exit.UsageError(fmt.Errorf("--address: %w", err))
	}
	if f.config.Providers < 1 || f.config.Connections < 1 {
		return exit.UsageError(errors.New("--max-providers and --max-connections must be positive"))
	}
	if f.listen == "" {
		_, port, _ := net.SplitHostPort(f.config.Address)
		f.listen = ":" + port
	}
	return nil
}

// nameFiles chooses where in the state folder the relay keeps its own files.
func (f *relayFlags) nameFiles(meshID mesh.Hash) (err error) {
	dir := f.mesh.Options.StateDir
	if dir == "" {
		if dir, err = durable.StateHome(); err != nil && f.config.Monthly > 0 {
			return fmt.Errorf("--monthly-traffic needs --state for its count: %w", err)
		} else if err != nil {
			return nil // the client reports that it has no folder
		}
	}
	f.config.ProvidersFile = filepath.Join(dir, "relay-providers-"+meshID.Short()+".json")
	if f.config.Monthly == 0 {
		return nil
	}
	f.config.CountFile = filepath.Join(dir, "relay-"+mesh.Sum("relay address", []byte(f.config.Address)).Short()+".json")
	return durable.MkdirAll(dir)
}
