package bucketstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// stallingBucket sends long answers whose bodies bring nothing.
type stallingBucket struct{}

func (stallingBucket) RoundTrip(r *http.Request) (*http.Response, error) {
	body, feed := io.Pipe()
	context.AfterFunc(r.Context(), func() { feed.CloseWithError(r.Context().Err()) })
	return &http.Response{StatusCode: http.StatusOK, ContentLength: 2 * wholeAnswer, Header: http.Header{}, Body: body}, nil
}

func TestAStalledBodyEndsButASlowReaderIsWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		resp, err := newBucketTransport(stallingBucket{}).RoundTrip(httptest.NewRequest(http.MethodGet, "/data/film", nil))
		check(t, err)
		defer resp.Body.Close()
		time.Sleep(2 * storage.StallLimit)
		began := time.Now()
		if _, err := io.ReadAll(resp.Body); !errors.Is(err, context.Canceled) || time.Since(began) != storage.StallLimit {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
