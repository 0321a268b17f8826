package deliver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxKeptBytes bounds an auditor's answer, which is a root in hex.
const maxKeptBytes = 256

// KeptByAll reports whether every auditor of every roster since a change says that it holds another, and has no reason to give that up.
// Call it only after a delivery that all have taken. One that counts the holders from then on finds enough to stay.
func KeptByAll(ctx context.Context, a *archive.Archive, change mesh.CatalogRef, since uint64) bool {
	rosters, err := rostersSince(a, since)
	if err != nil {
		return false
	}
	s := surveyOf(rosters)
	s.ask(ctx, func() time.Duration { return transfer.AskTimeout }, func(ctx context.Context, url string) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
		defer cancel()
		root, err := remote.NewServer(url, AuditorClient).Get(ctx, layout.KeptChange(change.Seq), maxKeptBytes)
		if err == nil && strings.TrimSpace(string(root)) != change.Root.String() {
			return errors.New("it holds a rival")
		}
		return err
	})
	return !slices.ContainsFunc(s.errs, func(err error) bool { return err != nil })
}
