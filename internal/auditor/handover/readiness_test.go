package handover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A handover is two charters, and what is seen of each record. All are in order at first.
type handover struct {
	old, next *mesh.Charter
	seen      Sightings
}

func charterOf(records ...mesh.Auditor) *mesh.Charter {
	return &mesh.Charter{Roster: records, Params: mesh.Params{Rules: 3}}
}

// recordsOf returns the auditors from first up to but not including end.
func recordsOf(first, end mesh.AuditorID) (records []mesh.Auditor) {
	for id := first; id < end; id++ {
		records = append(records, testAuditor(id))
	}
	return records
}

// newMachines gives the first seats the keys and addresses of auditors 10 and up.
func newMachines(records []mesh.Auditor, count int) []mesh.Auditor {
	for seat := range count {
		a := testAuditor(mesh.AuditorID(10 + seat))
		records[seat].Keys, records[seat].Peer, records[seat].URL = a.Keys, a.Peer, a.URL
	}
	return records
}

func (h *handover) edit(records []mesh.Auditor, edit func(*Sighting)) {
	for _, a := range records {
		s := h.seen[a]
		edit(&s)
		h.seen[a] = s
	}
}

func TestAHandoverWaitsUnlessAQuorumCanSignEachOfItsEpochs(t *testing.T) {
	var (
		down      = func(s *Sighting) { *s = Sighting{Trouble: errors.New("gives no status")} }
		otherKey  = func(s *Sighting) { s.Keys = []keys.SignKey{{1}} }
		oldRules  = func(s *Sighting) { s.Rules = 2 }
		behind    = func(s *Sighting) { s.Behind = true }
		noHistory = func(s *Sighting) { s.HasHistory = false }
		cutOff    = func(s *Sighting) {
			s.Unreached = []keys.SignKey{testAuditor(0).Keys.Sign, testAuditor(1).Keys.Sign}
		}
	)
	for name, tc := range map[string]struct {
		old, next []mesh.Auditor
		edit      func(*Sighting)
		of        []mesh.Auditor
		want      string // empty if it goes ahead
	}{
		"one that stays lacks its key":    {recordsOf(0, 7), recordsOf(1, 7), otherKey, recordsOf(1, 3), "auditor-1 does not run with the key"},
		"one that stays lacks the rules":  {recordsOf(0, 7), recordsOf(1, 7), oldRules, recordsOf(5, 7), "auditor-5 lacks rules 3"},
		"one that stays is behind":        {recordsOf(0, 7), recordsOf(1, 7), behind, recordsOf(5, 7), "auditor-5 has not caught up"},
		"those that lack the rules leave": {recordsOf(0, 7), recordsOf(0, 5), oldRules, recordsOf(5, 7), ""},
		"newcomers reach too few":         {recordsOf(0, 4), recordsOf(0, 6), cutOff, recordsOf(4, 6), "auditor-4 is not connected to a quorum"},
		"the only newcomer is down":       {recordsOf(0, 4), recordsOf(0, 5), down, recordsOf(4, 5), "4 of its 5 auditors are ready and 5 are needed"},
		"one of three newcomers is down":  {recordsOf(0, 4), recordsOf(0, 7), down, recordsOf(6, 7), ""},
		"a dead seat stays dead":          {recordsOf(0, 4), newMachines(recordsOf(0, 4), 1), down, append(recordsOf(0, 1), newMachines(recordsOf(0, 1), 1)...), ""},
		"a removal leaves a bare quorum":  {recordsOf(0, 7), recordsOf(1, 7), down, recordsOf(6, 7), ""},
		"the last with history leave":     {recordsOf(0, 8), recordsOf(4, 8), noHistory, recordsOf(5, 8), "auditor-5 is fetching history"},
		"over f with history stay":        {recordsOf(0, 8), recordsOf(4, 8), noHistory, recordsOf(6, 8), ""},
		"nobody leaves":                   {recordsOf(0, 4), recordsOf(0, 8), noHistory, recordsOf(0, 8), ""},
		"two move":                        {recordsOf(0, 4), newMachines(recordsOf(0, 4), 2), down, nil, ""},
	} {
		h := handover{charterOf(tc.old...), charterOf(tc.next...), Sightings{}}
		h.edit(slices.Concat(tc.old, tc.next), func(s *Sighting) { s.Rules, s.HasHistory = 3, true })
		for a, s := range h.seen {
			s.Keys, s.ConnectedAs = []keys.SignKey{a.Keys.Sign}, a.Keys.Sign
			h.seen[a] = s
		}
		h.edit(tc.of, tc.edit)
		if err := h.seen.HoldUp(h.old, h.next); (err == nil) != (tc.want == "") || !strings.Contains(fmt.Sprint(err), tc.want) {
			t.Errorf("%s: got %v, want %q", name, err, tc.want)
		}
	}
}

// The seals that would adopt the rules are those of the roster before.
func TestNewRulesWaitForTheRosterThatWillApplyThem(t *testing.T) {
	old, next := charterOf(recordsOf(0, 4)...), charterOf(recordsOf(0, 4)...)
	next.Params.Rules++
	p := Pending{base: old, changes: []Change{{Ref: mesh.CatalogRef{Seq: 4}, Charter: next}}}
	if named := p.Adoptable(p.adopted, 9, false, 9, nil, func(_, _ *mesh.Charter) bool { return false }); named.Seq != 0 {
		t.Errorf("change %d is named", named.Seq)
	}
}

func testAuditor(id mesh.AuditorID) mesh.Auditor {
	a, _ := meshtest.Auditor(id)
	a.Peer, a.URL = fmt.Sprintf("127.0.0.%d:1", id+1), fmt.Sprintf("http://127.0.0.%d:2", id+1)
	return a
}
