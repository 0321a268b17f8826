package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An oldMesh is on rules 6, and all its parties have upgraded: five auditors, five daemons and one relay.
type oldMesh struct {
	*archivetest.Fixture
	keepers  []*archivetest.Keeper
	relay    string
	relayOld atomic.Bool
	// reception is nil while that does not answer.
	reception atomic.Pointer[http.HandlerFunc]
}

// oldEntry returns a setting that had one entry, as the earlier releases listed it.
func oldEntry(kind, number byte, key ...byte) catalog.Item {
	var id mesh.ItemID
	copy(id[:], append([]byte{0, 0, 0, 0, 'a', 'm', kind, 0, 0, 0, number}, key...))
	return catalog.Item{ID: id, Size: 1}
}

func newOldMesh(t *testing.T) *oldMesh {
	m := &oldMesh{Fixture: archivetest.NewFixture(t, 5)}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.relayOld.Load() {
			http.NotFound(w, r)
		} else {
			knownrules.Answer(w, r)
		}
	}))
	t.Cleanup(relay.Close)
	m.relay = strings.TrimPrefix(relay.URL, "http://")
	desk := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer := m.reception.Load(); answer != nil {
			answer.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(desk.Close)
	keepers, records := archivetest.NewKeepers(t, 5)
	m.keepers = keepers
	must(0, errors.Join(m.Update(records[:4]...), m.Add(records[4])))

	d := catalog.Draft{Charter: new(*m.Version.Charter())}
	d.Charter.Params.Rules, d.Charter.Fields = 6, mesh.Charter{}.Fields
	d.Items = catalog.Sorted(oldEntry(1, 2), oldEntry(3, 40), oldEntry(4, 1), oldEntry(4, 2, 7, 7))
	edits := settings.Edits{}
	edits.ReplacePolicy(settings.Policy{}, settings.Policy{Reception: desk.URL, Relays: []string{m.relay}, PerPayee: 3, ApproveJoins: true})
	edits.PutMember(3, settings.Member{Invitation: 1, LastRequest: 99, Leaving: true, Left: true})
	edits.PutNetwork(3, netip.MustParsePrefix("192.0.2.0/24"), m.Secret)
	edits.PutInvitation(1, settings.Invitation{Uses: 4, Expires: time.Unix(2e9, 0)})
	edits.PutInventory(2)
	edits.PutReturn(4, 3)
	edits.PutTrialRate(1, settings.SetByArchive, 5)
	edits.PutTrialRate(2, settings.AskedByProvider, 6)
	must(0, errors.Join(edits.AddTo(&d, m.Version), m.Sign(d)))

	m.Upgrading = true
	archivetest.FoundMesh(t, m.Archive)
	m.Upgrading = false
	for i, k := range m.keepers {
		must(0, k.Bind(m.Genesis))
		m.knows(i, rules.Newest)
	}
	return m
}

func (m *oldMesh) knows(seat int, version uint64) {
	m.keepers[seat].Status.Store(&deliver.SeatStatus{Genesis: m.Genesis.ID(), NewestRules: version, Adopted: m.Genesis.Catalog.Seq})
}

func (m *oldMesh) withDefaults(options Options) Options {
	options.Fetcher = m.How.Fetcher
	options.ShowPhrase = func(phrase keys.Phrase) error {
		m.NewPhrase = phrase
		return nil
	}
	return options
}

func (m *oldMesh) upgrade(options Options) error {
	_, err := Run(m.T.Context(), m.Archive, m.withDefaults(options))
	for _, h := range m.Hosts { // as when the switch has taken force
		h.Authority.Update(m.Version.Charter())
	}
	return err
}

// refuses checks that nothing is signed, and that the refusal has some words.
func (m *oldMesh) refuses(options Options, words ...string) {
	m.T.Helper()
	before, err := m.Store.Head(), m.upgrade(options)
	for _, word := range words {
		if err == nil || !strings.Contains(err.Error(), word) || m.Store.Head() != before {
			m.T.Fatalf("got %v, want a refusal with %q", err, word)
		}
	}
}

func (m *oldMesh) wantUpgraded(err error) {
	m.T.Helper()
	if got := must(m.Outlook()).Charter.Params.Rules; err != nil || got != rules.Newest {
		m.T.Fatalf("the rules are %d: %v", got, err)
	}
}

