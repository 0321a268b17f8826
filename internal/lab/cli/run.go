package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/lab/grade"
	"github.com/auditmesh/auditmesh/internal/lab/run"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func newRunCommand() *cobra.Command {
	var (
		o     run.Options
		allow []string
		start int64
	)
	hosts := &o.Plan.Hosts
	cmd := &cobra.Command{
		Use:   "run SCENARIO.yaml --out DIR",
		Short: "Run a scenario on real processes, and write DIR/report.json",
		Long: `Runs one process for each auditor, and a few for providers and clients, then
grades their logs. It exits with 1 if a promise broke.

On separate machines, run the same command on each with its own --self, gather
the output folders under one folder, and call "meshlab grade" on that.`,
		Example: `  meshlab run scenarios/colluders.yaml --out out
  meshlab run scenarios/faults.yaml --out out --start 1800000000 --self a1 --allow 10.0.0.0/8 \
      --auditor-hosts a1,a2,a3 --provider-hosts p1 --client-hosts c1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.ScenarioFile, o.Progress = args[0], cmd.ErrOrStderr()
			if o.Plan.Work, err = filepath.Abs(cmp.Or(o.Plan.Work, filepath.Join(o.Out, "work"))); err != nil {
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
			if err := run.Run(cmd.Context(), o); err != nil || o.PrepareOnly || o.Self != "" {
				return err
			}
			return gradeRun(cmd.OutOrStdout(), o.Out, filepath.Join(o.Out, world.LogsDir), o.Out)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Out, "out", "", "`folder` for logs and the report")
	flags.StringVar(&o.Plan.Work, "work", "", "`folder` for data, and for catalogs, which later runs reuse (default DIR/work)")
	flags.IntVar(&o.Plan.Slow, "slow", 1, "stretch the scenario's time by this `factor`, for a machine with few cores")
	flags.BoolVar(&o.PrepareOnly, "prepare", false, "only build the catalog")
	flags.StringSliceVar(&hosts.Auditors, "auditor-hosts", nil, "machines that run auditors (default: everything runs here)")
	flags.StringSliceVar(&hosts.Providers, "provider-hosts", nil, "machines that run providers")
	flags.StringSliceVar(&hosts.Clients, "client-hosts", nil, "machines that run clients")
	flags.StringVar(&o.Self, "self", "", "this machine's `name` in those lists")
	flags.Int64Var(&start, "start", 0, "when epoch 1 begins, in Unix `seconds` (default: after the warm-up)")
	flags.IntVar(&hosts.Port, "port", 10000, "lowest port to use")
	flags.StringSliceVar(&allow, "allow", []string{"127.0.0.0/8"}, "private `networks` that the hosts are in")
	cmd.MarkFlagsRequiredTogether("auditor-hosts", "provider-hosts", "client-hosts", "self")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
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
	if report.PromisesBroken > 0 {
		return fmt.Errorf("%d promises broke", report.PromisesBroken)
	}
	return nil
}
