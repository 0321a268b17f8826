package year

import (
	"context"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Dark is the share of homes that StripesOutcome.WorstWhenDark takes away.
	Dark = 0.3
	// auditHours is how long a new shard must be audited before another copy of it may go.
	auditHours = 18
	// tidyHours is how often a stripe with a copy that it cannot yet spare is looked at. It is not a divisor of a day.
	tidyHours = 7
	// lateHours is for how long StripesOutcome.Lost supposes that no rebuild comes.
	lateHours = 7 * 24
)

// A StripesOutcome is what a year has cost an archive of full stripes. Its figures are shares, so they hold for any number of those.
type StripesOutcome struct {
	// Lost is the expected share of the data lost in the year. Losses are too rare to count, so it adds up, for
	// each stripe and week, the chance that too many of its remaining holders leave before a rebuild that takes that week.
	Lost float64 `json:"lost"`
	// Counted is how many of the simulated stripes were in fact lost, and Fewest the fewest shards that any had left.
	Counted int `json:"counted"`
	Fewest  int `json:"fewest_shards"`
	// Space is the year's mean of the bytes at providers that have not left, for each byte of payload.
	Space float64 `json:"space"`
	// Read and Written are the bytes of a month's rebuilds, as shares of the payload. BusiestDay is the most read in one day.
	Read       float64 `json:"read"`
	Written    float64 `json:"written"`
	BusiestDay float64 `json:"busiest_day"`
	// UnreadableHours is for how long the mean stripe had too few holders up.
	UnreadableHours float64 `json:"unreadable_hours"`
	// MeanWhenDark and WorstWhenDark are the share that would be unreadable if Dark of the homes were cut
	// off besides, as the year's mean and in its worst hour. They are calculated from the holders that were up.
	MeanWhenDark  float64 `json:"mean_when_dark"`
	WorstWhenDark float64 `json:"worst_when_dark"`
}

type shardCopy struct {
	provider mesh.ProviderID
	shard    uint8
}

type coded struct {
	copies  []shardCopy
	rebuilt int32 // the hour at which it last got shards
	// existing counts the shards that some provider has, and twice the further copies of those. rented includes borrowers'.
	existing, twice, rented int16
	due, untidy             bool
}

type stripeWorld struct {
	*population
	code    stripe.Code
	stripes []coded
	up      []int16 // by stripe: the copies that exist at providers that are up
	room    plan.Stripe

	byExisting      [stripe.MaxShards + 1]int
	rented, written int
	credit          float64 // how many rebuilds the archive's line has room for
}

// RunStripes simulates a year of an archive whose Items are full stripes of a code. The mesh must have homes enough for it.
// A rebuild takes the rest of the hour, and needs K holders that are up. Each 10,000 stripes of 80 shards take about ten seconds.
func RunStripes(ctx context.Context, s Scenario, code stripe.Code) (StripesOutcome, error) {
	w, err := newStripeWorld(s, code)
	if err != nil {
		return StripesOutcome{}, err
	}
	out, stripes, today := StripesOutcome{Fewest: code.N}, float64(s.Items), 0.0
	lostIfLate := chancesOfTooFew(code, -math.Expm1(-s.Volunteers.Leaving*lateHours/hoursPerMonth))
	unreadableIfDark := chancesOfTooFew(code, Dark)
	for w.hour < hoursPerYear && ctx.Err() == nil {
		w.nextHour(w.noteChange)
		var byUp [stripe.MaxShards + 1]int
		needy := w.planDue()
		for i, up := range w.up {
			byUp[max(up-w.stripes[i].twice, 0)]++
		}
		var whenDark float64
		for n := range code.N + 1 {
			whenDark += float64(byUp[n]) * unreadableIfDark[n] / stripes
			if n < code.K {
				out.UnreadableHours += float64(byUp[n]) / stripes
			} else {
				out.Lost += float64(w.byExisting[n]) * lostIfLate[n] / stripes / lateHours
			}
			if w.byExisting[n] > 0 {
				out.Fewest = min(out.Fewest, n)
			}
		}
		out.MeanWhenDark, out.WorstWhenDark = out.MeanWhenDark+whenDark/hoursPerYear, max(out.WorstWhenDark, whenDark)
		read := float64(w.rebuildWorst(needy)) / stripes
		if today += read; w.hour%24 == 0 {
			out.BusiestDay, today = max(out.BusiestDay, today), 0
		}
		out.Read += read / 12
		out.Space += float64(w.rented) / stripes / float64(code.K) / hoursPerYear
	}
	for _, n := range w.byExisting[:code.K] {
		out.Counted += n
	}
	out.Lost, out.Written = max(out.Lost, float64(out.Counted)/stripes), float64(w.written)/stripes/float64(code.K)/12
	return out, ctx.Err()
}

// chancesOfTooFew gives, for each number of shards, the chance that fewer than K are left once each has gone with chance p.
func chancesOfTooFew(code stripe.Code, p float64) []float64 {
	chances, left := make([]float64, code.N+1), make([]float64, code.K) // left has the chance of each number under K
	left[0] = 1
	for n := range chances {
		for _, chance := range left {
			chances[n] += chance
		}
		for k := code.K - 1; k > 0; k-- {
			left[k] = left[k]*p + left[k-1]*(1-p)
		}
		left[0] *= p
	}
	return chances
}

