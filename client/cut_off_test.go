package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/gateway"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestACutOffGatewayDoubtsItsVerdictFromTheNextCutoffOn(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	source := gateway.NewMesh(w.open(client.Options{}))
	must(source.Current(t.Context()))
	for _, auditor := range w.auditors {
		auditor.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	}
	w.pass(1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // it waits for the verdict
	defer cancel()
	v, err := source.Current(ctx)
	if err == nil && v.Epoch < w.Last.Epoch {
		t.Errorf("it has verdict %d of %d, and its error is %v", v.Epoch, w.Last.Epoch, err)
	}
}

func TestACutOffGatewayDoubtsAVerdictThatCameBeforeItsTime(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	for slow, doubts := range map[time.Duration]bool{0: false, 15 * time.Minute: true} {
		bubble.Test(t, func(t *testing.T) {
			line, began := &lineToAuditors{RoundTripper: &staleFirst{honest: w.Handler()}}, time.Now()
			source := gateway.NewMesh(must(client.New(w.Genesis, client.Options{
				StateDir: t.TempDir(), HTTPClient: &http.Client{Transport: line}, Now: func() time.Time { return w.now().Add(time.Since(began) - slow) },
			})))
			must(source.Current(t.Context()))
			line.cut.Store(true)
			time.Sleep(time.Minute)
			if v, err := source.Current(t.Context()); (err != nil) != doubts || v.Epoch != 1 {
				t.Errorf("with a clock that is %v slow, it has verdict %d, and its error is %v", slow, v.Epoch, err)
			}
		})
	}
}

// dating adds the Date that every HTTP server sends.
type dating struct {
	http.RoundTripper
	now func(server string) time.Time
}

func (d dating) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := d.RoundTripper.RoundTrip(r)
	if err == nil {
		answer.Header.Set("Date", d.now("http://"+r.URL.Host).UTC().Format(http.TimeFormat))
	}
	return answer, err
}

func TestAGatewayThatStartsWithASlowClockDoubtsFromTheTrueCutoff(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	cutoff := w.Genesis.Schedule.Cutoff(2)
	for _, lie := range []time.Duration{0, -24 * time.Hour, 24 * time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			began, lies := time.Now(), map[string]time.Duration{w.auditors[0].URL: lie}
			line := &lineToAuditors{RoundTripper: dating{&staleFirst{honest: w.Handler()}, func(server string) time.Time {
				return cutoff.Add(time.Since(began) - time.Minute + lies[server])
			}}}
			source := gateway.NewMesh(must(client.New(w.Genesis, client.Options{
				StateDir: t.TempDir(), HTTPClient: &http.Client{Transport: line}, Now: func() time.Time { return cutoff.Add(-15 * time.Minute) },
			})))
			must(source.Current(t.Context()))
			line.cut.Store(true)
			for _, doubts := range []bool{false, true} { // 20 s before the cutoff, and after it
				time.Sleep(40 * time.Second)
				if _, err := source.Current(t.Context()); (err != nil) != doubts {
					t.Errorf("after %v, with one auditor's clock off by %v, its error is %v", time.Since(began), lie, err)
				}
			}
		})
	}
}
