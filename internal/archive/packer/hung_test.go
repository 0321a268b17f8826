package packer_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// hang makes the first providers hang in the requests that match, and returns the count of their uploads.
func hang(w *packertest.World, first mesh.ProviderID, matches func(*http.Request) bool) (uploads *atomic.Int64) {
	uploads = new(atomic.Int64)
	w.How.Stall, w.How.Call = time.Hour, time.Second
	w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if p >= first || !matches(r) {
			return false
		}
		if r.Method == http.MethodPut {
			uploads.Add(1)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return true
	})
	return uploads
}

// placeInTime fails where a place that waits for a hung provider would never end.
func placeInTime(w *packertest.World, r packer.Request) {
	w.T.Helper()
	ctx, cancel := context.WithTimeout(w.T.Context(), 3*time.Minute)
	defer cancel()
	got, err := w.TryPlace(ctx, r)
	if w.Check(err); got.Failed.Count > 0 {
		w.T.Fatalf("place fell short: %v", got.Failed)
	}
}

const fullStripe = packertest.Capacity * 3 / 4

// Most shards of some stripes go to hung providers, so those uploads are no slower than the others.
func TestProvidersThatHangAreNotChosenForLaterStripes(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 12)
	w.Add("data", slices.Repeat([]int{fullStripe}, 32)...)
	uploads := hang(w, 6, func(*http.Request) bool { return true })
	placeInTime(w, packertest.Coded())
	if n := uploads.Load(); n >= 32*4/2 { // their share of the shards
		t.Errorf("the hung providers were sent %d shards", n)
	}
	w.Intercept(func(mesh.ProviderID, http.ResponseWriter, *http.Request) bool { return false })
	w.WantCoded(0)
}

func TestWholeCopiesDoNotWaitForProvidersThatHang(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 6)
	ids := w.Add("data", slices.Repeat([]int{1000}, 100)...)
	hang(w, 3, func(*http.Request) bool { return true })
	placeInTime(w, packer.Request{PreferCopies: true})
	w.WantCopies(2, ids...)
}

func TestASilentProviderIsAwaitedIfNoOtherCanTakeItsShard(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, packertest.Code.N)
	w.Add("data", 100_000)
	w.How.Call = 50 * time.Millisecond
	missed, woken := new(atomic.Bool), make(chan struct{})
	w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if p == 0 && r.Method == http.MethodHead && missed.CompareAndSwap(false, true) {
			<-r.Context().Done()
			time.AfterFunc(4*w.How.Call, func() { close(woken) })
		} else if p == 0 && r.Method == http.MethodPut {
			<-woken
		}
		return false
	})
	placeInTime(w, packertest.Coded())
	w.WantCoded(0)
}

func TestAProviderThatAnEarlierStepFoundSilentIsUsedOnceItAnswers(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, packertest.Code.N)
	w.Add("data", 100_000)
	w.How.Verdict = func() *health.Health { return archivetest.NewHealth(0, 0, 0, 0) }
	w.How.Silent = new(transfer.SilentProviders)
	w.How.Silent.Note(w.Version.Providers()[0].URL)
	placeInTime(w, packertest.Coded())
	w.WantCoded(0)
}

// The provider answers calls, as one does whose disk hangs.
func TestAProviderThatWasFarSlowerIsNotChosenForLaterStripes(t *testing.T) {
	packer.SlowAfter(t, time.Second)
	w := packertest.New(t, 8)
	w.Add("data", slices.Repeat([]int{fullStripe}, 40)...)
	uploads := hang(w, 1, func(r *http.Request) bool { return r.Method == http.MethodPut })
	placeInTime(w, packertest.Coded())
	if n := uploads.Load(); n >= 40*4/8-2 { // about its share of the shards
		t.Errorf("the slow provider was sent %d shards", n)
	}
}

func TestLaterStripesAvoidAProviderThatANewVerdictFails(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 8)
	w.Add("data", slices.Repeat([]int{fullStripe}, 24)...)
	var began atomic.Bool
	var looks, asked atomic.Int64
	news := make(chan struct{})
	w.Now = func() time.Time {
		if began.Load() {
			return time.Now().Add(time.Duration(looks.Add(1)) * time.Minute)
		}
		return time.Now()
	}
	w.How.Verdict = func() *health.Health {
		failed := make([]uint32, 8)
		if began.Load() {
			failed[0] = 1
			if asked.Add(1) == 2 { // so the first answer has been taken up
				close(news)
			}
		}
		return archivetest.NewHealth(failed...)
	}
	var toFailed atomic.Int64
	w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			if began.Store(true); p == 0 {
				toFailed.Add(1)
			}
			select {
			case <-news:
			case <-r.Context().Done():
			}
		}
		return false
	})
	placeInTime(w, packertest.Coded())
	if n := toFailed.Load(); n > 8 { // the stripes that were under way
		t.Errorf("the failed provider was sent %d shards", n)
	}
}