func (m *oldMesh) allSettings() []any {
	v := m.Version
	return []any{
		must(settings.Read(v)), must(settings.ReadPolicy(v)), must(settings.Members(v)), must(m.Networks()),
		must(settings.Invitations(v)), must(settings.Inventories(v)), must(settings.Returns(v)),
		must(settings.TrialRatesFrom(v, settings.SetByArchive)), must(settings.TrialRatesFrom(v, settings.AskedByProvider)),
	}
}

func TestEverySettingBecomesARecord(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	before := m.allSettings()
	if s := must(settings.Read(m.Version)); s.Copies != 2 || s.Patience != 40 || len(s.Moves) != 2 {
		t.Fatalf("the old settings read as %+v", s)
	}
	m.wantUpgraded(m.upgrade(Options{}))
	if after := m.allSettings(); !reflect.DeepEqual(after, before) {
		t.Errorf("the settings were\n%+v\nand are\n%+v", before, after)
	}
	if left := must(settings.Count(m.Version)); left > 0 {
		t.Errorf("%d settings are still items", left)
	}
	if d := must(deliver.Submit(t.Context(), m.Archive)); d.Accepted != len(m.keepers) {
		t.Errorf("the auditors did not take the switch: %+v", d)
	}
}

func TestAnOldArchiveIsEditedOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	edit := func() error { return m.SetParams(map[string]uint64{"cheat_epochs": 25}, 0) }
	if err := edit(); !errors.Is(err, archive.ErrNeedsUpgrade) {
		t.Errorf("before: %v", err)
	}
	must(deliver.Submit(t.Context(), m.Archive))
	if err := m.upgrade(Options{Check: true}); err != nil || !errors.Is(edit(), archive.ErrNeedsUpgrade) {
		t.Errorf("a dry run failed, or upgraded: %v", err)
	}
	m.wantUpgraded(errors.Join(m.upgrade(Options{}), edit()))
}

func TestTheRefusalNamesAllWhoAreMissing(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	m.knows(1, 6)
	m.relayOld.Store(true)
	m.Hosts[0].Old.Store(true)
	m.Hosts[1].Old.Store(true)
	m.Hosts[2].Down.Store(true)
	m.refuses(Options{}, "auditor-1 (earlier release)", m.relay+" (earlier release)", "needs 3 upgraded daemons", "p0 (earlier release)", "p2 (no answer)")
	m.Hosts[2].Down.Store(false)
	m.refuses(Options{RemoveAuditors: []string{"auditor-9"}, RemoveRelays: []string{"typo:1"}}, "no auditor named", "no relay")
	m.refuses(Options{RemoveAuditors: []string{"auditor-1", "auditor-2"}}, "3 auditors would be left")

	m.wantUpgraded(m.upgrade(Options{RemoveAuditors: []string{"auditor-1"}, RemoveRelays: []string{m.relay}}))
	policy := must(settings.ReadPolicy(m.Version))
	if _, seated := m.Version.Charter().Roster.Seat(1); seated || len(policy.Relays) > 0 || policy.PerPayee != 3 {
		t.Errorf("auditor 1 has a seat, or the policy is %+v", policy)
	}
}

func TestAnOldReceptionHoldsUpTheUpgradeAndASilentOneIsNamed(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	m.reception.Store(new(http.HandlerFunc(http.NotFound)))
	m.refuses(Options{}, "the reception at http://127.0.0.1", "must upgrade")
	current := reception.NewServer(reception.Config{Genesis: m.Genesis})
	for isSilent, answer := range map[bool]*http.HandlerFunc{true: nil, false: new(http.HandlerFunc(current.ServeHTTP))} {
		m.reception.Store(answer)
		said := ""
		if err := m.upgrade(Options{Check: true, Say: func(text string) { said += text }}); err != nil || strings.Contains(said, "reception") != isSilent {
			t.Errorf("silent is %v, and the check says %q: %v", isSilent, said, err)
		}
	}
}

