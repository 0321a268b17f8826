package trial

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	answer = 5 * time.Second
	tick   = 100 * time.Millisecond
)

// rig is one machine, in seat 0, with hourly epochs.
type rig struct {
	*Machine
	terms   Terms
	elapsed time.Duration
	skew    time.Duration // of the wall clock
	linked  bool
	reply   func(mesh.ProviderID) (mesh.Outcome, time.Duration)

	pending []reply
	reads   []mesh.ProviderID // that the machine asked for
	alarms  []Alarm
	said    map[mesh.ProviderID]bulletin.Reason
	failure map[mesh.ProviderID]time.Duration // when the latest began
}

type reply struct {
	Read
	outcome mesh.Outcome
	at      time.Duration
}

func passing(mesh.ProviderID) (mesh.Outcome, time.Duration) { return mesh.Pass, tick }

// silent makes provider 0 silent.
func silent(p mesh.ProviderID) (mesh.Outcome, time.Duration) {
	if p == 0 {
		return mesh.NoAnswer, answer
	}
	return passing(p)
}

func newRig(seed uint64, auditors, providers int) *rig {
	r := &rig{
		Machine: New(rand.New(rand.NewPCG(seed, 1))), terms: Terms{Answer: answer, Epoch: time.Hour, Planned: 10 * providers, Orders: NewOrders(seed, auditors)},
		linked: true, reply: passing, said: map[mesh.ProviderID]bulletin.Reason{}, failure: map[mesh.ProviderID]time.Duration{},
	}
	for id := range auditors {
		r.terms.Roster = append(r.terms.Roster, mesh.AuditorID(id))
	}
	for id := range providers {
		r.terms.Providers = append(r.terms.Providers, Provider{Home: uint64(id), Bytes: DaemonBytes})
	}
	r.Follow(r.terms)
	r.step()
	return r
}

func (r *rig) clock() time.Time { return time.Unix(1e9, 0).Add(r.elapsed + r.skew) }

func (r *rig) begun(read Read) {
	outcome, took := r.reply(read.Provider)
	if !r.linked {
		outcome, took = mesh.NotAsked, answer
	} else if outcome.Failed() {
		r.failure[read.Provider] = r.elapsed
	}
	r.pending = append(r.pending, reply{read, outcome, r.elapsed + took})
}

func (r *rig) patrol(providers ...mesh.ProviderID) {
	for _, p := range providers {
		r.begun(r.Patrol(r.clock(), p))
	}
}

func (r *rig) step() *Effects {
	r.elapsed += tick
	r.pending = slices.DeleteFunc(r.pending, func(p reply) bool {
		if p.at <= r.elapsed {
			r.Ended(r.clock(), p.Read, p.outcome)
		}
		return p.at <= r.elapsed
	})
	effects := r.Step(r.clock(), 64, func() bool { return r.linked })
	for _, read := range effects.Reads {
		r.reads = append(r.reads, read.Provider)
		r.begun(read)
	}
	r.alarms = append(r.alarms, effects.Alarms...)
	for _, e := range effects.Findings {
		r.said[e.Provider] = e.Reason
	}
	return effects
}

func (r *rig) run(d time.Duration) {
	for range d / tick {
		r.step()
	}
}

// list has the bulletin say something of provider 0.
func (r *rig) list(reason bulletin.Reason) { r.LearnBulletin([]bulletin.Entry{{Reason: reason}}) }

func (r *rig) alarm(from int, p mesh.ProviderID, reason bulletin.Reason) {
	r.Hear(mesh.AuditorID(from), []Alarm{{p, reason, Notice}})
}

// confirm has every peer raise an alarm about provider 0.
func (r *rig) confirm(reason bulletin.Reason) {
	for from := 1; from < r.auditors; from++ {
		r.alarm(from, 0, reason)
	}
}

