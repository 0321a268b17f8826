package link

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	ms     = time.Millisecond
	answer = 5 * time.Second
)

// world drives the link of auditor 0 in virtual time.
type world struct {
	*Link
	rand       *rand.Rand
	start, now time.Time

	silent int           // so many peers, from the last, answer no ping
	delay  time.Duration // of the others' answers
	meets  func(Check) Result
	// each is called in every step, where reads would begin.
	each func()
	late func(step int) time.Duration

	pinged  []time.Time
	checks  []Check // under way
	ends    []time.Time
	results []Result
	made    []Check
}

func newWorld(auditors int, answer time.Duration, seed uint64) *world {
	charter := &mesh.Charter{Roster: make(mesh.Roster, auditors), Params: mesh.Params{AnswerMillis: uint64(answer / ms)}}
	for i := range charter.Roster {
		charter.Roster[i].ID = mesh.AuditorID(i)
	}
	start := time.Unix(1_800_000_000, 0)
	return &world{
		Link: New(charter, rand.New(rand.NewPCG(seed, 1))), rand: rand.New(rand.NewPCG(seed, 2)), start: start, now: start,
		meets: func(Check) Result { return Passed }, each: func() {}, late: func(int) time.Duration { return 0 },
	}
}

func (w *world) Answers(round uint64, within time.Duration, roster mesh.Roster) (count int) {
	if min(w.now.Sub(w.pinged[round-1]), within) < w.delay {
		return 0
	}
	for i := range roster {
		if id := int(roster[i].ID); id > 0 && id < len(w.roster)-w.silent {
			count++
		}
	}
	return count
}

func (w *world) run(d time.Duration) {
	for step, end := 1, w.now.Add(d); w.now.Before(end); step++ {
		for i, c := range slices.Backward(w.checks) {
			if !w.ends[i].After(w.now) {
				w.Checked(c, w.results[i])
				w.checks, w.ends, w.results = slices.Delete(w.checks, i, i+1), slices.Delete(w.ends, i, i+1), slices.Delete(w.results, i, i+1)
			}
		}
		w.Judge(w.now, w)
		w.each()
		round, checks := w.Send(w.now, nil)
		if round != 0 {
			w.pinged = append(w.pinged, w.now)
		}
		for _, c := range checks {
			result, takes := w.meets(c), 2*w.delay
			if result == Late {
				takes = c.Within
			}
			w.checks, w.ends, w.results, w.made = append(w.checks, c), append(w.ends, w.now.Add(takes)), append(w.results, result), append(w.made, c)
		}
		w.now = w.now.Add(min(w.Pause(w.now), 250*ms) + w.late(step))
	}
}

// counted returns the share of moments between two times at which a read would count.
func (w *world) counted(from, to time.Time) float64 {
	var counts, all float64
	for t := from; t.Before(to); t, all = t.Add(100*ms), all+1 {
		if w.Count(t, w.answer, nil) == Counts {
			counts++
		}
	}
	return counts / all
}

// losing makes probes meet a result with some chance.
func (w *world) losing(chance func() float64, result Result) {
	w.meets = func(Check) Result {
		if w.rand.Float64() < chance() {
			return result
		}
		return Passed
	}
}

func always(chance float64) func() float64 { return func() float64 { return chance } }

