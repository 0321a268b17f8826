package archivecmd

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
	a.Fetcher = fetcher
	return a, RefuseStale(cmd, a, checkNames(cmd, a, fetcher), r.stale)
}

func (f *archiveFlags) snapshotsCommand() *cobra.Command {
	reader := namesReader{archive: f}
	return reader.add(&cobra.Command{
		Use:     "snapshots",
		Short:   "List the snapshots of the names, oldest first",
		Long:    "Each command that changes the names makes a snapshot. 'archive files' and 'restore' read an older one with --at.\nIts ID names it for good. Its number can change until a verdict has adopted it.",
		Example: "  auditmesh archive snapshots",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := reader.open(cmd)
			if err != nil {
				return err
			}
			each := func(visit func(listedSnapshot) error) error {
				return names.Authors(a, func(s names.Snapshot, by names.Author) error { return visit(listedSnapshot{s, by}) })
			}
			return display.ShowEach(cmd, each, listedSnapshot.describe)
		},
	})
}

type listedSnapshot struct {
	names.Snapshot
	names.Author
}

func (s listedSnapshot) describe() string {
	line := fmt.Sprintf("%6d  %s  %s  %s", s.Number, s.Time.Format(time.RFC3339), s.ID.Short(), display.QuoteIfOdd(s.Command))
	switch {
	case s.Change > 0:
		line += fmt.Sprintf("  (signed by %s, %x, in change %d)", display.QuoteIfOdd(s.Name), s.Key[:4], s.Change)
	case s.Name != "":
		line += fmt.Sprintf("  (says that %s, %x, made it)", display.QuoteIfOdd(s.Name), s.Key[:4])
	}
	if s.Reason != "" {
		line += "  reason: " + strconv.Quote(s.Reason)
	}
	return line
}

func (f *archiveFlags) confirmCommand() *cobra.Command {
	keeper := &nameKeeper{archive: f}
	return keeper.add(&cobra.Command{
		Use:   "confirm FOLDER",
		Short: "Accept the names that an early release recorded for a folder",
		Long: `Early releases kept too little to be sure that a folder has no name which was dropped or
deleted, so 'restore' of such a folder exits with 3. Importing it again ends that. Use this
command if it cannot be imported again, once you have looked at 'archive files FOLDER'.`,
		Example: "  auditmesh archive confirm /data/films",
		Args:    cobra.ExactArgs(1),
		RunE: keeper.editing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			return outcome{}, names.Confirm(cmd.Context(), a, args[0])
		}),
	})
}

// snapshotID matches the start of a snapshot's ID. No snapshot's number has as many digits.
var snapshotID = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// snapshotFlag is the value of --at: the ID or number of a snapshot, or a time.
type snapshotFlag struct {
	text string
	find func(*archive.Archive) (names.Snapshot, error)
}

func (f *snapshotFlag) add(cmd *cobra.Command) {
	cmd.Flags().Var(f, "at", "go by the `snapshot` with this ID or number, or the last by this date (2026-03-31, its end in UTC) or time (2026-03-31T12:00:00Z)")
}

func (f *snapshotFlag) String() string { return f.text }
func (f *snapshotFlag) Type() string   { return "snapshot" }

func (f *snapshotFlag) Set(text string) error {
	f.text = text
	number, notNumber := strconv.ParseUint(text, 10, 64)
	at, notTime := time.Parse(time.RFC3339, text)
	if day, notDay := time.Parse(time.DateOnly, text); notDay == nil {
		at, notTime = day.Add(24*time.Hour-time.Second), nil
	}
	switch {
	case snapshotID.MatchString(text):
		f.find = func(a *archive.Archive) (names.Snapshot, error) { return names.SnapshotWithID(a, text) }
	case notNumber == nil && number > 0:
		f.find = func(a *archive.Archive) (names.Snapshot, error) { return names.SnapshotNumbered(a, number) }
	case notTime == nil:
		f.find = func(a *archive.Archive) (names.Snapshot, error) { return names.SnapshotAt(a, at) }
	default:
		return errors.New("give the ID or number of a snapshot, a date such as 2026-03-31, or a time such as 2026-03-31T12:00:00Z")
	}
	return nil
}

// choose returns the ID of the snapshot, or names.Newest.
func (f *snapshotFlag) choose(cmd *cobra.Command, a *archive.Archive) (mesh.Hash, error) {
	if f.find == nil {
		return names.Newest, nil
	}
	s, err := f.find(a)
	if err == nil {
		cmd.PrintErrf("Going by snapshot %d (%s), of %s.\n", s.Number, s.ID.Short(), s.Time.Format(time.RFC3339))
	}
	return s.ID, err
}
