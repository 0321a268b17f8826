package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/gateway"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

// See journal/bug-gateway-trusts-old-verdict.md.
//
// Known issue (harm): A gateway that starts with a slow clock, and is cut off before a new verdict has shown that,
// lists its old names until that clock reaches the next cutoff.
// To avoid it: Keep the gateway's clock right.
func TestKnownBugAGatewayThatStartsWithASlowClockDoubtsTooLate(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	var err error
	bubble.Test(t, func(t *testing.T) {
		line := &lineToAuditors{RoundTripper: &staleFirst{honest: w.Handler()}}
		source := gateway.NewMesh(must(client.New(w.Genesis, client.Options{
			StateDir: t.TempDir(), HTTPClient: &http.Client{Transport: line}, Now: func() time.Time { return w.Genesis.Schedule.Cutoff(2).Add(-15 * time.Minute) },
		})))
		must(source.Current(t.Context()))
		line.cut.Store(true)
		time.Sleep(time.Minute)
		_, err = source.Current(t.Context())
	})
	knownbug.Expect(t, err == nil, "a minute after the true cutoff, its error is %v", err)
}
