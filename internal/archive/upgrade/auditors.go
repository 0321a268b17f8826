package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// auditorsStep waits for every auditor, since one that cannot read the charter counts as a faulty one.
var auditorsStep = step{name: "the roster", check: checkAuditors, convert: func(_ context.Context, r *run, d *catalog.Draft) error {
	d.Charter.Roster = r.staying(d.Charter.Roster)
	return nil
}}

// staying returns a roster without the auditors that the operator removes.
func (r *run) staying(roster mesh.Roster) mesh.Roster {
	return slices.DeleteFunc(slices.Clone(roster), func(a mesh.Auditor) bool { return slices.Contains(r.Options.RemoveAuditors, a.Name) })
}

func checkAuditors(ctx context.Context, r *run) error {
	roster := r.Archive.Version.Charter().Roster
	for _, name := range r.Options.RemoveAuditors {
		if !slices.ContainsFunc(roster, func(a mesh.Auditor) bool { return a.Name == name }) {
			return fmt.Errorf("the roster has no auditor named %q", name)
		}
	}
	staying := r.staying(roster)
	if len(staying) < mesh.MinAuditors {
		return fmt.Errorf("%d auditors would be left, and a mesh needs %d; add one with the earlier release first", len(staying), mesh.MinAuditors)
	}
	if !r.asksMesh() {
		return nil
	}
	asked, err := deliver.AskRosters(ctx, r.Archive)
	if err != nil {
		return err
	}
	var refusals []error
	if missing := lagging(staying, asked[0].Statuses); len(missing) > 0 {
		refusals = append(refusals, fmt.Errorf("these auditors must upgrade, or be named with --remove-auditor: %s", listed(missing)))
	}
	// Those that leave may still be needed, since the roster in office adopts the switch.
	for i, in := range asked {
		missing := lagging(in.Roster, in.Statuses)
		if len(in.Roster)-len(missing) < in.Roster.Quorum() && (i > 0 || len(refusals) == 0) {
			refusals = append(refusals, fmt.Errorf("%d of the %d auditors in office must know rules %d to adopt the switch, and these do not: %s; "+
				"have them upgraded, or remove them with the earlier release and wait until that is in force", in.Roster.Quorum(), len(in.Roster), rules.Newest, listed(missing)))
		}
	}
	return errors.Join(refusals...)
}

// lagging describes each of some auditors that does not say that it knows the newest rules.
func lagging(roster mesh.Roster, statuses map[string]deliver.SeatStatus) (missing []string) {
	for _, a := range roster {
		switch status, answered := statuses[a.URL]; {
		case !answered:
			missing = append(missing, a.Name+noAnswer)
		case status.NewestRules < rules.Newest:
			missing = append(missing, a.Name+earlierRelease)
		}
	}
	return missing
}

// These follow the name of a party that is not ready.
const (
	noAnswer       = " (no answer)"
	earlierRelease = " (earlier release)"
)

// mostListed bounds the names in one refusal. A roster of the planned size fits.
const mostListed = 300

func listed(names []string) string {
	if len(names) > mostListed {
		return fmt.Sprintf("%s, and %d more", strings.Join(names[:mostListed], ", "), len(names)-mostListed)
	}
	return strings.Join(names, ", ")
}
