package fetch

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// What an address can do. Any other text is its answer.
const (
	serves    = "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nnine byte"
	lacks     = "HTTP/1.1 404 Not Found\r\n\r\n"
	denies    = "HTTP/1.1 403 Forbidden\r\n\r\n" // a bucket that cannot be listed says so of what it lacks
	proxyOnly = "HTTP/1.1 502 Bad Gateway\r\n\r\n"
	otherPage = "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\nwelcome"
	hangsUp   = ""
	refuses   = "refuses"
	swallows  = "swallows" // every packet
	hangs     = "hangs"
)

var (
	nineBytes = content.ID([]byte("nine byte"))
	moving    = Source{URL: "http://203.0.113.2", Stock: true, Else: &Source{URL: "http://203.0.113.1", Stock: true}}
)

// mover returns a Fetcher for a bubble. Each connection does what conduct says, and an answer that serves takes lag.
func mover(lag time.Duration, conduct func(isNew bool) string) *Fetcher {
	return New(Config{Recall: time.Minute, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		does := conduct(address == "203.0.113.2:80")
		switch does {
		case refuses:
			return nil, syscall.ECONNREFUSED
		case swallows:
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			_, _ = http.ReadRequest(bufio.NewReader(theirs))
			if does == serves {
				_ = theirs.SetReadDeadline(time.Now().Add(lag))
			}
			if does == serves || does == hangs {
				_, _ = io.Copy(io.Discard, theirs)
			}
			_, _ = io.WriteString(theirs, does)
		}()
		return ours, nil
	}})
}

func either(atNew, atOld *string) func(bool) string {
	return func(isNew bool) string { return *map[bool]*string{true: atNew, false: atOld}[isNew] }
}

func challengeMover(t *testing.T, f *Fetcher) mesh.Outcome {
	began := time.Now()
	_, outcome, _ := f.Challenge(t.Context(), moving, nineBytes, 9, 0, 9)
	if took := time.Since(began); took > DefaultTimeout {
		t.Errorf("a challenge took %v", took)
	}
	return outcome
}

func TestAProviderThatMovesPassesWhateverItsOtherAddressDoes(t *testing.T) {
	for _, other := range []string{lacks, proxyOnly, otherPage, hangsUp, refuses, swallows, hangs} {
		bubble.Test(t, func(t *testing.T) {
			var atNew, atOld string
			f := mover(4500*time.Millisecond, either(&atNew, &atOld))
			for _, stage := range [][2]string{{other, serves}, {serves, serves}, {serves, other}} {
				atNew, atOld = stage[0], stage[1]
				var got bytes.Buffer
				if _, err := f.Read(t.Context(), &got, moving, nineBytes, 9, 0, 9); err != nil || got.String() != "nine byte" {
					t.Errorf("with %q, a download gave %q, %v", stage, &got, err)
				}
				if outcome := challengeMover(t, f); outcome != mesh.Pass {
					t.Errorf("with %q, a challenge gave %v", stage, outcome)
				}
			}
		})
	}
}

func TestACopyMayReachTheNewAddressAfterOthers(t *testing.T) {
	for _, notYet := range []string{lacks, denies, refuses, swallows} {
		bubble.Test(t, func(t *testing.T) {
			atNew, atOld := serves, serves
			f := mover(0, either(&atNew, &atOld))
			challengeMover(t, f)
			if atNew = notYet; challengeMover(t, f) != mesh.Pass {
				t.Errorf("with %q it failed while the old address had the copy", notYet)
			}
		})
	}
}

func TestAMoveDoesNotDoubleTheLoadOfASlowProvider(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var connections atomic.Int32
		f := mover(time.Second, func(bool) string { connections.Add(1); return serves })
		challengeMover(t, f)
		connections.Store(0)
		for range 10 {
			challengeMover(t, f)
		}
		if n := connections.Load(); n != 10 {
			t.Errorf("10 challenges made %d connections", n)
		}
	})
}

func TestAMovingProvidersCopyIsBadOnlyIfNoAddressMayHaveIt(t *testing.T) {
	for pair, want := range map[[2]string]mesh.Outcome{
		{lacks, lacks}: mesh.BadData, {lacks, hangs}: mesh.NoAnswer, {refuses, swallows}: mesh.NoAnswer,
		{lacks, refuses}: mesh.NoAnswer, {lacks, swallows}: mesh.NoAnswer,
	} {
		bubble.Test(t, func(t *testing.T) {
			for i := range pair {
				if got := challengeMover(t, mover(0, either(&pair[i], &pair[1-i]))); got != want {
					t.Errorf("%q and then %q gave %v", pair[i], pair[1-i], got)
				}
			}
		})
	}
}

func TestAMoveGivesADroppedRequestNoSecondChance(t *testing.T) {
	for _, drop := range []string{proxyOnly, hangsUp, hangs} {
		bubble.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			random, failed := rand.New(rand.NewPCG(1, 2)), 0
			f := mover(0, func(bool) string {
				mu.Lock()
				defer mu.Unlock()
				return map[bool]string{true: drop, false: serves}[random.IntN(100) < 15]
			})
			for range 1000 {
				if challengeMover(t, f) != mesh.Pass {
					failed++
				}
			}
			if failed < 110 { // a second chance would leave about 22
				t.Errorf("a server at both addresses that drops 15%% with %q failed %d of 1000", drop, failed)
			}
		})
	}
}
