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

// This test is expected to fail, and is skipped when it does. See journal/sampled-trials.md.
//
// Known issue (harm): Lying auditors can flood a peer with alarms or bulletin messages. It drops them, but each liar's 64 kB a second still crosses its line.
// With 99 liars that is 52 Mbit/s. On a slower line the auditor's reads then do not count, and it is late to sign.
// To avoid it: Give an auditor of a large roster a line of 100 Mbit/s, and have the archive remove auditors that flood.
func TestKnownBugAFloodOnAChannelCrossesTheLineWhileItsSenderRests(t *testing.T) {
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
	const flood = peerBurst / 2 // far more than the kernel's buffers hold
	l, deadline := a.linkTo(b.member.ID), time.Now().Add(50*time.Second)
	queued := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.backlog.channels[Bulletins].size
	}
	for range flood / MaxChannelMessage {
		a.Port(Bulletins).Send(to, make([]byte, MaxChannelMessage))
		for queued() > 0 {
			if time.Now().After(deadline) {
				t.Fatal("the known bug did not show")
			}
			time.Sleep(time.Millisecond)
		}
	}
	if l.ctx.Err() != nil {
		t.Fatal("the known bug did not show: the connection ended")
	}
	t.Skip("known bug: the flood was read")
}
