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

// See journal/limits/least-search.md for why no client can be quicker.
//
// Limit (delay): If any auditor is silent, a read by path or a job takes 2 s longer for a new client, and for the first command after a verdict.
// To avoid it: Read by ID, or through a gateway.
func TestLimitOneSilentAuditorDelaysANewVerdict(t *testing.T) {
	h := newHistory(7, 2)
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, err := h.pool(t, 2, &host{delay: silent}, &host{latest: 2}).LatestOfAll(t.Context(), &h.heads[1].Header); err != nil {
			t.Error(err)
		}
		took = time.Since(began)
	})
	knownbug.Expect(t, took >= 2*time.Second, "it took %v", took)
}
