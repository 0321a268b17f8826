package rerun

import (
	"errors"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A dispute is a client's word that a result is wrong. It makes the job a sample that goes before the others, and
// does nothing more. So a client that lies can waste a few runs, and cannot convict. See journal/decisions/confirmed-jobs.md.
const (
	// disputesPerEpoch is how many disputes of one client an auditor takes in an epoch, or keeps waiting.
	disputesPerEpoch = 64
	// maxUnfounded is how many of them may prove unfounded. The client's others are then refused until the next epoch.
	maxUnfounded = 2
	// These bound the disputes that are being fetched or run, so that samples keep half of their tasks.
	openPerClient = 2
	maxOpen       = maxTasks / 2
)

// The reasons why Disputes.Add refuses.
var (
	ErrTooManyDisputes = errors.New("this auditor takes no more of the client's disputes in this epoch")
	ErrUnfounded       = errors.New("this auditor has found the client's disputes unfounded, and takes no more in this epoch")
)

// Disputes holds disputes until a Machine takes them up. The zero value is ready. It is safe for concurrent use.
type Disputes struct {
	mu      sync.Mutex
	waiting []job.Record // oldest first
	epoch   mesh.Epoch
	clients map[job.ClientTag]*disputer // in that epoch
}

type disputer struct {
	taken     []mesh.Hash // the IDs of jobs
	unfounded int
}

func (d *Disputes) client(tag job.ClientTag) *disputer {
	if d.clients == nil {
		d.clients = map[job.ClientTag]*disputer{}
	}
	if d.clients[tag] == nil {
		d.clients[tag] = new(disputer)
	}
	return d.clients[tag]
}

// Add takes a dispute whose signature has been checked. A repeated one changes nothing.
func (d *Disputes) Add(rec job.Record) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	client, id := d.client(rec.Client), rec.ID()
	switch {
	case client.unfounded >= maxUnfounded:
		return ErrUnfounded
	case slices.Contains(client.taken, id):
		return nil
	case len(client.taken) >= disputesPerEpoch:
		return ErrTooManyDisputes
	}
	client.taken, d.waiting = append(client.taken, id), append(d.waiting, rec)
	return nil
}

// begin starts the counts of an epoch. Disputes that still wait count towards them.
func (d *Disputes) begin(epoch mesh.Epoch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if epoch == d.epoch {
		return
	}
	d.epoch, d.clients = epoch, nil
	for _, rec := range d.waiting {
		client := d.client(rec.Client)
		client.taken = append(client.taken, rec.ID())
	}
}

// next removes the oldest dispute that there is room for.
func (d *Disputes) next(hasRoom func(job.Record) bool) (rec job.Record, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.waiting, hasRoom)
	if i >= 0 {
		rec = d.waiting[i]
		d.waiting = slices.Delete(d.waiting, i, i+1)
	}
	return rec, i >= 0
}

func (d *Disputes) noteUnfounded(tag job.ClientTag) {
	d.mu.Lock()
	defer d.mu.Unlock()
	client := d.client(tag)
	if client.unfounded++; client.unfounded >= maxUnfounded {
		d.waiting = slices.DeleteFunc(d.waiting, func(rec job.Record) bool { return rec.Client == tag })
	}
}

// TakeDisputes ends the disputes that are decided, and takes up waiting ones in their place. Call it before Next.
func (m *Machine) TakeDisputes(from *Disputes) {
	from.begin(m.slot.Epoch)
	m.disputed = slices.DeleteFunc(m.disputed, func(e *entry) bool {
		unfounded := e.finding != wrong && (e.state == judged || e.endlessRuns > 0)
		if unfounded {
			from.noteUnfounded(e.record.Client)
		}
		if unfounded && !e.chosen { // A client must not be able to end the auditor's own sample.
			m.endSample(e)
		}
		return unfounded || !e.sampled
	})
	for len(m.disputed) < maxOpen {
		rec, found := from.next(m.hasRoomForDispute)
		if !found {
			return
		}
		caught := func(e *entry) bool { return e.finding == wrong && e.record.Provider == rec.Provider }
		if !m.host.Claimable(&rec) || slices.ContainsFunc(m.queue, caught) {
			continue
		}
		e := m.entryOf(&rec)
		m.disputed = append(m.disputed, e)
		m.addSample(e)
		e.urgent = true
		at := slices.Index(m.queue, e)
		copy(m.queue[1:], m.queue[:at])
		m.queue[0] = e
	}
}

// hasRoomForDispute lets a provider have one at a time, so that a cheat which withholds its inputs holds up no others.
func (m *Machine) hasRoomForDispute(rec job.Record) bool {
	open := 0
	for _, e := range m.disputed {
		if e.record.Provider == rec.Provider {
			return false
		}
		if e.record.Client == rec.Client {
			open++
		}
	}
	return open < openPerClient
}
