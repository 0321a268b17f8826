package deliver_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// An agedMesh is on rules 1 by nobody's choice. It has seats a0 to a3, and a4 stands by.
type agedMesh struct {
	*archive.Archive
	t        *testing.T
	records  []archive.Record
	mu       sync.Mutex
	statuses [5]deliver.SeatStatus
}

func newAgedMesh(t *testing.T) *agedMesh {
	m := &agedMesh{t: t, records: archivetest.AuditorRecords(5)}
	for i := range m.records {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			m.mu.Lock()
			defer m.mu.Unlock()
			_ = json.NewEncoder(w).Encode(m.statuses[i]) // the client sees a failure
		}))
		t.Cleanup(server.Close)
		m.records[i].URL = server.URL
	}
	m.Archive = must(archive.Init(t.TempDir(), "", m.records[:4]...))
	t.Cleanup(func() { m.Close() })
	check(t, m.SetParams(map[string]uint64{"rules": 1}, 0))
	archivetest.FoundMesh(t, m.Archive)
	m.report()
	return m
}

// report has all adopt the newest change, and all but some know the newest rules.
func (m *agedMesh) report(lagging ...int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.statuses {
		if m.statuses[i] = (deliver.SeatStatus{Genesis: m.Genesis.ID(), NewestRules: score.NewestRules, Adopted: m.Version.Ref().Seq}); slices.Contains(lagging, i) {
			m.statuses[i].NewestRules = 0
		}
	}
}

func (m *agedMesh) choose(rules uint64) error {
	return deliver.ChooseParams(m.t.Context(), m.Archive, map[string]uint64{"rules": rules}, 0, false)
}

