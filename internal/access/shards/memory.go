package shards

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditmesh/auditmesh/internal/mesh"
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
	// lags has when a holder's last cell took overtakeTime or more, whoever was to blame. Reads share it while they run.
	lags *lru.Cache[string, time.Time]
	// pauses has, by a stripe's first shard, until when too many of its holders pause.
	pauses *lru.Cache[mesh.ItemID, time.Time]
}

type datedRecord struct {
	record
	at time.Time
}

func newMemory() *memory {
	records, _ := lru.New[string, datedRecord](maxRemembered) // it fails only for a size under 1
	lags, _ := lru.New[string, time.Time](maxRemembered)
	pauses, _ := lru.New[mesh.ItemID, time.Time](maxRemembered)
	return &memory{records, lags, pauses}
}

func (m *memory) recall(url string, now time.Time) record {
	if r, ok := m.records.Peek(url); ok && now.Sub(r.at) < rememberFor {
		return r.record
	}
	return record{}
}

func (m *memory) note(url string, r record, now time.Time) { m.records.Add(url, datedRecord{r, now}) }

func (m *memory) lagged(url string, now time.Time) bool {
	at, ok := m.lags.Peek(url)
	return ok && now.Sub(at) < rememberFor
}

func (m *memory) noteLag(url string, lagged bool, now time.Time) {
	if lagged {
		m.lags.Add(url, now)
	} else {
		m.lags.Remove(url)
	}
}

func (m *memory) pausedUntil(stripe mesh.ItemID) time.Time {
	until, _ := m.pauses.Peek(stripe)
	return until
}
