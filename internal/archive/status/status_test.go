package status

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const providers = 12

// take returns the status under a verdict that has failed some providers for a long time.
func take(w *packertest.World, now time.Time, failed ...mesh.ProviderID) *Status {
	epochs := make([]uint32, providers)
	for _, p := range failed {
		epochs[p] = 100
	}
	policy, err := place.PolicyToJudge(w.Archive, health.Policy{})
	w.Check(err)
	s, err := Take(w.Archive, archivetest.NewHealth(epochs...).Judge(policy), "/", now)
	w.Check(err)
	return s
}

func (s *Status) kinds() string {
	var kinds []string
	for _, need := range s.Needs {
		kinds = append(kinds, need.Kind)
	}
	return strings.Join(kinds, " ")
}

func TestADataSetIsAsSafeAsItsStripe(t *testing.T) {
	w, now := packertest.New(t, providers), time.Now()
	w.Add("films", 30_000, 50_000)
	w.Place(packertest.Coded())
	w.Add("maps", 7_000)
	archivetest.FoundMesh(t, w.Archive)
	var holders []mesh.ProviderID
	for _, st := range w.Stripes() {
		for _, shard := range st.Shards {
			holders = append(holders, w.Item(shard).Holders[0].Provider)
		}
	}
	spare := packertest.Code.N - packertest.Code.K
	for failed, want := range map[int]Counts{0: {Sound: 2}, spare - 1: {Repairing: 2}, spare: {AtRisk: 2}, spare + 1: {Unreadable: 2}} {
		s := take(w, now, holders[:failed]...)
		sets := s.DataSets.First
		if len(sets) != 2 || !strings.HasSuffix(sets[0].Folder, "/films/") || sets[0].Counts != want || sets[0].Bytes != 80_000 || sets[1].Counts != (Counts{Placing: 1}) {
			t.Errorf("with %d holders down, the data sets are %+v", failed, sets)
		}
		if (len(s.Needs) > 0) != (failed > 0) || s.Providers.Failing != failed || s.Stripes != 1 || s.Stored < 80_000 || s.Stored >= 87_000 {
			t.Errorf("with %d holders down: %+v", failed, s)
		}
	}
	if got := take(w, now.Add(25*time.Hour)).kinds(); got != "unplaced" {
		t.Errorf("a day after an import that was not placed, the needs are %q", got)
	}
}

func TestAServiceThatHasStoppedOrKeepsFailingNeedsAPerson(t *testing.T) {
	now := time.Now()
	for want, service := range map[string]*Service{
		"":                {Seen: now, Standby: true, EpochsBehind: 1},
		"service_down":    {Seen: now.Add(-2 * time.Minute), Failing: map[string]string{"upkeep": "old news"}},
		"failing: upkeep": {Seen: now, Failing: map[string]string{"upkeep": "no room"}},
		"late":            {Seen: now, EpochsBehind: 2},
	} {
		if got := (Status{}).With(service, now).kinds(); got != want {
			t.Errorf("%+v needs %q, want %q", service, got, want)
		}
	}
}

func TestTheSummarySaysThatAVerdictIsThin(t *testing.T) {
	w := packertest.New(t, providers)
	archivetest.FoundMesh(t, w.Archive)
	for _, thin := range []bool{false, true} {
		h := archivetest.NewHealth(make([]uint32, providers)...)
		h.Thin = thin
		s, err := Take(w.Archive, h.Judge(health.Policy{}), "/", time.Now())
		w.Check(err)
		if says := strings.Contains(fmt.Sprint(s.Summary()), "under half"); says != thin {
			t.Errorf("if thin is %v, the summary is %v", thin, s.Summary())
		}
	}
}

func TestDataSetsAreTheFoldersInTheDeepestCommonOne(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		var paths []string
		var sets dataSets
		for range 1 + r.IntN(6) {
			path := "/"
			for range r.IntN(3) + int(seed%3) {
				path += []string{"a/", "a/", "a/", "ab/"}[r.IntN(4)]
			}
			paths = append(paths, path+"file")
			sets.add(path+"file", 1, health.Stored)
		}
		depth := 1
		for start := func(path string, n int) string { return fmt.Sprint(strings.SplitAfter(path, "/")[:n]) }; depth < strings.Count(paths[0], "/") &&
			!slices.ContainsFunc(paths, func(p string) bool {
				return strings.Count(p, "/") <= depth || start(p, depth+1) != start(paths[0], depth+1)
			}); {
			depth++
		}
		want := map[string]int64{}
		for _, path := range paths {
			parts := strings.SplitAfter(path, "/")
			want[strings.Join(parts[:min(depth+1, len(parts)-1)], "")]++
		}
		got := sets.worstFirst()
		if len(got) != len(want) || slices.ContainsFunc(got, func(set DataSet) bool { return set.Sound != want[set.Folder] || set.Bytes != uint64(set.Sound) }) {
			t.Fatalf("%q make the data sets %v, want %v", paths, sets.sets, want)
		}
	}
}