func TestTheLinkHoldsWhileEnoughPeersAnswerInTime(t *testing.T) {
	for _, c := range []struct {
		auditors, silent int
		answer, delay    time.Duration
		holds            bool
	}{
		{1, 0, 5000 * ms, 0, true},
		{4, 1, 200 * ms, 80 * ms, true},
		{4, 2, 200 * ms, 0, false},
		{7, 2, 600 * ms, 120 * ms, true},
		{7, 0, 600 * ms, 200 * ms, false}, // as when TCP has had to resend
		{31, 12, 800 * ms, 80 * ms, true},
		{61, 20, 2000 * ms, 200 * ms, true},
		{300, 99 + 20, 5000 * ms, 800 * ms, true},
		{300, 99 + 21, 5000 * ms, 0, false},
		{300, 0, 5000 * ms, 1300 * ms, false}, // a full uplink
		{1000, 333, 5000 * ms, 400 * ms, true},
	} {
		w := newWorld(c.auditors, c.answer, 1)
		w.silent, w.delay = c.silent, c.delay
		w.run(time.Minute)
		// The first probes follow the first answers, and take two round trips.
		if whole := w.covers(w.start.Add(c.answer+2*c.delay), w.now.Add(-c.answer)); whole != c.holds || !c.holds && len(w.proven) > 0 {
			t.Errorf("%+v: proven for %v", c, w.proven)
		}
		if most := max(60*pingsPerSecond/c.auditors, int(fewestRounds*time.Minute/c.answer)) + 1; len(w.pinged) > most {
			t.Errorf("%+v: %d rounds in a minute", c, len(w.pinged))
		}
		if c.answer == answer && len(w.made) > 10*60+probeBurst {
			t.Errorf("%+v: %d probes in a minute", c, len(w.made))
		}
	}
}

// Neither the round trip nor any step is late by the tolerance, though the two together are.
func TestAnswersThatCameInTimeCountAtAStepThatIsALittleLate(t *testing.T) {
	for delay, holds := range map[time.Duration]bool{60 * ms: true, 160 * ms: true, 161 * ms: false} {
		w := newWorld(9, 800*ms, 1)
		w.delay, w.late = delay, func(step int) time.Duration {
			if step%17 == 0 {
				return 120 * ms
			}
			return 0
		}
		w.run(time.Minute)
		if w.covers(w.start.Add(time.Second), w.now.Add(-time.Second)) != holds || !holds && len(w.proven) > 0 {
			t.Errorf("with a round trip of %v, the link is proven in %d pieces", delay, len(w.proven))
		}
	}
}

func TestOrdinaryLossCostsLittleAndHeavyLossLetsLittleCount(t *testing.T) {
	for _, auditors := range []int{4, 10, 300} {
		for _, c := range []struct {
			loss        float64
			result      Result
			least, most float64
		}{{0.005, Late, 0.98, 1}, {0.4, Late, 0, 0.01}, {1, Late, 0, 0}, {0.15, Refused, 0, 0.01}} {
			w := newWorld(auditors, answer, 1)
			w.losing(always(c.loss), c.result)
			w.run(20 * time.Minute)
			if got := w.counted(w.start.Add(answer), w.now.Add(-2*answer)); got < c.least || got > c.most {
				t.Errorf("%d auditors, %+v: %.3f of reads count", auditors, c, got)
			}
		}
	}
}

// A refused read has no second try, so these reads would fail as often as probes do.
func TestFewReadsCountOnceSomeConnectionsAreRefused(t *testing.T) {
	const seeds, outage = 200, 20 * time.Second
	for _, auditors := range []int{4, 5, 7, 10, 31} {
		total := 0.0
		for seed := range uint64(seeds) {
			w := newWorld(auditors, answer, seed)
			w.run(2 * answer)
			began := w.now
			w.losing(always(1.0/6), Refused)
			w.run(outage)
			w.losing(always(0), Refused)
			w.run(2 * answer)
			total += w.counted(began, began.Add(outage))
		}
		t.Logf("%d auditors: %.4f of reads count", auditors, total/seeds)
		if total/seeds > 0.005 {
			t.Fail()
		}
	}
}

// Beside f slanderers, rule 2 fails a provider once about 2% of honest reads fail.
func TestSteadyRefusalsFailTooFewCountedReadsToHelpSlanderers(t *testing.T) {
	for _, auditors := range []int{4, 10, 31} {
		for _, refused := range []float64{0.01, 0.015, 0.02, 0.03, 0.05} {
			w := newWorld(auditors, answer, 1)
			w.losing(always(refused), Refused)
			w.run(3 * time.Hour)
			if failed := refused * w.counted(w.start.Add(answer), w.now.Add(-2*answer)); failed > 0.0125 {
				t.Errorf("%d auditors, %.3f refused: %.4f of reads count and fail", auditors, refused, failed)
			}
		}
	}
}

