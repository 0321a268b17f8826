package farm

import (
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// answerBits is what a daemon sends for one challenge, with the packets' headers.
const answerBits = 8 * 3000

// homes counts the auditors' connections to each home, and makes answers wait for a shared line.
// Clients' reads take none of the line, since a daemon gives them only what challenges leave.
type homes struct {
	world *world.World
	all   []home // by Home.First
}

type home struct {
	mu       sync.Mutex
	second   int64 // the Unix second that inSecond counts
	inSecond int
	free     time.Time // when the line has sent all that waits
	visits   record.Visits
}

func newHomes(w *world.World) *homes { return &homes{w, make([]home, w.Providers)} }

// visit counts an auditor's connection. If it is to be answered, visit returns how long the line takes.
func (hs *homes) visit(p mesh.ProviderID, at time.Time, answered bool) time.Duration {
	line := hs.world.HomeOf(p)
	h := &hs.all[line.First]
	h.mu.Lock()
	defer h.mu.Unlock()
	if at.Unix() > h.second {
		h.second, h.inSecond = at.Unix(), 0
	}
	if at.Before(hs.world.Ends()) {
		h.inSecond++
		h.visits.All++
		h.visits.Peak = max(h.visits.Peak, h.inSecond)
	}
	if line.Kbit == 0 || !answered {
		return 0
	}
	delay := max(0, h.free.Sub(at)) + answerBits*time.Millisecond/time.Duration(line.Kbit)
	h.free = at.Add(delay)
	h.visits.Queued = max(h.visits.Queued, delay)
	return delay
}

// log writes the visits to a farm's homes, by group.
func (hs *homes) log(farm int, log *record.Log) {
	groups := map[string]record.Visits{}
	for p := range mesh.ProviderID(len(hs.all)) {
		if hs.world.FarmOf(p) != farm {
			continue
		}
		h, group := &hs.all[p], hs.world.ProviderGroup(p)
		h.mu.Lock()
		h.visits.Machines = 1
		groups[group] = groups[group].Plus(h.visits)
		h.mu.Unlock()
	}
	for group, visits := range groups {
		log.Add(record.Entry{Kind: record.Visited, Who: farm, Note: group, Visits: &visits})
	}
}