// newStripeWorld starts each stripe at some point between its threshold and N, as in an archive that has run for years.
func newStripeWorld(s Scenario, code stripe.Code) (*stripeWorld, error) {
	w := &stripeWorld{population: newPopulation(s), code: code, stripes: make([]coded, s.Items), up: make([]int16, s.Items)}
	w.room, w.byExisting[0] = plan.Stripe{Code: code, Shards: make([][]plan.Copy, code.N)}, s.Items
	for i := range int32(s.Items) {
		chosen, err := w.chooser.ChooseShards(plan.ShardRequest{Code: code, Size: 1, Count: code.N})
		if err != nil {
			return nil, err
		}
		w.random.Shuffle(len(chosen), func(x, y int) { chosen[x], chosen[y] = chosen[y], chosen[x] })
		for shard, p := range chosen[w.random.IntN(code.N-code.RebuildAt()):] {
			w.list(i, shard, p)
		}
		w.observe(i)
	}
	return w, nil
}

func (m machine) serves() bool { return m.up && !m.borrows }

// noteChange keeps the counts of holders that are up. A stripe is planned again only if that can give another answer.
func (w *stripeWorld) noteChange(now *machine, was machine) {
	if now.serves() != was.serves() {
		step := int16(-1)
		if now.serves() {
			step = 1
		}
		for _, i := range now.holds {
			w.up[i] += step
		}
	}
	if now.left != was.left || now.judged.Present() != was.judged.Present() || now.judged.Unwanted() != was.judged.Unwanted() {
		for _, i := range now.holds {
			w.stripes[i].due = true
		}
	}
}

func (w *stripeWorld) list(i int32, shard int, p mesh.ProviderID) {
	w.stripes[i].copies = append(w.stripes[i].copies, shardCopy{p, uint8(shard)})
	w.machines[p].holds = append(w.machines[p].holds, i)
}

// observe brings the counts up to date with what is true of a stripe.
func (w *stripeWorld) observe(i int32) {
	s := &w.stripes[i]
	w.byExisting[s.existing]--
	w.rented -= int(s.rented)
	s.existing, s.twice, s.rented, w.up[i] = 0, 0, 0, 0
	var exists [stripe.MaxShards]bool
	for _, c := range s.copies {
		m := &w.machines[c.provider]
		if m.left {
			continue
		}
		if s.rented++; m.serves() {
			w.up[i]++
		}
		switch {
		case m.borrows:
		case exists[c.shard]:
			s.twice++
		default:
			s.existing, exists[c.shard] = s.existing+1, true
		}
	}
	w.byExisting[s.existing]++
	w.rented += int(s.rented)
}

// state returns a stripe as the planner sees it. It is good until the next call.
func (w *stripeWorld) state(i int32) plan.Stripe {
	for shard := range w.room.Shards {
		w.room.Shards[shard] = w.room.Shards[shard][:0]
	}
	s := &w.stripes[i]
	for _, c := range s.copies {
		judged := w.machines[c.provider].judged
		judged.Audited = w.hour-int(s.rebuilt) >= auditHours
		w.room.Shards[c.shard] = append(w.room.Shards[c.shard], judged)
	}
	return w.room
}

type needyStripe struct {
	health.StripeNeed
	number int32
}

// planDue releases what the stripes can spare, and returns those that are to be rebuilt.
func (w *stripeWorld) planDue() (needy []needyStripe) {
	for i := range int32(len(w.stripes)) {
		s := &w.stripes[i]
		if !s.due && (!s.untidy || w.hour%tidyHours != 0) {
			continue
		}
		state := w.state(i)
		for _, spare := range state.Spare() {
			s.copies = slices.DeleteFunc(s.copies, func(c shardCopy) bool { return c == shardCopy{spare.Provider, uint8(spare.Shard)} })
			w.machines[spare.Provider].unlist(i)
		}
		w.observe(i)
		s.untidy = s.twice > 0 || slices.ContainsFunc(s.copies, func(c shardCopy) bool { return w.machines[c.provider].judged.Unwanted() })
		if s.due = state.Missing() != nil && int(s.existing) >= w.code.K; s.due {
			needy = append(needy, needyStripe{health.StripeNeed{Code: w.code, Present: state.Present(), Served: state.Served()}, i})
		}
	}
	return needy
}

// rebuildWorst rebuilds as many stripes as the archive's line allows, and returns how many that is.
func (w *stripeWorld) rebuildWorst(needy []needyStripe) (rebuilt int) {
	most := len(needy)
	if hourly := w.MostRebuilt * float64(w.Items); hourly > 0 {
		w.credit = min(w.credit+hourly, hourly+1)
		most = int(w.credit)
		slices.SortStableFunc(needy, func(a, b needyStripe) int { return a.Compare(b.StripeNeed) })
	}
	for _, n := range needy {
		if rebuilt < most && int(w.up[n.number]-w.stripes[n.number].twice) >= w.code.K && w.rebuild(n.number) {
			rebuilt++
		}
	}
	w.credit -= float64(rebuilt)
	return rebuilt
}

func (w *stripeWorld) rebuild(i int32) bool {
	state := w.state(i)
	missing := state.Missing()
	chosen, _ := w.chooser.ChooseShards(plan.ShardRequest{ // with too few homes it gets what there is
		Code: w.code, Size: 1, Count: len(missing),
		Holders: state.Holders(plan.Copy.Present), Absent: state.Holders(func(c plan.Copy) bool { return !c.Present() }),
	})
	for n, p := range chosen {
		w.list(i, missing[n], p)
	}
	w.stripes[i].rebuilt, w.written = int32(w.hour), w.written+len(chosen)
	w.observe(i)
	return len(chosen) > 0
}
