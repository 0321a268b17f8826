package peer

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// EventKind says what happened to a peer.
type EventKind uint8

// For each peer, Up and Down alternate, and messages come only between an Up
// and its Down.
const (
	Up EventKind = iota + 1
	Message
	Down
)

// Event is something that one peer did.
type Event struct {
	Kind EventKind
	Peer mesh.AuditorID
	// Data is a Message's bytes. The receiver owns them.
	Data []byte
	// Overhead, in an Up, is the bytes that the peer has cost since its last Up
	// apart from its messages: handshakes, and what was read but never handed on.
	Overhead int
}

// inbox schedules peers by start-time fair queueing on the time that their
// events take to handle.
type inbox struct {
	ready chan struct{}

	mu      sync.Mutex
	boxes   map[mesh.AuditorID]*mailbox
	waiting byCost
	now     time.Duration // the cost of the peer served last
}

// mailbox is what one peer has waiting. A change of connection is kept as a
// state and not queued, so a flapping peer takes no memory.
type mailbox struct {
	peer               mesh.AuditorID
	current, announced *link
	queues             [lanes][][]byte
	size, overhead     int
	room               chan struct{}
	cost               time.Duration
	rest               time.Duration // to be taken after the event in progress
	scheduled          bool
}

func newInbox() *inbox {
	return &inbox{ready: make(chan struct{}, 1), boxes: map[mesh.AuditorID]*mailbox{}}
}

// connected records the peer's link, which is nil if it has none.
func (in *inbox) connected(peer mesh.AuditorID, l *link) {
	in.mu.Lock()
	defer in.mu.Unlock()
	box := in.boxes[peer]
	if box == nil {
		box = &mailbox{peer: peer, room: make(chan struct{}, 1)}
		in.boxes[peer] = box
	}
	if box.current = l; l != nil {
		box.overhead += connectionOverhead
	}
	in.schedule(box)
}

// lose notes bytes that were read from a peer in vain.
func (in *inbox) lose(peer mesh.AuditorID, bytes int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.boxes[peer].overhead += bytes
}

func (in *inbox) resting(peer mesh.AuditorID) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.boxes[peer] != nil && in.boxes[peer].rest > 0
}

// deliver waits until the peer is within its quota, then queues msg.
func (in *inbox) deliver(ctx context.Context, peer mesh.AuditorID, lane Lane, msg []byte) error {
	if err := in.awaitRoom(ctx, peer); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	box := in.boxes[peer]
	box.queues[lane] = append(box.queues[lane], msg)
	box.size += len(msg) + messageOverhead
	in.schedule(box)
	return nil
}

// offer queues a channel's message, or drops it if the peer is over its quota. It reports
// whether that was a flood: the peer was resting, and so the port's reader was not the cause.
func (in *inbox) offer(peer mesh.AuditorID, msg []byte) (flood bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	box := in.boxes[peer]
	if box.size+len(msg) >= channelQuota+MaxChannelMessage {
		return box.rest > 0
	}
	box.queues[Urgent] = append(box.queues[Urgent], msg)
	box.size += len(msg) + messageOverhead
	in.schedule(box)
	return false
}

// awaitRoom waits until the peer is within its quota.
func (in *inbox) awaitRoom(ctx context.Context, peer mesh.AuditorID) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	box := in.boxes[peer]
	for box.size >= inboxQuota {
		in.mu.Unlock()
		select {
		case <-box.room:
		case <-ctx.Done():
		}
		in.mu.Lock()
		if ctx.Err() != nil {
			wait.Signal(box.room) // the token may have been meant for the peer's next link
			return ctx.Err()
		}
	}
	return nil
}

func (in *inbox) schedule(box *mailbox) {
	if box.scheduled || (box.size == 0 && box.current == box.announced) {
		return
	}
	// Idle time earns no credit.
	box.cost, box.scheduled = max(box.cost, in.now), true
	heap.Push(&in.waiting, box)
	wait.Signal(in.ready)
}

func (in *inbox) next(handle func(Event)) {
	in.mu.Lock()
	if len(in.waiting) == 0 {
		in.mu.Unlock()
		return
	}
	box := heap.Pop(&in.waiting).(*mailbox)
	in.now = box.cost
	event := box.take()
	in.mu.Unlock()

	began := time.Now()
	if event.Kind != 0 {
		handle(event)
	}

	in.mu.Lock()
	defer in.mu.Unlock()
	if box.cost += time.Since(began) + 1; box.rest > 0 {
		time.AfterFunc(box.rest, func() {
			in.mu.Lock()
			defer in.mu.Unlock()
			in.resume(box)
		})
	} else {
		in.resume(box)
	}
	if len(in.waiting) > 0 {
		wait.Signal(in.ready)
	}
}

func (in *inbox) resume(box *mailbox) {
	box.rest, box.scheduled = 0, false
	in.schedule(box)
}

// Rest holds back a peer's further events for a time. Call it while handling
// one of them. Once its quota is full, nothing more is read from the peer,
// and it gets no new connection.
func (n *Network) Rest(peer mesh.AuditorID, d time.Duration) { n.inbox.setRest(peer, d) }

func (in *inbox) setRest(peer mesh.AuditorID, d time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.boxes[peer].rest = d
}

// take returns the peer's next event, or the zero Event if it has none.
func (b *mailbox) take() Event {
	defer wait.Signal(b.room)
	switch {
	case b.announced == nil && b.current == nil:
		b.queues, b.size, b.overhead = [lanes][][]byte{}, 0, b.overhead+b.size
		return Event{}
	case b.announced == nil:
		up := Event{Kind: Up, Peer: b.peer, Overhead: b.overhead}
		b.announced, b.overhead = b.current, 0
		return up
	case b.announced != b.current && (b.current != nil || b.size == 0):
		b.announced = nil
		return Event{Kind: Down, Peer: b.peer}
	}
	for lane, queue := range b.queues {
		if len(queue) > 0 {
			msg := queue[0]
			queue[0], b.queues[lane] = nil, queue[1:]
			b.size -= len(msg) + messageOverhead
			return Event{Kind: Message, Peer: b.peer, Data: msg}
		}
	}
	return Event{}
}

type byCost []*mailbox

func (h byCost) Len() int           { return len(h) }
func (h byCost) Less(i, j int) bool { return h[i].cost < h[j].cost }
func (h byCost) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byCost) Push(x any)        { *h = append(*h, x.(*mailbox)) }

func (h *byCost) Pop() any {
	last := len(*h) - 1
	box := (*h)[last]
	*h = (*h)[:last]
	return box
}