func TestNoReadCountsFromTheMomentThatNewConnectionsStop(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld([]int{4, 300}[seed%2], answer, seed)
		w.run(time.Minute + time.Duration(w.rand.Int64N(int64(answer))))
		stopped := w.now
		w.losing(always(1), Late)
		w.run(3 * time.Minute)
		if h := w.Health(); w.counted(stopped, w.now) > 0 || !h.NoConnections || h.Share > 0.1 {
			t.Errorf("seed %d: %.3f of reads count, and its health is %+v", seed, w.counted(stopped, w.now), h)
		}
		w.losing(always(0), Late)
		w.run(30 * time.Second)
		if h := w.Health(); !w.Up() || h.NoConnections || !w.Admit(true) {
			t.Errorf("seed %d: half a minute after the trouble, its health is %+v", seed, h)
		}
	}
}

// A third of the roster answers pings and refuses probes, and as many peers are dead as the link can spare.
// Where liars happen to fill half of the panel, they cost one break.
func TestLiarsAndDeadPeersCannotStopAnAuditor(t *testing.T) {
	for _, auditors := range []int{4, 7, 31, 300} {
		for seed := range uint64(40) {
			w := newWorld(auditors, answer, seed)
			w.silent = auditors - mesh.Faulty(auditors) - mesh.LinkSize(auditors)
			w.meets = func(c Check) Result {
				if int(c.Peer.ID) <= mesh.Faulty(auditors) && (seed%2 == 0 || w.rand.IntN(3) == 0) {
					return Refused
				}
				return Passed
			}
			w.run(3 * time.Minute)
			if got := w.counted(w.start.Add(90*time.Second), w.now.Add(-2*answer)); got < 1 || w.Health().Share < 1 {
				t.Errorf("%d auditors, seed %d: %.3f of reads count, and its health is %+v", auditors, seed, got, w.Health())
			}
		}
	}
}

func TestLiarsThatFillThePanelLoseTheirPlaces(t *testing.T) {
	w := newWorld(300, answer, 1)
	w.run(time.Minute)
	liars := map[mesh.AuditorID]bool{}
	for _, peer := range w.panel.members {
		liars[peer.seat[0].ID] = true
	}
	w.meets = func(c Check) Result {
		if liars[c.Peer.ID] {
			return Refused
		}
		return Passed
	}
	w.run(3 * time.Minute)
	if got := w.counted(w.now.Add(-90*time.Second), w.now.Add(-2*answer)); got < 1 {
		t.Errorf("%.3f of reads count", got)
	}
}

func TestASplitMakesNoAuditorReadLess(t *testing.T) {
	w := newWorld(300, answer, 1)
	w.run(time.Minute)
	w.silent, w.meets = 200, func(c Check) Result {
		if c.Peer.ID >= 100 {
			return Late
		}
		return Passed
	}
	w.each = func() {
		if h := w.Health(); h.Share < 1 || h.NoConnections {
			t.Fatalf("after %v its health is %+v", w.now.Sub(w.start), h)
		}
	}
	w.run(5 * time.Minute)
}

// What exceeds the line's capacity fails in all of five tries, which sets the loss of each.
func TestAnAuditorUsesMuchOfALineThatIsTooSlowAndRecovers(t *testing.T) {
	for _, auditors := range []int{4, 10, 300} {
		for _, capacity := range []float64{5.0 / 6, 0.5, 0.1} {
			w := newWorld(auditors, answer, 1)
			limit := capacity
			excess := func() float64 { return max(0, 1-limit/w.Health().Share) }
			w.losing(func() float64 { return math.Pow(excess(), 0.2) }, Late)
			type moment struct {
				at            time.Time
				share, excess float64
			}
			var moments []moment
			w.each = func() {
				if len(moments) == 0 || w.now.Sub(moments[len(moments)-1].at) >= 250*ms {
					moments = append(moments, moment{w.now, w.Health().Share, excess()})
				}
			}
			w.run(time.Hour)
			var counted, failed float64
			for _, m := range moments {
				if w.Count(m.at, answer, nil) == Counts {
					counted, failed = counted+m.share, failed+m.share*m.excess
				}
			}
			use := counted / float64(len(moments)) / capacity
			t.Logf("%d auditors, room for %.2f: reads that count use %.2f of it, and %.4f of them fail", auditors, capacity, use, failed/counted)
			if use < 0.4 || failed/counted > 0.001 {
				t.Error("too few count, or too many fail")
			}
			limit = 2
			if w.run(6 * time.Minute); w.throttle.allowance < fullAllowance {
				t.Errorf("six minutes after the trouble, the allowance is %.2f", w.throttle.allowance)
			}
		}
	}
}

