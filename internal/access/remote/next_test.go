package remote

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// conduct is what a server does with a request for the next verdict.
type conduct int

const (
	holding  conduct = iota // as it should
	frozen                  // or its power is cut while it holds the request
	refusing                // or it is recovering
	dripping
)

// firstHead returns a certified head that follows the pool's origin.
func firstHead(p *Pool) *verdict.Head {
	h := *p.Origin()
	h.Epoch, h.Prev, h.Terms = h.Epoch+1, h.Root(), h.Next
	return publishtest.Certify(h, meshtest.New(4).Genesis.Charter.Roster, 3)
}

// watch waits for a verdict that 300 servers publish at a time after cutoff. It
// returns how much later the client had it, and its requests since the cutoff.
func watch(t *testing.T, published time.Duration, behave func(server int, sinceCutoff time.Duration) conduct) (lag time.Duration, requests int32) {
	bubble.Test(t, func(t *testing.T) {
		var cutoff time.Time
		var head []byte
		var count atomic.Int32
		p := poolOf(300, func(r *http.Request) (*http.Response, error) {
			if time.Since(cutoff) >= 0 {
				count.Add(1)
			}
			server, _ := strconv.Atoi(r.URL.Host)
			answer := &http.Response{StatusCode: http.StatusNotFound, ContentLength: -1, Body: http.NoBody}
			for began := time.Now(); time.Since(began) < serve.MaxWait; {
				if err := pause(r.Context(), 100*time.Millisecond); err != nil {
					return nil, err
				}
				switch behave(server, time.Since(cutoff)) {
				case frozen:
					return nil, pause(r.Context(), forever)
				case refusing:
					return nil, errors.New("refused")
				case dripping:
					answer.StatusCode, answer.Body = http.StatusOK, io.NopCloser(drip{r.Context(), 1})
					return answer, nil
				case holding:
					if time.Since(cutoff) >= published {
						answer.StatusCode, answer.Body = http.StatusOK, io.NopCloser(bytes.NewReader(head))
						return answer, nil
					}
				}
			}
			return answer, nil
		})
		cutoff, head = p.schedule.Cutoff(p.schedule.First), firstHead(p).Encode()
		time.Sleep(time.Until(cutoff) - time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := p.Next(ctx, p.Origin(), nil); err != nil {
			t.Error(err)
		}
		lag, requests = time.Since(cutoff)-published, count.Load()
	})
	return lag, requests
}

func TestTheWaitForAVerdictIsShortAndCheapWhateverServersDo(t *testing.T) {
	const s = time.Second
	// From just before the cutoff, the client's five best servers misbehave.
	best := func(how conduct) func(int, time.Duration) conduct {
		return func(server int, at time.Duration) conduct {
			return map[bool]conduct{true: how}[server < 5 && at > -s/5]
		}
	}
	// All servers go silent at one time, then refuse from another, until 30 s.
	outage := func(silent, refuse time.Duration) func(int, time.Duration) conduct {
		return func(_ int, at time.Duration) conduct {
			if at < silent || at >= 30*s {
				return holding
			}
			return map[bool]conduct{true: frozen, false: refusing}[at < refuse]
		}
	}
	for _, c := range []struct {
		name           string
		published, lag time.Duration
		requests       int32
		behave         func(int, time.Duration) conduct
	}{
		{"healthy", 8 * s / 10, s / 10, 0, best(holding)},
		{"five are dead", 13 * s / 10, s / 10, 6, best(refusing)},
		{"five are frozen", 13 * s / 10, s, 5, best(frozen)},
		{"five drip", 13 * s / 10, s, 6, best(dripping)},
		{"the verdict is ten minutes late", 600 * s, s / 10, 400, best(holding)},
		{"a power cut at the cutoff", 30 * s, s, 80, outage(-s, 5*s)},
		{"a power cut while the verdict is late", 30 * s, s, 80, outage(10*s, 11*s)},
		// The slowest case is six requests made at the last moment, each held for longest.
		{"a partition that loses every request", 30 * s, patience + 2*s, 80, outage(-s, 30*s)},
	} {
		t.Run(c.name, func(t *testing.T) {
			lag, requests := watch(t, c.published, c.behave)
			if t.Log(lag, "late, after", requests, "requests"); lag > c.lag || requests > c.requests {
				t.Errorf("want at most %v and %d", c.lag, c.requests)
			}
		})
	}
}

func TestAHeadThatSeveralServersSendIsCheckedOnce(t *testing.T) {
	p := poolOf(1, nil)
	good, bad, other := firstHead(p), firstHead(p), firstHead(p)
	bad.Certificate.Signature[9] ^= 1
	other.Unallocated++
	other.Certificate.Root = other.Root()
	if _, err := p.check(p.Origin(), bad, source{}); err == nil {
		t.Fatal("a bad certificate passed")
	}
	for _, head := range []*verdict.Head{good, bad} {
		if found, err := p.check(p.Origin(), head, source{}); err != nil || found.Head != good {
			t.Fatalf("got %v, %v; want the head whose certificate was checked", found, err)
		}
	}
	if _, err := p.check(p.Origin(), other, source{}); err == nil {
		t.Error("another root passed")
	}
	if _, err := p.check(&good.Header, good, source{}); err == nil {
		t.Error("a head passed as its own successor")
	}
}
