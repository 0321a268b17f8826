package clientcmd

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/gateway"
)

// NewLsCommand returns the command 'auditmesh ls'.
func NewLsCommand() *cobra.Command {
	var reach connect.ArchiveFlags
	var how client.ListOptions
	var memberKey connect.MemberFlag
	cmd := &cobra.Command{
		Use:   "ls [FOLDER]",
		Short: "List the names that the archive has published, verified",
		Long: `List a published folder, in the byte order of its paths. Without FOLDER, list
the published folders. 'auditmesh get' reads a file by its path. With --member-key,
each of the member's private folders is there too, as GROUP/FOLDER.

The exit code is 3 if nothing is published under FOLDER.`,
		Example: "  auditmesh ls\n  auditmesh ls films/2019 --recursive",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := memberKey.Load()
			if err != nil {
				return err
			}
			c, err := reach.Open(cmd)
			if err != nil {
				return err
			}
			if _, err := reach.Choose(cmd, c); err != nil { // which warns of a late verdict
				return err
			}
			if folder := publicPath(append(args, "")[0]); folder != "" {
				how.Prefix = folder + "/"
			}
			reader := newMemberReader(cmd, c, key)
			page, err := reader.List(cmd.Context(), how)
			if err != nil {
				return err
			} else if len(page.Names) == 0 {
				absent := fmt.Errorf("nothing is published under %q, by the verdict of epoch %d", cmp.Or(how.Prefix, "/"), page.Epoch)
				return exit.NegativeError(reader.Explain(cmd.Context(), absent, how.Prefix))
			}
			return display.ShowEach(cmd, func(visit func(listedName) error) error { return eachName(cmd.Context(), reader, how, page, visit) }, describeName)
		},
	}
	cmd.Flags().BoolVarP(&how.Recursive, "recursive", "r", false, "list the files in its folders too")
	memberKey.Add(cmd)
	return reach.Flags.Add(cmd)
}

// A listedName has the bytes of a path that is not UTF-8, which JSON cannot carry as text.
type listedName struct {
	client.Name
	ExactPath []byte `json:"path_bytes,omitempty"`
}

// publicPath returns a path as the published names spell it.
func publicPath(name string) string { return path.Clean("/" + name)[1:] }

// eachName visits the names on a page, and on all those after it in the same verdict.
func eachName(ctx context.Context, c gateway.Names, how client.ListOptions, page *client.Page, visit func(listedName) error) (err error) {
	for ; err == nil; page, err = c.List(ctx, how) {
		for _, name := range page.Names {
			if err := visit(listedName{name, names.Exact(name.Path)}); err != nil {
				return err
			}
		}
		if how.After, how.Epoch = page.Next, page.Epoch; page.Next == "" {
			return nil
		}
	}
	return err
}

func describeName(name listedName) string {
	if name.IsFolder() {
		return fmt.Sprintf("%78s  %s", "", display.QuoteIfOdd(name.Path))
	}
	if name.Encrypted != nil {
		return fmt.Sprintf("%-64s  %12d  %s", "(encrypted)", name.Size, display.QuoteIfOdd(name.Path))
	}
	return fmt.Sprintf("%s  %12d  %s", name.ID, name.Size, display.QuoteIfOdd(name.Path))
}
