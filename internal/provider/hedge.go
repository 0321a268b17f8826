package provider

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"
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
		return t.next.RoundTrip(r)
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

func (t bucketTransport) attempt(r *http.Request) (*http.Response, error) {
	resp, err := t.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	resp.Header.Del("Expires") // the S3 client refuses the common value 0, and we cache nothing
	if resp.ContentLength < 0 || resp.ContentLength > wholeAnswer {
		return resp, nil
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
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
