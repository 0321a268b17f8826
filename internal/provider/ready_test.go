package provider

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// awaitHealth checks that the daemon is ready, or names a cause. A health check that
// began earlier may answer the first call.
func (d *daemon) awaitHealth(cause string) {
	d.t.Helper()
	_ = d.health(d.t.Context())
	if err := d.health(d.t.Context()); cause == "" {
		check(d.t, err)
	} else {
		wantError(d.t, err, cause)
	}
}

func TestADaemonThatCannotWriteOrReadIsNotReady(t *testing.T) {
	data := randomBytes(1, 100)
	s3, d := startBucket(t, data)
	d.awaitHealth("")
	s3.meddle(s3Refusal(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return r.Method == http.MethodPut }))
	d.refusesUploads("the keys allow no writing")
	d.awaitHealth("takes no uploads")
	restarted := start(t, func(c *Config) { c.Store = d.config.Store })
	restarted.awaitHealth("takes no uploads")

	s3.meddle(s3Refusal(http.StatusForbidden, "InvalidObjectState", func(r *http.Request) bool { return r.Header.Get("Range") != "" }))
	if got := d.serves(data); got != mesh.NoAnswer {
		t.Errorf("an archived object gives %v", got)
	}
	d.awaitHealth("cannot read item")
	s3.meddle(nil)
	d.awaitHealth("")
}

func TestADaemonWhoseOwnStateStopsItFollowingIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		genesis := meshtest.New(4).Genesis
		genesis.Schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
		var trouble atomic.Pointer[error]
		trouble.Store(&context.DeadlineExceeded)
		a := Follow(t.Context(), genesis, slog.New(slog.DiscardHandler), func(context.Context) (*mesh.Charters, Standing, error) {
			if err := *trouble.Load(); err != nil {
				return nil, Standing{}, err
			}
			return mesh.Unchanging(genesis.Charter), Standing{}, nil
		})
		for i, step := range []struct {
			err   error
			ready bool
		}{{context.DeadlineExceeded, false}, {nil, true}, {context.DeadlineExceeded, true}, {fmt.Errorf("%w: damaged", ErrState), false}, {nil, true}} {
			trouble.Store(&step.err)
			if time.Sleep(time.Hour); (a.health() == nil) != step.ready {
				t.Errorf("step %d, with %v: %v", i, step.err, a.health())
			}
			if _, err := a.admit(genesis.Charter.Archive); (err == nil) != step.ready {
				t.Errorf("step %d, with %v: an upload gets %v", i, step.err, err)
			}
		}
	})
}

func TestCheckTestsTheAddressOfAProviderWithNoItems(t *testing.T) {
	tunnel, closed := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	defer tunnel.Close()
	closed.Close()
	for source, cause := range map[fetch.Source]string{
		start(t, nil).source:           "",
		{URL: tunnel.URL, Stock: true}: "",
		{URL: tunnel.URL}:              "other than a daemon",
		{URL: "http://[::1]:7500"}:     "no IPv4",
		{URL: closed.URL}:              "refused",
		{URL: closed.URL, Stock: true}: "refused",
	} {
		report, err := selfcheck.Run(t.Context(), selfcheck.Config{Fetcher: fetcher, Source: source}, func(context.Context, func(selfcheck.Listed) error) error { return nil })
		if err != nil || (report.Unreachable == "") != (cause == "") || !strings.Contains(report.Unreachable, cause) {
			t.Errorf("%+v gives %+v, %v", source, report, err)
		}
	}
}
