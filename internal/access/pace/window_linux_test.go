package pace

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDropsInTheMachinesOwnQueueCountAsCrowding(t *testing.T) {
	for crowded, looks := range map[bool][]unix.TCPInfo{
		// Linux gave these counts behind a token bucket on the sender's own interface.
		true: {{Bytes_sent: 63402, Bytes_acked: 21665, Unacked: 1}},
		// After one drop, a short segment in flight makes the estimate fall.
		false: {{Bytes_sent: 101_000, Bytes_acked: 100_000}, {Bytes_sent: 201_100, Bytes_acked: 200_000, Unacked: 1}, {Bytes_sent: 400_000, Bytes_acked: 300_000, Unacked: 69}},
	} {
		w, flights, now := new(width), new(timing), time.Unix(1e9, 0)
		for _, info := range looks {
			flights.depart(now, sendState{})
			info.Snd_mss, now = testSegment, now.Add(queueTarget)
			f, _ := flights.arrival(now, sendState{acknowledged: info.Bytes_acked, resent: sentInVain(&info)}, 0)
			w.learn(now, f, 1, 0)
		}
		if w.crowded != crowded {
			t.Errorf("the link counts as crowded: %t", w.crowded)
		}
	}
}
