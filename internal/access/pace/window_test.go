package pace

import (
	"fmt"
	"testing"
	"time"
)

// A simulatedDownload never loses a packet, so only its window holds it back.
type simulatedDownload struct {
	window
	sendState
	roundTrip, begins time.Duration
}

// simulateUplink sends downloads through one queue of unlimited length. For the
// second half of the time, it returns the longest wait in that queue and the
// share of the link that was used.
func simulateUplink(bytesPerSecond int, length time.Duration, downloads []*simulatedDownload) (longest time.Duration, used float64) {
	const segment, tick = 1448, time.Millisecond
	type packet struct {
		of   *simulatedDownload
		sent time.Duration
	}
	link, start := new(routerQueue), time.Unix(1e9, 0)
	acknowledgements, idleFrom := map[time.Duration][]packet{}, time.Duration(0)
	for now := time.Duration(0); now < length; now += tick {
		for _, p := range acknowledgements[now] {
			took := now - p.sent
			p.of.acknowledged, p.of.underWay = p.of.acknowledged+segment, p.of.underWay-segment
			p.of.least, p.of.recent = min(p.of.least, took), p.of.recent+(took-p.of.recent)/8
			if now > length/2 {
				used += segment / (float64(bytesPerSecond) * (length / 2).Seconds())
			}
		}
		delete(acknowledgements, now)
		for _, d := range downloads {
			if now <= d.begins { // the handshake waits in the queue too
				d.segment, d.least = segment, d.roundTrip+max(idleFrom-now, 0)
				d.recent = d.least
				continue
			}
			if now%pollEvery != 0 {
				continue
			}
			for range link.roomToSend(start.Add(now), &d.window, d.sendState) / segment {
				idleFrom = max(idleFrom, now) + segment*time.Second/time.Duration(bytesPerSecond)
				arrives := (idleFrom + d.roundTrip + tick).Truncate(tick)
				acknowledgements[arrives], d.underWay = append(acknowledgements[arrives], packet{d, now}), d.underWay+segment
			}
		}
		if now > length/2 {
			longest = max(longest, idleFrom-now)
		}
	}
	return longest, used
}

func TestDownloadsFillTheUplinkAndKeepItsQueueShort(t *testing.T) {
	for _, mbit := range []int{2, 20, 100} {
		for _, count := range []int{1, 4, 16} {
			for _, roundTrip := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
				var downloads []*simulatedDownload
				for i := range count { // each joins behind the others' queue
					downloads = append(downloads, &simulatedDownload{roundTrip: roundTrip, begins: time.Duration(i) * 3 * time.Second})
				}
				longest, used := simulateUplink(mbit*125_000, time.Minute, downloads)
				outcome := fmt.Sprintf("%d downloads from %v away on %d Mbit/s: a queue of %v, and %.2f of the link used", count, roundTrip, mbit, longest, used)
				// A challenge on a new connection waits in the queue twice, or with TLS three times, and has 5 s.
				if t.Log(outcome); longest > time.Second || used < 0.85 {
					t.Error(outcome)
				}
			}
		}
	}
}

func TestOneDownloadAtATimeBeginsWithTenSegments(t *testing.T) {
	link, now := new(routerQueue), time.Unix(1e9, 0)
	idle := sendState{segment: 1448, least: 100 * time.Millisecond, recent: 100 * time.Millisecond}
	queued := idle
	queued.recent *= 2
	for i, step := range []struct {
		after    time.Duration
		state    sendState
		segments int
	}{{0, idle, 10}, {time.Millisecond, idle, 2}, {queueTarget, idle, 10}, {queueTarget, queued, 0}, {queueMemory / 2, idle, 2}} {
		now = now.Add(step.after)
		if got := link.roomToSend(now, new(window), step.state) / idle.segment; got != step.segments {
			t.Errorf("download %d begins with %d segments", i, got)
		}
	}
}
