package archivecmd

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/fixity"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
)

type fixityFlags struct {
	archive    *archiveFlags
	reach      connect.ArchiveFlags
	member     connect.MemberFlag
	out        string
	all, check bool
	within     model.Duration
	parallel   int
}

func (f *archiveFlags) fixityCommand() *cobra.Command {
	r := &fixityFlags{archive: f}
	cmd := &cobra.Command{
		Use:   "fixity PATH",
		Short: "Report each file's checksums, holders, margin, last whole check and repairs, as CSV",
		Long: `It goes by the latest verdict, and reads no file unless you give --check. That reads every
copy whole, and each coded file once through its stripes, and keeps the results in the archive's folder.

The exit code is 3 if a file cannot be read, or its last check failed.`,
		Example: `  auditmesh archive fixity /deposits/2027 -o fixity.csv
  auditmesh archive fixity /deposits/2027 --check --skip-checked 90d -o fixity.csv`,
		Args: cobra.ExactArgs(1),
		RunE: r.run,
	}
	flags := cmd.Flags()
	flags.StringVarP(&r.out, "output", "o", "", "`file` to write (default: standard output)")
	flags.BoolVar(&r.all, "all", false, "report on earlier versions and deleted files too")
	flags.BoolVar(&r.check, "check", false, "first read the files whole from the providers")
	flags.Var(&r.within, "skip-checked", "with --check, skip the files that passed within this `time`, such as 90d")
	flags.IntVar(&r.parallel, "parallel", 0, "files checked at once (default: 8, or 64 of up to 1 MiB)")
	r.member.Add(cmd)
	r.reach.Add(cmd)
	return cmd
}

func (r *fixityFlags) run(cmd *cobra.Command, args []string) error {
	if display.WantsJSON(cmd) && !streams.ToStdout(r.out) {
		return exit.UsageError(errors.New("--json goes to standard output, so it takes no --output"))
	}
	a, err := r.archive.open(cmd)
	if err != nil {
		return err
	}
	if a.Fetcher, err = r.reach.Fetcher(a); err != nil {
		return err
	}
	if err := cmp.Or(checkNames(cmd, a, a.Fetcher), a.HoldNewest()); err != nil {
		return err
	}
	files, incomplete, err := r.files(cmd, a, args[0])
	if err != nil {
		return err
	}
	watch := watchVerdicts(cmd, &r.reach, a)
	h, err := healthForReport(watch)
	var checked atomic.Int64
	if err == nil && r.check {
		how := fixity.Checking{Fetcher: a.Fetcher, Health: h, Within: time.Duration(r.within), Parallel: r.parallel, ReportDamage: watch.reportDamage}
		how.Checked = func() { checked.Add(1) }
		if err = cmp.Or(fixity.CheckAll(cmd.Context(), a, files, how), a.HoldNewest()); err == nil { // the check may have taken days
			h, err = healthForReport(watch)
		}
	}
	if cmd.Context().Err() != nil {
		return errInterrupted
	} else if err != nil {
		return err
	}
	var unsound archive.Listing[string]
	err = r.write(cmd, func(visit func(fixity.Row) error) error {
		return fixity.Report(cmd.Context(), a, h, files, func(row fixity.Row) error {
			if !row.IsSound() {
				unsound.Add(row.Path)
			}
			return visit(row)
		})
	})
	if err != nil {
		return err
	}
	if !streams.ToStdout(r.out) {
		if r.check {
			fmt.Fprintf(cmd.ErrOrStderr(), "Checked %d items.\n", checked.Load())
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s lists %d files, of which %d are unreadable or have failed their last check.\n", r.out, len(files), unsound.Count)
	}
	if unsound.Count > 0 {
		incomplete = errors.Join(fmt.Errorf("%d of %d files, such as %q, cannot be read or have failed their last check", unsound.Count, len(files), unsound.First[0]), incomplete)
	}
	if incomplete != nil {
		return exit.NegativeError(incomplete)
	}
	return nil
}

// healthForReport fails if a verdict is due and none can be had, since the report would then show no loss.
func healthForReport(watch *verdictWatch) (*health.Health, error) {
	h, err := watch.latestIfAny()
	return cmp.Or(h, &health.Health{Unaudited: true}), err
}

// files returns those to report on, and why some may be missing from them.
func (r *fixityFlags) files(cmd *cobra.Command, a *archive.Archive, name string) (files []names.File, incomplete, err error) {
	path, err := names.Absolute(name)
	if err != nil {
		return nil, nil, err
	}
	err = names.Read(a, names.Newest, func(v names.View) (err error) {
		if v, err = r.archive.withPrivate(cmd, a, v, r.member, path, &incomplete); err != nil {
			return err
		}
		return cmp.Or(v.Under(path, func(f names.File) error {
			if f.IsRegular() && (r.all || !f.Earlier && f.Deleted == 0) {
				files = append(files, f)
			}
			return cmd.Context().Err()
		}), v.CheckWholeWith(path, r.all))
	})
	switch {
	case errors.Is(err, names.ErrNamesLost) || errors.Is(err, names.ErrMissingPack):
		return files, errors.Join(incomplete, err), nil
	case err == nil && len(files) == 0:
		err = exit.NegativeError(cmp.Or(incomplete, fmt.Errorf("no file was imported under %q; 'auditmesh archive files' lists what was", path)))
	}
	return files, incomplete, err
}

func (r *fixityFlags) write(cmd *cobra.Command, each func(visit func(fixity.Row) error) error) error {
	if display.WantsJSON(cmd) {
		return display.ShowEach(cmd, each, nil)
	}
	return streams.WriteOutput(cmd, r.out, func(w io.Writer) error {
		table := csv.NewWriter(w)
		_ = table.Write(fixity.Columns) // Error reports a failure
		err := each(func(row fixity.Row) error { return table.Write(row.Cells()) })
		table.Flush()
		return cmp.Or(err, table.Error())
	})
}
