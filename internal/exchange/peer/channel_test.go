package peer

import (
	"bytes"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func expectOn(t *testing.T, p *Port, kind EventKind) (event Event) {
	t.Helper()
	for event.Kind == 0 {
		select {
		case <-p.Ready():
			p.Next(func(e Event) { event = e })
		case <-time.After(time.Minute):
			t.Fatal("no event")
		}
	}
	if event.Kind != kind {
		t.Fatalf("got event %d, want %d", event.Kind, kind)
	}
	return event
}

func TestEachChannelGetsItsOwnMessagesWhole(t *testing.T) {
	a, b := pair(t, nil)
	for c := range channels {
		expectOn(t, b.Port(c), Up)
	}
	for _, size := range []int{0, 1, chunkSize, chunkSize + 1, MaxChannelMessage} {
		for c := range channels {
			a.Port(c).Send([]mesh.AuditorID{b.member.ID}, bytes.Repeat([]byte{byte(c)}, size))
		}
		a.Send(b.member.ID, Bulk, []byte("batch"))
		for c := range channels {
			if got := expectOn(t, b.Port(c), Message); !bytes.Equal(got.Data, bytes.Repeat([]byte{byte(c)}, size)) {
				t.Fatalf("channel %d: got %d bytes, want %d", c, len(got.Data), size)
			}
		}
		if got := b.expect(t, Message); string(got.Data) != "batch" {
			t.Fatalf("the verdict's loop got %d bytes of a channel", len(got.Data))
		}
	}
}

func TestAChannelThatNobodyReadsHoldsUpNothing(t *testing.T) {
	a, b := pair(t, nil)
	for range 40 {
		a.Port(Bulletins).Send([]mesh.AuditorID{b.member.ID}, make([]byte, MaxChannelMessage))
		a.Send(b.member.ID, Bulk, []byte("batch"))
		b.expect(t, Message)
	}
	in := b.Port(Bulletins).inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if held := in.boxes[a.member.ID].size; held > channelQuota+MaxChannelMessage+messageOverhead {
		t.Errorf("%d bytes wait", held)
	}
}

func TestAPeerWithoutChannelsIsSentNothingOnThem(t *testing.T) {
	for _, olderID := range []mesh.AuditorID{0, 2} { // it dials; it is dialed
		older, newer := startNode(t, olderID, func(c *Config) { c.withoutChannels = true }), startNode(t, 2-olderID, nil)
		introduce(older, newer)
		older.expect(t, Up)
		newer.expect(t, Up)
		newer.Port(Alarms).Send([]mesh.AuditorID{olderID}, make([]byte, MaxChannelMessage))
		newer.Send(olderID, Bulk, []byte("batch"))
		older.expect(t, Message)
		if got := older.Stats().BytesReceived; got > chunkSize {
			t.Errorf("it received %d bytes", got)
		}
		newer.Port(Alarms).Next(func(e Event) { t.Errorf("it caused event %d on a channel", e.Kind) })
	}
}

func TestTheVerdictsMessagesOvertakeAChannels(t *testing.T) {
	l := newLink(&remote{network: startNode(t, 0, nil).Network}, nil, nil)
	l.enqueueOn(Alarms, make([]byte, MaxChannelMessage))
	if err := l.enqueue(Bulk, parcel{data: []byte("batch")}); err != nil {
		t.Fatal(err)
	}
	if want, _ := appendFrame(nil, Bulk, []byte("batch")); !bytes.HasPrefix(l.takeFrames(nil), want) {
		t.Error("a batch waited for a channel")
	}
}