func TestAFileThatHasLostEveryCopyIsUnreadableAndANewOneIsBeingPlaced(t *testing.T) {
	w := packertest.New(t, providers)
	lost := w.Add("films", 30_000)
	archivetest.FoundMesh(t, w.Archive)
	if s := take(w, time.Now()); s.Items != (Counts{Placing: 1}) || len(s.Needs) > 0 {
		t.Errorf("after the first import the items are %+v, and the needs %q", s.Items, s.kinds())
	}
	w.Place(packer.Request{})
	w.Add("maps", 7_000)
	for _, p := range archive.HolderIDs(w.Item(lost[0])) {
		w.Check(errors.Join(place.ForceRelease(w.Archive, fmt.Sprint("p", p), lost), w.Close()))
	}
	w.Add("notes", 100)
	if s := take(w, time.Now()); s.Items != (Counts{Unreadable: 1, Placing: 2}) || s.kinds() != "unreadable" || s.DataSets.First[0].Unreadable != 1 {
		t.Errorf("the items are %+v, and the needs %q", s.Items, s.kinds())
	}
}

func TestNoProviderIsSaidToPassWithoutAVerdictForIt(t *testing.T) {
	w := packertest.New(t, 2)
	archivetest.FoundMesh(t, w.Archive)
	h := archivetest.NewHealth(0, 0)
	h.Providers[1] = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true, Runs: 1, Score: 1}
	s, err := Take(w.Archive, h.Judge(health.Policy{}), "/", time.Now())
	if w.Check(err); s.Providers.Passing != 1 || s.Providers.Lapsed != 1 {
		t.Errorf("with a lapsed pass, the providers are %+v", s.Providers)
	}
	s, err = Take(w.Archive, (&health.Health{Late: true}).Judge(health.Policy{}), "/", time.Now())
	if w.Check(err); s.Providers.Passing != 0 || s.kinds() != "late" || !strings.Contains(s.Needs[0].Text, w.Version.Charter().Roster[0].URL) {
		t.Errorf("with no verdict, the providers are %+v, and the needs %v", s.Providers, s.Needs)
	}
}

func TestAChangeThatVerdictsKeepLeavingOutNeedsAPerson(t *testing.T) {
	w := packertest.New(t, 2)
	archivetest.FoundMesh(t, w.Archive)
	adopted := w.Version.Ref().Seq
	needsAt := func(epoch mesh.Epoch) string {
		h := archivetest.NewHealth(0, 0)
		h.Epoch, h.Adopted = w.Genesis.Schedule.First+epoch, adopted
		s, err := Take(w.Archive, h.Judge(health.Policy{}), "/", time.Now())
		w.Check(err)
		return s.kinds()
	}
	w.Check(errors.Join(w.SetParams(map[string]uint64{"cheat_epochs": 5}, w.Earliest()+5000), w.Close()))
	if got := needsAt(10); got != "" {
		t.Errorf("scheduled parameters need %q", got)
	}
	w.Add("films", 100)
	if soon, late := needsAt(0), needsAt(10); soon != "" || late != "unadopted" {
		t.Errorf("a new change needs %q, and one that has waited %q", soon, late)
	}
}

func TestANewRosterMayHoldUpLaterChangesFromTheStart(t *testing.T) {
	w := packertest.New(t, 2)
	archivetest.FoundMesh(t, w.Archive)
	h := archivetest.NewHealth(0, 0)
	h.Epoch, h.Adopted = w.Genesis.Schedule.First-1, w.Version.Ref().Seq
	want := func(when string, seq uint64) {
		t.Helper()
		if got, err := WaitingCharter(w.Archive, h); got != seq || err != nil {
			t.Errorf("%s it gives %d, %v", when, got, err)
		}
	}
	w.Check(errors.Join(w.SetParams(map[string]uint64{"cheat_epochs": 5}, 0), w.Close()))
	w.Add("films", 100)
	want("after new parameters", 0)
	h.Adopted = w.Version.Ref().Seq
	w.Check(errors.Join(w.Archive.Add(archivetest.AuditorRecords(5)[4]), w.Close()))
	want("with nothing behind the roster", 0)
	w.Add("more", 100)
	want("behind the roster", h.Adopted+1)
	h.Adopted++
	want("once that is adopted", 0)
}
