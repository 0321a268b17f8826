package rule

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A subject is a provider under the default rule. Each test takes a minute, and is of another item and by another witness.
type subject struct {
	Record
	Circumstances
	epoch mesh.Epoch
	tests int
}

func newSubject() *subject { return &subject{Record: NewRecord(0), epoch: 1} }

func (s *subject) see(times int, o Observation) {
	for range times {
		s.tests, s.Now = s.tests+1, s.Now.Add(time.Minute)
		each := o
		if each.Epoch = s.epoch; o.Item == (mesh.ItemID{}) {
			each.Item[1], each.Item[2] = byte(s.tests), byte(s.tests>>8)
		}
		if o.Witness == 0 {
			each.Witness = mesh.ProviderID(s.tests)
		}
		s.Observe(each)
		Rule{DefaultGap}.Decide(&s.Record, s.Circumstances)
	}
}

func (s *subject) verdict(up bool) {
	s.Settle(s.epoch, up)
	s.epoch++
	Rule{DefaultGap}.Decide(&s.Record, s.Circumstances)
}

func (s *subject) free() bool { return s.Stop == nil && s.Conviction == nil }

var (
	served   = Observation{Test: Pause, Outcome: inspection.Passed, Asked: Chunks, Served: Chunks}
	borrowed = Observation{Test: Pause, Outcome: inspection.Borrowed, Asked: Chunks}
	sent     = Observation{Test: Witness, Outcome: inspection.Passed}
	refused  = Observation{Test: Witness, Outcome: inspection.Refused}
)

func TestABorrowerIsConvictedOnceAVerdictHasPaidItAndKeepsThePayFromBefore(t *testing.T) {
	s := newSubject()
	s.see(clearingRun, served)
	s.verdict(true)
	s.see(1, borrowed)
	s.see(1, served) // which is no run
	s.see(11, borrowed)
	s.see(50, sent) // which is another question
	if !s.free() || !s.OnTrial() {
		t.Fatalf("before the verdict: %+v", s.Record)
	}
	s.verdict(true)
	if s.Conviction == nil || *s.Conviction != (Conviction{mesh.Keeping, 1}) {
		t.Errorf("the conviction is %+v", s.Conviction)
	}
}

func TestNoFailureOfAnEpochThatAuditorsFailedOrThatHasNoVerdictCounts(t *testing.T) {
	for _, outcome := range []inspection.Outcome{inspection.Borrowed, inspection.Holes, inspection.Missing, inspection.WentDark, inspection.Absent} {
		s := newSubject()
		s.see(100, Observation{Test: Pause, Outcome: outcome})
		s.verdict(false)
		s.see(100, Observation{Test: Pause, Outcome: outcome})
		s.epoch++ // the service was down for that verdict
		s.verdict(true)
		if !s.free() || s.OnTrial() {
			t.Errorf("%v: %+v", outcome, s.Record)
		}
	}
}

func TestWhatALineCouldCauseStopsAProviderUntilItPassesAndConvictsOnlyAfterDays(t *testing.T) {
	for name, c := range map[string]struct{ bad, good Observation }{
		"refused": {refused, sent},
		"trickle": {Observation{Test: Witness, Outcome: inspection.Slow, Served: 32 << 10, Took: 20 * time.Second}, sent},
		"silent":  {Observation{Test: Pause, Outcome: inspection.Absent}, served},
		"missing": {Observation{Test: Pause, Outcome: inspection.Missing}, served},
	} {
		s := newSubject()
		s.see(clearingRun, c.good)
		fail := func(hours int) {
			for range hours {
				s.see(60, c.bad)
				s.verdict(true)
			}
		}
		if fail(70); s.Stop == nil || s.Conviction != nil {
			t.Fatalf("%s, after 70 hours: %+v", name, s.Record)
		}
		if s.see(60, c.good); !s.free() {
			t.Fatalf("%s, after an hour of passes: %+v", name, s.Record)
		}
		if fail(74); s.Conviction == nil || s.Conviction.LastPassed != 71 {
			t.Errorf("%s, after three days: %+v", name, s.Record)
		}
	}
}

