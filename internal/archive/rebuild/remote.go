package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// The archive posts an order to buildPath, and then a delivery for each shard to sendPath. Each answer is a stream of
// events in JSON. A worker keeps an order's shards for as long as the archive keeps the first answer open.
const (
	buildPath, sendPath = "/v1/rebuilds", "/v1/uploads"
	// signatureHeader has the time in Unix seconds, a dot, and in hex the archive's signature of callDigest.
	signatureHeader = "Auditmesh-Work"
	// callLife is how far a call's time may be from the worker's.
	callLife = time.Hour
	// A worker sends an event at least every beat, and is given up on after silence.
	beat    = time.Second
	silence = time.Minute
	// stuck is how long a worker may say that it is alive, and finish no row.
	stuck = 15 * shards.Patience
	// maxMessage bounds a call, and an event.
	maxMessage = 4 << 20
)

func callDigest(at int64, path string, body []byte) mesh.Hash {
	return mesh.Sum("rebuild/call", fmt.Appendf(nil, "%d %s %s", at, path, body))
}

// A delivery asks a worker to upload one shard of an order. The permit is good for only those bytes at that provider.
type delivery struct {
	Ticket string      `json:"ticket"`
	Shard  int         `json:"shard"`
	URL    string      `json:"url"`
	Permit http.Header `json:"permit"`
}

// An event says how many further rows or bytes are done, or how the work has ended.
type event struct {
	Progress int       `json:"progress,omitempty"`
	Done     bool      `json:"done,omitempty"`
	Ticket   string    `json:"ticket,omitempty"`
	Failures []failure `json:"failures,omitempty"`
	Error    string    `json:"error,omitempty"`
	Kind     string    `json:"kind,omitempty"`
}

// kinds names the errors that the archive acts on.
var kinds = map[string]error{
	"busy": upload.ErrBusy, "no-room": upload.ErrNoRoom, "old-daemon": upload.ErrOldDaemon,
	"way-failed": fetch.ErrWayFailed, "worker": place.ErrCarrier,
}

func ending(err error) event {
	e := event{Done: true}
	if err != nil {
		e.Error = err.Error()
	}
	for kind, known := range kinds {
		if errors.Is(err, known) && e.Kind != "worker" {
			e.Kind = kind
		}
	}
	return e
}

func (e event) err() error {
	if known := kinds[e.Kind]; known != nil {
		return fmt.Errorf("%w: the worker says %.300q", known, e.Error)
	} else if e.Error != "" {
		return fmt.Errorf("the worker says %.300q", e.Error)
	}
	return nil
}

// A remote worker is a Server on another machine.
type remote struct {
	url    string
	secret *keys.Secret
}

// workerClient reaches addresses that the archive's operator has named, so it needs no address guard. It follows no redirect and no proxy.
var workerClient = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// call posts a message, and reads events until the last. The caller must call hangUp.
func (w remote) call(ctx context.Context, path string, message any, progress func(n int)) (last event, hangUp func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(silence, func() { cancel(errors.New("it has fallen silent")) })
	defer watchdog.Stop()
	hangUp = func() { cancel(nil) }
	answer, err := w.post(ctx, path, message)
	if err == nil {
		context.AfterFunc(ctx, func() { answer.Close() })
		rest := &io.LimitedReader{R: answer}
		for events := json.NewDecoder(rest); err == nil && !last.Done; watchdog.Reset(silence) {
			last, rest.N = event{}, maxMessage
			if err = events.Decode(&last); last.Progress > 0 {
				progress(last.Progress)
			}
		}
	}
	if err != nil {
		err = fmt.Errorf("%w: worker %s: %w", place.ErrCarrier, w.url, err)
	}
	return last, hangUp, err
}

func (w remote) post(ctx context.Context, path string, message any) (io.ReadCloser, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(w.url, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	now := time.Now().Unix()
	signature := w.secret.Sign(callDigest(now, path, body))
	req.Header.Set(signatureHeader, strconv.FormatInt(now, 10)+"."+hex.EncodeToString(signature[:]))
	resp, err := workerClient.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
		return nil, fmt.Errorf("status %d: %q", resp.StatusCode, bytes.TrimSpace(reason))
	}
	return resp.Body, nil
}

// build blames the worker for every error, so that this machine has a try too: a worker's line or address guard may be at fault.
func (w remote) build(ctx context.Context, o order) (built, []failure, error) {
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(stuck, cancel)
	defer watchdog.Stop()
	_, length := o.Stripe.Code.Rows(0, o.Stripe.Length)
	rows := int(length / stripe.CellSize)
	last, _, err := w.call(ctx, buildPath, o, func(n int) {
		if rows -= min(n, rows+1); rows >= 0 {
			watchdog.Reset(stuck)
		}
	})
	if err == nil && last.Error != "" {
		err = fmt.Errorf("%w: worker %s says %.300q", place.ErrCarrier, w.url, last.Error)
	}
	if err != nil {
		cancel()
		return nil, last.Failures, err
	}
	return &ticket{w, o, last.Ticket, cancel}, last.Failures, nil
}

// A ticket stands for the shards that a remote worker keeps.
type ticket struct {
	remote
	order
	name   string
	hangUp func()
}

func (t *ticket) send(ctx context.Context, via *place.Sender, shard int, to mesh.ProviderID) error {
	return via.SendBy(ctx, to, t.Stripe.Shards[shard], t.Stripe.ShardSize(), func(ctx context.Context, url string, permit http.Header, sent func(int)) error {
		last, hangUp, err := t.call(ctx, sendPath, delivery{t.name, shard, url, permit}, sent)
		hangUp()
		if ctx.Err() != nil { // the upload has stalled, or is too slow
			return context.Cause(ctx)
		}
		return cmp.Or(err, last.err())
	})
}

func (t *ticket) Close() error {
	t.hangUp()
	return nil
}
