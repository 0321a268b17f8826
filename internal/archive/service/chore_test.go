package service

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
)

func TestAChoreThatFailsIsTriedAgainBeforeTheNextVerdict(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s := r.service
	s.Open = func() (*archive.Archive, error) { return r.Archive, nil }
	s.metrics.epoch.Store(uint64(s.schedule.First))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*retryEvery)
		defer cancel()
		outcomes, began := []error{errors.New("a provider failed"), errOvertaken, nil}, time.Now()
		var tries []time.Duration
		s.keepDoing(ctx, chore{name: "packing", due: func(*archive.Archive) (bool, error) {
			tries = append(tries, time.Since(began).Truncate(time.Minute))
			return false, outcomes[min(len(tries), len(outcomes))-1]
		}})
		if want := []time.Duration{0, retryEvery, retryEvery}; !slices.Equal(tries, want) {
			t.Errorf("it was tried after %v, want %v", tries, want)
		}
	})
}
