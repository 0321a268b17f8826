package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Shuffle replaces a real scenario's faults with ones that follow from a seed, and
// keeps the providers' misdeeds and the archive's changes. Most begin or end within moments of a cutoff.
// The last two epochs are calm.
func (s *Scenario) Shuffle(seed uint64) {
	s.Acts = slices.DeleteFunc(s.Acts, func(a Act) bool { return a.Do.Role() == Trouble })
	r := rand.New(rand.NewPCG(seed, 0))
	moment := func(epoch int) Moment {
		spread := []time.Duration{60 * time.Millisecond, 60 * time.Millisecond, s.Schedule(time.Unix(0, 0)).Grace(), s.Epoch / 2}[r.IntN(4)]
		return Moment{Cutoff: true, Epoch: mesh.Epoch(epoch), Offset: time.Duration(r.Int64N(int64(spread))) - spread/3}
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
		if s.Acts = append(s.Acts, act); act.How != "" {
			epoch++ // a lost disk counts as faulty for two epochs
		}
	}
}

func (s *Scenario) randomAct(r *rand.Rand) Act {
	n, order := s.Auditors, r.Perm(s.Auditors)
	some, few := List(order[:1+r.IntN(n)]...), List(order[:1+r.IntN((n-1)/3)]...)
	half := List(append(slices.Clone(order[:n/2]), n)...)
	acts := []Act{
		{Do: Kill, Auditors: some},
		{Do: Kill, Auditors: few, How: []string{EmptyDisk, OldDisk, DamagedDisk}[r.IntN(3)], By: s.Epoch},
		{Do: Pause, Auditors: some},
		{Do: Starve, Auditors: some},
		{Do: FullDisk, Auditors: some},
		{Do: Crash, Auditors: All},
		{Do: Partition, Auditors: half, OneWay: r.IntN(2) == 0},
		{Do: Partition, Auditors: few, OneWay: r.IntN(2) == 0},
		{Do: Partition, Auditors: List(order[:n/3]...), Others: List(order[n/3 : n/3+1+r.IntN(n-n/3)]...)},
	}
	return acts[r.IntN(len(acts))]
}