func (m *agedMesh) raisesTo(rules uint64, lagging ...int) {
	m.t.Helper()
	var got, want []string
	if raise := must(deliver.RaiseRules(m.t.Context(), m.Archive)); raise != nil {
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
	t.Parallel()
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
	t.Parallel()
	m := newAgedMesh(t)
	check(t, deliver.ChooseParams(t.Context(), m.Archive, map[string]uint64{"rules": score.NewestRules}, 900, false))
	m.raisesTo(1)
	check(t, m.choose(2))
	m.raisesTo(2)
}

func TestAdoptedRulesAreNeverLoweredButARaiseCanBeCalledOff(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	check(t, m.choose(1))
	m.raisesTo(1)
	check(t, m.choose(3))
	m.report()
	wantError(t, m.choose(2), "has adopted rules 3")
	if err := m.choose(3); !errors.Is(err, archive.ErrNoChange) {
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
	t.Parallel()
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
	t.Parallel()
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	lower := map[string]uint64{"rules": 3}
	wantError(t, deliver.ChooseParams(t.Context(), m.Archive, lower, 900, false), "sent at once")
	wantError(t, deliver.ChooseParams(t.Context(), m.Archive, lower, 0, true), "sent at once")
}

func TestFoundingAnewKeepsTheAdoptedRules(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	m.report()
	_, err := founding.Found(m.Archive, founding.Founding{Name: m.Genesis.Name, Anew: true, Params: map[string]uint64{"rules": 3}})
	wantError(t, err, "has adopted rules")
}

func TestAChoiceThatHoldsTheRulesBackIsReported(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	check(t, m.choose(3))
	if raise := must(deliver.RaiseRules(t.Context(), m.Archive)); raise == nil || !raise.Held || raise.From != 3 {
		t.Errorf("the raise is %+v", raise)
	}
}

func TestAChoiceOfLowerRulesIsFoundAgainInTheChain(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t) // Its first change has the newest rules, and its folder has no note.
	check(t, deliver.RecallChosen(m.Archive))
	m.raisesTo(1)
}

func TestRulesThatWereCalledOffTooLateAreSignedAgain(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	raise := m.Version.Ref().Seq
	check(t, m.choose(1))
	for seat, want := range []uint64{1, score.NewestRules} { // one auditor's word is not enough
		m.edit(seat, func(s *deliver.SeatStatus) { s.Adopted = raise })
		m.raisesTo(want)
	}
}

func (m *agedMesh) edit(seat int, edit func(*deliver.SeatStatus)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(&m.statuses[seat])
}

func TestAChangeThatIsSignedWithoutAuditorsDoesNotWaitBehindARaise(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	m.raisesTo(score.NewestRules)
	for seat := range m.statuses {
		m.edit(seat, func(s *deliver.SeatStatus) { *s = deliver.SeatStatus{} })
	}
	for i, attempt := range []func() (*deliver.Raise, error){func() (*deliver.Raise, error) { return deliver.RaiseAgain(m.Archive) }, func() (*deliver.Raise, error) { return deliver.RaiseRules(t.Context(), m.Archive) }} {
		check(t, m.SetParams(map[string]uint64{"cheat_epochs": 25 + uint64(i)}, 0))
		later := m.Version.Ref().Seq
		if must(attempt()); m.newestUnder(1) < later || m.Version.Charter().Params.Rules != score.NewestRules {
			t.Errorf("change %d waits behind the raise, or the raise is gone", later)
		}
	}
}

func TestARaiseThatWaitsIsFoundAgainInTheChain(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	before := m.Version.Ref().Seq
	m.raisesTo(score.NewestRules)
	check(t, deliver.ForgetRaise(m.Archive))
	for i, adopted := range []uint64{before + 1, before} {
		check(t, deliver.RecallRaise(m.Archive, adopted))
		check(t, m.SetParams(map[string]uint64{"cheat_epochs": 25 + uint64(i)}, 0))
		if raise := must(deliver.RaiseAgain(m.Archive)); (raise != nil) != (adopted == before) || raise != nil && raise.From != 1 {
			t.Errorf("with change %d adopted, the raise is %+v", adopted, raise)
		}
	}
}

// beginOlder replaces the chain by one that has never had rules above 1, as an earlier release begins it.
func (m *agedMesh) beginOlder(how map[string]uint64) {
	charter, secret := m.Version.Charter(), m.Secret
	dir := m.t.TempDir()
	check(m.t, m.Close())
	m.Archive = must(archive.OpenEmpty(dir, m.KeyPath))
	must(m.Store.Commit(secret, catalog.Draft{Charter: charter}))
	must(founding.Found(m.Archive, founding.Founding{Name: "older", Params: how}))
	m.report()
}

func TestAChoiceOfRulesThatLowersNothingIsFoundAgainInTheChain(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		founding, params map[string]uint64
		from             mesh.Epoch
		held             bool
	}{
		"no choice":      {params: map[string]uint64{"cheat_epochs": 25}},
		"the same rules": {params: map[string]uint64{"rules": 1}, held: true},
		"higher rules":   {params: map[string]uint64{"rules": 3}, held: true},
		"scheduled":      {params: map[string]uint64{"rules": 3}, from: 900, held: true},
		"at founding":    {founding: map[string]uint64{"rules": 3}, params: map[string]uint64{"cheat_epochs": 25}, held: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAgedMesh(t)
			m.beginOlder(tc.founding)
			check(t, deliver.ChooseParams(t.Context(), m.Archive, tc.params, tc.from, false))
			if err := deliver.ChooseParams(t.Context(), m.Archive, tc.params, tc.from, false); !errors.Is(err, archive.ErrNoChange) {
				t.Errorf("choosing again gives %v", err)
			}
			check(t, m.SetParams(map[string]uint64{"rerun_percent": 20}, 0))
			check(t, os.RemoveAll(m.Path(deliver.ChosenFile)))
			check(t, deliver.RecallChosen(m.Archive))
			var chosen deliver.ChosenRules
			if must(m.ReadNote(deliver.ChosenFile, &chosen)); chosen.Held != tc.held || (must(m.Outlook()).Scheduled != nil) != (tc.from != 0) {
				t.Errorf("the choice is %+v, or the schedule has changed", chosen)
			}
		})
	}
}

