package names

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// ShortSegments makes segments so long, until the test ends.
func ShortSegments(t *testing.T, snapshots int) {
	was := segmentLength
	segmentLength = snapshots
	t.Cleanup(func() { segmentLength = was })
}

// ForgetHistories makes the next look at the names read their files, as that of a new process does.
func ForgetHistories() {
	decodedHistories.Lock()
	defer decodedHistories.Unlock()
	decodedHistories.all = nil
}

// DecodedSnapshots counts the snapshots that one look at the names has in memory.
func DecodedSnapshots(a *archive.Archive) (int, error) {
	ForgetHistories()
	s, err := load(a)
	if err != nil {
		return 0, err
	}
	distinct := map[*Snapshot]bool{}
	for _, h := range append(s.drafts, s.base) {
		for i := range h.snapshots {
			distinct[&h.snapshots[i]] = true
		}
	}
	return len(distinct), nil
}
