package rig

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Shuffle replaces a scenario's faults with ones that follow from a seed, and
// keeps the providers' misdeeds and the archive's changes. Most begin or end within moments of a cutoff.
// The last two epochs are calm.
func (s *Scenario) Shuffle(seed uint64) {
	s.Acts = slices.DeleteFunc(s.Acts, func(a Act) bool { return a.Providers == nil && a.Do != "archive" })
	r := rand.New(rand.NewPCG(seed, 0))
	moment := func(epoch int) Moment {
		spread := []time.Duration{60 * time.Millisecond, 60 * time.Millisecond, s.Grace, s.Epoch / 2}[r.IntN(4)]
		return Moment{Cutoff: true, Epoch: epoch, Offset: time.Duration(r.Int64N(int64(spread))) - spread/3}
	}
	for epoch := 1; epoch < s.Epochs-4; epoch++ {
		act := s.randomAct(r)
		act.From = moment(epoch)
		act.Until = act.From
		act.Until.Offset += time.Duration(r.Int64N(int64(s.Epoch / 2)))
		if r.IntN(2) == 0 {
			epoch += 1 + r.IntN(3)
			act.Until = moment(epoch)
		}
		if s.Acts = append(s.Acts, act); act.Disk != "" {
			epoch++ // a lost disk counts as faulty for two epochs
		}
	}
}

func (s *Scenario) randomAct(r *rand.Rand) Act {
	n, order := s.Auditors, r.Perm(s.Auditors)
	some, few := order[:1+r.IntN(n)], order[:1+r.IntN((n-1)/3)]
	half := append(slices.Clone(order[:n/2]), n)
	acts := []Act{
		{Do: "kill", Machines: some},
		{Do: "kill", Machines: few, Disk: []string{"empty", "old", "damaged"}[r.IntN(3)]},
		{Do: "pause", Machines: some},
		{Do: "starve", Machines: some},
		{Do: "full_disk", Machines: some},
		{Do: "crash", Machines: order},
		{Do: "partition", Machines: half, OneWay: r.IntN(2) == 0},
		{Do: "partition", Machines: few, OneWay: r.IntN(2) == 0},
		{Do: "partition", Machines: order[:n/3], Others: order[n/3 : n/3+1+r.IntN(n-n/3)]},
	}
	return acts[r.IntN(len(acts))]
}