// comeBack lets provider 0 answer, and returns how long the finding about it lasts. Meanwhile peers' challenges notice it.
func (r *rig) comeBack(t *testing.T) time.Duration {
	t.Helper()
	from := r.elapsed
	r.reply = passing
	for peer := 1; peer < 40 && r.said[0].Listed(); peer++ {
		r.alarm(peer, 0, bulletin.Answering)
		r.run(time.Second)
	}
	r.until(t, bulletin.Unlisted)
	return r.elapsed - from
}

// until returns how long it takes for the finding about provider 0 to be the given one.
func (r *rig) until(t *testing.T, reason bulletin.Reason) time.Duration {
	t.Helper()
	from := r.elapsed
	for r.said[0] != reason {
		if r.step(); r.elapsed-from > time.Hour {
			t.Fatalf("the finding stays %v, want %v", r.said[0], reason)
		}
	}
	return r.elapsed - from
}

// Whatever peers, providers, bulletins, verdicts, the link and the clock do, an accusation
// rests on a recent failure, and a home is left alone for its gap after each read.
func TestInvariantsHoldOverRandomHistories(t *testing.T) {
	const providers = 8
	seen := map[bulletin.Reason]bool{}
	for seed := range uint64(24) {
		dice, n := rand.New(rand.NewPCG(seed, 2)), []int{1, 4, 16, 300}[seed%4]
		r := newRig(seed, n, providers)
		for id := range r.terms.Providers {
			r.terms.Providers[id] = Provider{Home: dice.Uint64N(4), Bytes: []uint32{DaemonBytes, StockBytes}[id%2]}
		}
		r.Follow(r.terms)
		var failing [providers]float64
		r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) {
			if dice.Float64() < failing[p] {
				return mesh.NoAnswer + mesh.Outcome(dice.IntN(8)/7), answer + time.Duration(dice.Int64N(int64(answer/2)))
			}
			return mesh.Pass, answer >> dice.IntN(8)
		}
		failed, free := make([]bool, providers), map[uint64]time.Duration{}
		for r.elapsed < 2*time.Hour {
			switch p, event := mesh.ProviderID(dice.IntN(providers)), dice.IntN(3000); {
			case event < 60:
				r.patrol(p)
			case event < 90:
				r.Hear(mesh.AuditorID(dice.IntN(n+1)), []Alarm{{p + p/7, bulletin.Reason(dice.IntN(4)), Kind(dice.IntN(3))}})
			case event < 94:
				failing[p] = []float64{0, 0, 0.3, 1}[dice.IntN(4)]
			case event < 98:
				r.LearnBulletin([]bulletin.Entry{{Provider: p, Reason: bulletin.Reason(1 + dice.IntN(3))}})
			case event == 98:
				failed[p] = dice.IntN(3) == 0
				r.LearnVerdict(failed)
			case event == 99:
				r.linked = dice.IntN(4) > 0
			case event == 101:
				r.confirm(bulletin.Reason(1 + dice.IntN(3)))
			case event == 100:
				r.skew -= time.Hour
			}
			for _, read := range r.step().Reads {
				p := r.terms.Providers[read.Provider]
				if r.elapsed < free[p.Home] || !r.linked {
					t.Fatalf("seed %d: read home %d at %v, which is free at %v; linked: %v", seed, p.Home, r.elapsed, free[p.Home], r.linked)
				}
				free[p.Home] = r.elapsed + time.Duration(n)*time.Duration(p.Bytes)*time.Second/HomeBytesPerSecond
			}
			for p := range mesh.ProviderID(providers) {
				reason := r.said[p]
				if !reason.Listed() {
					continue
				}
				seen[reason] = true
				last, ever := r.failure[p]
				if accused := reason != bulletin.Answering; accused == failed[p] || accused && (!ever || r.elapsed > last+FindingLife+answer) {
					t.Fatalf("seed %d: provider %d is %v at %v; it last failed a read at %v; the verdict failed it: %v", seed, p, reason, r.elapsed, last, failed[p])
				}
			}
		}

		failing, r.linked = [providers]float64{}, true
		r.LearnVerdict(make([]bool, providers))
		r.LearnBulletin(nil)
		r.run(3 * time.Hour)
		if s := r.Stats(); len(r.timers)+len(r.homes) > 0 || s.Down+s.Flaky+s.Answering != 0 ||
			slices.ContainsFunc(r.providers, func(p provider) bool { return p.watch != nil || p.tallies != nil }) {
			t.Fatalf("seed %d: a calm machine keeps %d timers, %d homes and %+v", seed, len(r.timers), len(r.homes), s)
		}
	}
	if len(seen) != 3 {
		t.Errorf("the histories led only to %v", seen)
	}
}

