package route

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The numbers are chosen in journal/challenge-path.md.
const (
	// affordableRate is the most challenges a second for which an auditor makes
	// only ordinary reads. An hourly epoch at full scale has 132.
	affordableRate = 150
	// sampleOdds is one in how many challenges are samples, for a provider that gets
	// usualRuns from the whole mesh. A larger one gets as many samples as that.
	sampleOdds = 24
	usualRuns  = 300
	// A provider with usualRuns is suspect after enoughReports within reportSlots.
	// One that refuses 15% draws 15 on average from two-thirds of the auditors,
	// and one that drops 1% draws 1.5 from all of them.
	enoughReports = 5
	reportSlots   = 12
	// runsPerRation sets how many reports one batch may make: one for so many runs
	// in the plan, and leastRation at least. A third of 300 auditors can then
	// keep under a tenth of the plan on the ordinary path.
	runsPerRation = 5000
	leastRation   = 8
	// verdictSlots is how far into the next epoch a verdict may take to arrive.
	verdictSlots = 2
	// outagePercent is the share of a provider's runs that must fail between two slots'
	// openings for the reports of that time to be ignored. A run fails once an epoch, so
	// a third of the auditors can fake that in one slot of ten.
	outagePercent = 20
)

// suspicion decides which challenges are ordinary reads. It has no clock or socket.
//
// A secret sample of all challenges is. An auditor reports the providers that
// fail its samples. With enough reports a provider is suspect, and all its
// challenges are ordinary, until a verdict has judged a whole epoch of them.
// If it fails that verdict they stay ordinary, until it passes one.
//
// Samples that fail while cheap reads do show no hiding, so those reports are ignored.
// The provider may be overloaded, and connections would keep it so.
type suspicion struct {
	schedule mesh.Schedule
	random   *rand.Rand // secret

	plan     *challenge.Plan // nil until a slot opens
	auditors int
	now      mesh.SlotNumber
	cheap    bool // whether any challenge may take a cheap path

	reports  map[mesh.ProviderID][]mesh.SlotNumber
	suspects map[mesh.ProviderID]mesh.SlotNumber   // the first slot in which each is clear
	fresh    map[mesh.ProviderID][]mesh.SlotNumber // the reports heard since the slot opened
	failed   map[mesh.ProviderID]bool              // suspects that have failed every verdict since
	own      []mesh.ProviderID                     // to report
	early    []*batch.Batch                        // heard before there was a plan
}

func newSuspicion(schedule mesh.Schedule, random *rand.Rand) *suspicion {
	return &suspicion{
		schedule: schedule, random: random, reports: map[mesh.ProviderID][]mesh.SlotNumber{}, suspects: map[mesh.ProviderID]mesh.SlotNumber{},
		fresh: map[mesh.ProviderID][]mesh.SlotNumber{},
	}
}

// open begins a slot. Failed is as in audit.Watch.
func (s *suspicion) open(slot mesh.Slot, plan *challenge.Plan, failed func(mesh.ProviderID) int) {
	charter := plan.Catalog.Charter()
	until := s.schedule.Number(cmp.Or(s.plan, plan).Epoch+2, verdictSlots) // for those that are found now
	s.plan, s.auditors, s.now = plan, len(charter.Roster), s.schedule.Number(plan.Epoch, slot)
	// Older batches have no room for reports.
	s.cheap = batch.VersionUnder(charter) >= batch.V2 && float64(plan.Runs()) > affordableRate*s.schedule.SlotLength().Seconds()
	for p, end := range s.suspects {
		if end+mesh.SlotNumber(s.schedule.Slots) <= s.now { // a late verdict must still find it
			delete(s.suspects, p)
		}
	}
	for p, slots := range s.reports {
		if s.reports[p] = slices.DeleteFunc(slots, s.stale); len(s.reports[p]) == 0 {
			delete(s.reports, p)
		}
	}
	for _, b := range s.early {
		s.hear(b)
	}
	s.early = nil
	for p, slots := range s.fresh {
		if 100*(failed(p)-len(slots)) > outagePercent*s.meshRuns(p) {
			continue
		}
		if s.reports[p] = append(s.reports[p], slots...); len(s.reports[p])*usualRuns >= enoughReports*min(s.meshRuns(p), usualRuns) {
			s.suspects[p] = until
			delete(s.reports, p)
		}
	}
	clear(s.fresh)
}

// learn takes the providers that failed the latest verdict. An auditor that has just
// started cannot know which were suspects, and takes it that all were.
func (s *suspicion) learn(failed []mesh.ProviderID) {
	before := s.failed
	s.failed = map[mesh.ProviderID]bool{}
	for _, p := range failed {
		if s.plan == nil || before[p] || s.suspects[p] != 0 {
			s.failed[p] = true
		}
	}
}

// count returns how many providers are suspect.
func (s *suspicion) count() int {
	n := len(s.failed)
	for p, until := range s.suspects {
		if until > s.now && !s.failed[p] {
			n++
		}
	}
	return n
}

// stale allows for a batch being heard in the slot after its own, or the one after that.
func (s *suspicion) stale(slot mesh.SlotNumber) bool { return slot < s.now-reportSlots-1 }

// way is why a challenge is an ordinary read, if it is one.
type way uint8

const (
	cheap way = iota
	sample
	always
)

// choose decides one challenge of the open slot.
func (s *suspicion) choose(p mesh.ProviderID) way {
	switch {
	case !s.cheap || s.failed[p] || s.suspects[p] > s.now:
		return always
	case s.random.IntN(sampleOdds*max(s.meshRuns(p), usualRuns)) < usualRuns:
		return sample
	}
	return cheap
}

func (s *suspicion) meshRuns(p mesh.ProviderID) int { return s.auditors * s.plan.RunsOf(p) }

// sampleFailed notes a provider for the next batch.
func (s *suspicion) sampleFailed(p mesh.ProviderID) { s.own = append(s.own, p) }

// report returns the auditor's reports since the last call. If they exceed its
// ration, it keeps a random part.
func (s *suspicion) report() batch.Set {
	s.random.Shuffle(len(s.own), func(i, j int) { s.own[i], s.own[j] = s.own[j], s.own[i] })
	var listed []int
	for _, p := range s.rationed(s.own) {
		listed = append(listed, int(p))
	}
	s.own = s.own[:0]
	slices.Sort(listed)
	return batch.NewSet(slices.Compact(listed))
}

// rationed returns the reports, in order, that one batch's ration pays for. One
// about a larger provider costs more in proportion, up to the whole ration.
func (s *suspicion) rationed(reports []mesh.ProviderID) (paid []mesh.ProviderID) {
	ration := min(max(s.plan.Runs()/runsPerRation, leastRation), batch.MaxSuspects)
	left := ration
	for _, p := range reports {
		if cost := min((s.meshRuns(p)+usualRuns-1)/usualRuns, ration); cost > 0 && cost <= left {
			paid, left = append(paid, p), left-cost
		}
	}
	return paid
}

// hear takes the reports in anyone's batch, once.
func (s *suspicion) hear(b *batch.Batch) {
	if b.Suspects.Len() == 0 {
		return
	}
	if s.plan == nil {
		s.early = append(s.early, b)
		return
	}
	slot := s.schedule.Number(b.Epoch, b.Slot)
	if s.stale(slot) {
		return
	}
	var reports []mesh.ProviderID
	for p := range b.Suspects.All() {
		reports = append(reports, mesh.ProviderID(p))
	}
	for _, p := range s.rationed(reports) {
		if !s.failed[p] && s.suspects[p] <= s.now {
			s.fresh[p] = append(s.fresh[p], slot)
		}
	}
}