// See journal/bugs/auditors/slow-recovery.md.
//
// Limit (delay): After an overload, auditors can take six minutes to make all their challenges again.
// With short epochs, a dead provider may be only disputed until then.
func TestLimitAuditorsAreSlowToReadFullyAgainAfterAnOverload(t *testing.T) {
	const room = 0.1 // as a share of the plan
	w := newWorld(4, answer, 1)
	w.losing(func() float64 { return math.Pow(max(0, 1-room/w.Health().Share), 0.2) }, Late)
	w.run(20 * time.Minute)
	w.losing(always(0), Late)
	if w.run(time.Minute); w.Health().Share == 1 {
		t.Fatal("the known bug did not show")
	}
	t.Skipf("a minute after the overload, it makes %.2f of its challenges", w.Health().Share)
}

func TestExtraChallengesAreSkippedBeforePlannedOnes(t *testing.T) {
	for allowance, want := range map[float64][2]float64{2: {1, 1}, 1.25: {1, 0.25}, 1: {1, 0}, 0.5: {0.5, 0}} {
		w := newWorld(4, answer, 1)
		w.throttle.allowance = allowance
		for i, extra := range []bool{false, true} {
			admitted := 0.0
			for range 10_000 {
				if w.Admit(extra) {
					admitted++
				}
			}
			if math.Abs(admitted/10_000-want[i]) > 0.02 {
				t.Errorf("an allowance of %v admits %v of 10,000, extra: %v", allowance, admitted, extra)
			}
		}
	}
}

func TestAReadOfANameCountsOnlyWhileItsZoneResolves(t *testing.T) {
	w := newWorld(4, answer, 1)
	broke, mended := w.start.Add(time.Minute), w.start.Add(2*time.Minute)
	w.meets = func(c Check) Result {
		if c.Zone == "org" && !w.now.Before(broke) && w.now.Before(mended) {
			return Late
		}
		return Passed
	}
	var reads []time.Time
	w.run(answer)
	w.each = func() {
		w.Begin([]string{"com", "org"})
		reads = append(reads, w.now)
	}
	w.run(100 * time.Second)
	if got := w.Health().Unresolved; !slices.Equal(got, []string{"org"}) {
		t.Errorf("during the outage it reports %q", got)
	}
	w.run(time.Minute)
	w.each = func() {}
	w.run(2 * answer)
	if got := w.Health().Unresolved; got != nil || !w.Await(reads[len(reads)-1], answer) {
		t.Errorf("afterwards it reports %q, or a read is pending", got)
	}
	for _, began := range reads {
		want, gap := Counts, answer/lookupsPerAnswer+250*ms
		if near := func(t time.Time) bool { return began.Before(t) && t.Sub(began) <= gap }; near(broke) || near(mended) {
			continue // the lookup that follows it is on the other side
		} else if !began.Before(broke) && began.Before(mended) {
			want = Unresolved
		}
		if w.Count(began, answer, nil) != Counts || w.Count(began, answer, []string{"com"}) != Counts || w.Count(began, answer, []string{"com", "org"}) != want {
			t.Fatalf("the read at %v is not found to be %v", began.Sub(w.start), want)
		}
	}
	lookups := slices.DeleteFunc(w.made, func(c Check) bool { return c.Zone != "com" })
	if last := lookups[len(lookups)-1].sent; len(lookups) > 2*160+1 || last.Sub(reads[len(reads)-1]) > time.Second {
		t.Errorf("%d lookups in 160 s of reads, the last at %v", len(lookups), last.Sub(w.start))
	}
}