func TestAStopDoesNotRunOutWhileTheServiceIsDownNorWhileAStatedLimitIsUsedUp(t *testing.T) {
	s := newSubject()
	s.see(20, refused)
	s.Now = s.Now.Add(30 * 24 * time.Hour)
	if s.see(20, refused); s.Stop == nil || s.Conviction != nil {
		t.Fatalf("after a month with no tests: %+v", s.Record)
	}
	s.Limited = true
	if s.see(10_000, Observation{Test: Witness, Outcome: inspection.Capped}); s.Stop == nil || s.Conviction != nil {
		t.Fatalf("after a week at its limit: %+v", s.Record)
	}
	s.Limited = false
	if s.see(10_000, Observation{Test: Witness, Outcome: inspection.Capped}); s.Conviction == nil {
		t.Error("a limit that it does not state excuses it")
	}
}

func TestAStopEndsForAProviderWithNothingLeftToBeTestedOn(t *testing.T) {
	s := newSubject()
	s.see(20, refused)
	s.Now, s.Empty = s.Now.Add(4*24*time.Hour), true
	if s.verdict(false); !s.free() || s.OnTrial() {
		t.Errorf("%+v", s.Record)
	}
}

func TestSayingThatAThirdOfItsCopiesAreMissingStopsAProvider(t *testing.T) {
	s := newSubject()
	for range 40 {
		s.see(2, served)
		s.see(1, Observation{Test: Pause, Outcome: inspection.Missing})
	}
	if s.verdict(true); s.Stop == nil || s.Conviction != nil {
		t.Errorf("%+v", s.Record)
	}
}

func TestFeigningASlowDiskOrPassingOnlyTrialsStopsAProvider(t *testing.T) {
	for name, round := range map[string][]Observation{
		"it stalls after one chunk":          {{Test: Pause, Outcome: inspection.Slow, Asked: Chunks, Served: 1}},
		"it skips to the chunks that it has": {{Test: Pause, Outcome: inspection.Slow, Asked: Chunks, Served: 5, Skipped: true}},
		"it refuses only screenings":         {refused, sent, sent, sent},
		"it fetches all when on trial":       {borrowed, served, served, served, served},
	} {
		s := newSubject()
		for range 30 {
			for _, o := range round {
				s.see(1, o)
			}
		}
		if s.verdict(true); s.Stop == nil {
			t.Errorf("%s: %+v", name, s.Record)
		}
	}
}

func TestOneThatServesOnlyWhileItIsStoppedIsSeldomFree(t *testing.T) {
	const minutes = 7 * 24 * 60
	s, free, stops := newSubject(), 0, 0
	for range minutes {
		if s.Stop != nil {
			s.see(1, sent)
			continue
		}
		if s.see(1, refused); s.Stop != nil {
			stops++
		}
		free++
	}
	if stops > 12 || free > minutes/20 {
		t.Errorf("in a week it is stopped %d times, and free for %d minutes", stops, free)
	}
}

func TestNeitherTwoWitnessesNorOneDamagedCopyNorASlowDiskLeadsToAPenalty(t *testing.T) {
	for name, all := range map[string][]Observation{
		"two witnesses":    {{Test: Witness, Outcome: inspection.Refused, Witness: 1}, {Test: Witness, Outcome: inspection.Holes, Witness: 2}},
		"one damaged copy": {{Test: Pause, Outcome: inspection.Holes, Served: 9, Item: mesh.ItemID{7}}},
		"a slow disk":      {{Test: Pause, Outcome: inspection.Slow, Asked: Chunks, Served: leastChunks}, {Test: Hash, Outcome: inspection.Slow}},
		"a slow line":      {{Test: Download, Outcome: inspection.Slow, Served: 100 << 10, Took: 20 * time.Second}},
		"holders that do not pause, and a stall in a tenth of the tests": append(
			slices.Repeat([]Observation{{Test: Pause, Outcome: inspection.Void, Asked: Chunks, Served: Chunks}}, 9), borrowed,
		),
	} {
		s := newSubject()
		for range 500 {
			for _, o := range all {
				s.see(1, o)
			}
			if s.verdict(true); !s.free() {
				t.Fatalf("%s: %+v", name, s.Record)
			}
		}
	}
}

