package archive

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/score"
)

// An agedMesh is on rules 1 by nobody's choice. It has seats a0 to a3, and a4 stands by.
type agedMesh struct {
	*Archive
	t        *testing.T
	records  []Record
	mu       sync.Mutex
	statuses [5]seatStatus
}

func newAgedMesh(t *testing.T) *agedMesh {
	m := &agedMesh{t: t, records: auditorRecords(5)}
	for i := range m.records {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			m.mu.Lock()
			defer m.mu.Unlock()
			_ = json.NewEncoder(w).Encode(m.statuses[i]) // the client sees a failure
		}))
		t.Cleanup(server.Close)
		m.records[i].URL = server.URL
	}
	m.Archive = must(Init(t.TempDir(), "", m.records[:4]...))
	t.Cleanup(func() { m.Close() })
	check(t, m.SetParams(map[string]uint64{"rules": 1}, 0))
	foundMesh(t, m.Archive)
	m.report()
	return m
}

// report has all adopt the newest change, and all but some know the newest rules.
func (m *agedMesh) report(lagging ...int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.statuses {
		if m.statuses[i] = (seatStatus{m.Genesis.ID(), score.NewestRules, m.Version.Ref().Seq}); slices.Contains(lagging, i) {
			m.statuses[i].NewestRules = 0
		}
	}
}

func (m *agedMesh) choose(rules uint64) error {
	return m.ChooseParams(m.t.Context(), map[string]uint64{"rules": rules}, 0, false)
}

func (m *agedMesh) raisesTo(rules uint64, lagging ...int) {
	m.t.Helper()
	var got, want []string
	if raise := must(m.RaiseRules(m.t.Context())); raise != nil {
		got = raise.Lagging
	}
	for _, i := range lagging {
		want = append(want, m.records[i].Name)
	}
	if now := must(m.Outlook()).Charter.Params.Rules; now != rules || !slices.Equal(got, want) {
		m.t.Fatalf("the rules are %d and %v lag, want %d and %v", now, got, rules, want)
	}
}

func TestTheRulesRiseOnceEverySeatKnowsThem(t *testing.T) {
	m := newAgedMesh(t)
	m.report(0)
	m.raisesTo(1, 0)
	check(t, m.Add(m.records[4]))
	check(t, m.Remove(m.records[0].Role, m.records[0].Name))
	m.raisesTo(1, 0) // Its seat is still in the adopted roster.
	m.report(0, 4)
	m.raisesTo(1, 4)
	m.report(0)
	m.raisesTo(score.NewestRules)
}

func TestTheRulesNeverRiseAgainstAChoiceOrASchedule(t *testing.T) {
	m := newAgedMesh(t)
	check(t, m.ChooseParams(t.Context(), map[string]uint64{"rules": score.NewestRules}, 900, false))
	m.raisesTo(1)
	check(t, m.choose(2))
	m.raisesTo(2)
}

func TestAdoptedRulesAreNeverLoweredButARaiseCanBeCalledOff(t *testing.T) {
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	check(t, m.choose(1))
	m.raisesTo(1)
	check(t, m.choose(3))
	m.report()
	wantError(t, m.choose(2), "has adopted rules 3")
	if err := m.choose(3); !errors.Is(err, ErrNoChange) {
		t.Errorf("choosing the rules in force gives %v", err)
	}
}

// newestUnder returns the newest change with some rules.
func (m *agedMesh) newestUnder(rules uint64) uint64 {
	for seq := m.Version.Ref().Seq; ; seq-- {
		charter, _, err := m.Store.Charter(seq)
		if check(m.t, err); charter.Params.Rules == rules {
			return seq
		}
	}
}

func TestARaiseThatWaitsHoldsNoLaterChangeBack(t *testing.T) {
	for _, scheduled := range []bool{false, true} {
		m := newAgedMesh(t)
		if scheduled {
			check(t, m.SetParams(map[string]uint64{"rerun_percent": 20}, 900))
		}
		m.raisesTo(score.NewestRules)
		for epochs := uint64(25); epochs < 27; epochs++ {
			check(t, m.SetParams(map[string]uint64{"cheat_epochs": epochs}, 0))
			later := m.Version.Ref().Seq
			m.raisesTo(score.NewestRules)
			head := m.Version.Ref().Seq
			if m.raisesTo(score.NewestRules); m.newestUnder(1) < later || m.Version.Ref().Seq != head || (must(m.Outlook()).Scheduled != nil) != scheduled {
				t.Fatalf("change %d waits behind the raise, or was freed twice, or the schedule changed", later)
			}
		}
		m.report()
		check(t, m.SetParams(map[string]uint64{"cheat_epochs": 30}, 0))
		head := m.Version.Ref().Seq
		if m.raisesTo(score.NewestRules); m.Version.Ref().Seq != head {
			t.Error("an adopted raise was signed again")
		}
	}
}

func TestOnlyAnImmediateChangeCallsOffARaise(t *testing.T) {
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	lower := map[string]uint64{"rules": 3}
	wantError(t, m.ChooseParams(t.Context(), lower, 900, false), "sent at once")
	wantError(t, m.ChooseParams(t.Context(), lower, 0, true), "sent at once")
}

func TestFoundingAnewKeepsTheAdoptedRules(t *testing.T) {
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	m.report()
	_, err := m.Found(Founding{Name: m.Genesis.Name, Anew: true, Params: map[string]uint64{"rules": 3}})
	wantError(t, err, "has adopted rules")
}

func TestAChoiceThatHoldsTheRulesBackIsReported(t *testing.T) {
	m := newAgedMesh(t)
	check(t, m.choose(3))
	if raise := must(m.RaiseRules(t.Context())); raise == nil || !raise.Held || raise.From != 3 {
		t.Errorf("the raise is %+v", raise)
	}
}

func TestAChoiceOfLowerRulesIsFoundAgainInTheChain(t *testing.T) {
	m := newAgedMesh(t) // Its first change has the newest rules, and its folder has no note.
	check(t, m.recallChosen())
	m.raisesTo(1)
}
