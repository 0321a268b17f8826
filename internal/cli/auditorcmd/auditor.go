// Package auditorcmd has the commands of an auditor's operator: auditor and status.
package auditorcmd

import (
	"fmt"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

type auditorFlags struct {
	level                             slog.Level
	genesis, key, formerKey, logLevel string
	allow, sources                    []string
	config                            auditor.Config
}

// NewCommand returns the command 'auditmesh auditor'.
func NewCommand() *cobra.Command {
	var f auditorFlags
	cmd := &cobra.Command{
		Use:   "auditor",
		Short: "Run an auditor",
		Long: `Challenges providers, agrees with the other auditors on each epoch's verdict,
and serves verdicts and proofs. It fetches whatever it lacks from the others, so
the data folder may start empty. It logs JSON lines to standard error.`,
		Example: `  auditmesh auditor --genesis genesis.json --key auditor.key --data-dir data
  auditmesh auditor --config /etc/auditmesh/auditor.yaml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.parse(); err != nil {
				return exit.UsageError(err)
			}
			if err := f.load(); err != nil {
				return err
			}
			if err := option.CheckKeep(cmd, f.config.Genesis); err != nil {
				return err
			}
			log, flush := streams.StartLog(cmd.ErrOrStderr(), slog.NewJSONHandler, &slog.HandlerOptions{Level: f.level, ReplaceAttr: readableDurations})
			defer flush()
			f.config.Log = log
			f.config.TrialRates = settings.TrialRates
			return auditor.Run(cmd.Context(), f.config, auditor.Seams{})
		},
	}
	flags, c := cmd.Flags(), &f.config
	flags.StringVar(&f.genesis, "genesis", "", "the mesh's genesis `file`")
	flags.StringVar(&f.key, "key", "", "the auditor's secret key `file`")
	flags.StringVar(&f.formerKey, "former-key", "", "the key `file` that --key replaces, until the roster has changed over")
	flags.StringVar(&c.DataDir, "data-dir", "", "`folder` for all of the auditor's state")
	flags.StringVar(&c.PeerListen, "peer-listen", ":7400", "`address` for other auditors")
	flags.StringVar(&c.HTTPListen, "listen", ":7401", "`address` for clients")
	flags.StringVar(&c.AdminListen, "metrics", "", "`address` for /metrics (default: off)")
	option.WordListVar(flags, &c.Bootstrap, "bootstrap", "`URL` of an auditor or mirror to catch up from, besides the roster's")
	option.WordListVar(flags, &f.allow, "allow", "a loopback or private `network` that providers and auditors may be in, such as 10.0.0.0/8")
	option.WordListVar(flags, &f.sources, "source", "a local `IP` address to challenge from, in place of the default one")
	option.AddKeepFlag(cmd, &c.Keep, auditor.DefaultKeep, "how long to keep verdicts and their inputs")
	flags.IntVar(&c.MaxClients, "max-connections", auditor.DefaultMaxClients, "most client connections open at once; one with a large request or answer counts as several")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	option.Offer(cmd, "log-level", "debug", "info", "warn", "error")
	for _, name := range []string{"genesis", "key", "data-dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func (f *auditorFlags) parse() (err error) {
	if f.level.UnmarshalText([]byte(f.logLevel)) != nil {
		return fmt.Errorf("--log-level is %q; it must be debug, info, warn or error", f.logLevel)
	}
	if f.config.Keep <= 0 || f.config.MaxClients <= 0 {
		return fmt.Errorf("--keep (%v) and --max-connections (%d) must be positive", f.config.Keep, f.config.MaxClients)
	}
	for _, source := range f.sources {
		addr, err := netip.ParseAddr(source)
		if err != nil {
			return fmt.Errorf("--source %q is not an IP address", source)
		}
		f.config.Sources = append(f.config.Sources, addr)
	}
	f.config.Allow, err = fetch.ParseAllow(f.allow)
	return err
}

// readableDurations logs "1.5s" where slog would log nanoseconds.
func readableDurations(_ []string, a slog.Attr) slog.Attr {
	if a.Value.Kind() == slog.KindDuration {
		return slog.String(a.Key, a.Value.Duration().String())
	}
	return a
}

func (f *auditorFlags) load() (err error) {
	if f.config.Genesis, err = mesh.LoadGenesis(f.genesis); err != nil {
		return err
	}
	if f.formerKey != "" {
		if f.config.Former, err = keys.Load(f.formerKey); err != nil {
			return err
		}
	}
	f.config.Secret, err = keys.Load(f.key)
	return err
}
