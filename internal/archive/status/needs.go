package status

import (
	"fmt"
	"maps"
	"slices"
)

// leastRoomPercent is the free room, as a share of the rented bytes, under which repair may soon find none.
const leastRoomPercent = 5

// A Need is something that only a person can put right.
type Need struct {
	// Kind does not change with the figures.
	Kind string `json:"kind"`
	// Text says what is wrong and what to do. It has no name of a file, since a webhook may show it to others.
	Text string `json:"text"`
}

func (s *Status) needs() []Need {
	needs := []Need{}
	need := func(when bool, kind, format string, args ...any) {
		if when {
			needs = append(needs, Need{kind, fmt.Sprintf(format, args...)})
		}
	}
	service, runs := s.Service, s.serviceRuns
	need(s.Items.Unreadable > 0, "unreadable", "%d items cannot be read. 'auditmesh repair status' names their holders; import the files again if you have them.", s.Items.Unreadable)
	need(s.Items.AtRisk > 0, "at_risk", "%d items cannot be read if one more holder goes down. 'auditmesh repair status' names them.", s.Items.AtRisk)
	need(s.Late || runs && service.EpochsBehind > 1, "late", "Verdicts are late, or cannot be fetched, so these figures are old. Run 'auditmesh status %s', and the same for the other auditors that 'auditmesh archive show' lists.", s.auditor)
	need(s.Unadopted > 0, "unadopted", "Verdicts have not adopted change %d, so no later import, drop or takedown has taken effect. Run 'auditmesh archive submit'. If the auditors have the change, 'auditmesh status %s' says what it waits for.", s.Unadopted, s.auditor)
	need(s.LongUnplaced > 0, "unplaced", "%d files were imported over a day ago, and have no copy. Run 'auditmesh archive place' where they were imported, or drop them.", s.LongUnplaced)
	need(s.Room.Unlimited == 0 && s.Room.Free < s.Rented/100*leastRoomPercent, "room", "The free room is under %d%% of what is rented. Invite more providers.", leastRoomPercent)
	need(s.LostChanges > 0, "lost_changes", "%d changes that were signed in this folder did not stand. 'auditmesh archive submit' names the commands to repeat.", s.LostChanges)
	if service == nil {
		need(s.Items.Repairing > 0, "no_service", "%d items wait for repair, and no service runs in this folder. Run 'auditmesh repair --follow', unless it runs elsewhere.", s.Items.Repairing)
		return needs
	}
	need(!runs, "service_down", "The service has stopped. Run 'auditmesh repair --follow'. If it has moved for good, delete %s in this folder.", serviceFile)
	if runs {
		for _, work := range slices.Sorted(maps.Keys(service.Failing)) {
			need(true, "failing: "+work, "The service keeps failing at %q. Its log says why.", work)
		}
		need(service.PenaltiesWait > 0, "penalties", "%d penalties are beyond the service's daily limit. Read 'auditmesh archive inspections'.", service.PenaltiesWait)
		need(service.InspectionsTroubled, "inspections", "Inspections count no failures, since too many providers do not answer the service. Check its line and load.")
	}
	return needs
}
