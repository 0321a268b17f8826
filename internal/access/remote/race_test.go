package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// These tests run on a virtual clock, with no sockets.

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

// poolOf returns a pool of servers whose URLs are http://0, http://1 and so on.
func poolOf(n int, t transport) *Pool {
	if t == nil {
		t = func(*http.Request) (*http.Response, error) { return nil, http.ErrServerClosed }
	}
	g := meshtest.New(4).Genesis
	g.Schedule.StartMillis = time.Now().UnixMilli()
	o := Options{Only: true, HTTP: &http.Client{Transport: t}}
	for i := range n {
		o.Servers = append(o.Servers, fmt.Sprint("http://", i))
	}
	return New(g, o)
}

// takes returns an attempt that needs a given time at each server.
func takes(duration func(s Server) time.Duration) func(context.Context, Server) (string, error) {
	return func(ctx context.Context, s Server) (string, error) { return s.URL, pause(ctx, duration(s)) }
}

const forever = 1000 * time.Hour

func TestSilentServersCostOnlyAFewHedges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, began := poolOf(300, nil), time.Now()
		winner, err := Race(t.Context(), p, Small, takes(func(s Server) time.Duration {
			return map[bool]time.Duration{false: forever}[s.URL == "http://15"]
		}))
		if err != nil || time.Since(began) != 4*Small.Hedge || p.Servers()[0].URL != winner {
			t.Errorf("past 15 silent servers: %v after %v", err, time.Since(began))
		}
	})
}

func TestServersThatDripCannotBlockADownload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		winner, err := Race(t.Context(), poolOf(7, nil), Large, takes(func(s Server) time.Duration {
			return map[bool]time.Duration{false: forever}[s.URL == "http://6"]
		}))
		if err != nil || winner != "http://6" || time.Since(began) > 4*Large.Turn {
			t.Errorf("got %q, %v after %v", winner, err, time.Since(began))
		}
	})
}

func TestADownloadOverASlowLinkCompletes(t *testing.T) {
	for _, servers := range []int{1, 2, 300} {
		for _, pace := range []Pace{Large, {Hedge: time.Hour, Width: 1, Turn: 10 * time.Minute}} {
			bubble.Test(t, func(t *testing.T) {
				began, needed := time.Now(), 5*pace.Turn
				_, err := Race(t.Context(), poolOf(servers, nil), pace, takes(func(Server) time.Duration { return needed }))
				if err != nil || time.Since(began) > 3*needed {
					t.Errorf("%d servers: %v after %v", servers, err, time.Since(began))
				}
			})
		}
	}
}

func TestWhenAllFailTheErrorIsShortAndKeepsEveryCause(t *testing.T) {
	_, err := Race(t.Context(), poolOf(300, nil), Small, func(_ context.Context, s Server) (int, error) {
		if s.URL == "http://299" {
			return 0, &StatusError{"file", http.StatusNotFound, "\x1b[2J"}
		}
		return 0, errors.New("down")
	})
	if !errors.Is(err, fs.ErrNotExist) || strings.Count(err.Error(), "\n") != 4 || strings.Contains(errors.Join(err.(*Unserved).Causes...).Error(), "\x1b") { //nolint:errorlint // Race returns it bare
		t.Errorf("got %v", err)
	}
}

// drip is a body that sends so many bytes a second.
type drip struct {
	ctx  context.Context
	rate int
}

func (d drip) Read(buf []byte) (int, error) {
	n := min(len(buf), d.rate)
	return n, pause(d.ctx, time.Second*time.Duration(n)/time.Duration(d.rate))
}

func TestAStalledAnswerIsGivenUp(t *testing.T) {
	for rate, want := range map[int]error{100: errStalled, 100_000: nil} {
		bubble.Test(t, func(t *testing.T) {
			p := poolOf(1, func(r *http.Request) (*http.Response, error) {
				return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(io.LimitReader(drip{r.Context(), rate}, 5e6))}, nil
			})
			if _, err := p.Servers()[0].Get(t.Context(), "file", 1e7); !errors.Is(err, want) {
				t.Errorf("at %d bytes a second: %v", rate, err)
			}
		})
	}
}

func TestAMirrorIsPolledSeldomUntilAVerdictIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var polls atomic.Int32
		var latest []byte
		p := poolOf(1, func(*http.Request) (*http.Response, error) {
			polls.Add(1)
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(latest)))}, nil
		})
		latest = (&verdict.Head{Header: *p.Origin(), Certificate: verdict.Certificate{Root: p.Origin().Root()}}).Encode()
		var counts []int32
		for _, span := range []time.Duration{time.Hour + 8*time.Second, 10 * time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), span)
			if _, err := p.Next(ctx, p.Origin(), nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
			cancel()
			counts = append(counts, polls.Swap(0))
		}
		if counts[0] > 120 || counts[1] < 10 || counts[1] > 20 {
			t.Errorf("%d polls in the hour before cutoff, and %d in the 10 s after", counts[0], counts[1])
		}
	})
}

func TestRangesMustBeTheOnesAskedFor(t *testing.T) {
	for _, header := range []string{"", "bytes 1-3/4", "bytes 0-2/9", "bytes 0-2/-1", "bytes 0-2/3"} {
		p := poolOf(1, func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusPartialContent, Header: http.Header{"Content-Range": {header}}, Body: io.NopCloser(strings.NewReader("abc"))}, nil
		})
		f, err := (&mirror{Server: p.Servers()[0]}).open(t.Context(), "file")
		if (err == nil) != (header == "bytes 0-2/3") {
			t.Fatalf("%q: %v", header, err)
		}
		if buf := make([]byte, 5); err == nil {
			if n, err := f.ReadAt(buf, 1); !slices.Equal(buf[:n], []byte("bc")) || !errors.Is(err, io.EOF) {
				t.Errorf("read %q, %v", buf[:n], err)
			}
		}
	}
}

// pause sleeps as a slow server does, and fails if ctx ends first.
func pause(ctx context.Context, d time.Duration) error {
	wait.For(ctx, d)
	return ctx.Err()
}

func TestAProcessThatIsShortOfProcessorTimeDoesNotAskMoreServers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newWidth(Pace{Width: 4})
		for i, c := range []struct {
			lag  time.Duration
			want int
		}{{time.Second, 1}, {time.Second / 20, 1}, {time.Second / 20, 2}, {time.Second / 20, 2}, {0, 4}, {0, 4}} {
			time.Sleep(Small.Hedge)
			if f.double(time.Now().Add(-c.lag)); f.now() != c.want {
				t.Fatalf("hedge %d, %v late: %d servers, want %d", i, c.lag, f.now(), c.want)
			}
		}
	})
}
