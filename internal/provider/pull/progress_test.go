package pull

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAFetchThatRanOutOfTimeGoesOnUnderTheNextOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, 5*time.Second, "sound")
		w.after(time.Minute, 0, assign.Failed, assign.Expired)
		w.crash()
		w.order(assign.Fetch, 0, 6*time.Second, "sound")
		w.after(time.Minute, 0, assign.Done, "")
	})
}

func TestVerifyingAStoredCopyWaitsForNoFetch(t *testing.T) {
	inWorld(t, func(w *world) {
		w.stored[w.ids[atOnce]] = w.items[w.ids[atOnce]]
		for i := range atOnce {
			w.order(assign.Fetch, i, time.Hour, "stalls")
		}
		w.order(assign.Fetch, atOnce, time.Hour)
		w.after(0, atOnce, assign.Done, "")
	})
}

func TestSlowFetchesHoldUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range atOnce {
			w.order(assign.Fetch, i, time.Hour, "stalls")
		}
		w.order(assign.Fetch, atOnce, time.Hour, "sound")
		w.after(10*time.Second, atOnce, assign.Queued, "")
		w.after(20*time.Second, atOnce, assign.Done, "")
		w.after(0, 0, assign.Fetching, "")
	})
}

func TestOnlySoManySlowFetchesGiveUpTheirTurns(t *testing.T) {
	inWorld(t, func(w *world) {
		for len(w.ids) < 2*atOnce+slowAtOnce {
			data := make([]byte, itemSize)
			data[0] = byte(len(w.ids))
			w.ids, w.items[content.ID(data)] = append(w.ids, content.ID(data)), data
		}
		for i := range w.ids {
			w.order(assign.Fetch, i, time.Hour, "stalls", "stalls", "stalls", "stalls")
		}
		most := 0
		for range 300 {
			time.Sleep(time.Second)
			w.locked(func() { most = max(most, len(w.open)) })
		}
		if most != atOnce+slowAtOnce {
			w.t.Errorf("up to %d drafts were open", most)
		}
	})
}
