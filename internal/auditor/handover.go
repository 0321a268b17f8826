package auditor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Only a quorum of the roster in force can change the charter, so one without a
// quorum that can sign would stop the mesh for good. An auditor therefore names a
// change of roster or rules in its seal only while it sees that the mesh can carry on.
// More than f seals must name a change for it to be adopted, so an honest one has
// looked. This file does the looking, and package handover judges what it saw.

const (
	probeTimeout   = 5 * time.Second
	parallelProbes = 64
	maxStatusBytes = 1 << 20
	// An auditor has a key and a former one, and lists the unreachable of three rosters.
	maxKeys        = 2
	maxUnreachable = 3 * mesh.MaxAuditors
)

// probedAuditors has what the last round of probes saw of each record.
type probedAuditors = atomic.Pointer[handover.Sightings]

func (n *node) adoptable(adopted mesh.CatalogRef, effective mesh.Epoch, late bool, limit uint64) mesh.CatalogRef {
	seen := sync.OnceValue(n.sightings)
	return n.pending.Adoptable(adopted, effective, late, limit, n.revokedKeys(), func(old, next *mesh.Charter) bool { return seen().HoldUp(old, next) == nil })
}

// passedOver names a change that this auditor's seals name, and that verdicts go on without, or returns "".
func (n *node) passedOver() string {
	latest := n.latest.Load().table
	overdue := n.pending.Overdue(latest.Epoch)
	if overdue <= latest.After.Catalog.Seq {
		return ""
	}
	if c := n.adoptable(latest.After.Catalog, latest.Epoch, false, overdue); c.Seq > latest.After.Catalog.Seq {
		return fmt.Sprintf("change %d is due, and verdicts have passed it over; look for auditors that are down, lack it, or have a slow clock or line", c.Seq)
	}
	return ""
}

// dueHandovers is Pending.handovers, for every epoch that a seal may soon govern.
func (n *node) dueHandovers() (adopted *mesh.Charter, others []handover.Change, newest bool) {
	return n.pending.Handovers(n.schedule.Upcoming(n.steadyTime()) + 2)
}

// heldUpRoster says why the newest pending roster or rules cannot take over, or returns "".
func (n *node) heldUpRoster() string {
	old, others, newest := n.dueHandovers()
	if len(others) == 0 {
		return ""
	}
	c, seen := others[len(others)-1], n.sightings()
	if why := seen.Barrier(old, others); why != "" || !newest {
		return why
	}
	if !c.Charter.Params.MayFollow(old.Params.Rules) {
		return fmt.Sprintf("change %d waits, since it would lower the rules from %d; the archive's next change restores them, and so does 'auditmesh archive upgrade'", c.Ref.Seq, old.Params.Rules)
	}
	unasked := slices.ContainsFunc(c.Charter.Roster, func(a mesh.Auditor) bool { _, asked := seen[a]; return !asked })
	if unasked && n.schedule.Upcoming(n.steadyTime()) <= c.KnownFrom {
		return "" // the first probes are under way
	}
	if err := seen.HoldUp(old, c.Charter); err != nil {
		return fmt.Sprintf("change %d waits, since %v; put that right, or have the archive undo the change", c.Ref.Seq, err)
	}
	return ""
}

// sightings adds to the last probes which processes are connected now.
func (n *node) sightings() handover.Sightings {
	connected := map[keys.SignKey]keys.SignKey{} // from either key of a member to its newest
	note := func(m peer.Member) { connected[m.Key], connected[cmp.Or(m.Former, m.Key)] = m.Key, m.Key }
	self, member := n.network.Self()
	if member {
		note(self)
	}
	for _, state := range n.network.States() {
		if state.Connected {
			note(state.Member)
		}
	}
	seen := handover.Sightings{}
	for a, s := range *cmp.Or(n.probed.Load(), &handover.Sightings{}) {
		for _, key := range s.Keys {
			s.ConnectedAs = cmp.Or(s.ConnectedAs, connected[key])
		}
		// The two machines of one seat never connect. The other's own list of peers must do.
		if member && a.ID == self.ID {
			s.ConnectedAs = cmp.Or(s.ConnectedAs, a.Keys.Sign)
		}
		seen[a] = s
	}
	return seen
}