func TestALateReadRaisesAnAlarmBeforeItFails(t *testing.T) {
	r := newRig(1, 300, 2)
	r.reply = silent
	r.patrol(0)
	for range 12 {
		r.patrol(1)
		r.step()
	}
	if !slices.Equal(r.alarms, []Alarm{{0, bulletin.Down, Notice}}) || r.said[0].Listed() {
		t.Fatalf("after 1.2 s the alarms are %v, and the finding is %v", r.alarms, r.said[0])
	}
	r.until(t, bulletin.Down)
}

func TestAnAuditorWhoseLineIsDownRaisesNoAlarm(t *testing.T) {
	r := newRig(1, 300, 100)
	r.reply = func(mesh.ProviderID) (mesh.Outcome, time.Duration) { return mesh.NotAsked, answer }
	for p := range mesh.ProviderID(200) {
		r.patrol(p % 100)
		r.step()
	}
	if r.run(time.Minute); len(r.alarms)+len(r.reads)+len(r.said) > 0 {
		t.Errorf("alarms %v, reads %v, findings %v", r.alarms, r.reads, r.said)
	}
}

func TestOneFailedChallengeAccusesNobody(t *testing.T) {
	for _, auditors := range []int{1, 4, 300} {
		r := newRig(1, auditors, 2)
		r.reply = silent
		r.patrol(0, 1)
		r.reply = passing
		// A lone auditor confirms its own Flaky alarm, and so makes a whole series of reads.
		if r.run(time.Hour); len(r.said) > 0 || auditors > 1 && len(r.reads) > 1 {
			t.Errorf("%d auditors: findings %v, alarms %v, %d reads", auditors, r.said, r.alarms, len(r.reads))
		}
	}
}

func TestAnAlarmIsTakenBackWhenTheSecondReadPassesAndCanBeRaisedAgain(t *testing.T) {
	r := newRig(1, 300, 2)
	busy := func(d time.Duration) {
		for range d / tick {
			r.patrol(1)
			r.step()
		}
	}
	r.reply = silent
	r.patrol(0)
	r.reply = passing
	if busy(1500 * time.Millisecond); !slices.Equal(r.alarms, []Alarm{{0, bulletin.Down, Notice}, {0, bulletin.Down, Denial}}) {
		t.Fatalf("after one lost read the alarms are %v", r.alarms)
	}
	r.run(time.Minute)
	r.reply, r.alarms = silent, nil
	r.patrol(0)
	if busy(3 * time.Second); !slices.Equal(r.alarms, []Alarm{{0, bulletin.Down, Notice}}) {
		t.Errorf("after the provider's death the alarms are %v", r.alarms)
	}
}

