package assign

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// callLimit is the time for one call. A daemon answers before it copies anything.
	callLimit = 30 * time.Second
	// maxAnswer bounds an answer, in bytes.
	maxAnswer = 64 << 10
)

// ErrUnsupported means that no daemon at the address takes assignments: it is of an
// earlier release, or a proxy does not pass them on. The caller should upload instead.
var ErrUnsupported = errors.New("the provider takes no assignments")

// Target is the daemon that is to hold the copy.
type Target struct {
	URL string
	Key keys.SignKey
}

// Client sends orders to daemons. Its errors include ErrUnsupported, upload.ErrNoRoom and upload.ErrBusy.
type Client struct {
	HTTP   *http.Client // from fetch.Fetcher.HTTPClient
	Secret *keys.Secret // the archive's, or an authorized client's
}

// Assign asks a daemon to copy an item from the first MaxSources of its sources, and does not wait for that.
//
// It is safe to repeat. The daemon then takes the new sources, and keeps the bytes that it has.
// A daemon that already holds the item reads its copy, and fetches from the first damaged byte on.
func (c Client) Assign(ctx context.Context, to Target, a Assignment) (Status, error) {
	a.Sources = a.Sources[:min(len(a.Sources), MaxSources)]
	a.Within = min(max(cmp.Or(a.Within, DefaultWithin), time.Second), MaxWithin)
	return c.Send(ctx, to.URL, Sign(c.Secret, to.Key, Fetch, a, time.Now()))
}

// Status asks how far a daemon is with an item.
func (c Client) Status(ctx context.Context, to Target, item mesh.ItemID) (Status, error) {
	return c.Send(ctx, to.URL, Sign(c.Secret, to.Key, Ask, Assignment{Item: item}, time.Now()))
}

// Cancel stops an assignment. It never deletes a finished copy, so the state may be Done, now or a moment later.
func (c Client) Cancel(ctx context.Context, to Target, item mesh.ItemID) (Status, error) {
	return c.Send(ctx, to.URL, Sign(c.Secret, to.Key, Cancel, Assignment{Item: item}, time.Now()))
}

// Send posts a signed order to the provider at url.
func (c Client) Send(ctx context.Context, url string, o Order) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(o.Encode()))
	if err != nil {
		return Status{}, err
	}
	post.Header["Idempotency-Key"] = nil // lets net/http send it again if a kept connection was closed
	resp, err := c.HTTP.Do(post)
	if err != nil {
		return Status{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	if err != nil {
		return Status{}, err
	}
	if err := refusal(resp, body); err != nil {
		return Status{}, fmt.Errorf("item %v: %w", o.Item, err)
	}
	var status Status
	if json.Unmarshal(body, &status) != nil || !slices.Contains([]State{Unknown, Queued, Fetching, Done, Failed, Cancelled}, status.State) {
		return Status{}, fmt.Errorf("item %v: the provider's answer is no status: %.100q", o.Item, body)
	}
	return status, nil
}

// refusal returns the error in an answer, or nil if a daemon took the order.
func refusal(resp *http.Response, body []byte) error {
	code, fromDaemon := resp.StatusCode, resp.Header.Get(Header) != ""
	if fromDaemon && code == http.StatusOK {
		return nil
	}
	err := fmt.Errorf("status %d: %.300q", code, bytes.TrimSpace(body))
	switch {
	case code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout:
		return fmt.Errorf("%w: %w", upload.ErrBusy, err)
	case code == http.StatusInsufficientStorage:
		return fmt.Errorf("%w: %w", upload.ErrNoRoom, err)
	case code == http.StatusBadRequest && resp.Header.Get(Header) == "1":
		return fmt.Errorf("%w: %w", ErrUnsupported, upload.ErrOldDaemon)
	case !fromDaemon && (code < http.StatusInternalServerError || code == http.StatusNotImplemented):
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return fmt.Errorf("the provider refused the order: %w", err)
}
