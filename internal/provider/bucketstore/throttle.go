package bucketstore

import (
	"context"
	"encoding/xml"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A busy bucket asks its clients to slow down for some seconds. The S3 client's own tries are used up
// in under one. More of those would also make every other failure slow, so throttling has its own.

const (
	firstThrottlePause   = 100 * time.Millisecond
	longestThrottlePause = 2 * time.Second
	throttlePatience     = 15 * time.Second
)

// isThrottling takes the status and the S3 error code of an answer.
func isThrottling(status int, code string) bool {
	return status == http.StatusTooManyRequests || code == "SlowDown"
}

// whileThrottled calls try, with growing pauses, until it is not throttled or patience runs out.
func whileThrottled(ctx context.Context, try func() (throttled bool)) {
	var waited time.Duration
	for pause := firstThrottlePause; try() && waited < throttlePatience; pause = min(2*pause, longestThrottlePause) {
		jittered := pause/2 + rand.N(pause/2)
		if waited += jittered; !wait.For(ctx, jittered) {
			return
		}
	}
}

// patientTransport repeats a read that the bucket throttles. Bucket.write repeats its own requests, which have bodies.
type patientTransport struct{ next http.RoundTripper }

func (t patientTransport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return t.next.RoundTrip(r)
	}
	whileThrottled(r.Context(), func() bool {
		if resp, err = t.next.RoundTrip(r); err != nil || resp.StatusCode < http.StatusTooManyRequests { //nolint:bodyclose // buffer closes all but the caller's
			return false
		}
		var document struct{ Code string }
		body, _ := buffer(resp, wholeAnswer)
		_ = xml.Unmarshal(body, &document) // any other page has no code
		return isThrottling(resp.StatusCode, document.Code) || resp.Header.Get("Retry-After") != "" && r.Method == http.MethodHead
	})
	return resp, err
}
