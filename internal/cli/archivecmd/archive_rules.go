package archivecmd

import (
	"context"
	"fmt"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
)

// raiseRules moves the mesh to the newest rules if it can. It returns what to tell
// the operator, if anything, and no trouble of its own fails the work that it follows.
func (f *archiveFlags) raiseRules(ctx context.Context, a *archive.Archive) (news string) {
	attempt := func() (*deliver.Raise, error) { return deliver.RaiseRules(ctx, a) }
	if f.noSubmit {
		attempt = func() (*deliver.Raise, error) { return deliver.RaiseAgain(a) }
	}
	switch raise, err := attempt(); {
	case err != nil:
		return fmt.Sprintf("Could not move the mesh to the newest rules: %v.", err)
	case raise == nil:
		return ""
	case raise.Held && callsOff(a, raise.From):
		return fmt.Sprintf("The mesh stays on rules %d, which have known faults, unless a verdict adopts the newer ones before this call-off arrives. An auditor's status then says so.", raise.From)
	case raise.Held:
		return fmt.Sprintf("The mesh stays on rules %d, which have known faults, since they were chosen by number. 'archive params rules=%d' moves it on.", raise.From, raise.To)
	case raise.Restored:
		return fmt.Sprintf("The mesh adopted rules %d before they were called off, so it stays on them.", raise.To)
	case raise.Again:
		return fmt.Sprintf("The auditors are not known to have adopted rules %d, so other changes can go ahead under rules %d. If that lasts, an auditor's status says why.", raise.To, raise.From)
	case len(raise.Lagging) > 0:
		return fmt.Sprintf("The mesh stays on rules %d until every auditor reports rules %d. These do not: %.300s.", raise.From, raise.To, strings.Join(raise.Lagging, ", "))
	default:
		return fmt.Sprintf("Every auditor knows rules %d, so change %d moves the mesh to them from rules %d.", raise.To, a.Version.Ref().Seq, raise.From)
	}
}

// callsOff reports whether the newest change has lowered the rules to the given ones.
func callsOff(a *archive.Archive, rules uint64) bool {
	before, _, err := a.Store.Charter(a.Version.Ref().Seq - 1)
	return err == nil && before.Params.Rules > rules
}