// Seats raise an alarm and take it back in a random order. The auditor's read is dropped only if none upholds it.
func TestASampleStopsOnlyWhenEveryAlarmIsTakenBack(t *testing.T) {
	for seed := range uint64(500) {
		r, dice := newRig(seed, 10, 1), rand.New(rand.NewPCG(seed, 2)) // so few that each has a turn in any sample
		upheld := map[int]bool{}
		for range 1 + dice.IntN(6) {
			from := 1 + dice.IntN(3)
			if _, raised := upheld[from]; !raised && dice.IntN(3) > 0 {
				r.alarm(from, 0, bulletin.Down)
				upheld[from] = true
			} else if r.Hear(mesh.AuditorID(from), []Alarm{{0, bulletin.Down, Denial}}); raised {
				upheld[from] = false
			}
		}
		if r.run(10 * time.Second); (len(r.reads) > 0) != (upheld[1] || upheld[2] || upheld[3]) {
			t.Fatalf("seed %d: %d reads for the alarms %v", seed, len(r.reads), upheld)
		}
	}
}

func TestASampleKeepsItsAlarmsWhenAnEpochBegins(t *testing.T) {
	r := newRig(1, 300, 1)
	for from := 1; from <= 10; from++ {
		r.alarm(from, 0, bulletin.Down)
	}
	r.Hear(4, []Alarm{{0, bulletin.Down, Denial}})
	r.terms.Roster = slices.Delete(slices.Clone(r.terms.Roster), 2, 3)
	r.terms.Orders, r.terms.Providers[0].Home = NewOrders(2, 299), 77
	r.Follow(r.terms)
	var kept []mesh.AuditorID
	for seat, id := range r.terms.Roster {
		if p := &r.providers[0]; p.tallies != nil && p.tallies.upheld(r.place(p, seat)) {
			kept = append(kept, id)
		}
	}
	if want := []mesh.AuditorID{1, 3, 5, 6, 7, 8, 9, 10}; !slices.Equal(kept, want) {
		t.Errorf("the alarms of %v were kept, want %v", kept, want)
	}
}

// A liar's earlier alarms must neither delay a true trial, nor make the auditors read together.
func TestATrialAfterALiarsAlarmsIsStillSpread(t *testing.T) {
	for bytes, round := range map[uint32]time.Duration{DaemonBytes: 3 * time.Second, StockBytes: 27 * time.Second} {
		var waits []time.Duration
		for seed := range uint64(20) {
			r := newRig(seed, 300, 100)
			r.terms.Providers[0].Bytes = bytes
			r.Follow(r.terms)
			for p := range mesh.ProviderID(100) {
				r.alarm(1, 99-p, bulletin.Down)
			}
			r.run(time.Minute)
			r.reply = silent
			r.confirm(bulletin.Down)
			waits = append(waits, r.until(t, bulletin.Down)-answer)
		}
		if slices.Max(waits)-slices.Min(waits) < round*2/3 || slices.Max(waits) > round+tick {
			t.Errorf("reads of %d bytes began after %v", bytes, waits)
		}
	}
}

func TestFalseAlarmsCostAtMostARation(t *testing.T) {
	const providers = 40_000
	r := newRig(1, 300, providers)
	for p := range mesh.ProviderID(time.Hour / tick) {
		r.alarm(7, p, []bulletin.Reason{bulletin.Down, bulletin.Flaky}[p%2])
		r.step()
	}
	if most := 10 * providers * rationPercent / 100 / 300 * 3 / 2; len(r.reads) > most || len(r.reads) < most*9/10 {
		t.Errorf("an hour of alarms cost %d reads, want nearly %d", len(r.reads), most)
	}
}

func TestAlarmsFromMoreThanCanLieStartATrialUnpaid(t *testing.T) {
	for _, n := range []int{4, 16, 300} {
		r, f := newRig(1, n, 1), (n-1)/3
		r.reply, r.ration, r.common = silent, allowance{}, allowance{}
		for from := range 2 * f {
			r.alarm(1+from%f, 0, bulletin.Down)
		}
		if r.run(time.Minute); len(r.reads) > 0 {
			t.Errorf("%d of %d auditors started a trial", f, n)
		}
		r.alarm(f+1, 0, bulletin.Down)
		r.until(t, bulletin.Down)
	}
}

