// Package node runs the product's auditor with a scenario's lies, attacks and
// troubles attached at its seams, and logs what it does.
package node

import (
	"context"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

type node struct {
	*world.World
	id      mesh.AuditorID
	secret  *keys.Secret
	genesis *mesh.Genesis
	acts    []*scenario.Act
	doors   doors
	log     *record.Log
	meter   *meter
	handle  atomic.Pointer[auditor.Handle]
}

// Run runs auditor id until ctx ends.
func Run(ctx context.Context, w *world.World, g *mesh.Genesis, id mesh.AuditorID, dataDir string, log *record.Log) error {
	doors, err := findDoors(ctx, w, id)
	if err != nil {
		return err
	}
	n := &node{World: w, id: id, genesis: g, acts: w.ActsBy(id), doors: doors, log: log, meter: startMeter(ctx)}
	_, n.secret = meshtest.Auditor(id)
	seams := auditor.Seams{Observe: n.observe, Posted: n.logBulletins(), Started: func(h auditor.Handle) { n.handle.Store(&h) }}
	var reports audit.Seams
	if w.Daemons.Count > 0 {
		seams.Listen = n.listenForStrangers
	}
	n.addLinks(&seams)
	n.addTroubles(&seams, &reports)
	if !w.Honest(id) {
		n.turn(ctx, &seams, &reports)
	}
	seams.Audit = func(c *audit.Config) {
		c.Generate, c.Edit = reports.Generate, reports.Edit
		c.Home = func(p mesh.ProviderID) uint64 { return uint64(w.HomeOf(p).First) }
		if w.SkipFirstEpoch {
			n.skipFirstEpoch(&c.Seams)
		}
	}
	go n.keepLoggingCosts(ctx)
	return auditor.Run(ctx, auditor.Config{
		Genesis: g, Secret: n.secret, DataDir: dataDir,
		PeerListen: w.Peer(id).Listen(), HTTPListen: w.HTTP(id).Listen(), AdminListen: w.Admin(id).Listen(),
		Allow: w.Hosts.Allow, Keep: w.Keep,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}, seams)
}

// has reports whether the auditor ever has an act with this verb.
func (n *node) has(verb scenario.Verb) bool {
	for _, act := range n.acts {
		if act.Do == verb {
			return true
		}
	}
	return false
}

// doing returns the act with this verb that is going on now, or nil.
func (n *node) doing(verb scenario.Verb) *scenario.Act {
	for _, act := range n.acts {
		if act.Do == verb && act.Active(n.Schedule, time.Now()) {
			return act
		}
	}
	return nil
}

func (n *node) observe(e auditor.Event) {
	n.log.Add(record.Entry{Time: e.Time, Kind: string(e.Step), Who: int(n.id), Epoch: e.Epoch, Slot: e.Slot, Hash: e.Hash, Took: e.Took, Receipt: n.sample(e)})
	if e.Step == auditor.Final {
		n.log.Add(record.Entry{Kind: record.Usage, Who: int(n.id), Epoch: e.Epoch, Cost: n.meter.cost(e.Traffic, (*n.handle.Load()).Audit())})
	}
}

// bulletinKeepers is how many auditors log the bulletins that they serve.
const bulletinKeepers = 4

// logBulletins returns the hook that logs each bulletin, or nil if enough auditors with no act come before this one.
func (n *node) logBulletins() func(*bulletin.Bulletin) {
	earlier := 0
	for a := range n.id {
		if len(n.ActsBy(a)) == 0 {
			earlier++
		}
	}
	if earlier >= bulletinKeepers {
		return nil
	}
	return func(b *bulletin.Bulletin) {
		logged := &record.Bulletin{Epoch: b.Head.Epoch, Millis: b.Head.Millis, File: b.Encode()}
		n.log.Add(record.Entry{Kind: record.Posted, Who: int(n.id), Bulletin: logged})
	}
}

// sample keeps receipts whole only in a small mesh; 300 auditors would log 50 MB an epoch.
func (n *node) sample(e auditor.Event) []byte {
	if n.Auditors > 50 {
		return nil
	}
	return e.Receipt
}

// addLinks routes connections to other auditors through the scenario's network.
func (n *node) addLinks(seams *auditor.Seams) {
	if n.Network.Sites == 1 && len(n.ActsOf(scenario.Partition)) == 0 {
		return
	}
	seams.DialPeer = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
		return dialThrough(ctx, n.World, n.id, to, func() (net.Conn, error) { return peer.Dialer(n.Hosts.Allow)(ctx, to, addr) })
	}
	seams.DialAuditor = func(ctx context.Context, network, addr string) (net.Conn, error) {
		to := n.id
		for a := range mesh.AuditorID(n.Auditors) {
			if n.HTTP(a).String() == addr {
				to = a
			}
		}
		return dialThrough(ctx, n.World, n.id, to, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, addr) })
	}
}
