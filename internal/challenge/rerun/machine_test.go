package rerun

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	seeds  = flag.Uint64("seeds", 1, "how many seeds each simulation has")
	design = flag.String("design", "", `a design that lost, for the journal: "no-peers" or "all-ask-holder"`)
)

// simulate runs each scenario under each seed.
func simulate(t *testing.T, epochs mesh.Epoch, scenarios map[string]scenario, good func(*sim) bool) {
	if testing.Short() && epochs > holdEpochs {
		t.Skip("each scenario takes tens of seconds")
	}
	t.Parallel()
	for name, sc := range scenarios {
		if *design != "" {
			sc.edit = func(f *Fetch) {
				if f.Holders, f.Probe = true, false; *design == "no-peers" {
					f.Peers = nil
				}
			}
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				s := newSim(seed, sc).run(epochs)
				if t.Logf("seed %d: %v", seed, s); !good(s) {
					t.Errorf("seed %d ends badly", seed)
				}
			}
		})
	}
}

func TestACheatWithASlowLineIsBarredAt300Auditors(t *testing.T) {
	simulate(t, 6, map[string]scenario{
		"10 Mbit":              {uplink: 10 * mbit, jobs: 20, wrongPercent: 100},
		"2 Mbit, liars":        {uplink: 2 * mbit, jobs: 20, wrongPercent: 100, liars: 99},
		"samples swamp it":     {uplink: 2 * mbit, jobs: 360, wrongPercent: 100, liars: 99},
		"liars make it decoys": {uplink: 10 * mbit, jobs: 100, wrongPercent: 50, liars: 99, lie: batch.Unserved},
	}, func(s *sim) bool { return s.barred != 0 })
}

func TestACheatThatStallsIsHeldAndNeverPaidAt300Auditors(t *testing.T) {
	simulate(t, holdEpochs+6, map[string]scenario{
		"alone":      {uplink: 10 * mbit, jobs: 20, wrongPercent: 100, stalls: true},
		"with liars": {uplink: 10 * mbit, jobs: 20, wrongPercent: 100, stalls: true, liars: 99},
	}, func(s *sim) bool { return s.firstHeld <= 4 && s.lastPaid < s.firstHeld && s.holdsWrongResult() })
}

func TestACheatThatStallsCannotHideBehindRightJobs(t *testing.T) {
	simulate(t, 3*holdEpochs, map[string]scenario{
		"that liars call unserved": {uplink: 2 * mbit, jobs: 20, wrongPercent: 50, stalls: true, liars: 99, lie: batch.Unserved, until: (*sim).holdsWrongResult},
		"that liars call wrong":    {uplink: 2 * mbit, jobs: 20, wrongPercent: 50, stalls: true, liars: 99, lie: batch.WrongJob, until: (*sim).holdsWrongResult},
		"that are held":            {uplink: 2 * mbit, jobs: 100, wrongPercent: 100, honestUntil: 3, downUntil: 3, stalls: true, until: (*sim).holdsWrongResult},
	}, (*sim).holdsWrongResult)
}

func TestAnHonestProviderWithASlowLineIsPaidAt300Auditors(t *testing.T) {
	simulate(t, holdEpochs+12, map[string]scenario{
		"10 Mbit":                     {uplink: 10 * mbit, jobs: 20},
		"samples swamp it":            {uplink: 2 * mbit, jobs: 360},
		"liars call all unserved":     {uplink: 2 * mbit, jobs: 20, liars: 99, lie: batch.Unserved},
		"liars call all wrong":        {uplink: 2 * mbit, jobs: 10, liars: 99, lie: batch.WrongJob},
		"it is down, and liars go on": {uplink: 2 * mbit, jobs: 20, liars: 99, lie: batch.Unserved, downUntil: 4},
		"it is down, with many jobs":  {uplink: 2 * mbit, jobs: 360, downUntil: 4},
	}, func(s *sim) bool { return s.barred == 0 && s.longestWait <= holdEpochs })
}