func TestAnAlarmDuringATrialStartsNoOther(t *testing.T) {
	r := newRig(1, 4, 2)
	r.reply = silent
	r.alarm(1, 0, bulletin.Down)
	r.alarm(2, 0, bulletin.Down)
	r.run(500 * time.Millisecond)
	r.patrol(1)
	r.run(2 * time.Second)
	if r.alarm(3, 0, bulletin.Down); r.Stats().Trials != 1 {
		t.Errorf("there were %d trials", r.Stats().Trials)
	}
}

func TestABurstOfFalseAlarmsDoesNotBuryATrueOne(t *testing.T) {
	r := newRig(1, 300, 40_000)
	r.reply = silent
	for i := range 1_000_000 {
		r.alarm(1+i%99, mesh.ProviderID(1+i%39_998), bulletin.Down)
	}
	r.run(time.Second)
	r.confirm(bulletin.Down)
	if took := r.until(t, bulletin.Down); took > answer+time.Second {
		t.Errorf("the true alarm took %v", took)
	}
}

func TestProvokedAlarmsLeaveAPeerARationForItsTrueOnes(t *testing.T) {
	for _, reason := range []bulletin.Reason{bulletin.Down, bulletin.Flaky} {
		r := newRig(1, 300, 40_000)
		for range time.Hour / tick {
			for range 100 {
				r.alarm(1+r.rand.IntN(200), mesh.ProviderID(r.rand.IntN(2000)), reason)
			}
			r.step()
		}
		if left := r.ration.left(&r.rations[1], r.now) / r.ration.size; left < 0.45 || r.Stats().Deferred == 0 {
			t.Errorf("alarms of %v left %.2f of a ration, and %d were not paid for", reason, left, r.Stats().Deferred)
		}
	}
}

func TestSavedRationsBuyNoBurstOfFalseTrials(t *testing.T) {
	for _, reason := range []bulletin.Reason{bulletin.Down, bulletin.Flaky} {
		r := newRig(1, 300, 40_000)
		for i := range 1_000_000 {
			r.alarm(1+i%99, mesh.ProviderID(i%40_000), reason)
		}
		if r.run(time.Minute); len(r.reads) > 60*60 {
			t.Errorf("false alarms of %v cost %d reads a second", reason, len(r.reads)/60)
		}
	}
}

// outage suspends provider 0, lets it return, and reports how long it then stays accused.
func (r *rig) outage(t *testing.T, length time.Duration) time.Duration {
	r.reply = silent
	r.confirm(bulletin.Down)
	r.until(t, bulletin.Down)
	r.list(bulletin.Down)
	if r.run(length); r.said[0] != bulletin.Down {
		t.Fatal("the finding ended during the outage")
	}
	defer r.LearnBulletin(nil)
	return r.comeBack(t)
}

func TestAnOutageLeavesNoDropsAtAnAuditorThatWasLateToFindIt(t *testing.T) {
	for _, auditors := range []int{30, 300} {
		r := newRig(1, auditors, 1)
		r.confirm(bulletin.Flaky)
		r.reply = silent
		r.list(bulletin.Down)
		r.run(time.Minute)
		if took := r.comeBack(t); took > 7*time.Second {
			t.Errorf("with %d auditors it stayed accused for %v", auditors, took)
		}
	}
}

func TestAShortRestartIsNotFlakyInASmallMesh(t *testing.T) {
	r := newRig(1, 4, 2)
	r.reply = silent
	r.patrol(0, 1)
	r.reply = passing
	r.confirm(bulletin.Flaky)
	r.run(6 * time.Second)
	r.reply = silent
	r.run(8 * time.Second)
	r.reply = passing
	if r.run(20 * time.Second); r.said[0].Listed() {
		t.Errorf("the finding is %v, and the alarms are %v", r.said[0], r.alarms)
	}
}

