package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestWhenAProviderIsLateAtTheDefaults(t *testing.T) {
	const never = time.Hour
	order := job.Job{Program: job.Program{OutputBytes: job.DefaultStreamBytes}}
	trickle := func(lasts time.Duration) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write(job.ReplyHead(job.Record{}, job.Result{}, order.OutputBytes))
			for end := time.Now().Add(lasts); time.Now().Before(end) && wait.For(r.Context(), time.Second); {
				_, _ = w.Write(make([]byte, leastOutputRate))
				_ = http.NewResponseController(w).Flush()
			}
			wait.For(r.Context(), never)
		}
	}
	hang := func(_ http.ResponseWriter, r *http.Request) { wait.For(r.Context(), never) }
	for name, tc := range map[string]struct {
		health   time.Duration // to answer
		job      http.HandlerFunc
		from, to time.Duration
	}{
		"silent":                        {never, hang, 5 * time.Second, 10 * time.Second},
		"silent after 20 s of output":   {never, trickle(20 * time.Second), 25 * time.Second, 30 * time.Second},
		"working, behind a full line":   {5 * time.Second, hang, 2 * time.Minute, 3 * time.Minute},
		"sending output without an end": {never, trickle(never), 2 * time.Minute, 3 * time.Minute},
	} {
		bubble.Test(t, func(t *testing.T) {
			founders := meshtest.New(4)
			c, err := New(founders.Genesis, Options{StateDir: t.TempDir()})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			routes := http.NewServeMux()
			routes.HandleFunc(content.HealthPath, func(_ http.ResponseWriter, r *http.Request) { wait.For(r.Context(), tc.health) })
			routes.Handle(job.Path, tc.job)
			c.guarded = fetch.New(fetch.Config{Dial: bubble.Serve(t, routes.ServeHTTP)}).HTTPClient()
			race := c.newRace(&preparedJob{key: founders.Archive, item: new(Item), params: mesh.DefaultParams(), order: order})
			defer race.end()
			race.start(t.Context(), &Provider{URL: "http://203.0.113.1"})
			try, ended := race.next(t.Context(), nil)
			if after := time.Since(try.began); ended || after < tc.from || after >= tc.to {
				t.Errorf("a provider that is %s: late after %v; ended: %v", name, after, ended)
			}
		})
	}
}
