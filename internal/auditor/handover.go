package auditor

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Only a quorum of the roster in force can change the roster, so one without a
// working quorum would stop the mesh for good. An auditor therefore names a
// change of roster in its seal only while a quorum of the new one is ready. More
// than f seals must name a change for it to be adopted, so an honest one has looked.

const (
	probeTimeout   = 5 * time.Second
	parallelProbes = 16
	maxStatusBytes = 1 << 20
)

// probedAuditors has the new or altered records that the last probe found in order.
type probedAuditors = atomic.Pointer[map[mesh.Auditor]probe]

// A probe is what an auditor showed at the addresses in its record.
type probe struct{ hasHistory bool }

func (n *node) adoptable(adopted mesh.CatalogRef, effective mesh.Epoch, late bool) mesh.CatalogRef {
	return n.pending.adoptable(adopted, effective, late, func(old, next mesh.Roster) bool {
		return len(next)-len(n.unready(old, next)) >= next.Quorum()
	})
}

// unready lists the auditors of next that could not take over from old now. One
// whose key and address stay is ready if it is connected. Any other must have
// passed a probe, and if few auditors stay, must have fetched the mesh's history.
func (n *node) unready(old, next mesh.Roster) (names []string) {
	connected := map[mesh.AuditorID]bool{}
	for _, state := range n.network.States() {
		connected[state.ID] = state.Connected
	}
	var probes map[mesh.Auditor]probe
	if p := n.probed.Load(); p != nil {
		probes = *p
	}
	staying := len(old) + len(next) - len(union(next, old))
	for _, a := range next {
		p, passed := probes[a]
		ready := passed && (p.hasHistory || staying > next.Faulty())
		if unaltered(old, a) {
			ready = connected[a.ID] || n.isSelf(a)
		}
		if !ready {
			names = append(names, a.Name)
		}
	}
	return names
}

// unaltered reports whether a roster has an auditor with the same keys and peer address.
func unaltered(roster mesh.Roster, a mesh.Auditor) bool {
	seat, ok := roster.Seat(a.ID)
	return ok && roster[seat].Keys == a.Keys && roster[seat].Peer == a.Peer
}

// heldUpRoster says why the newest pending roster cannot take over, or returns "".
func (n *node) heldUpRoster() string {
	const shown = 8
	old, others := n.pending.rosters()
	if len(others) == 0 || others[len(others)-1].charter != n.pending.charter() {
		return ""
	}
	c := others[len(others)-1]
	next := c.charter.Roster
	names := n.unready(old, next)
	if ready := len(next) - len(names); ready < next.Quorum() {
		return fmt.Sprintf("change %d waits, since %d of its %d auditors are ready and %d are needed; start %s, or have the archive change the roster again",
			c.ref.Seq, ready, len(next), next.Quorum(), strings.Join(names[:min(len(names), shown)], ", "))
	}
	return ""
}

// probeAuditors looks at the new and altered auditors of pending rosters, for as long as there are any.
func (n *node) probeAuditors(ctx context.Context) {
	for wait.For(ctx, n.changePause()) {
		old, others := n.pending.rosters()
		var mu sync.Mutex
		var probes errgroup.Group
		probes.SetLimit(parallelProbes)
		asked, passed := map[mesh.Auditor]bool{}, map[mesh.Auditor]probe{}
		for _, c := range others {
			for _, a := range c.charter.Roster {
				if unaltered(old, a) || asked[a] {
					continue
				}
				asked[a] = true
				probes.Go(func() error {
					p, err := n.probeAuditor(ctx, old, a)
					mu.Lock()
					defer mu.Unlock()
					if err == nil {
						passed[a] = p
					} else {
						n.log.Debug("an auditor of a pending roster is not ready", "auditor", a.Name, "error", err)
					}
					return nil
				})
			}
		}
		_ = probes.Wait() // none fails
		n.probed.Store(&passed)
	}
}

// probeAuditor checks that an auditor runs in this mesh with the key of its record, and
// that its peer address takes connections. This auditor knows its own keys, but
// tries a new address of its own like any other: the record may be mistaken.
func (n *node) probeAuditor(ctx context.Context, old mesh.Roster, a mesh.Auditor) (p probe, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if slices.Contains(n.cfg.signKeys(), a.Keys.Sign) {
		p = probe{n.historyTried.Load()}
		if slices.ContainsFunc(old, func(was mesh.Auditor) bool { return n.isSelf(was) && was.Peer == a.Peer }) {
			return p, nil
		}
	} else if p, err = n.probeStatus(ctx, a); err != nil {
		return probe{}, err
	}
	conn, err := n.dialPeer(ctx, a.ID, a.Peer)
	if err != nil {
		return probe{}, err
	}
	return p, conn.Close()
}

// probeStatus checks the mesh and the key that another auditor shows at its URL.
func (n *node) probeStatus(ctx context.Context, a mesh.Auditor) (probe, error) {
	data, err := remote.NewServer(a.URL, n.rosterHTTP).Get(ctx, StatusPath, maxStatusBytes)
	if err != nil {
		return probe{}, err
	}
	var status Status
	if err := json.Unmarshal(data, &status); err != nil {
		return probe{}, err
	}
	if status.Genesis != n.mesh || !slices.Contains(status.Keys, a.Keys.Sign) {
		return probe{}, fmt.Errorf("%s does not run this mesh with the key in its record", a.URL)
	}
	return probe{!status.FetchingHistory}, nil
}