// probeAuditors looks at every auditor of the adopted and the pending rosters, for as
// long as a handover is pending: at once when there is a new one, and then at intervals.
func (n *node) probeAuditors(ctx context.Context) {
	var last *mesh.Charter
	var lastAt time.Time
	for wait.For(ctx, watchEvery) {
		old, others, _ := n.dueHandovers()
		if len(others) == 0 {
			n.probed.Store(nil)
			last = nil
			continue
		}
		newest := others[len(others)-1].Charter
		if newest == last && time.Since(lastAt) < n.changePause() {
			continue
		}
		records := slices.Clone(old.Roster)
		for _, c := range others {
			records = append(records, c.Charter.Roster...)
		}
		last, lastAt = newest, time.Now()
		seen := n.probeAll(ctx, records)
		n.probed.Store(&seen)
	}
}

func (n *node) probeAll(ctx context.Context, records []mesh.Auditor) handover.Sightings {
	var mu sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(parallelProbes)
	latest, asked, seen := n.latest.Load(), map[mesh.Auditor]bool{}, handover.Sightings{}
	for _, a := range records {
		if asked[a] {
			continue
		}
		asked[a] = true
		probes.Go(func() error {
			s, err := n.probe(ctx, latest, a)
			if s.Trouble = err; err != nil {
				n.log.Debug("an auditor is not ready for a handover", "auditor", a.Name, "url", a.URL, "error", err)
			}
			mu.Lock()
			defer mu.Unlock()
			seen[a] = s
			return nil
		})
	}
	_ = probes.Wait() // none fails
	return seen
}

// probe checks that a record leads to an auditor of this mesh, and notes its state.
// This auditor knows its own state, but tries a new address of its own like any
// other: the record may be mistaken.
func (n *node) probe(ctx context.Context, latest *held, a mesh.Auditor) (s handover.Sighting, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := n.statusOf(ctx, a)
	switch {
	case err != nil:
		return s, fmt.Errorf("gives no status: %w", err)
	case status.Genesis != n.mesh:
		return s, errors.New("runs another mesh")
	case len(status.Keys) > maxKeys || len(status.Unreachable) > maxUnreachable:
		return s, errors.New("gives a status that cannot be true")
	}
	s = handover.Sighting{
		Keys: status.Keys, Rules: status.NewestRules,
		HasHistory: !status.FetchingHistory || latest.certificate == nil,
		Behind:     status.Final+1 < latest.table.Epoch || status.Imported < latest.table.Next.Catalog.Seq,
		Stopped:    status.Phase == Stopped, WrongClock: status.ClockOffset.Abs() > max(n.schedule.SlotLength(), minClockSlack),
	}
	for _, u := range status.Unreachable {
		s.Unreached = append(s.Unreached, u.Key)
	}
	// A connection vouches only for an address that is in force.
	if seat, ok := latest.next.Roster.Seat(a.ID); ok && latest.next.Roster[seat].Peer == a.Peer {
		return s, nil
	}
	key, err := n.network.Identify(ctx, a.ID, a.Peer)
	if err == nil && !slices.Contains(s.Keys, key) {
		err = errors.New("another auditor does")
	}
	if err != nil {
		return s, fmt.Errorf("does not answer at %s: %w", a.Peer, err)
	}
	return s, nil
}

func (n *node) statusOf(ctx context.Context, a mesh.Auditor) (status Status, err error) {
	if n.isSelf(a) {
		return n.status(), nil
	}
	data, err := remote.NewServer(a.URL, n.rosterHTTP).Get(ctx, StatusPath, maxStatusBytes)
	if err == nil {
		err = json.Unmarshal(data, &status)
	}
	return status, err
}
