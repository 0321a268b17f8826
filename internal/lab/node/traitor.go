package node

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// traitor is an auditor that lies in its reports or attacks the protocol.
type traitor struct {
	*node
	scope batch.Scope

	// What it has overheard: an honest report to copy, a job to slander, and a
	// message to repeat.
	model     atomic.Pointer[batch.Batch]
	victimJob atomic.Pointer[job.Record]
	echo      atomic.Pointer[[]byte]

	mu          sync.Mutex
	accomplices map[batch.Origin]*batch.Batch // other liars' batches with claims
	twins       twins
}

// turn attaches the auditor's lies and attacks.
func (n *node) turn(ctx context.Context, seams *auditor.Seams, reports *audit.Seams) {
	t := &traitor{
		node:        n,
		scope:       batch.Scope{Mesh: n.genesis.ID(), Slots: n.Slots, Charter: n.genesis.Charter},
		accomplices: map[batch.Origin]*batch.Batch{},
	}
	reports.Edit = t.edit
	if n.has(scenario.Idle) || n.has(scenario.Copy) {
		reports.Generate = t.idle(reports.Generate)
	}
	seams.Incoming, seams.Outgoing = t.incoming, t.outgoing
	seams.OutgoingOn, seams.Posted = t.outgoingOn, nil
	if n.has(scenario.ReplayBulletins) {
		r := &replayer{node: n}
		seams.Listen, seams.Posted = r.listen, r.keep
	}
	seams.Started = func(h auditor.Handle) {
		t.handle.Store(&h)
		if n.has(scenario.Accuse) {
			go t.keepAccusing(ctx, h)
		}
		if n.has(scenario.FalseAlarms) {
			go t.keepAlarming(ctx, h)
		}
		if n.has(scenario.Flood) {
			go t.flood(ctx, h)
		}
	}
}

// incoming overhears batches, and drops those that a censor wants left out.
func (t *traitor) incoming(_ mesh.AuditorID, msg []byte) bool {
	packet, _ := replica.Decode(msg)
	carried, ok := packet.Message.(*exchange.Batch)
	if !ok {
		return true
	}
	t.echo.Store(&msg)
	header, err := batch.Peek(carried.Raw)
	if err != nil || int(header.Author) >= t.Auditors { // another liar may have forged it
		return true
	}
	if act := t.doing(scenario.Censor); act != nil && t.Opposes(act, header.Author) {
		return false
	}
	if t.has(scenario.Copy) || t.has(scenario.SlanderItems) || t.has(scenario.SlanderJobs) {
		if b, err := batch.Reopen(t.scope.Mesh, carried.Raw); err == nil {
			t.overhear(b)
		}
	}
	return true
}

func (t *traitor) overhear(b *batch.Batch) {
	if jobs := b.Jobs.Records(); len(jobs) > 0 {
		t.victimJob.Store(&jobs[0])
	}
	if t.Honest(b.Author) {
		t.model.Store(b)
	} else if len(b.Claims) > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.accomplices[b.Origin()] = b
	}
}
