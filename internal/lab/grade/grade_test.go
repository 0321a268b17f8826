package grade

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var root, batchID = mesh.Hash{1}, mesh.Hash{2}

// gradeEdited grades the logs of a clean one-epoch run, after edit has changed
// the outsider's review or added entries.
func gradeEdited(t *testing.T, edit func(*record.Review) []record.Entry) *Report {
	t.Helper()
	return gradeWith(t, "", edit)
}

// gradeWith is gradeEdited with more fields in the scenario.
func gradeWith(t *testing.T, fields string, edit func(*record.Review) []record.Entry) *Report {
	t.Helper()
	s, err := scenario.Parse([]byte("{auditors: 4, providers: 3, items: 9, epoch: 1m, epochs: 1, clients: {count: 1}, " + fields + "}"))
	if err != nil {
		t.Fatal(err)
	}
	w, dir := world.New(s, world.Hosts{}, time.Unix(0, 0)), t.TempDir()
	review := &record.Review{
		Recomputed: root, Batches: []mesh.Hash{batchID}, Complete: []mesh.AuditorID{0, 1, 2, 3},
		Accused: []record.Accusation{{Provider: 0, Challenges: 10, Failures: 1}}, Failed: []mesh.ProviderID{0},
	}
	entries := []record.Entry{
		{Kind: record.Witnessed, Epoch: 1, Hash: root, Review: review},
		{Kind: record.Followed, Epoch: 1, Hash: root, Time: w.Schedule.Cutoff(1).Add(2 * time.Second)},
		{Kind: record.Refused, Epoch: 1, Refusals: &record.Refusals{Asked: 10, Refused: 1, Slots: 1}},
		{Kind: string(auditor.ReceiptObtained), Epoch: 1, Hash: batchID},
	}
	for a := range s.Auditors {
		entries = append(entries, record.Entry{Kind: string(auditor.Final), Who: a, Epoch: 1, Hash: root})
	}
	log, err := record.Open(dir, "all")
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range append(entries, edit(review)...) {
		log.Add(e)
	}
	report, err := Grade(w, dir)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCleanRunBreaksNothing(t *testing.T) {
	r := gradeEdited(t, func(*record.Review) []record.Entry { return nil })
	if r.PromisesBroken != 0 || r.EpochsFinalized != 1 || r.VerdictWaitMax != 2 || r.Epochs[0].WaitMedian != 2 {
		t.Fatalf("%+v", r)
	}
}

func TestJudgementMayWaitOnTooFewReports(t *testing.T) {
	r := gradeEdited(t, func(r *record.Review) []record.Entry {
		r.Unjudged, r.Failed = r.Failed, nil
		return nil
	})
	if r.PromisesBroken != 0 {
		t.Fatal(r.Violations)
	}
}

func TestSlanderMayOnlyDisputeAndOnlyWhileChallengesAreMissing(t *testing.T) {
	victim := []mesh.ProviderID{1}
	for name, c := range map[string]struct {
		disputed, underaudited []mesh.ProviderID
		broken                 int
	}{
		"disputed, with challenges missing": {victim, victim, 0},
		"disputed, with all made":           {victim, nil, 1},
		"failed outright":                   {nil, victim, 1},
	} {
		r := gradeWith(t, "auditor_groups: {liar: 1}, acts: [{do: slander, auditors: liar}]", func(r *record.Review) []record.Entry {
			r.Failed, r.Disputed, r.Underaudited = append(r.Failed, victim...), c.disputed, c.underaudited
			return nil
		})
		if r.PromisesBroken != c.broken {
			t.Errorf("%s: got %v", name, r.Violations)
		}
	}
}

func TestEachBrokenPromiseIsCaught(t *testing.T) {
	adding := func(e record.Entry) func(*record.Review) []record.Entry {
		return func(*record.Review) []record.Entry { return []record.Entry{e} }
	}
	changing := func(change func(*record.Review)) func(*record.Review) []record.Entry {
		return func(r *record.Review) []record.Entry { change(r); return nil }
	}
	for name, c := range map[string]struct {
		promise int
		edit    func(*record.Review) []record.Entry
	}{
		"second root":    {1, adding(record.Entry{Kind: string(auditor.RootSigned), Epoch: 1, Hash: mesh.Hash{9}})},
		"dropped batch":  {2, changing(func(r *record.Review) { r.Batches = nil })},
		"other root":     {3, changing(func(r *record.Review) { r.Recomputed[1]++ })},
		"bad one passed": {4, changing(func(r *record.Review) { r.Failed = nil })},
		"unreported":     {4, adding(record.Entry{Kind: record.Refused, Epoch: 1, Provider: 2, Refusals: &record.Refusals{Asked: 4, Refused: 4, Slots: 1}})},
		"older epoch":    {5, adding(record.Entry{Kind: record.Followed})},
		"good one fails": {6, changing(func(r *record.Review) { r.Failed = append(r.Failed, 1) })},
		"few reports":    {6, changing(func(r *record.Review) { r.Unjudged = r.Failed })},
		"other unjudged": {4, changing(func(r *record.Review) { r.Failed, r.Unjudged = nil, []mesh.ProviderID{1} })},
		"intact copy":    {6, changing(func(r *record.Review) { r.FailedCopies = []record.Copy{{Provider: 1}} })},
		"right job":      {6, changing(func(r *record.Review) { r.Cheats = []mesh.ProviderID{1} })},
	} {
		if r := gradeEdited(t, c.edit); len(r.Violations) != 1 || r.Violations[0].Promise != c.promise {
			t.Errorf("%s: got %v, want one breach of promise %d", name, r.Violations, c.promise)
		}
	}
}
