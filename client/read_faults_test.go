package client_test

import (
	"bufio"
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func (w *world) countDamageReports() *atomic.Int32 {
	var count atomic.Int32
	mux := http.NewServeMux()
	mux.Handle("/", w.Handler())
	mux.HandleFunc(path.Join("/", batch.DamagePath), func(http.ResponseWriter, *http.Request) { count.Add(1) })
	for _, auditor := range w.auditors {
		auditor.serve(mux)
	}
	return &count
}

func TestDamageAtAHolderThatDoesNotPassIsReported(t *testing.T) {
	w := newWorld(t)
	w.providers[0].serve(corrupting(w.daemons[0]))
	w.providers[1].stop()
	w.providers[2].stop()
	reports := func(last publishtest.Epoch) int32 {
		w.Close(last)
		count := w.countDamageReports()
		if _, err := w.open(client.Options{}).Get(t.Context(), content.ID(w.data), io.Discard); err == nil {
			t.Fatal("the read met no damage")
		}
		return count.Load()
	}
	if reports(publishtest.Epoch{}) == 0 {
		t.Fatal("damage at a passing holder is not reported either")
	}
	got := reports(failing(0))
	if got == 0 {
		t.Errorf("the auditors got %d reports", got)
	}
}

// A quitter calls quit once it has been given so many bytes.
type quitter struct {
	left int
	quit func()
}

func (q *quitter) Write(p []byte) (int, error) {
	if q.left -= len(p); q.left <= 0 {
		q.quit()
	}
	return len(p), nil
}

func TestDamageThatACancelledReadMetIsReported(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.providers[0].serve(corrupting(w.daemons[0]))
	reports := func(cancelAfter int) int32 {
		count := w.countDamageReports()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if transfer, _ := w.open(client.Options{}).Get(ctx, content.ID(w.data), &quitter{cancelAfter, cancel}); transfer.Attempts[0].Error == "" {
			t.Fatalf("the read met no damage: %+v", transfer)
		}
		return count.Load()
	}
	w.Close(failing(1, 2)) // so that they are asked only once the first holder has failed
	cancelled := reports(len(w.data))
	if reports(math.MaxInt) == 0 {
		t.Fatal("a read that is not cancelled reports nothing either")
	}
	if cancelled == 0 {
		t.Errorf("the auditors got %d reports", cancelled)
	}
}

// thinLine returns a dialer whose connections lead to a daemon, and share 20 kB a second.
func thinLine(daemon http.Handler) func(context.Context, string, string) (net.Conn, error) {
	const packet = 1000
	line := rate.NewLimiter(20_000, packet)
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			request, err := http.ReadRequest(bufio.NewReader(far))
			if err != nil {
				return
			}
			answer := httptest.NewRecorder()
			answer.Header().Set("Connection", "close")
			daemon.ServeHTTP(answer, request)
			for part := range slices.Chunk(must(httputil.DumpResponse(answer.Result(), true)), packet) {
				time.Sleep(line.ReserveN(time.Now(), len(part)).Delay())
				if _, err := far.Write(part); err != nil {
					return
				}
			}
		}()
		return near, nil
	}
}

func TestReadsOfOneClientDoNotStarveEachOtherOnASlowLine(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	failures := func(readers int) int32 {
		var failed atomic.Int32
		bubble.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // for the line to drain
			c := must(client.New(w.Genesis, client.Options{StateDir: t.TempDir(), Now: w.now, HTTPClient: &http.Client{Transport: &staleFirst{honest: w.Handler()}}}))
			defer c.Close()
			c.DialProvidersWith(thinLine(w.daemons[0]))
			var reading sync.WaitGroup
			for range readers {
				reading.Go(func() {
					if _, err := c.GetRange(t.Context(), content.ID(w.data), 0, 100_000, io.Discard); err != nil {
						failed.Add(1)
					}
				})
			}
			reading.Wait()
		})
		return failed.Load()
	}
	if failures(2) > 0 {
		t.Fatal("the line is too slow even for two readers")
	}
	failed := failures(10)
	if failed > 0 {
		t.Errorf("%d of 10 reads failed", failed)
	}
}
