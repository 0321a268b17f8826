package pull

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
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
