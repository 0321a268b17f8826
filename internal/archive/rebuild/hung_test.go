package rebuild_test

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

func TestARebuildDoesNotWaitForTargetsThatHang(t *testing.T) {
	w := newWorld(t, 16)
	for seed := range uint64(3) {
		w.StoreStripe(code, 0, stripetest.Bytes(seed, 100_000))
	}
	w.StoreStripe(code, 8, stripetest.Bytes(9, 100_000)) // a provider that holds nothing is called before any upload
	w.away(72, 0, 1)
	for p := 8; p < 13; p++ {
		w.Hosts[p].Hung.Store(true)
	}
	w.How.Stall, w.How.Call = time.Hour, time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	found, err := w.Survey(w.Archive, w.verdict())
	if err != nil {
		t.Fatal(err)
	}
	if got, err := w.Round(ctx, w.Archive, found, w.How, nil); err != nil || got.Copies.Count != 6 {
		t.Fatalf("the round made %d shards: %v, %v", got.Copies.Count, got.Failed, err)
	}
}
