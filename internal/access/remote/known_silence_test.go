package remote_test

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/runs/eased-tests.md for why the client waits.
//
// Limit (delay): If one auditor answers and all the others hang, a client takes about 10 s to accept its
// up-to-date verdict.
func TestLimitOneAnswerAmongSilentAuditorsTakesOverTwoSeconds(t *testing.T) {
	h := newHistory(7, 40)
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		found, err := h.pool(t, 40, &host{latest: 40}, &host{delay: silent}).Latest(t.Context(), &h.heads[39].Header)
		if err != nil || found.Head.Epoch != 40 {
			t.Fatalf("verdict 40 was not found: %v", err)
		}
		took = time.Since(began)
	})
	knownbug.Expect(t, took > 2*time.Second, "it took %v", took)
}
