package node

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// addTroubles attaches what can go wrong for an honest auditor. A seam that no
// act needs stays empty, so that the product's own path is what is measured.
func (n *node) addTroubles(seams *auditor.Seams, reports *audit.Seams) {
	if n.has(scenario.Skew) {
		seams.Now = n.skewedClock
	}
	if n.has(scenario.FullDisk) {
		seams.OpenStore = n.openStore
	}
	if n.has(scenario.Lossy) || n.has(scenario.BadMemory) || n.DoorOf(n.id) != 0 {
		seams.DialProvider = n.dialProvider
	}
	if n.Generated {
		reports.Generate = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
			if int(p)%100 < n.RealPercent && !n.IsDaemon(p) { // the daemons' own bursts would make their answers late
				return mesh.NotAsked, false
			}
			return n.generate(p, at)
		}
	}
}

func (n *node) skewedClock() time.Time {
	if act := n.doing(scenario.Skew); act != nil {
		return time.Now().Add(act.By)
	}
	return time.Now()
}

// generate returns the outcome that a challenge would have had. Whether a copy
// is lost depends on the item, so such providers are really asked.
func (n *node) generate(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
	if len(n.Conduct(p)) == 0 {
		return mesh.Pass, true
	}
	reaction := n.React(world.Request{Provider: p, Door: n.DoorOf(n.id), Time: at})
	return reaction.Outcome(n.genesis.Charter.Params.AnswerTime()), !n.Does(p, scenario.Lose)
}

func (n *node) dialProvider(ctx context.Context, _, address string) (net.Conn, error) {
	if act := n.doing(scenario.Lossy); act != nil && rand.Float64() < act.Share() {
		unheard, _ := net.Pipe() // the read is lost, not just a packet that would be sent again
		return unheard, nil
	}
	listed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	conn, err := fetch.Connect(ctx, n.doors.to(listed))
	if err != nil {
		return nil, err
	}
	if act := n.doing(scenario.BadMemory); act != nil && rand.Float64() < act.Share() {
		return flipping{conn}, nil
	}
	return conn, nil
}

// flipping flips the last bit of whatever it reads.
type flipping struct{ fetch.Socket }

func (c flipping) Read(b []byte) (int, error) {
	n, err := c.Socket.Read(b)
	if n > 0 {
		b[n-1] ^= 1
	}
	return n, err
}

func (n *node) openStore(dir string) (auditor.Store, store.Replay, error) {
	if n.doing(scenario.FullDisk) != nil {
		return nil, store.Replay{}, syscall.ENOSPC
	}
	log, replay, err := store.Open(dir)
	if err != nil {
		return nil, replay, err
	}
	return fillingDisk{log, n}, replay, nil
}

// fillingDisk fails every write while the disk is full. Half of those land all
// the same, as a failed sync may.
type fillingDisk struct {
	*store.Log
	node *node
}

func (d fillingDisk) Commit(records []store.Record, floor mesh.Epoch) error {
	if d.node.doing(scenario.FullDisk) == nil {
		return d.Log.Commit(records, floor)
	}
	if rand.IntN(2) == 0 {
		_ = d.Log.Commit(records, floor)
	}
	return syscall.ENOSPC
}
