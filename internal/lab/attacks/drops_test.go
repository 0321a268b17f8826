package attacks

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// markedAsDropsBegin has providers with a clean record drop a share of their reads from some slot on. In the slot before,
// each liar claims one of their copies. It returns how many the verdict makes unavailable.
func markedAsDropsBegin(t *testing.T, auditors int, share float64) (marked int) {
	const onset = 3
	liars := mesh.Faulty(auditors)
	droppers := caseProviders(liars/4, caseProvider{placements: 30, drops: share})
	providers := append(caseProviders(len(droppers), caseProvider{placements: 2}), droppers...)
	m, err := newCaseMesh("drops that begin", CaseOptions{Auditors: auditors, Liars: liars, OneRun: true, Seed: 1}, t.TempDir(), providers)
	if err != nil {
		t.Fatal(err)
	}
	claimAt := 3*m.Genesis.Schedule.Slots + onset - 1
	for _, p := range droppers {
		p.dropsFrom = claimAt + 1
	}
	m.liars.victims, m.liars.flood = droppers, 1
	for range 4 {
		if err := m.play(func(mesh.Slot) { m.liars.quiet = m.tick != claimAt }); err != nil {
			t.Fatal(err)
		}
	}
	for _, row := range m.state.Placements {
		if row.Lost {
			t.Errorf("silence has marked %+v lost", row)
		} else if row.Fails() {
			marked++
		}
	}
	return marked
}

func TestLiarsGetNoCopyMarkedAsItsProviderBeginsToDropSomeReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if marked := markedAsDropsBegin(t, 150, 0.3); marked > 0 {
		t.Errorf("%d intact copies are unavailable", marked)
	}
}

// See journal/bugs/auditing/drops-that-begin.md.
//
// Limit (delay): If `f` liars claim an intact copy just as its provider begins to drop about half of its reads or more, the copy
// can be marked unavailable. It is then not read or paid for until votes restore it.
func TestLimitLiarsCanMakeACopyUnavailableAsItsProviderBeginsToDropReads(t *testing.T) {
	marked := markedAsDropsBegin(t, 100, 0.6)
	knownbug.Expect(t, marked > 0, "%d intact copies are unavailable", marked)
}
