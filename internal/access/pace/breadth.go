package pace

import "time"

// Breadth is what is known of how much an uplink carries.
type Breadth int

// The breadths.
const (
	Unmeasured Breadth = iota
	// Thin lines have no room for trials at the usual rates, which need 45 kB a second.
	Thin
	Ample
)

const (
	// A line is thin if it was crowded for thinRounds in a row, while the daemon sent between
	// quietRate and thinRate on average. Below quietRate, the queue is somebody else's.
	thinRounds          = 3
	quietRate, thinRate = 6_000, 60_000
	// It is ample if it carried ampleRate with no queue. That outweighs any crowding for ampleFor.
	ampleRate = 90_000
	ampleFor  = 24 * time.Hour
	// judgedOver is the time over which those rates are taken.
	judgedOver = 5 * time.Second
)

// A survey judges an uplink's breadth by what has been sent on it.
type survey struct {
	breadth    Breadth
	ampleAt    time.Time
	confirming bool
	rounds     []surveyed // the latest, oldest first
	late       int        // rounds in a row
}

type surveyed struct {
	began   time.Time
	bytes   int
	crowded bool
}

func (s *survey) settled(now time.Time) bool { return now.Sub(s.ampleAt) < ampleFor }

// add takes a round that has just ended. It reports whether the line is thin, unless the landmarks are down.
func (s *survey) add(now time.Time, r surveyed) (seemsThin bool) {
	for s.rounds = append(s.rounds, r); len(s.rounds) > 1 && now.Sub(s.rounds[1].began) >= judgedOver; {
		s.rounds = s.rounds[1:]
	}
	if s.late++; !r.crowded {
		s.late = 0
	}
	bytes, queued := 0, false
	for _, r := range s.rounds {
		bytes, queued = bytes+r.bytes, queued || r.crowded
	}
	span := now.Sub(s.rounds[0].began)
	switch rate := float64(bytes) / span.Seconds(); {
	case span >= judgedOver && rate >= ampleRate && !queued:
		s.breadth, s.ampleAt = Ample, now
	case s.late >= thinRounds && rate > quietRate && rate < thinRate && !s.settled(now):
		return s.breadth != Thin
	}
	return false
}

// confirmThin calls the line thin if the landmarks prove to be behind a queue. The goroutine that steers calls it, with the lock.
func (l *Line) confirmThin() {
	hasQueue := l.gauge.queueTest()
	l.survey.confirming = true
	l.steerer.Go(func() {
		thin := hasQueue(l.open)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.survey.confirming = false; thin && !l.survey.settled(time.Now()) {
			l.survey.breadth = Thin
		}
	})
}

// Breadth returns what the traffic since the start has shown of the uplink.
func (l *Line) Breadth() Breadth {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.survey.breadth
}
