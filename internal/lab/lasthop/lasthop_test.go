package lasthop

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

var (
	auditorCount  = flag.Int("auditors", 16, "auditors on the roster")
	clientCount   = flag.Int("clients", 40, "clients that wait for the verdict")
	providerCount = flag.Int("providers", 50, "providers in the verdict")
	realTime      = flag.Bool("real", false, "go by the real clock, and only report")
)

var days = []day{
	{"calm", 700 * time.Millisecond, nil, 20, time.Second},
	{"power cut", time.Second, []fault{silent}, 20, time.Second},
	{"bad", time.Second, []fault{silent, withholds, trickles, forges, omitsProof}, 10, 8 * time.Second},
	{"bad and late", 8 * time.Second, []fault{silent, withholds, trickles, forges, omitsProof}, 10, 8 * time.Second},
	{"proofs omitted", time.Second, []fault{omitsProof}, 20, time.Second},
}

func TestClientsHaveAVerdictAndARowOneMessageAfterTheAuditors(t *testing.T) {
	for _, d := range days {
		t.Run(d.name, func(t *testing.T) {
			if *realTime {
				defer debug.SetGCPercent(debug.SetGCPercent(400)) // as the laboratory's crowds do
				lags(t, d)
				return
			}
			bubble.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Hour) }) // for the timers of requests that have ended
				// By calculation, under one client in 300 waits only on faulty and slow auditors, so 5 of 40 are late once in a million runs.
				if lags := lags(t, d); lags[len(lags)*9/10-1] > 2*oneWay {
					t.Error("over a tenth of the clients were late")
				}
			})
		})
	}
}

// lags returns how long after the median honest auditor each client had verified the root and a row, in rising order.
func lags(t *testing.T, d day) []time.Duration {
	const following = 12 * time.Second // how long before the cutoff the clients have the last verdict
	setup := 3*time.Second + time.Duration(*clientCount**auditorCount)*40*time.Microsecond
	a := newAuditors(t, *auditorCount, *providerCount, time.Now().Add(setup+following))
	median, n, first, dir := a.cast(d), newNetwork(t, a), a.Genesis.Schedule.First, t.TempDir()
	ctx, cancel := context.WithDeadline(t.Context(), a.cutoff.Add(time.Minute))
	defer cancel()
	lags := make([]time.Duration, *clientCount)
	var clients sync.WaitGroup
	for i := range lags {
		clients.Go(func() {
			options := client.Options{StateDir: filepath.Join(dir, strconv.Itoa(i)), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: n.dial}}}
			c, row := must(client.New(a.Genesis, options)), mesh.ProviderID(rand.N(*providerCount))
			must(c.Next(ctx, first-1))
			v, answer, err := c.NextAnswer(ctx, first, client.Question{Kind: client.AskProvider, Provider: row})
			if lags[i] = time.Since(median); err != nil || v.Root != a.Last.Root() || answer.Provider.ID != row {
				t.Errorf("a client has %v and %v: %v", v, answer, err)
			}
		})
	}
	time.Sleep(time.Until(a.cutoff.Add(-following)))
	connections, requests, sent := n.connections.Load(), a.requests.Load(), n.sent.Load()
	clients.Wait()
	slices.Sort(lags)
	each := func(count int64) float64 { return float64(count) / float64(len(lags)) }
	t.Logf("behind the median auditor: half %.3f s, 99%% %.3f s, last %.3f s; further for each client: %.1f connections, %.1f requests, %.0f bytes",
		lags[len(lags)/2].Seconds(), lags[len(lags)*99/100].Seconds(), lags[len(lags)-1].Seconds(),
		each(n.connections.Load()-connections), each(a.requests.Load()-requests), each(n.sent.Load()-sent))
	return lags
}
