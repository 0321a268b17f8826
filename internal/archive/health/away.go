package health

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Away has the absences that providers have announced.
type Away struct {
	// Until has the last epoch of each.
	Until map[mesh.ProviderID]mesh.Epoch
	// Longest is how long a provider is waited for, however many absences it announces in a row.
	Longest time.Duration
	// GiveUp is the archive's settings.Policy.GiveUp, which holds whether an absence is announced or not.
	GiveUp time.Duration
}

// ReadAway returns the absences in a version of the catalog.
func ReadAway(v *catalog.Version, schedule mesh.Schedule) (Away, error) {
	members, errMembers := settings.Members(v)
	policy, errPolicy := settings.ReadPolicy(v)
	away := Away{map[mesh.ProviderID]mesh.Epoch{}, policy.LongestAbsence, policy.GiveUp}
	for id, member := range members {
		if member.AwayUntil != 0 {
			away.Until[id], _, _ = schedule.At(time.Unix(member.AwayUntil, 0))
		}
	}
	return away, cmp.Or(errMembers, errPolicy)
}
