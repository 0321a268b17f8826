package waitingrounds

import "github.com/auditmesh/auditmesh/internal/mesh"

// goals keep a slow fetch from being wasted when its round ends. They are for
// speed alone, and are neither signed nor stored.
type goals struct {
	// goal is the best proposal of the latest round that had any, held or not.
	// Each status names it.
	goal *mesh.Hash
	// commonGoal was the goal of a quorum, so most honest auditors have been
	// fetching it. Proposers suggest it again.
	//
	// A lead would not do. The liars' prevotes make one of whatever an auditor
	// votes for, so they could give each proposer a costly value of its own.
	commonGoal *mesh.Hash
}

// noteCommonGoal is called as a round ends. It keeps an earlier one that is
// held, since peers have had longer to fetch that.
func (in *Instance) noteCommonGoal() {
	if in.goal == nil || in.ifHeld(in.commonGoal) != nil {
		return
	}
	seats := 1
	for seat := range in.peers {
		if theirs := in.peers[seat].status.goal; theirs != nil && *theirs == *in.goal {
			seats++
		}
	}
	if seats >= in.quorum {
		in.commonGoal = in.goal
	}
}
