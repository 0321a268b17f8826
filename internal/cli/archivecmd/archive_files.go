package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

func (f *archiveFlags) filesCommand() *cobra.Command {
	var all bool
	var at snapshotFlag
	var member connect.MemberFlag
	reader := namesReader{archive: f}
	cmd := reader.add(&cobra.Command{
		Use:     "files [FOLDER]",
		Short:   "List the imported files with their item IDs, or those under one folder",
		Example: "  auditmesh archive files | grep trailer\n  auditmesh archive files /data/films/2019 --at 2026-03-31",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := reader.open(cmd)
			if err != nil {
				return err
			}
			folder, errFolder := names.Absolute(append(args, "/")[0])
			snapshot, errSnapshot := at.choose(cmd, a)
			if err := cmp.Or(errFolder, errSnapshot); err != nil {
				return err
			}
			found := len(args) == 0
			var closed error
			err = names.Read(a, snapshot, func(v names.View) (err error) {
				if v, err = f.withPrivate(cmd, a, v, member, folder, &closed); err != nil {
					return err
				}
				err = display.ShowEach(cmd, func(visit func(names.Line) error) error {
					return v.Under(folder, func(file names.File) error {
						if found = true; !all && (file.Earlier || !file.IsRegular()) {
							return nil
						}
						return visit(file.Line())
					})
				}, describeFile)
				return cmp.Or(err, v.CheckWholeWith(folder, all))
			})
			if err == nil && closed != nil {
				err = exit.NegativeError(closed)
			} else if errors.Is(err, names.ErrNamesLost) || errors.Is(err, names.ErrMissingPack) {
				err = exit.NegativeError(err)
			} else if err == nil && !found {
				err = exit.NegativeError(fmt.Errorf("nothing was imported under %s", display.Printable(folder)))
			}
			return err
		},
	})
	cmd.Flags().BoolVar(&all, "all", false, "list earlier versions, links and folders too")
	at.add(cmd)
	member.Add(cmd)
	return cmd
}

// withPrivate returns a view that shows private folders by their own names, if the user has given a key for that. Otherwise they
// show their encrypted items. The error of each folder that the key does not open is joined to closed.
func (f *archiveFlags) withPrivate(cmd *cobra.Command, a *archive.Archive, v names.View, member connect.MemberFlag, path string, closed *error) (names.View, error) {
	if member.Path != "" || f.phraseFile != "" {
		return v.WithPrivate(f.opener(cmd, a, member), func(folder string, why error) {
			*closed = errors.Join(*closed, fmt.Errorf("%q: %w", folder, why))
		}), nil
	}
	folder, err := v.PrivateFolderOf(path)
	if folder != "" && folder != path && !names.IsEncryptedEntry(path) {
		return v, fmt.Errorf("%q: %w", folder, names.ErrNoMemberKey)
	}
	return v, err
}

func describeFile(file names.Line) string {
	id, name := file.Item().String(), display.QuoteIfOdd(file.Path)
	if !file.IsRegular() {
		id = ""
	}
	if file.Link != "" {
		name += " -> " + strconv.Quote(file.Link)
	}
	if !file.Encrypted.IsZero() {
		name += "  (encrypted)"
	}
	if file.Earlier {
		name += "  (earlier version, modified " + file.ModTime().UTC().Format(time.RFC3339) + ")"
	} else if file.Deleted != 0 {
		name += "  (deleted by " + time.Unix(0, file.Deleted).UTC().Format(time.RFC3339) + ")"
	} else if file.Unfinished {
		name += "  (from an interrupted or overtaken import)"
	} else if file.Disputed {
		name += "  (two folders of the archive disagree on it)"
	}
	return fmt.Sprintf("%64s  %12d  %s", id, file.Size, name)
}
