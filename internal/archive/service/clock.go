package service

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// Auditors take the time in the archive's word as proof that a jump of their clocks was right, and
// the service may share their bad source of time. So it first compares its clock with the providers'.
// This assumes that the service and most providers are not wrong together.

const (
	// clockSample is how many providers are asked for the time.
	clockSample = 100
	// dateTimeout is how long each of them has to answer.
	dateTimeout = 10 * time.Second
)

// errClockUnconfirmed means that the providers do not bear out the system's clock.
var errClockUnconfirmed = errors.New("the service cannot confirm this machine's clock")

// confirmClock returns nil if the median date of a random sample of providers is within a slot of now.
// At least half of the sample must answer, or the few that can be reached would decide.
func (s *Service) confirmClock(ctx context.Context, providers []catalog.Provider, now func() time.Time) error {
	sample := sampleProviders(providers)
	offsets := s.askOffsets(ctx, sample, now)
	var why string
	if len(offsets) == 0 || 2*len(offsets) < len(sample) {
		why = fmt.Sprintf("only %d of %d providers told the time", len(offsets), len(sample))
	} else if offset := median(offsets); offset > s.schedule.SlotLength() {
		why = fmt.Sprintf("it is %v behind the median of %d providers", offset.Round(time.Second), len(offsets))
	} else if offset < -s.schedule.SlotLength() {
		why = fmt.Sprintf("it is %v ahead of the median of %d providers", -offset.Round(time.Second), len(offsets))
	} else {
		return nil
	}
	return fmt.Errorf("%w: %s; put the clock right, or if you know that it is right, run 'auditmesh archive submit'", errClockUnconfirmed, why)
}

func sampleProviders(all []catalog.Provider) []catalog.Provider {
	listed := slices.DeleteFunc(slices.Clone(all), func(p catalog.Provider) bool { return p.Retired })
	rand.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
	return listed[:min(len(listed), clockSample)]
}

// median returns the middle offset. Of two middle ones it returns the larger in size, so a tie confirms nothing.
func median(offsets []time.Duration) time.Duration {
	sorted := slices.Sorted(slices.Values(offsets))
	low, high := sorted[(len(sorted)-1)/2], sorted[len(sorted)/2]
	if low.Abs() > high.Abs() {
		return low
	}
	return high
}

// askOffsets returns how far each provider that tells the time is ahead of now.
func (s *Service) askOffsets(ctx context.Context, providers []catalog.Provider, now func() time.Time) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, dateTimeout)
	defer cancel()
	client := s.How.Fetcher.HTTPClient()
	defer client.CloseIdleConnections()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, p := range providers {
		calls.Go(func() {
			sent := now()
			if date, err := askDate(ctx, client, p.URL); err == nil {
				mu.Lock()
				defer mu.Unlock()
				offsets = append(offsets, leastOffset(date, sent, now()))
			}
		})
	}
	calls.Wait()
	return offsets
}

// askDate returns the time by a provider's clock. Any answer has it, including a stock server's "not found".
func askDate(ctx context.Context, client *http.Client, url string) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+content.HealthPath, nil)
	if err != nil {
		return time.Time{}, err
	}
	answer, err := client.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer answer.Body.Close()
	date, err := http.ParseTime(answer.Header.Get("Date"))
	cached, _ := strconv.ParseUint(answer.Header.Get("Age"), 10, 32) // without one it is fresh
	return date.Add(time.Duration(cached) * time.Second), err
}

// leastOffset returns the smallest offset of a clock that can have written date between our times sent and
// received. A date is cut to whole seconds. One from centuries away gives the largest duration.
func leastOffset(date, sent, received time.Time) time.Duration {
	if date.After(received) {
		return date.Sub(received)
	}
	return -max(sent.Sub(date.Add(time.Second)), 0)
}
