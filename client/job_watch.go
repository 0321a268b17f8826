package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// holderSilence is how long a job's holder may give no sign of life. It may rightly send nothing
// for minutes, while the job waits and runs, so the client asks for its health meanwhile. Tests shorten it.
var holderSilence = 30 * time.Second

// probesInSilence is how often the client may ask within that time.
const probesInSilence = 6

var (
	errHolderHangs    = errors.New("the holder answers neither the job nor a request for its health")
	errNoResultInTime = fmt.Errorf("the holder gave no result in time: %w", context.DeadlineExceeded)
)

// watchHolder calls leave if a job's holder is silent for so long. It returns then, or when ctx ends.
func (c *Client) watchHolder(ctx context.Context, p *Provider, output *timedOutput, silence time.Duration, leave func()) {
	pause := silence / probesInSilence
	for heard := time.Now(); time.Since(heard) < silence; {
		if !wait.For(ctx, pause) {
			return
		}
		if c.answers(ctx, p, 2*pause) || output.arrived.Swap(false) { // A large output can fill a thin line.
			heard = time.Now()
		}
	}
	leave()
}

// answers reports whether a provider gives any answer in time to a request for its health.
func (c *Client) answers(ctx context.Context, p *Provider, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(p.URL, "/")+content.HealthPath, nil)
	if err != nil {
		return false
	}
	answer, err := c.guarded.Do(request)
	return err == nil && answer.Body.Close() == nil
}
