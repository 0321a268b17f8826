package archivecmd

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/option"
)

// A namesReader is the flags of a command that reads the archive's names.
type namesReader struct {
	archive *archiveFlags
	reach   connect.ArchiveFlags
	stale   bool
}

func (r *namesReader) add(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&r.stale, "stale", false, "list what the folder knows, even if the mesh has newer changes")
	option.WordListVar(cmd.Flags(), &r.reach.Allow, "allow", "loopback or private `network` of providers, for names that the folder lacks")
	return cmd
}

// open opens the archive, and checks that its names are up to date.
func (r *namesReader) open(cmd *cobra.Command) (*archive.Archive, error) {
	a, err := r.archive.open(cmd)
	if err != nil {
		return nil, err
	}
	fetcher, err := r.reach.Fetcher(a)
	if err != nil {
		return nil, err
	}
	return a, RefuseStale(cmd, checkNames(cmd, a, fetcher), r.stale)
}

func (f *archiveFlags) snapshotsCommand() *cobra.Command {
	reader := namesReader{archive: f}
	return reader.add(&cobra.Command{
		Use:     "snapshots",
		Short:   "List the snapshots of the names, oldest first",
		Long:    "Each command that changes the names makes a snapshot. 'archive files' and 'restore' read an older one with --at.",
		Example: "  auditmesh archive snapshots",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := reader.open(cmd)
			if err != nil {
				return err
			}
			each := func(visit func(names.Snapshot) error) error { return names.Snapshots(a, visit) }
			return display.ShowEach(cmd, each, func(s names.Snapshot) string {
				return fmt.Sprintf("%6d  %s  %s", s.Number, s.Time.Format(time.RFC3339), display.QuoteIfOdd(s.Command))
			})
		},
	})
}

// snapshotFlag is the value of --at: the number of a snapshot, or a time.
type snapshotFlag struct {
	text   string
	number uint64
	time   time.Time
}

func (f *snapshotFlag) add(cmd *cobra.Command) {
	cmd.Flags().Var(f, "at", "go by the `snapshot` with this number, or the last by this date (2026-03-31, its end in UTC) or time (2026-03-31T12:00:00Z)")
}

func (f *snapshotFlag) String() string { return f.text }
func (f *snapshotFlag) Type() string   { return "snapshot" }

func (f *snapshotFlag) Set(text string) error {
	*f = snapshotFlag{text: text}
	if number, err := strconv.ParseUint(text, 10, 64); err == nil && number > 0 {
		f.number = number
	} else if day, err := time.Parse(time.DateOnly, text); err == nil {
		f.time = day.Add(24*time.Hour - time.Second)
	} else if f.time, err = time.Parse(time.RFC3339, text); err != nil {
		return errors.New("give the number of a snapshot, a date such as 2026-03-31, or a time such as 2026-03-31T12:00:00Z")
	}
	return nil
}

// choose returns the number of the snapshot, or 0 for the newest.
func (f *snapshotFlag) choose(cmd *cobra.Command, a *archive.Archive) (uint64, error) {
	if f.text == "" || f.number > 0 {
		return f.number, nil
	}
	s, err := names.SnapshotAt(a, f.time)
	if err == nil {
		cmd.PrintErrf("Going by snapshot %d, of %s.\n", s.Number, s.Time.Format(time.RFC3339))
	}
	return s.Number, err
}
