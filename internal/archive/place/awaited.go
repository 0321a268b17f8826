package place

import (
	"maps"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

const (
	// awaitedFile says when a release last waited for each stripe that has too few shards to settle.
	// Each try of the release writes it again, so an error or a lost note only delays a rebuild.
	awaitedFile = "stripes-awaited.json"
	awaitedFor  = 7 * 24 * time.Hour
)

func readAwaited(a *archive.Archive) map[stripe.ID]time.Time {
	var since map[stripe.ID]time.Time
	if found, _ := a.ReadNote(awaitedFile, &since); !found || since == nil {
		return map[stripe.ID]time.Time{}
	}
	maps.DeleteFunc(since, func(_ stripe.ID, at time.Time) bool { return a.Now().Sub(at) >= awaitedFor })
	return since
}

func noteAwaited(a *archive.Archive, ids []stripe.ID) {
	since := readAwaited(a)
	for _, id := range ids {
		since[id] = a.Now()
	}
	_ = a.WriteNote(awaitedFile, since)
}
