package archivecmd

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func (f *archiveFlags) statusCommand() *cobra.Command {
	var r repairFlags
	cmd := &cobra.Command{
		Use:   "status [FOLDER]",
		Short: "Show the whole archive on one screen, and whether a person is needed",
		Long: `Shows stored and rented bytes, free room, the repair backlog, convictions, the state of
the service that runs in this folder, and the health of each data set. The data sets are
the folders in FOLDER, or in the deepest folder that has all files.

Exits with 3 if a person is needed. Files that are being placed need nobody.`,
		Example: "  auditmesh archive status\n  auditmesh archive status /data/films",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := names.Absolute(append(args, "/")[0])
			if err != nil {
				return err
			}
			r.archive = *f
			a, judge, err := r.judgeBesideService(cmd)
			if err != nil {
				return err
			}
			s, err := status.Take(a, judge, folder, time.Now())
			if err != nil {
				return err
			} else if len(args) > 0 && s.DataSets.Count == 0 && s.NoDataSets == "" {
				return exit.UsageError(fmt.Errorf("no file was imported under %s", display.Printable(folder)))
			}
			if err = display.Show(cmd, s, func(w io.Writer) { printStatus(w, s) }); err == nil && len(s.Needs) > 0 {
				err = exit.NegativeError(errors.New("a person is needed"))
			}
			return err
		},
	}
	r.copies.mesh.Add(cmd)
	return cmd
}

// judgeBesideService is judge. If the folder lacks a change and a service runs there, it gives that time to fetch it.
func (f *repairFlags) judgeBesideService(cmd *cobra.Command) (*archive.Archive, *health.Judge, error) {
	for until := time.Now().Add(time.Minute); ; {
		a, judge, err := f.judge(cmd, true)
		if !errors.Is(err, deliver.ErrStale) || time.Now().After(until) {
			return a, judge, err
		}
		if folder, unopened := f.archive.open(cmd); unopened != nil || !service.IsRunning(folder) || !wait.For(cmd.Context(), time.Second) {
			return nil, nil, err
		}
	}
}

func printStatus(w io.Writer, s *status.Status) {
	if s.NoVerdict {
		fmt.Fprintf(w, "The archive %q, by its catalog alone:\n\n", s.Mesh)
	} else {
		fmt.Fprintf(w, "The archive %q, by the verdict of epoch %d:\n\n", s.Mesh, s.Epoch)
	}
	for _, line := range s.Summary() {
		fmt.Fprintf(w, "%s\t%s\n", line.Label, display.Printable(line.Text))
	}
	if s.DataSets.Count > 0 {
		fmt.Fprint(w, "\nDATA SET\tSIZE\tFILES\n")
	}
	printFirst(w, s.DataSets, func(set status.DataSet) string {
		return fmt.Sprintf("%s\t%s\t%s", display.Printable(set.Folder), humanize.IBytes(set.Bytes), set.Counts)
	})
	if s.NoDataSets != "" {
		fmt.Fprintf(w, "\nNot all data sets are known: %s\n", display.Printable(s.NoDataSets))
	}
	if len(s.Needs) == 0 {
		fmt.Fprintln(w, "\nNobody is needed.")
		return
	}
	fmt.Fprintln(w, "\nA person is needed:")
	for _, need := range s.Needs {
		fmt.Fprintln(w, "-", need.Text)
	}
}