func TestAFlappingProviderWaitsLongerEachTime(t *testing.T) {
	r := newRig(1, 300, 1)
	for _, minutes := range []time.Duration{0, 2, 4, 8, 8} {
		if waited := r.outage(t, 3*time.Minute); waited.Truncate(time.Minute) != minutes*time.Minute {
			t.Errorf("it waited %v, want %d minutes", waited, minutes)
		}
		r.run(time.Minute)
	}
}

func TestAProviderThatSleepsAtNightNeverWaits(t *testing.T) {
	for _, auditors := range []int{30, 300} {
		r := newRig(1, auditors, 1)
		for range 3 {
			if waited := r.outage(t, 8*time.Hour); waited > 7*time.Second {
				t.Errorf("with %d auditors it waited %v", auditors, waited)
			}
			r.run(16 * time.Hour)
		}
	}
}

func TestARestartedAuditorReadsWhatTheBulletinLists(t *testing.T) {
	for _, reason := range []bulletin.Reason{bulletin.Down, bulletin.Flaky, bulletin.Answering} {
		r := newRig(1, 300, 1)
		if r.Machine = New(r.rand); reason != bulletin.Answering {
			r.reply = silent
		}
		r.LearnVerdict([]bool{reason == bulletin.Answering})
		r.list(reason)
		r.run(time.Second)
		r.Follow(r.terms)
		if took := r.until(t, reason); took > 12*time.Second {
			t.Errorf("finding it %v took %v", reason, took)
		}
	}
}

func TestAFindingEndsWhileTheLinkIsDown(t *testing.T) {
	r := newRig(1, 300, 1)
	r.reply = silent
	r.list(bulletin.Down)
	r.until(t, bulletin.Down)
	r.linked = false
	if took := r.until(t, bulletin.Unlisted); took > FindingLife {
		t.Errorf("it lasted %v", took)
	}
}

func TestProvidersAtOneHostShareAHome(t *testing.T) {
	at := func(url string) Provider { return At(&catalog.Provider{URL: url}) }
	if at("http://Home.example.:1").Home != at("https://home.example:2/x").Home || at("http://a.example").Home == at("http://b.example").Home ||
		at("http://127.0.0.1:1").Home == at("http://127.0.0.1:2").Home || at("http://127.0.0.2:1").Home != at("http://127.0.0.2:2").Home {
		t.Error("homes do not go by host")
	}
}

func TestOneFalseAlarmAsksOnlyAFewAuditorsToRead(t *testing.T) {
	sampled := 0
	for seed := range uint64(1000) { // which gives the auditor every kind of place in the order
		r := newRig(seed, 300, 1)
		r.alarm(1, 0, bulletin.Flaky)
		r.run(30 * time.Second)
		if sampled += len(r.reads); len(r.reads) > sampleReads {
			t.Fatalf("seed %d: the auditor made %d reads", seed, len(r.reads))
		}
	}
	if sampled == 0 || sampled > 50 {
		t.Errorf("1,000 auditors made %d reads", sampled)
	}
}

func TestATrialThatOverloadsAProviderEndsAtItsFirstDrop(t *testing.T) {
	r, reads := newRig(1, 300, 1), 0
	r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) {
		if reads++; reads%2 == 0 {
			return silent(p)
		}
		return passing(p)
	}
	r.confirm(bulletin.Flaky)
	if r.run(3 * time.Minute); reads < 2 || reads > 3 { // one more may begin before the drop is known
		t.Errorf("the trial went on for %d reads", reads)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode([]Alarm{{7, bulletin.Flaky, Echo}, {1 << 31, bulletin.Down, Denial}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		alarms, err := Decode(message)
		if err != nil {
			return
		} else if !slices.Equal(Encode(alarms), message) {
			t.Errorf("%x decodes to %v", message, alarms)
		}
		r := newRig(1, 4, 8)
		r.Hear(1, alarms)
		r.run(time.Second)
	})
}
