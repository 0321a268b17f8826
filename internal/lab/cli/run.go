package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/lab/grade"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/run"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func newRunCommand() *cobra.Command {
	var (
		o         run.Options
		allow     []string
		start     int64
		sandboxed bool
	)
	hosts := &o.Plan.Hosts
	cmd := &cobra.Command{
		Use:   "run SCENARIO.yaml --out DIR",
		Short: "Run a scenario on real processes, and write DIR/report.json",
		Long: `Runs one process for each auditor, and others for providers and clients, then
judges what they recorded. It exits with 1 if a promise or another rule broke.

On separate machines, run the same command on each with its own --self, gather
the output folders under one folder, and call "meshlab grade" on that.
A real scenario's machines also need a copy of the --setup that --prepare made.`,
		Example: `  meshlab run scenarios/colluders.yaml --out out
  meshlab run scenarios/faults.yaml --out out --start 1800000000 --self a1 --allow 10.0.0.0/8 \
      --auditor-hosts a1,a2,a3 --provider-hosts p1 --client-hosts c1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.ScenarioFile, o.Progress = args[0], cmd.ErrOrStderr()
			if err := locate(&o); err != nil {
				return err
			}
			if hosts.Allow, err = fetch.ParseAllow(allow); err != nil {
				return err
			}
			if len(hosts.Auditors) == 0 {
				local := []string{loopback(o.Plan.Work)}
				hosts.Auditors, hosts.Providers, hosts.Clients = local, local, local
			}
			if start != 0 {
				o.Plan.Start = time.Unix(start, 0)
			}
			sc, err := o.Plan.Scenario(o.ScenarioFile)
			if err == nil && sc.Real && o.Plan.Self == "" && !sandboxed {
				err = runSandboxed(cmd)
			} else if err == nil {
				err = run.Run(cmd.Context(), o)
			}
			if err != nil || o.PrepareOnly || o.Plan.Self != "" || sandboxed {
				return err
			}
			return gradeRun(cmd.OutOrStdout(), o.Out, filepath.Join(o.Out, world.LogsDir), o.Out)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Out, "out", "", "`folder` for logs and the report")
	flags.StringVar(&o.Plan.Work, "work", "", "`folder` for data, and for catalogs, which later runs reuse (default DIR/work)")
	flags.IntVar(&o.Plan.Slow, "slow", 1, "stretch the scenario's time by this `factor`, for a machine with few cores")
	flags.BoolVar(&o.PrepareOnly, "prepare", false, "only build the catalog, or found a real scenario's mesh")
	flags.StringVar(&o.CatalogRoot, "catalog-root", "", "the `root` that --prepare printed, so that a machine with only providers or clients builds no catalog")
	flags.StringVar(&o.Plan.Setup, "setup", "", "`folder` with the keys and items of a real scenario on separate machines")
	flags.StringVar(&o.Plan.Product, "auditmesh", "", "the `program` that real scenarios and --watch run (default: beside this one)")
	flags.Uint64Var(&o.Plan.Shuffle, "shuffle", 0, "replace a real scenario's faults with random ones from this `seed`")
	flags.BoolVar(&o.Plan.Watch, "watch", false, "also record all that a simulated run's auditors serve, and use the client commands")
	flags.BoolVar(&o.Plan.Trace, "trace", false, "measure how each auditor spends each phase of each close")
	flags.BoolVar(&sandboxed, sandboxedFlag, false, "")
	cobra.CheckErr(flags.MarkHidden(sandboxedFlag))
	flags.StringSliceVar(&hosts.Auditors, "auditor-hosts", nil, "machines that run auditors (default: everything runs here)")
	flags.StringSliceVar(&hosts.Providers, "provider-hosts", nil, "machines that run providers")
	flags.StringSliceVar(&hosts.Daemons, "daemon-hosts", nil, "machines that run the providers that follow verdicts (default: the providers' hosts)")
	flags.StringSliceVar(&hosts.Clients, "client-hosts", nil, "machines that run clients")
	flags.StringVar(&o.Plan.Self, "self", "", "this machine's `name` in those lists")
	flags.Int64Var(&start, "start", 0, "when the first epoch that is not skipped begins, in Unix `seconds` (default: after the warm-up)")
	flags.IntVar(&hosts.Port, "port", 10000, "lowest port to use")
	flags.StringSliceVar(&allow, "allow", []string{"127.0.0.0/8"}, "private `networks` that the hosts are in")
	cmd.MarkFlagsRequiredTogether("auditor-hosts", "provider-hosts", "self")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

// locate fills in the default paths, and makes all absolute.
func locate(o *run.Options) error {
	self, err := os.Executable()
	o.Plan.Work = cmp.Or(o.Plan.Work, filepath.Join(o.Out, "work"))
	o.Plan.Product = cmp.Or(o.Plan.Product, filepath.Join(filepath.Dir(self), "auditmesh"))
	for _, path := range []*string{&o.Out, &o.Plan.Work, &o.Plan.Product, &o.Plan.Setup} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

// sandboxedFlag tells a run that it is in its sandbox.
const sandboxedFlag = "sandboxed"

// runSandboxed runs the same command again, in a sandbox.
func runSandboxed(cmd *cobra.Command) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	sandbox := exec.CommandContext(cmd.Context(), run.Sandbox[0], slices.Concat(run.Sandbox[1:], []string{self}, os.Args[1:], []string{"--" + sandboxedFlag})...)
	sandbox.Stderr, sandbox.SysProcAttr = cmd.ErrOrStderr(), rig.Mortal()
	if err := sandbox.Run(); err != nil {
		return fmt.Errorf("the run failed in its sandbox, which needs unshare, iproute2 and user namespaces: %w", err)
	}
	return nil
}

func newWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "wait GENESIS MOMENT",
		Short:   "Return at a moment of a run, to time a fault from outside",
		Example: `  meshlab wait out/genesis.json "cutoff 6 - 100ms"`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var moment scenario.Moment
			g, err := mesh.LoadGenesis(args[0])
			if err := errors.Join(err, moment.UnmarshalText([]byte(args[1]))); err != nil {
				return err
			}
			wait.Until(cmd.Context(), moment.Time(g.Schedule))
			return cmd.Context().Err()
		},
	}
}

// loopback gives each work folder an address of its own, so that runs can share a machine.
func loopback(work string) string {
	sum := mesh.Sum("laboratory address", []byte(work))
	return netip.AddrFrom4([4]byte{127, 1 + sum[0]%254, sum[1], 1 + sum[2]%254}).String()
}

func newGradeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "grade DIR",
		Short:   "Grade the output folders of a run's machines, gathered in DIR",
		Example: "  meshlab grade gathered   # holds gathered/a1/logs, gathered/p1/logs, ...",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			machines, err := os.ReadDir(args[0])
			for _, machine := range machines {
				if out := filepath.Join(args[0], machine.Name()); machine.IsDir() {
					return gradeRun(cmd.OutOrStdout(), out, args[0], args[0])
				}
			}
			return errors.Join(err, fmt.Errorf("%s holds no machine's output folder", args[0]))
		},
	}
}

// gradeRun judges the run planned in one folder by the logs below another.
func gradeRun(stdout io.Writer, planDir, logsDir, reportDir string) error {
	w, _, err := world.Load(planDir)
	if err != nil {
		return err
	}
	report, err := grade.Grade(w, logsDir)
	if err != nil {
		return err
	}
	if err := errors.Join(report.Save(filepath.Join(reportDir, world.ReportFile)), report.Print(stdout)); err != nil {
		return err
	}
	if report.RulesBroken > 0 {
		return fmt.Errorf("%d promises broke (broken rules: %d); the record is in %s", report.PromisesBroken, report.RulesBroken, logsDir)
	}
	return nil
}
