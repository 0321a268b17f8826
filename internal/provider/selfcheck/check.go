// Package selfcheck reads a provider's items as an auditor would, for 'auditmesh provider check'.
package selfcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// sampleBytes is the most that an auditor asks for.
	sampleBytes = 4 << 10
	// GiveUpAfter is how many items in a row may go unanswered.
	GiveUpAfter = 32
)

// Listed is an item that a provider should hold.
type Listed struct {
	ID   mesh.ItemID `json:"item"`
	Size uint64      `json:"size"`
}

// Listing calls visit with each item to check, until it returns an error.
type Listing func(ctx context.Context, visit func(Listed) error) error

// Config describes one call of Run.
type Config struct {
	Fetcher *fetch.Fetcher
	Source  fetch.Source
	// Full reads every byte. Otherwise each item's end and one random range are read.
	Full bool
	// Slow is the longest that a right answer should take.
	Slow    time.Duration
	Workers int
	// Progress receives the count of items after each. No two calls overlap.
	Progress func(checked uint64)
}

// Finding is one item that an auditor could hold against the provider.
type Finding struct {
	Listed
	Problem string `json:"problem"` // missing, damaged, no answer or slow
	Detail  string `json:"detail"`
	Offset  uint64 `json:"offset"` // of the read that met it
}

// Report is what Run found.
type Report struct {
	Checked  uint64    `json:"checked"`
	Findings []Finding `json:"findings"`
	// GaveUp means that the provider stopped answering, so items were left out.
	GaveUp bool `json:"gave_up"`
	// Unreachable says why auditors could not reach the provider, where no finding shows that.
	Unreachable string `json:"unreachable,omitempty"`
}

// Run reads items as an auditor would. Nothing that it finds is scored. An
// error is trouble on this side, not the provider's.
func Run(ctx context.Context, config Config, items Listing) (Report, error) {
	c := checker{Config: config, report: Report{Findings: []Finding{}}}
	// Reads show any other fault in the address.
	if err := config.Fetcher.CheckIPv4(ctx, config.Source.URL); errors.Is(err, fetch.ErrNoIPv4) {
		c.report.Unreachable = err.Error()
		return c.report, nil
	}
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(max(config.Workers, 1))
	listed := items(running, func(item Listed) error {
		workers.Go(func() error { return c.item(running, item) })
		return running.Err()
	})
	err := cmp.Or(workers.Wait(), listed)
	if c.report.GaveUp = errors.Is(err, errGaveUp); c.report.GaveUp {
		err = nil
	}
	if err == nil && c.report.Checked == 0 {
		if err = c.reach(ctx); fetch.OutcomeOf(err).Failed() && ctx.Err() == nil && !errors.Is(err, fetch.ErrForbidden) {
			c.report.Unreachable, err = err.Error(), nil
		}
	}
	return c.report, err
}

// reach tests a provider that has no item to read. A stock server must call an item missing, and
// a daemon must answer its health check, since a tunnel or another server may answer in its place.
func (c *checker) reach(ctx context.Context) error {
	if c.Source.Stock {
		if _, _, err := c.Fetcher.Challenge(ctx, c.Source, mesh.ItemID{}, 1, 0, 1); !errors.Is(err, fetch.ErrMissing) {
			return err
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*fetch.DefaultTimeout) // to connect, and to answer
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(c.Source.URL, "/")+content.HealthPath, nil)
	if err != nil {
		return err
	}
	client := c.Fetcher.HTTPClient()
	defer client.CloseIdleConnections()
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if body, _ := io.ReadAll(io.LimitReader(answer.Body, 100)); answer.StatusCode != http.StatusOK || string(body) != content.HealthAnswer {
		return fmt.Errorf("something other than a daemon answers %s, with status %d", request.URL, answer.StatusCode)
	}
	return nil
}

var errGaveUp = errors.New("the provider does not answer")

type checker struct {
	Config

	mu     sync.Mutex
	report Report
	silent int
}

func (c *checker) item(ctx context.Context, item Listed) error {
	slowest, offset, err := c.read(ctx, item)
	outcome, problem := fetch.OutcomeOf(err), ""
	switch {
	case outcome == mesh.NotAsked || errors.Is(err, fetch.ErrForbidden):
		return err
	case errors.Is(err, fetch.ErrUnnamedDamage):
		problem = "damaged"
	case errors.Is(err, fetch.ErrMissing) || errors.Is(err, fetch.ErrUnnamedMissing):
		problem = "missing"
	case outcome == mesh.BadData:
		problem = "damaged"
	case outcome == mesh.NoAnswer:
		problem = "no answer"
	case slowest > c.Slow:
		problem, err = "slow", fmt.Errorf("answered in %v", slowest.Round(time.Millisecond))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Checked++
	c.Progress(c.report.Checked)
	if problem != "" {
		c.report.Findings = append(c.report.Findings, Finding{item, problem, err.Error(), offset})
	}
	if problem != "no answer" {
		c.silent = 0
	} else if c.silent++; c.silent >= GiveUpAfter {
		return errGaveUp
	}
	return nil
}

// read samples the end of the item, where truncation shows, and a random range.
func (c *checker) read(ctx context.Context, item Listed) (slowest time.Duration, failedAt uint64, err error) {
	length := min(item.Size, sampleBytes)
	offsets := []uint64{item.Size - length}
	if offsets[0] > 0 {
		offsets = append(offsets, rand.Uint64N(offsets[0]))
	}
	for _, offset := range offsets {
		start := time.Now()
		_, _, err := c.Fetcher.Challenge(ctx, c.Source, item.ID, item.Size, offset, length)
		if errors.As(err, new(*fetch.Paused)) { // auditors would not count that read; this one waits
			_, err = c.Fetcher.Read(ctx, io.Discard, c.Source, item.ID, item.Size, offset, length)
			start = time.Now()
		}
		if err != nil {
			return 0, offset, err
		}
		slowest = max(slowest, time.Since(start))
	}
	if c.Full {
		failedAt, err = c.Fetcher.Read(ctx, io.Discard, c.Source, item.ID, item.Size, 0, item.Size)
	}
	return slowest, failedAt, err
}
