package peer

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// roll is one link's part in roll calls. Hearing a peer does not show that it
// hears us: its TCP goes on delivering for a while after ours is cut. An answer does.
type roll struct {
	callDue, answerDue bool
	asked              uint16 // the number of the peer's latest call
}

// Call asks every peer to answer at once, or as soon as it connects. Earlier answers are forgotten.
func (n *Network) Call() {
	n.calls.Add(1)
	for _, l := range n.links() {
		l.sendCall()
	}
}

// Answers returns how many peers on a roster have answered the latest Call. Each
// was in reach, both ways, at some time after it.
func (n *Network) Answers(roster mesh.Roster) (count int) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	latest := n.calls.Load()
	for i := range roster {
		if r := n.remotes[roster[i].ID]; r != nil && latest > 0 && r.answered.Load() == latest {
			count++
		}
	}
	return count
}

// sendCall sends the latest call, unless the peer has answered it.
func (l *link) sendCall() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.roll.callDue = l.remote.answered.Load() != l.remote.network.calls.Load()
	wait.Signal(l.wake)
}

// hearRoll takes a peer's call, or its answer to ours.
func (l *link) hearRoll(kind byte, number uint16) {
	if kind == kindAnswer {
		if latest := l.remote.network.calls.Load(); number == uint16(latest) {
			l.remote.answered.Store(latest)
		}
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.roll.asked, l.roll.answerDue = number, true
	wait.Signal(l.wake)
}

// takeFrames appends what is due. Latest is the number of our own latest call.
func (r *roll) takeFrames(dst []byte, latest uint64) []byte {
	if r.answerDue {
		dst = appendRoll(dst, kindAnswer, r.asked)
	}
	if r.callDue {
		dst = appendRoll(dst, kindCall, uint16(latest))
	}
	r.callDue, r.answerDue = false, false
	return dst
}
