package providercmd

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
)

// reachFlags say how a daemon behind NAT is reached.
type reachFlags struct{ config reach.Config }

func (f *reachFlags) add(cmd *cobra.Command) {
	option.WordListVar(cmd.Flags(), &f.config.Pinned, "relay", "`host:port` of a relay to be reached through; give two or three, run by different parties")
	cmd.Flags().BoolVar(&f.config.MapPort, "map-port", false, "ask the router to forward the port, with NAT-PMP or UPnP (default: on for a provider that joins by invitation)")
}

func (f *reachFlags) wanted() bool {
	return f.config.MapPort || len(f.config.Pinned) > 0 || f.config.Test != nil
}

func (f *reachFlags) check(hasKey bool) error {
	if f.wanted() && !hasKey {
		return errors.New("--relay and --map-port need --key")
	}
	if err := (relayed.Address{Relays: f.config.Pinned}).Check(); err != nil && len(f.config.Pinned) > 0 {
		return fmt.Errorf("--relay: %w", err)
	}
	return nil
}

// start returns a listener that takes the connections of own, and those that come through relays.
func (f *reachFlags) start(own net.Listener, daemon *provider.Config) *reach.Listener {
	config := f.config
	config.Listener, config.Secret, config.Allow, config.Log = own, daemon.Secret, daemon.Fetch.Allow, daemon.Log
	return reach.Start(config)
}
