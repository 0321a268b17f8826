package peer

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestSmallMessagesOnAChannelWaitBehindALargeOne(t *testing.T) {
	in := newInbox()
	in.connected(1, nil)
	in.offer(1, make([]byte, MaxChannelMessage))
	in.offer(1, []byte("next"))
	if waiting := len(in.boxes[1].queues[Urgent]); waiting != 2 {
		t.Errorf("%d of 2 messages wait", waiting)
	}
}

func TestAFloodOnAChannelSoonStopsBeingReadWhileItsSenderRests(t *testing.T) {
	a, b := pair(t, nil)
	to, port := []mesh.AuditorID{b.member.ID}, b.Port(Bulletins)
	expectOn(t, port, Up)
	a.Port(Bulletins).Send(to, []byte("first"))
	for resting := false; !resting; {
		<-port.Ready()
		port.Next(func(e Event) {
			port.Rest(e.Peer, time.Hour)
			resting = true
		})
	}
	budget := b.linkTo(a.member.ID).remote.budget
	budget.SetLimit(minPeerRate) // as in a large roster
	l := a.linkTo(b.member.ID)
	send := func() {
		a.Port(Bulletins).Send(to, make([]byte, MaxChannelMessage))
		time.Sleep(time.Millisecond)
		if read := b.Stats().BytesReceived; read > peerBurst/8 || l.ctx.Err() != nil {
			t.Fatalf("%d bytes have been read, and the connection's error is %v", read, l.ctx.Err())
		}
	}
	for budget.Tokens() >= 0 {
		send()
	}
	for range max(500, peerBurst/2/MaxChannelMessage) { // far more than the kernel's buffers hold
		send()
	}
}
