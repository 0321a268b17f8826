package reception

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrQueued means that the server has a request, and that the archive's service has not answered it yet.
var ErrQueued = errors.New("the archive's service has not answered yet")

// A Rejection is the server's own refusal. It is not signed, so it is no reason to give a request up for good.
type Rejection struct {
	Status int
	Reason string
}

func (r *Rejection) Error() string { return r.Reason }

// Temporary reports whether the server was only busy or not ready.
func (r *Rejection) Temporary() bool {
	return r.Status == http.StatusTooManyRequests || r.Status >= http.StatusInternalServerError
}

// Unreached reports whether an error of Client.Test means that the server has tried the address in vain.
func Unreached(err error) bool {
	rejection, rejected := errors.AsType[*Rejection](err)
	return rejected && rejection.Status == http.StatusBadRequest
}

// A Client calls one server.
type Client struct {
	URL  string
	HTTP *http.Client
}

// Genesis fetches the genesis that has a fingerprint.
func (c Client) Genesis(ctx context.Context, fingerprint mesh.Hash) (*mesh.Genesis, error) {
	var data json.RawMessage
	if err := c.call(ctx, genesisPath, nil, &data, mesh.MaxGenesisBytes); err != nil {
		return nil, err
	}
	g, err := mesh.ParseGenesis(data)
	if err == nil && g.ID() != fingerprint {
		return nil, fmt.Errorf("%s serves another mesh than the one in the invitation", c.URL)
	}
	return g, err
}

// Info asks for the caller's address and the suggested relays.
func (c Client) Info(ctx context.Context) (info Info, err error) {
	err = c.call(ctx, infoPath, nil, &info, maxReplyBytes)
	return info, err
}

// Test has the server dial a daemon back.
func (c Client) Test(ctx context.Context, test request.Signed[request.Test]) error {
	return c.call(ctx, testPath, test, new(struct{}), maxReplyBytes)
}

// Send delivers a request, and waits a while for its answer. The caller must verify that.
func (c Client) Send(ctx context.Context, r request.Signed[request.Request]) (answer request.Signed[request.Answer], err error) {
	err = c.call(ctx, requestPath, r, &answer, maxReplyBytes)
	return answer, err
}

// Poll is the service's call.
func (c Client) Poll(ctx context.Context, poll request.Signed[Poll]) (mail Mail, err error) {
	err = c.call(ctx, pollPath, poll, &mail, maxPollBytes)
	return mail, err
}

func (c Client) call(ctx context.Context, path string, send, reply any, limit int64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*hold)
	defer cancel()
	method, body := http.MethodGet, []byte(nil)
	if send != nil {
		method = http.MethodPost
		if body, err = json.Marshal(send); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Close = true // a kept connection would hang once the caller's address has changed
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return fmt.Errorf("the archive's reception at %s cannot be reached: %w", c.URL, withoutURL(err))
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(io.LimitReader(resp.Body, limit)).Decode(reply)
	case http.StatusAccepted:
		return ErrQueued
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
	return &Rejection{resp.StatusCode, fmt.Sprintf("the archive's reception says: %q", bytes.TrimSpace(reason))}
}
