package member

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

// Known issue (harm): If a provider's `member` folder is put back from a backup that has an unanswered request, the daemon signs that request anew. It can so undo a later one, and bring back a payee that was corrected.
// To avoid it: After putting the folder back, check `provider status`, and repeat the later request.
func TestKnownBugABackupRepeatsARequestThatWasOverruled(t *testing.T) {
	backup, asked := State{Name: "ann"}, time.Unix(1e9, 0)
	backup.Ask(Request{Topic: Payee, Change: request.Change{Payee: new("mistyped")}})
	old := backup.Last(Payee)
	backup.number(old, asked)
	correction := old.Number + 60_000 // signed after the backup was made
	backup.answered(old.Number, request.Answer{Outcome: request.Stale, Last: correction})
	if backup.number(old, asked.Add(10*time.Minute)); backup.ready(*old) && old.Number > correction {
		t.Skip("the mistyped payee is asked for again, under a number that the archive takes")
	}
	t.Fatal("the bug is gone")
}

// Known issue (harm): A `provider join` that the archive refuses still deletes the provider's unanswered requests, such as a `leave`. They are never repeated.
// To avoid it: Make them again.
func TestKnownBugARefusedJoinDeletesUnansweredRequests(t *testing.T) {
	s := State{Name: "ann"}
	s.Ask(Request{Topic: Leave, Change: request.Change{Leave: new(true)}})
	s.Ask(Request{Topic: Join, Change: request.Change{Join: &request.Join{Name: "other"}}})
	s.number(s.Last(Join), time.Unix(1e9, 0))
	if s.answered(s.LastNumber, request.Answer{Outcome: request.Refused}); s.Last(Leave) == nil {
		t.Skip("the request to leave is gone")
	}
	t.Fatal("the bug is gone")
}

// Known issue (harm): After an archive has started again from an export, a volunteer takes the new catalog for one from before it joined, until that has as many changes. `provider status` does not find it, and its daemon follows no move of the reception.
func TestKnownBugAVolunteerComparesChangesOfTwoChains(t *testing.T) {
	s := State{Name: "ann", JoinedIn: 60, Reception: "http://old.example.org"}
	if s.ReceptionIn(5, "http://new.example.org"); s.Reception == "http://old.example.org" {
		t.Skip("change 5 of the new chain counts as older than change 60 of the old")
	}
	t.Fatal("the bug is gone")
}
