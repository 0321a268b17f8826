package shards

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// rememberFor is how long one read's experience of a holder guides later reads.
	rememberFor = time.Minute
	// maxRemembered is the holders of a hundred stripes.
	maxRemembered = 8192
)

// A record is what reads have seen of a holder.
type record struct {
	latency  time.Duration // from a request to its first bytes; zero if unknown
	cellTime time.Duration // that each further cell takes; zero if unknown
	strikes  int           // failures since it last sent a cell
	failedAt time.Time
}

// memory keeps records by the holder's URL, so that each of many short reads need not find the dead ones again.
type memory struct {
	records *lru.Cache[string, datedRecord]
}

type datedRecord struct {
	record
	at time.Time
}

func newMemory() *memory {
	records, _ := lru.New[string, datedRecord](maxRemembered) // it fails only for a size under 1
	return &memory{records}
}

func (m *memory) recall(url string, now time.Time) record {
	if r, ok := m.records.Peek(url); ok && now.Sub(r.at) < rememberFor {
		return r.record
	}
	return record{}
}

func (m *memory) note(url string, r record, now time.Time) { m.records.Add(url, datedRecord{r, now}) }