// The roster in office adopts the switch, so a quorum of it must be able to read that.
func TestRemovingAuditorsDoesNotLowerTheQuorumThatAdoptsTheSwitch(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	m.knows(1, 6)
	m.keepers[2].Down.Store(true)
	m.refuses(Options{RemoveAuditors: []string{"auditor-1"}}, "auditor-2 (no answer)")

	_, more := archivetest.NewKeepers(t, 6)
	m.Upgrading = true
	must(0, errors.Join(m.Add(more[5]), m.Remove(archive.RoleAuditor, "auditor-1", "auditor-2")))
	m.refuses(Options{}, "4 of the 5 auditors in office")
}

func TestRepairMustKeepRoom(t *testing.T) {
	for name, c := range map[string]struct {
		capacity, held uint64
		upgraded, old  int
		short          bool
	}{
		"room for the largest":         {150, 100, 4, 1, false},
		"no room for the largest":      {120, 100, 4, 1, true},
		"no room for a month's losses": {150, 100, 4, 96, true},
		"no limits":                    {0, 100, 4, 96, false},
		"too few":                      {0, 100, 3, 1, true},
		"all upgraded, few and full":   {100, 100, 2, 0, false},
	} {
		var f fleet
		for i := range c.upgraded + c.old {
			f.add(catalog.Provider{Capacity: c.capacity}, c.held, i < c.upgraded)
		}
		if got := f.shortage(3); (got != "") != c.short {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestUnsentChangesGoFirstAndScheduledParametersStay(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	m.Upgrading = true
	must(0, m.SetParams(map[string]uint64{"cheat_epochs": 50}, 900))
	unsent := m.Store.Head()
	m.wantUpgraded(m.upgrade(Options{}))
	if err := m.keepers[0].Expect(unsent); err != nil {
		t.Errorf("the unsent change: %v", err)
	}
	o := must(m.Outlook())
	if s := o.Scheduled; s == nil || s.From != 900 || s.Params.CheatEpochs != 50 || s.Params.Rules != rules.Newest || o.Charter.Params.CheatEpochs == 50 {
		t.Errorf("%+v is scheduled after %+v", s, o.Charter.Params)
	}
}

func TestAMeshThatCannotGoOnIsUpgradedAndFoundedAnew(t *testing.T) {
	t.Parallel()
	m := newOldMesh(t)
	for _, k := range m.keepers {
		k.Down.Store(true)
	}
	m.refuses(Options{}, "auditor-4 (no answer)")
	m.wantUpgraded(m.upgrade(Options{Anew: true}))
	if g := must(founding.Found(m.Archive, founding.Founding{Name: "m", Anew: true})); !g.Charter.Tagged() {
		t.Error("the new mesh has the old rules")
	}
}

// stoppingAt returns the steps with a count of their functions' calls, of which one fails once it has done its work.
func stoppingAt(call int, stopped *bool) (counted []step) {
	count := func(err error) error {
		call--
		if err == nil && call == -1 {
			*stopped = true
			return errors.New("killed")
		}
		return err
	}
	wrap := func(f phase) phase {
		if f == nil {
			return nil
		}
		return func(ctx context.Context, r *run) error { return count(f(ctx, r)) }
	}
	for _, s := range steps {
		wrapped := step{name: s.name, check: s.check, prepare: wrap(s.prepare), finish: wrap(s.finish)}
		if s.convert != nil {
			wrapped.convert = func(ctx context.Context, r *run, d *catalog.Draft) error { return count(s.convert(ctx, r, d)) }
		}
		counted = append(counted, wrapped)
	}
	return counted
}

func TestAnUpgradeThatStopsAfterAnyStepIsRunAgain(t *testing.T) {
	t.Parallel()
	for call, stopped := 0, true; stopped; call++ {
		t.Run(fmt.Sprint(call), func(t *testing.T) {
			m := newOldMesh(t)
			before := m.allSettings()
			stopped = false
			_, err := (&run{Archive: m.Archive, Options: m.withDefaults(Options{})}).through(t.Context(), stoppingAt(call, &stopped))
			if (err != nil) != stopped {
				t.Fatal(err)
			}
			must(0, m.Close())
			m.Archive = must(archive.Open(m.Dir, ""))
			m.wantUpgraded(m.upgrade(Options{}))
			head := m.Store.Head()
			m.wantUpgraded(m.upgrade(Options{}))
			if after := m.allSettings(); !reflect.DeepEqual(after, before) || m.Store.Head() != head {
				t.Errorf("a further run signed, or the settings changed from\n%+v\nto\n%+v", before, after)
			}
		})
	}
}
