package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/job/patience"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// jobLimits says how long the client waits for a provider. Tests shorten them.
var jobLimits = patience.Default

// looksInSilence is how often the client asks for a provider's health within jobLimits.Silence.
const looksInSilence = 3

var (
	errHolderHangs    = errors.New("the holder answers neither the job nor a request for its health")
	errNoResultInTime = fmt.Errorf("the holder gave no result in time: %w", context.DeadlineExceeded)
	errOvertaken      = errors.New("the holder was silent or slow, and another gave the result first")
)

// A silenceWatch acts when a provider has given no sign of life for the times that its limits name.
// As a writer, it takes the job's output for such a sign, since a large output can fill a thin line.
type silenceWatch struct {
	limits     patience.Limits
	soon, last *time.Timer
}

func newSilenceWatch(limits patience.Limits, silent, giveUp func()) *silenceWatch {
	return &silenceWatch{limits, time.AfterFunc(limits.Silence, silent), time.AfterFunc(limits.GiveUp, giveUp)}
}

func (w *silenceWatch) heard() {
	w.soon.Reset(w.limits.Silence)
	w.last.Reset(w.limits.GiveUp)
}

func (w *silenceWatch) Write(p []byte) (int, error) {
	w.heard()
	return len(p), nil
}

// probe asks for a provider's health until ctx ends, and then stops the watch.
// A provider may rightly send nothing else for minutes, while the job waits and runs.
func (c *Client) probe(ctx context.Context, p *Provider, w *silenceWatch) {
	defer w.soon.Stop()
	defer w.last.Stop()
	for wait.For(ctx, w.limits.Silence/looksInSilence) {
		if c.answers(ctx, p, w.limits.GiveUp/2) {
			w.heard()
		}
	}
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
