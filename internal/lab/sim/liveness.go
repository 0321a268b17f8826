package sim

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// livenessLimit is how long the calm may last. Each round of agreement that a
// liar leads can fail, so the limit must allow for a long run of bad luck.
const livenessLimit = 2 * time.Minute

// promptLimit is how long the overdue verdicts may take if nobody lies.
const promptLimit = 10 * time.Second

const never = time.Duration(math.MaxInt64)

// liveness follows the mesh back to health: first every overdue verdict, and
// then one more that has a new batch from each intact auditor.
type liveness struct {
	recovery  time.Duration
	recovered bool
	probe     mesh.Epoch // the epoch that must be whole, once chosen
	done      bool
}

func (m *monitor) satisfied() bool { return m.done }

// review is called at the end of the storm, and whenever a verdict is published.
func (m *monitor) review() {
	w := m.w
	if w.stormy() {
		return
	}
	lowest := mesh.Epoch(math.MaxUint64)
	for _, p := range w.processes {
		if !p.liar {
			lowest = min(lowest, p.disk.published.Epoch)
		}
	}
	if !m.recovered && cutoff(lowest+1) > w.Storm {
		m.recovered, m.recovery = true, w.now-w.Storm
		if len(w.Liars) == 0 && m.recovery > promptLimit {
			w.failf("liveness: with no liars, the overdue verdicts took %v after the storm", m.recovery)
		}
	}
	if m.probe == 0 && cutoff(lowest+1) > w.now {
		// Its last slot ends after every auditor has had time to start.
		m.probe = mesh.Epoch((w.now+2*time.Second)/epochLength) + 1
	}
	last := m.probe
	if w.Chains > OneChain {
		last++ // rivals may cost one verdict
	}
	if m.probe != 0 && lowest >= last {
		m.done = true
		if m.checkWhole(m.probe); w.Chains != NoChain {
			m.checkAdopted(last)
		}
	}
}

func (m *monitor) checkWhole(e mesh.Epoch) {
	set := m.sets[m.final(e).Inputs]
	for _, a := range m.scope(e).Charter.Roster {
		if m.w.byID[a.ID][0].intact() && set.Batch(a.ID, slots-1) == nil {
			m.w.failf("liveness: epoch %d ran in the calm, and lacks the last batch of a%d", e, a.ID)
		}
	}
}

func (m *monitor) giveUp() {
	var why strings.Builder
	for _, p := range m.w.processes {
		if !p.liar && p.life != nil {
			s := p.life.machine.Status(p.clock())
			fmt.Fprintf(&why, "\n\t%v has epoch %d; %s: %s", p, s.Final, s.Phase, s.Why)
		}
	}
	m.w.failf("liveness: verdicts are still late %v after the storm%s", livenessLimit, why.String())
}
