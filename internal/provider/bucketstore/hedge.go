package bucketstore

import (
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A challenge takes several requests to a bucket, one after another, and any of
// them can stall. So a read that has had no answer is sent again beside the first.
const (
	hedgeAfter = 700 * time.Millisecond
	maxHedges  = 3
	// hedgeRate, in requests a second, keeps a bucket that is slow for all from being asked twice for all.
	hedgeRate = 10
	// wholeAnswer is the longest body that must arrive for an answer to count.
	// Every part of a challenge is shorter.
	wholeAnswer = 64 << 10
)

// bucketTransport carries requests to S3.
type bucketTransport struct {
	next   http.RoundTripper
	hedges *rate.Limiter
}

func newBucketTransport(next http.RoundTripper) bucketTransport {
	return bucketTransport{next, rate.NewLimiter(hedgeRate, 2*hedgeRate)}
}

type bucketAnswer struct {
	*http.Response
	err     error
	attempt int
}

func (t bucketTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return t.attempt(r)
	}
	answers := make(chan bucketAnswer)
	var cancels []context.CancelFunc
	send := func() {
		ctx, cancel := context.WithCancel(r.Context())
		attempt := len(cancels)
		cancels = append(cancels, cancel)
		go func() {
			resp, err := t.attempt(r.Clone(ctx)) //nolint:bodyclose // the winner's is the caller's; cancelling ends the others
			select {
			case answers <- bucketAnswer{resp, err, attempt}:
			case <-ctx.Done():
			}
		}()
	}
	hedge := time.NewTicker(hedgeAfter)
	defer hedge.Stop()
	for send(); ; {
		select {
		case <-hedge.C:
			if len(cancels) <= maxHedges && t.hedges.Allow() {
				send()
			}
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case first := <-answers:
			for i, cancel := range cancels {
				if i == first.attempt && first.err == nil {
					first.Body = closingBody{first.Body, cancel}
				} else {
					cancel()
				}
			}
			return first.Response, first.err // the S3 client retries after an error
		}
	}
}

// attempt sends a request once. Every answer from the bucket passes through it.
func (t bucketTransport) attempt(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(r.Context())
	resp, err := t.next.RoundTrip(r.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	resp.Header.Del("Expires") // the S3 client refuses the common value 0, and we cache nothing
	resp.Body = watchedBody{closingBody{resp.Body, cancel}}
	if resp.ContentLength >= 0 && resp.ContentLength <= wholeAnswer {
		_, err = buffer(resp, wholeAnswer)
	}
	if err == nil {
		err = checkDocument(r, resp)
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
}

// watchedBody ends its request when a read has brought nothing for StallLimit.
type watchedBody struct{ closingBody }

func (b watchedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(storage.StallLimit, b.cancel).Stop()
	return b.closingBody.Read(p)
}

// closingBody ends its request's context when it is closed.
type closingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b closingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