func TestRulesThatNoQuorumKnowsAreRefusedHoweverTheyAreSigned(t *testing.T) {
	t.Parallel()
	m := newAgedMesh(t)
	head, newest := m.Store.Head(), map[string]uint64{"rules": score.NewestRules}
	for _, second := range []deliver.SeatStatus{{Genesis: m.Genesis.ID(), NewestRules: score.NewestRules - 1}, {}} { // older, or silent
		m.report(1)
		m.edit(2, func(s *deliver.SeatStatus) { *s = second })
		wantError(t, deliver.ChooseParams(t.Context(), m.Archive, newest, 0, false), "too many auditors lack rules")
		wantError(t, deliver.ChooseParams(t.Context(), m.Archive, newest, 900, false), "too many auditors lack rules")
		wantError(t, deliver.ChooseParams(t.Context(), m.Archive, newest, 0, true), "too many auditors lack rules")
	}
	if m.Store.Head() != head {
		t.Fatal("they were signed")
	}
	m.report(1)
	check(t, m.choose(score.NewestRules))
}

func TestACrashWhileARaiseIsSignedAgainLeavesItOwed(t *testing.T) {
	t.Parallel()
	for failing := range uint64(4) { // each change that is signed, or none
		m := newAgedMesh(t)
		check(t, m.SetParams(map[string]uint64{"rerun_percent": 20}, 900))
		m.raisesTo(score.NewestRules)
		check(t, m.SetParams(map[string]uint64{"cheat_epochs": 25}, 0))
		unblock := (&archivetest.Fixture{Archive: m.Archive, T: t}).Obstruct(m.Store.Head().Seq + 1 + failing)
		_, err := deliver.RaiseAgain(m.Archive)
		unblock()
		if failing < 3 && err == nil {
			t.Fatalf("change %d of the raise was signed", failing)
		}
		for _, when := range []string{"before", "after"} {
			o := must(must(archive.Open(m.Dir, "")).Outlook())
			if s := o.Scheduled; o.Charter.Params.Rules != score.NewestRules || s == nil || s.From != 900 || s.Params.Rules != score.NewestRules || s.Params.RerunPercent != 20 {
				t.Errorf("with change %d failing, %s the next command the rules are %d and the schedule is %+v", failing, when, o.Charter.Params.Rules, s)
			}
			check(t, m.Ready())
		}
		if o := must(m.SignedOutlook()); o.Charter.Params.Rules != score.NewestRules || o.Scheduled == nil {
			t.Errorf("with change %d failing, the chain ends in rules %d", failing, o.Charter.Params.Rules)
		}
	}
}

func TestFoundingAnewKeepsRulesThatWereCalledOffTooLate(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{true, false} {
		m := newAgedMesh(t)
		m.raisesTo(score.NewestRules)
		raise := m.Version.Ref().Seq
		check(t, m.choose(1))
		if late {
			m.edit(0, func(s *deliver.SeatStatus) { s.Adopted = raise })
		}
		if _, err := founding.Found(m.Archive, founding.Founding{Name: m.Genesis.Name, Anew: true}); late {
			wantError(t, err, "has adopted rules")
		} else {
			check(t, err)
		}
	}
}

func TestBringingAParameterForwardIsNoChoiceOfRules(t *testing.T) {
	t.Parallel()
	for _, chosen := range []bool{false, true} {
		m := newAgedMesh(t)
		m.beginOlder(nil)
		values := map[string]uint64{"rerun_percent": 12}
		check(t, errors.Join(m.SetParams(values, 900), m.SetParams(values, 0)))
		want := uint64(score.NewestRules)
		if chosen {
			want = 1
			check(t, errors.Join(m.choose(want), os.Remove(m.Path(deliver.ChosenFile))))
		}
		check(t, deliver.RecallChosen(m.Archive))
		m.raisesTo(want)
	}
}

func TestReplacingAScheduledRaiseIsNoChoiceOfRules(t *testing.T) {
	t.Parallel()
	for _, chosen := range []bool{false, true} {
		m := newAgedMesh(t)
		m.beginOlder(nil)
		check(t, deliver.ChooseParams(t.Context(), m.Archive, map[string]uint64{"rules": score.NewestRules}, 900, false))
		want := uint64(score.NewestRules)
		if chosen {
			want = 1
			check(t, m.choose(want))
		}
		check(t, deliver.ChooseParams(t.Context(), m.Archive, map[string]uint64{"rerun_percent": 12}, 800, false))
		check(t, errors.Join(os.Remove(m.Path(deliver.ChosenFile)), deliver.RecallChosen(m.Archive)))
		m.raisesTo(want)
	}
}
