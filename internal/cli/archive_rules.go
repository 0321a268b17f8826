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
	case raise.Held:
		return fmt.Sprintf("The mesh stays on rules %d, which have known faults, since they were chosen by number. 'archive params rules=%d' moves it on.", raise.From, raise.To)
	case raise.Again:
		return fmt.Sprintf("The auditors have yet to adopt rules %d, so other changes go ahead under rules %d. If that lasts, an auditor's status says why.", raise.To, raise.From)
	case len(raise.Lagging) > 0:
		return fmt.Sprintf("The mesh stays on rules %d until every auditor reports rules %d. These do not: %.300s.", raise.From, raise.To, strings.Join(raise.Lagging, ", "))
	default:
		return fmt.Sprintf("Every auditor knows rules %d, so change %d moves the mesh to them from rules %d.", raise.To, a.Version.Ref().Seq, raise.From)
	}
}
