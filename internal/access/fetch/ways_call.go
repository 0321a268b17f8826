package fetch

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrWayFailed marks a call to a relayed provider that failed on one way, and could not try another because
// its body or its time was used up. The next call by the same client begins with the next way.
var ErrWayFailed = errors.New("one way to the provider failed")

// caller is the transport of HTTPClient. It sends a request for a relayed
// provider along a way that works, and takes only an answer that the daemon signed.
type caller struct {
	introducing
	timeout time.Duration
	// doubted has, by provider's key, the URL of the way on which a call last went wrong. It is tried last.
	doubted sync.Map
	paces   paces
}

func (c *caller) RoundTrip(req *http.Request) (*http.Response, error) {
	target, ok := relayed.SplitPath(req.URL.EscapedPath())
	if !ok {
		return c.introducing.RoundTrip(req)
	}
	if req.Body != nil {
		defer req.Body.Close()
	}
	address := target.At(req.URL.Host)
	if err := address.Check(); err != nil {
		return nil, err
	}
	paths := pathsTo(address)
	doubted, _ := c.doubted.Load(address.Key)
	if i := slices.IndexFunc(paths, func(p *path) bool { return doubted == p.String() }); i >= 0 {
		paths = paths.startAfter(paths[i])
	}
	for source := io.Reader(req.Body); ; {
		p := c.choose(req.Context(), paths)
		if p == nil {
			return nil, paths.failure()
		}
		body := &sentBody{source: source, hash: sha256.New()}
		if pace := c.paces.of(address.Key); p.Direct == "" && len(paths.open()) > 1 && req.GetBody == nil && req.ContentLength > 0 {
			body.source = &pacedBody{source: source, length: req.ContentLength, pace: pace, tooSlow: func() { c.paces.lowered.Store(address.Key, pace/2) }}
		}
		began, doubt := time.Now(), func() { c.doubted.Store(address.Key, p.String()) }
		resp, err := c.send(req, p, target.Rest, body)
		if err != nil || resp.StatusCode >= http.StatusBadRequest && req.ContentLength > 0 {
			doubt()
		}
		if err == nil {
			if resp.StatusCode < http.StatusBadRequest && float64(req.ContentLength) > leastPace*(time.Since(began)+paceGrace).Seconds() {
				c.paces.lowered.Delete(address.Key)
			}
			resp.Body = watchedReply{resp.Body, doubt}
			return resp, nil
		}
		p.err = err
		if used := body.stop(); req.Context().Err() != nil || used && req.GetBody == nil {
			return nil, pathsError{paths.failure().Error(), errors.Join(err, ErrWayFailed)}
		} else if used {
			if source, err = req.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// choose returns the first open path on which the daemon answers a health check, or nil.
// The call itself is not raced, since it may be large or run for long.
func (c *caller) choose(ctx context.Context, ps paths) *path {
	if len(ps) == 1 && ps[0].err == nil {
		return ps[0]
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return ps.race(ctx, c.timeout/wayHeadStarts, func(ctx context.Context, p *path, _ func() bool) error {
		check := &http.Request{Method: http.MethodGet, URL: new(url.URL), Header: http.Header{}}
		resp, err := c.send(check.WithContext(ctx), p, relayed.HealthPath, &sentBody{hash: sha256.New()})
		if err != nil {
			return err
		}
		return resp.Body.Close()
	})
}

// send makes a call on one path, and checks the daemon's signature.
func (c *caller) send(req *http.Request, p *path, rest string, body *sentBody) (*http.Response, error) {
	to, err := url.Parse(p.String() + rest)
	if err != nil {
		return nil, err
	}
	to.RawQuery = req.URL.RawQuery
	req = req.Clone(req.Context())
	req.URL, req.Host, req.GetBody = to, "", nil
	req.Header.Set(relayed.CallHeader, rand.Text())
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = io.NopCloser(body)
	}
	resp, err := c.introducing.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	answer := relayed.Answer{
		Method: req.Method, Path: rest, Query: to.RawQuery, RequestHeader: req.Header, RequestLength: req.ContentLength,
		Status: resp.StatusCode, Header: resp.Header,
	}
	if !answer.ProvesItself() {
		answer.Body, err = io.ReadAll(io.LimitReader(resp.Body, relayed.MaxAnswer))
		resp.Body.Close()
		if err != nil {
			return nil, err
		}
		resp.Body = io.NopCloser(bytes.NewReader(answer.Body))
	}
	// The daemon must have read the whole body as it was sent, or have answered from the header alone.
	for _, answer.RequestBody = range body.digests(req.ContentLength) {
		if answer.SignedBy(p.Key) {
			return resp, nil
		}
	}
	resp.Body.Close()
	return nil, fmt.Errorf("status %d that the provider has not signed: %.200q", resp.StatusCode, bytes.TrimSpace(answer.Body))
}

// sentBody hashes a request's body as it is sent on one path. The transport may still read it after the call has returned.
type sentBody struct {
	source io.Reader

	mu            sync.Mutex
	hash          hash.Hash
	sent          int64
	used, stopped bool
}

func (b *sentBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	stopped := b.stopped
	b.used = b.used || !stopped
	b.mu.Unlock()
	if stopped {
		return 0, io.ErrClosedPipe
	}
	n, err := b.source.Read(p)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hash.Write(p[:n])
	b.sent += int64(n)
	return n, err
}

// stop refuses further reads, and reports whether there has been one.
func (b *sentBody) stop() (used bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stopped = true
	return b.used
}

// digests returns the hash of the body if all of it was sent, and the hash of no bytes.
func (b *sentBody) digests(length int64) []mesh.Hash {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sent == 0 || b.sent < length {
		return []mesh.Hash{sha256.Sum256(nil)}
	}
	return []mesh.Hash{mesh.Hash(b.hash.Sum(nil)), sha256.Sum256(nil)}
}