// Any cheat is paid until one of its wrong results is sampled. Stalling must add little to that.
func TestACheatThatStallsIsPaidForUnderOneEpochOnAverage(t *testing.T) {
	if testing.Short() {
		t.Skip("each scenario takes seconds")
	}
	t.Parallel()
	for name, cheat := range map[string]scenario{
		"alone":          {uplink: 10 * mbit, wrongPercent: 100},
		"2 Mbit, liars":  {uplink: 2 * mbit, wrongPercent: 50, liars: 99, lie: batch.Unserved},
		"10 Mbit, liars": {uplink: 10 * mbit, wrongPercent: 50, liars: 99, lie: batch.Unserved},
	} {
		cheat.jobs, cheat.stalls, cheat.until = 20, true, (*sim).holdsWrongResult
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs, paidEpochs := max(*seeds, 30), 0
			for seed := range runs {
				s := newSim(seed, cheat).run(holdEpochs / 2)
				if !s.holdsWrongResult() {
					t.Fatalf("seed %d: %v", seed, s)
				}
				paidEpochs += s.paid / cheat.jobs
			}
			t.Logf("it is paid for %d epochs in %d runs", paidEpochs, runs)
			if paidEpochs >= int(runs) {
				t.Fail()
			}
		})
	}
}

func TestAnHonestSoleHolderOnAVerySlowLineIsPaidWhileItsJobsGoOn(t *testing.T) {
	freed := func(s *sim) bool { return s.firstHeld != 0 && s.paid == s.made }
	simulate(t, 4*holdEpochs, map[string]scenario{"0.2 Mbit": {uplink: mbit / 5, jobs: 20, until: freed}}, freed)
}

// lone is the host of a single machine.
type lone struct {
	*Machine
	accused []batch.ClaimKind
	cutOff  bool
}

func (l *lone) Accuse(kind batch.ClaimKind, _ *job.Record) { l.accused = append(l.accused, kind) }
func (l *lone) Claimable(*job.Record) bool                 { return true }
func (l *lone) Holding(*job.Record) bool                   { return len(l.slot.Holds) > 0 }
func (l *lone) PayWaits(mesh.ProviderID) bool              { return false }
func (l *lone) Reaching() bool                             { return !l.cutOff }

func newLone() *lone {
	l := new(lone)
	l.Machine = New(mesh.NewSchedule(time.Unix(0, 0), time.Hour), l)
	roster := mesh.Roster{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}
	l.BeginSlot(Slot{Epoch: 1, Charter: &mesh.Charter{Params: mesh.DefaultParams(), Roster: roster}, Rand: rand.New(rand.NewPCG(1, 1))})
	return l
}

// numbered returns a record with a provider and an input of its own.
func numbered(n int) *job.Record {
	return &job.Record{Job: job.Job{Provider: mesh.ProviderID(n), Input: mesh.ItemID{byte(n), byte(n >> 8)}}, Due: 1}
}

func openClaim(kind batch.ClaimKind, vote func(agenda.Vote)) Claim {
	return Claim{Kind: kind, Origin: batch.Origin{Epoch: 1}, Open: func() bool { return true }, Doubted: func() bool { return false }, Vote: vote}
}

func TestClaimsAndSamplesShareTheTimeToRun(t *testing.T) {
	for _, takes := range []map[bool]time.Duration{{true: time.Minute, false: time.Second}, {true: time.Second, false: time.Minute}} {
		l, now := newLone(), time.Unix(0, 0)
		for n := range 600 {
			l.Sample(numbered(2*n), false)
			l.Hear(numbered(2*n+1), openClaim(batch.WrongJob, func(agenda.Vote) {}), now)
		}
		spent := map[bool]time.Duration{}
		for runs := 0; runs < 500; {
			var run *Task
			for task := l.Next(now); task != nil; task = l.Next(now) {
				if task.Fetch == nil {
					run = task
				} else {
					l.Finish(task, Outcome{})
				}
			}
			now, spent[run.contested], runs = now.Add(takes[run.contested]), spent[run.contested]+takes[run.contested], runs+1
			l.Next(now)
			l.Finish(run, Outcome{})
		}
		if (spent[true] - spent[false]).Abs() > time.Minute {
			t.Errorf("claims had %v, and samples %v", spent[true], spent[false])
		}
	}
}

func TestTheAuditorsOwnTroubleAccusesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		err             error
		cutOff, accuses bool
	}{
		"a full disk":                {err: ErrOwnTrouble},
		"refusals while it is cut":   {err: ErrRefused, cutOff: true},
		"no bytes while it is cut":   {err: ErrIncomplete, cutOff: true},
		"refusals, and no trouble":   {err: ErrRefused, accuses: true},
		"no bytes, and no trouble":   {err: ErrIncomplete, accuses: true},
		"a job that does not finish": {err: ErrEndless},
	} {
		l, confirmed := newLone(), false
		l.cutOff = c.cutOff
		l.Sample(numbered(1), false)
		l.Hear(numbered(2), openClaim(batch.Unserved, func(v agenda.Vote) { confirmed = v == agenda.Confirm }), time.Time{})
		for now := time.Unix(0, 0); now.Before(time.Unix(3*3600, 0)); now = now.Add(10 * time.Second) {
			if task := l.Next(now); task != nil {
				l.Finish(task, Outcome{Err: c.err})
			}
		}
		if confirmed != c.accuses || len(l.accused) > 0 != c.accuses {
			t.Errorf("%s: it confirms: %v; it claims %v", name, confirmed, l.accused)
		}
	}
}

func TestAStarvedFetcherOfAHeldInputMostlyLeavesTheHoldersAlone(t *testing.T) {
	for _, starved := range []bool{false, true} {
		l := newLone()
		l.slot.Holds = []docket.Hold{docket.NewHold(*numbered(1), 1)}
		l.BeginSlot(l.slot)
		fetches, ofHolders := 0, 0
		for now := time.Unix(0, 0); fetches < 200; now = now.Add(l.turn()) {
			task := l.Next(now)
			if task == nil {
				continue
			}
			if fetches++; task.Fetch.Holders {
				ofHolders++
			}
			l.Finish(task, Outcome{Err: ErrIncomplete, Starved: starved})
		}
		if starved && (ofHolders > fetches/4 || ofHolders < fetches/longestRest) || !starved && ofHolders != fetches {
			t.Errorf("starved: %v; %d of %d fetches ask the holders", starved, ofHolders, fetches)
		}
	}
}

func TestAStarvedFetcherThatWinsTheLineKeepsItForAWhile(t *testing.T) {
	for seat := range 4 {
		l := newLone()
		l.slot.Seat, l.slot.Holds = seat, []docket.Hold{docket.NewHold(*numbered(1), 1)}
		l.BeginSlot(l.slot)
		for now, fed := time.Unix(0, 0), 0; fed < longestRest; now = now.Add(l.turn()) {
			task := l.Next(now)
			starved := now.Before(time.Unix(10*3600, 0))
			if !task.Fetch.Holders && fed > 0 {
				t.Fatalf("seat %d leaves the line after %d turns", seat, fed)
			}
			if task.Fetch.Holders && !starved {
				fed++
			}
			l.Finish(task, Outcome{Err: ErrIncomplete, Starved: starved})
		}
	}
}

func TestAHeldJobThatNobodyCanRunIsFreed(t *testing.T) {
	for name, c := range map[string]struct {
		err                   error
		cutOff, freed, served bool
		rules6                bool
	}{
		"no module":                 {err: ErrNoModule, served: true},
		"no module under rules 6":   {err: ErrNoModule, served: true, freed: true, rules6: true},
		"no module and no input":    {err: ErrNoModule, rules6: true},
		"no module while it is cut": {err: ErrNoModule, served: true, cutOff: true, rules6: true},
		"no signature":              {err: ErrUnsigned, freed: true},
		"no input":                  {err: ErrRefused},
	} {
		l := newLone()
		if c.rules6 {
			l.slot.Charter.Params.Rules = 6
		}
		l.cutOff, l.slot.Holds = c.cutOff, []docket.Hold{docket.NewHold(*numbered(1), 1)}
		l.BeginSlot(l.slot)
		for now := time.Unix(0, 0); now.Before(time.Unix(3600, 0)); now = now.Add(10 * time.Second) {
			if task := l.Next(now); task != nil && task.Fetch != nil && c.served {
				l.Finish(task, Outcome{})
			} else if task != nil {
				l.Finish(task, Outcome{Err: c.err})
			}
		}
		if slices.Contains(l.accused, batch.RightJob) != c.freed {
			t.Errorf("%s: it claims %v", name, l.accused)
		}
	}
}

func TestTooManySamplesDropTheOldestAndAccuseNobody(t *testing.T) {
	l := newLone()
	for n := range maxSamples + 1 {
		l.Sample(numbered(n), false)
	}
	if task := l.Next(time.Unix(0, 0)); task.Record.Provider != 1 || l.samples != maxSamples || len(l.accused) > 0 {
		t.Errorf("the first task is for job %d, of %d", task.Record.Provider, l.samples)
	}
}
