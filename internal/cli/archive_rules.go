package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// raiseRules moves the mesh to the newest rules if it can. It returns what to tell
// the operator, if anything, and no trouble of its own fails the work that it follows.
func (f *archiveFlags) raiseRules(ctx context.Context, a *archive.Archive) (news string) {
	if f.noSubmit {
		return ""
	}
	switch raise, err := a.RaiseRules(ctx); {
	case err != nil:
		return fmt.Sprintf("Could not move the mesh to the newest rules: %v.", err)
	case raise == nil:
		return ""
	case len(raise.Lagging) > 0:
		return fmt.Sprintf("The mesh stays on rules %d until every auditor reports rules %d. These do not: %.300s.", raise.From, raise.To, strings.Join(raise.Lagging, ", "))
	default:
		return fmt.Sprintf("Every auditor knows rules %d, so change %d moves the mesh to them from rules %d.", raise.To, a.Version.Ref().Seq, raise.From)
	}
}