func TestFailedReadsOfTheArchiveOnlyStartATrial(t *testing.T) {
	s := newSubject()
	for range 100 {
		s.see(3, Observation{Test: Download, Outcome: inspection.Passed})
		s.Suspect(1)
		s.Suspect(1)
	}
	s.verdict(true)
	if wait := (Rule{DefaultGap}).Wait(&s.Record, Download, Conditions{}, rand.New(rand.NewPCG(1, 1))); !s.free() || wait > time.Minute {
		t.Errorf("the next download is in %v, with the record %+v", wait, s.Record)
	}
}

func TestARecordThatIsSavedAfterEveryStepEndsTheSame(t *testing.T) {
	for seed := range uint64(30) {
		random, kept, saved := rand.New(rand.NewPCG(seed, 0)), newSubject(), newSubject()
		for step := range 300 {
			o := Observation{Test: Test(random.IntN(Tests)), Outcome: inspection.Passed, Served: random.Uint64N(2)}
			if random.Uint64N(30) < seed {
				o.Outcome = inspection.Outcome(random.IntN(int(inspection.Absent) + 1))
			}
			for _, s := range []*subject{kept, saved} {
				if s.see(1, o); step%20 == 0 {
					s.verdict(step%60 != 0)
				}
			}
			data, err := json.Marshal(saved.Record)
			if saved.Record = (Record{}); err != nil || json.Unmarshal(data, &saved.Record) != nil {
				t.Fatal(err, string(data))
			}
		}
		if !reflect.DeepEqual(kept.Suspected(), saved.Suspected()) || !reflect.DeepEqual(kept.Stop, saved.Stop) || !reflect.DeepEqual(kept.Conviction, saved.Conviction) {
			t.Errorf("seed %d:\n%+v\n%+v", seed, kept.Record, saved.Record)
		}
	}
}

func TestPayRisesWithTheStatedLimit(t *testing.T) {
	for limits, want := range map[inspection.Limits]uint8{
		{}: 100, {MonthlyDownloads: 1000}: 0, {MonthlyDownloads: LeastLimit}: 75, {MonthlyDownloads: FullLimit - 1}: 95, {MonthlyDownloads: 1 << 63}: 100,
		{DownloadRate: 2000}: 0, {DownloadRate: 1 << 63}: 100, {MonthlyDownloads: FullLimit, DownloadRate: 50_000}: 80,
	} {
		if _, got := PayFor(limits); got != want {
			t.Errorf("%+v keeps %d%%, want %d%%", limits, got, want)
		}
	}
}

func TestOneThatGoesDarkInEveryPauseIsStoppedAlthoughAuditorsFailThoseEpochs(t *testing.T) {
	dark := Observation{Test: Pause, Outcome: inspection.WentDark, Awake: true, Asked: Chunks}
	s := newSubject()
	s.see(firstDodges, dark)
	if s.verdict(false); s.Stop == nil {
		t.Errorf("a newcomer: %+v", s.Record)
	}
	s = newSubject()
	s.see(clearingRun, served)
	for range 50 { // one that passes in between is only unreliable
		s.see(dodgesToStop-1, dark)
		s.see(1, served)
		if s.verdict(false); !s.free() {
			t.Fatalf("%+v", s.Record)
		}
	}
	for i := range dodgesToStop {
		s.see(1, dark)
		s.verdict(i%2 == 0)
		s.verdict(true)
	}
	if s.Stop == nil || s.Conviction != nil {
		t.Errorf("%+v", s.Record)
	}
}

func TestARepeatedPauseCanStopAProviderButNeitherClearNorConvictIt(t *testing.T) {
	again := func(o Observation) Observation { o.Foreseen = true; return o }
	s := newSubject()
	s.see(1, borrowed)
	if s.see(50, again(served)); !s.OnTrial() {
		t.Fatalf("after passes that it could foresee: %+v", s.Record)
	}
	s.see(50, again(borrowed))
	if s.verdict(true); s.Stop == nil || s.Conviction != nil {
		t.Errorf("%+v", s.Record)
	}
}

