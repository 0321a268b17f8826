package archivecmd

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/port"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// NewReceptionCommand returns the command 'auditmesh reception'.
func NewReceptionCommand() *cobra.Command {
	var f connect.Flags
	var listen string
	var proxies []string
	cmd := &cobra.Command{
		Use:   "reception",
		Short: "Take the requests with which providers join, move and leave",
		Long: `The archive runs this where the public can reach it. It checks each request, dials
the provider back, and keeps the request until the archive's service fetches it.
It has no key, and stores nothing. Give its URL to 'archive policy --reception'.`,
		Example: "  auditmesh reception --genesis genesis.json --listen :7800",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			believed, err := fetch.ParseAllow(proxies)
			if err != nil {
				return exit.UsageError(fmt.Errorf("--proxy: %w", err))
			}
			c, err := f.Open(cmd)
			if err != nil {
				return err
			}
			listener, err := port.Listen(listen)
			if err != nil {
				return err
			}
			log, flush := streams.StartLog(cmd.ErrOrStderr(), slog.NewJSONHandler, nil)
			defer flush()
			log.Info("taking requests", "address", listener.Addr().String(), "mesh", c.Genesis().Name)
			return reception.NewServer(reception.Config{
				Genesis: c.Genesis(), Charter: followCharter(cmd.Context(), c), Proxies: believed,
				Guarded: fetch.New(fetch.Config{Allow: c.Allowed(), OnlyIPv4: true}).HTTPClient(),
			}).Serve(cmd.Context(), listener)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", ":7800", "`address` for providers and the archive's service")
	option.WordListVar(cmd.Flags(), &proxies, "proxy", "`network` of a reverse proxy whose X-Forwarded-For is believed")
	return f.Add(cmd)
}

// followCharter follows the verdicts until ctx ends. The function that it returns gives the newest charter.
func followCharter(ctx context.Context, c *client.Client) func() *mesh.Charter {
	var newest atomic.Pointer[mesh.Charter]
	newest.Store(c.Genesis().Charter)
	go func() {
		for ok := true; ok; ok = wait.For(ctx, c.Genesis().Schedule.SlotLength()) {
			if v, err := c.Poll(ctx); err == nil {
				newest.Store(connect.NewestCharter(ctx, v))
			}
		}
	}()
	return func() *mesh.Charter { return newest.Load() }
}
