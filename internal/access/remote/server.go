package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A server gets patience to begin its answer, and must then send minBytes in
// each further such period. So one that drips cannot hold a download for ever.
const (
	patience = 10 * time.Second
	minBytes = 64 << 10
)

var errStalled = errors.New("it stalled")

// Server is an auditor or a mirror. It is not trusted.
type Server struct {
	URL  string // without a trailing slash
	HTTP *http.Client
}

// Get returns a published file of at most limit bytes. If the server lacks it,
// the error is fs.ErrNotExist.
func (s Server) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	body, err := s.do(ctx, http.MethodGet, name, nil, nil, patience)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return body.readAll(limit)
}

// Stream opens a published file for reading from start to end.
func (s Server) Stream(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := s.do(ctx, http.MethodGet, name, nil, nil, patience)
	if err != nil {
		return nil, err
	}
	return body, nil
}

// uploadBytes of an upload add one patience to the wait for its answer.
const uploadBytes = 16 * minBytes

// Send uploads data on a connection that is not kept, since uploads go to a
// different server each time. It returns the status, which is one of success.
func (s Server) Send(ctx context.Context, method, name string, data []byte) (status int, err error) {
	return s.send(ctx, method, name, http.Header{"Connection": {"close"}}, data)
}

// SendOften is Send on a connection that is kept. It must be harmless for the upload to arrive twice.
func (s Server) SendOften(ctx context.Context, method, name string, data []byte) (status int, err error) {
	// This empty header is not sent. It lets net/http try again if the server has just closed the connection.
	return s.send(ctx, method, name, http.Header{"Idempotency-Key": nil}, data)
}

func (s Server) send(ctx context.Context, method, name string, header http.Header, data []byte) (status int, err error) {
	body, err := s.do(ctx, method, name, header, data, patience*time.Duration(1+len(data)/uploadBytes))
	if err != nil {
		return 0, err
	}
	return body.StatusCode, body.Close()
}

// response is the body of a successful answer, under watch for stalls.
type response struct {
	*http.Response
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	credit   int
}

// do makes a request. A site that goes on serving its latest verdict, and sends a page
// in place of a file before and after, lacks the file. A portal or a notice says nothing.
func (s Server) do(ctx context.Context, method, name string, header http.Header, data []byte, wait time.Duration) (*response, error) {
	r, err := s.doOnce(ctx, method, name, header, data, wait)
	if !errors.Is(err, errPage) || !s.servesLatest(ctx) {
		return r, err
	}
	if r, err = s.doOnce(ctx, method, name, header, data, wait); errors.Is(err, errPage) {
		err = fmt.Errorf("%s: %w: %w", name, fs.ErrNotExist, err)
	}
	return r, err
}

func (s Server) doOnce(ctx context.Context, method, name string, header http.Header, data []byte, wait time.Duration) (*response, error) {
	r := new(response)
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	req, err := http.NewRequestWithContext(r.ctx, method, s.URL+"/"+name, bytes.NewReader(data))
	if err != nil {
		r.cancel(nil)
		return nil, err
	}
	if header != nil {
		req.Header = header
	}
	req.Close = name == layout.Latest && ctx.Value(passingKey{}) != nil
	r.watchdog = time.AfterFunc(wait, func() { r.cancel(errStalled) })
	if r.Response, err = s.HTTP.Do(req); err != nil { //nolint:bodyclose // response.Close does
		r.watchdog.Stop()
		r.cancel(nil)
		if wrapped, ok := errors.AsType[*url.Error](err); ok {
			err = wrapped.Err // callers name the server
		}
		return nil, err
	}
	r.watchdog.Reset(patience)
	if r.StatusCode/100 != 2 {
		defer r.Close()
		why, _ := io.ReadAll(io.LimitReader(r, 200))
		return nil, &StatusError{name, r.StatusCode, strings.TrimSpace(string(why))}
	}
	if method == http.MethodGet && !strings.HasPrefix(name, layout.Latest) && r.isPage() {
		_ = r.Close() // the page is of no use
		return nil, errPage
	}
	return r, nil
}

func (r *response) Read(buf []byte) (int, error) {
	n, err := r.Body.Read(buf)
	if r.credit += n; r.credit >= minBytes {
		r.credit = 0
		r.watchdog.Reset(patience)
	}
	if err != nil && !errors.Is(err, io.EOF) && r.ctx.Err() != nil {
		err = context.Cause(r.ctx)
	}
	return n, err
}

func (r *response) Close() error {
	defer r.cancel(nil)
	r.watchdog.Stop()
	return r.Body.Close()
}

func (r *response) readAll(limit int64) ([]byte, error) {
	var buf bytes.Buffer
	if r.ContentLength <= limit {
		buf.Grow(int(min(r.ContentLength, 32<<20)) + bytes.MinRead + 1) // the length is only a claim
		if _, err := buf.ReadFrom(io.LimitReader(r, limit+1)); err != nil {
			return nil, err
		}
	}
	if max(r.ContentLength, int64(buf.Len())) > limit {
		return nil, fmt.Errorf("its answer is over the limit of %d bytes", limit)
	}
	return buf.Bytes(), nil
}

// source lets verdict.Follower read from a server.
type source struct {
	ctx context.Context
	Server
}

func (s source) Head(e mesh.Epoch) ([]byte, error) {
	return s.Get(s.ctx, layout.Head(e), verdict.MaxHeadBytes)
}

func (s source) Charter(hash mesh.Hash) ([]byte, error) {
	return s.Get(s.ctx, layout.Charter(hash), verdict.MaxCharterBytes)
}
