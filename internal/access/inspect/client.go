package inspect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// maxAnswer bounds the answer to an order, in bytes.
const maxAnswer = 64 << 10

// A client makes the calls of one test.
type client struct {
	http   *http.Client
	answer time.Duration
}

func (t *Tester) client() client { return client{t.Fetcher.Within(t.Answer).HTTPClient(), t.Answer} }

func (c client) close() { c.http.CloseIdleConnections() }

type answer struct {
	status int
	body   []byte
}

// refusal is an answer with an error's status.
type refusal answer

func (r refusal) Error() string {
	return fmt.Sprintf("status %d: %.200q", r.status, bytes.TrimSpace(r.body))
}

// waysTo returns the base address of each way to a daemon, those of its former place last.
func waysTo(to fetch.Source) (ways []string) {
	if address, err := relayed.Parse(to.URL); err != nil {
		ways = []string{strings.TrimSuffix(to.URL, "/")}
	} else {
		for _, way := range address.Ways() {
			ways = append(ways, way.String())
		}
	}
	if to.Else != nil {
		ways = append(ways, waysTo(*to.Else)...)
	}
	return ways
}

// call returns the daemon's first answer along any way. It adds a way when one fails or has taken a fifth of the time
// to answer, since all calls may be repeated. So a relay cannot keep an order from the daemon, or its answer from us.
// It allows two times to answer, of which a daemon may take half of one to say that it is working.
func (c client) call(ctx context.Context, method string, to fetch.Source, path string, body []byte) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*c.answer)
	defer cancel()
	type reply struct {
		answer
		err error
	}
	ways := waysTo(to)
	replies := make(chan reply, len(ways))
	var failure error
	for running := 0; len(ways) > 0 || running > 0; {
		var next <-chan time.Time
		if len(ways) > 0 {
			go func(url string) {
				a, err := c.send(ctx, method, url, body)
				replies <- reply{a, err}
			}(ways[0] + path)
			ways, running, next = ways[1:], running+1, time.After(c.answer/5)
		}
		select {
		case <-next:
		case r := <-replies:
			if running--; r.err == nil || errors.As(r.err, new(refusal)) && to.Else == nil { // a moving daemon's other address may do better
				return r.answer, r.err
			} else if failure == nil || ownTrouble(failure) {
				failure = r.err
			}
		}
	}
	return answer{}, failure
}

func (c client) send(ctx context.Context, method, url string, body []byte) (answer, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	req.Header["Idempotency-Key"] = nil // lets net/http send it again if a kept connection was closed
	resp, err := c.http.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	a := answer{status: resp.StatusCode}
	if a.body, err = io.ReadAll(io.LimitReader(resp.Body, maxAnswer)); err == nil && a.status/100 != 2 {
		err = refusal(a)
	}
	return a, err
}

func (c client) post(ctx context.Context, to fetch.Source, o *inspection.Order) (answer, error) {
	return c.call(ctx, http.MethodPost, to, inspection.Path, o.Encode())
}

// postEverywhere posts an order along all ways at once, and waits for each. A relay can acknowledge
// an order that it has not passed on, so no single answer shows that the daemon has it.
func (c client) postEverywhere(ctx context.Context, to fetch.Source, o *inspection.Order) error {
	ways, body := waysTo(to), o.Encode()
	errs := make([]error, len(ways))
	each(ways, func(i int) { _, errs[i] = c.send(ctx, http.MethodPost, ways[i]+inspection.Path, body) })
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

// errWorking is the error of an order that the daemon took, and had not finished in time.
var errWorking = errors.New("the daemon had not finished in time")

// await posts an order again and again, until the daemon has carried it out or refuses it, or the time is up.
func (c client) await(ctx context.Context, to fetch.Source, o *inspection.Order, within time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for failures, working := 0, false; ; {
		next := time.Now().Add(c.answer / 10)
		a, err := c.post(ctx, to, o)
		switch {
		case err == nil && a.status == http.StatusOK:
			return a.body, nil
		case err == nil:
			failures, working = 0, true
		case ctx.Err() != nil && working:
			return nil, errWorking
		case ctx.Err() != nil || errors.As(err, new(refusal)) || failures == 2:
			return nil, err
		default:
			failures++
		}
		wait.For(ctx, time.Until(next))
	}
}