func TestStallingAtAGapOrHavingHolesInAFewCopiesStopsAProvider(t *testing.T) {
	hole := func(item byte) Observation {
		return Observation{Test: Pause, Outcome: inspection.Holes, Served: 9, Item: mesh.ItemID{0, item}}
	}
	for name, round := range map[string][]Observation{
		"it stalls after nine chunks": {{Test: Pause, Outcome: inspection.Slow, Asked: Chunks, Served: 9, Stalled: true}},
		"it has only four copies":     {hole(1), served, hole(2), served, hole(3), served, hole(4), served},
	} {
		s := newSubject()
		for range 12 {
			for _, o := range round {
				s.see(1, o)
			}
		}
		if s.verdict(true); s.Stop == nil || s.Conviction != nil {
			t.Errorf("%s: %+v", name, s.Record)
		}
	}
}

func TestATrialsDownloadsGetJustPastTheFailureUntilThatSeemsToHelpACheat(t *testing.T) {
	r, s := Rule{DefaultGap}, newSubject()
	want := func(when string, length uint64) {
		t.Helper()
		if got := r.DownloadLength(&s.Record, Witness, s.Now); got != length {
			t.Errorf("%s it asks for %d bytes, want %d", when, got, length)
		}
	}
	want("at first", 0)
	s.see(1, refused)
	want("after a refusal", shortDownload)
	s.see(1, Observation{Test: Witness, Outcome: inspection.Refused, Served: 1 << 20})
	want("after a refusal of the second request", 1<<20+shortDownload)
	s.see(6, sent)
	want("after the trial", 0)
	for range 2 {
		s.see(3, sent)
		s.see(1, refused)
		s.see(3, sent)
		s.see(1, refused)
	}
	want("after several failed screenings", 0)
	s.see(3, sent)
	if wait := r.Wait(&s.Record, Witness, Conditions{}, rand.New(rand.NewPCG(1, 1))); wait < DefaultGap/4 || wait > DefaultGap/2 {
		t.Errorf("its next screening is in %v", wait)
	}
	for range 200 {
		r.Charge(&s.Record, Observation{Test: Witness, Served: 1 << 20}, s.Now)
	}
	want("once its traffic is used up", shortDownload)
}

func TestOnlyDownloadsThatAreSlowAtAllHoursLowerPay(t *testing.T) {
	slow := Observation{Test: Witness, Outcome: inspection.Slow, Served: 320 << 10, Took: 20 * time.Second}
	s := newSubject()
	pay := func() uint8 { _, percent := PayFor(s.Speed.Lower(inspection.Limits{})); return percent }
	for range 30 { // eight hours a day
		if s.see(68, slow); pay() != 100 {
			t.Fatalf("%+v", s.Speed)
		}
		s.see(136, sent)
	}
	if s.see(110, slow); pay() != 75 || !s.free() {
		t.Fatalf("after half a day: %+v", s.Record)
	}
	if s.see(40, sent); pay() != 100 {
		t.Errorf("five hours after it has mended: %+v", s.Speed)
	}
}

func TestAStatedRateLeadsToAStopAndNoConviction(t *testing.T) {
	s := newSubject()
	s.Limited = Explains(inspection.Limits{DownloadRate: 3000})
	if s.see(5*24*60, refused); s.Stop == nil || s.Conviction != nil {
		t.Errorf("after five days it has the stop %v and the conviction %v", s.Stop, s.Conviction)
	}
}

func TestAStopByWitnessesEndsByTheArchivesDownloadsOnceThereAreNone(t *testing.T) {
	s := newSubject()
	if s.see(20, refused); s.free() {
		t.Fatal("it is not stopped")
	}
	download := Observation{Test: Download, Outcome: inspection.Passed}
	if s.see(100, download); s.free() {
		t.Fatal("it is free, though witnesses could test it")
	}
	download.NoWitnesses = true
	if s.see(100, download); !s.free() {
		t.Errorf("it is still stopped, with %+v", s.Counted())
	}
}
