package provider

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/monthly"
)

const (
	// trafficNote, in Config.Notes, holds a monthly.Count.
	trafficNote = "downloads.json"
	// saveUnlimitedEvery is how often a count is saved that is only shown.
	saveUnlimitedEvery = time.Minute
)

// traffic counts downloads against a monthly limit. It is safe for concurrent use.
type traffic struct {
	limit uint64 // 0 for none

	mu           sync.Mutex
	count, saved monthly.Count
	savedAt      time.Time
}

// used returns the bytes that count against the limit at a time.
func (t *traffic) used(now time.Time) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count.TurnTo(now)
	return t.count.Bytes
}

func (t *traffic) add(bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count.Bytes += uint64(bytes)
}

// admit refuses a download once the month's traffic is used up, and says in
// the answer's header when to come back. Requests under way finish.
func (t *traffic) admit(answer http.Header, now time.Time) error {
	if used := t.used(now); t.limit == 0 || used < t.limit {
		return nil
	}
	year, month, _ := now.UTC().Date()
	next := time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC)
	answer.Set("Retry-After", strconv.Itoa(int(next.Sub(now)/time.Second)+1))
	return fault.Refuse(http.StatusTooManyRequests, "this provider has used up its traffic for downloads until %s", next.Format(time.DateOnly))
}

// recallTraffic goes on from the count that the last run saved.
func (s *Server) recallTraffic() {
	if err := s.readNote(trafficNote, &s.traffic.count); err != nil {
		s.config.Log.Warn("counting this month's downloads from zero", "error", err)
	}
	s.traffic.saved = s.traffic.count
}

// saveTraffic saves the count, but less often if there is no limit. A restart loses what came since.
func (s *Server) saveTraffic() {
	t := s.traffic
	t.mu.Lock()
	count, due := t.count, t.count != t.saved && (t.limit > 0 || t.count.Bytes > 0 && time.Since(t.savedAt) > saveUnlimitedEvery)
	if due {
		t.saved, t.savedAt = count, time.Now()
	}
	t.mu.Unlock()
	if !due {
		return
	}
	if err := s.writeNote(trafficNote, count); err != nil && s.logRate.Allow() {
		s.config.Log.Warn("cannot save the count of this month's downloads", "error", err)
	}
}
