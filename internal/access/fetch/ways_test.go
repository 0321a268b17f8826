package fetch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// What a way can do, beside refuses, swallows and hangs.
const (
	forwards, saysMissing, saysNoStore, saysNoTunnel = "forwards", "says missing", "says no store", "says no tunnel"
	corrupts, resizes, stalls, cutsOff, trickles     = "corrupts", "resizes", "stalls", "cuts off", "trickles"
)

var (
	misconducts = []string{refuses, swallows, hangs, saysMissing, saysNoStore, saysNoTunnel, corrupts, resizes, stalls, cutsOff, trickles}
	relayedKey  = keys.SignKey{7}
	relayedData = func() []byte {
		data := make([]byte, 20*content.GroupSize+77)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		return data
	}()
	relayedID, relayedItem = content.InMemory(relayedData)
)

// fakeWays is a provider with one way for each conduct. It opens no socket.
type fakeWays struct {
	conducts []string
	lag      time.Duration // of the daemon
	where    float64       // the share of an answer after which a way spoils it
	dials    atomic.Int32
}

func (w *fakeWays) source(direct bool) Source {
	address := relayed.Address{Key: relayedKey}
	for i := range w.conducts {
		address.Relays = append(address.Relays, fmt.Sprintf("203.0.113.1:%d", 1+i))
	}
	if direct {
		address.Direct, address.Relays = address.Relays[0], address.Relays[1:]
	}
	return Source{URL: address.String(), Key: relayedKey}
}

func (w *fakeWays) fetcher() *Fetcher {
	return New(Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		w.dials.Add(1)
		does := w.conducts[netip.MustParseAddrPort(address).Port()-1]
		switch does {
		case refuses:
			return nil, syscall.ECONNREFUSED
		case blockedHere:
			return nil, refusedHere(errors.New("by the test"))
		case swallows:
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ours, theirs := net.Pipe()
		go w.answer(theirs, does)
		return ours, nil
	}})
}

const blockedHere = "blocked here"

func (w *fakeWays) answer(conn net.Conn, does string) {
	defer conn.Close()
	req, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	open, hungUp := context.WithCancel(context.Background())
	go func() { defer hungUp(); _, _ = io.Copy(io.Discard, conn) }()
	path, _ := relayed.SplitPath(req.URL.Path)
	_, r, _ := content.ParseRead(path.Rest, req.URL.RawQuery)
	var slice bytes.Buffer
	_ = relayedItem.WriteSlice(&slice, r)
	body, at := slice.Bytes(), int(w.where*float64(slice.Len()))
	head := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(body))
	switch does {
	case forwards:
		wait.For(open, w.lag)
	case hangs:
		<-open.Done()
	case saysMissing:
		head = fmt.Sprintf("HTTP/1.1 404 x\r\n%s: %v\r\n%s: %x\r\n\r\n", content.MissingHeader, relayedID, content.KeyHeader, relayedKey[:])
	case declines:
		head, body = declines, nil
	case saysNoStore:
		head = "HTTP/1.1 503 x\r\n" + content.NoStoreHeader + ": 1\r\n\r\n"
	case saysNoTunnel:
		head = proxyOnly
	case corrupts:
		body[max(at, 8)]++
	case resizes:
		body[0]++
	case stalls, cutsOff:
		body = body[:at]
	}
	_, _ = io.WriteString(conn, head)
	for part := range slices.Chunk(body, content.GroupSize+2048) {
		if _, _ = conn.Write(part); does == trickles {
			wait.For(open, DefaultTimeout*9/10)
		}
	}
	if does == stalls {
		<-open.Done()
	}
}

func (w *fakeWays) challenge(t *testing.T, direct bool, offset, length uint64) ([]byte, mesh.Outcome, error) {
	return w.fetcher().Challenge(t.Context(), w.source(direct), relayedID, relayedItem.Size, offset, length)
}

func randomRange(random *rand.Rand) (offset, length uint64) {
	length = []uint64{0, 1, 1024, 4096, content.GroupSize, content.GroupSize + 1, relayedItem.Size}[random.IntN(7)]
	return random.Uint64N(relayedItem.Size - length + 1), length
}

func TestAProviderPassesWhileOneWayForwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for seed := range uint64(600) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := &fakeWays{lag: time.Duration(random.Int64N(int64(1900 * time.Millisecond))), where: random.Float64()}
			for range 2 + random.IntN(3) {
				w.conducts = append(w.conducts, misconducts[random.IntN(len(misconducts))])
			}
			w.conducts[random.IntN(len(w.conducts))] = forwards
			direct := len(w.conducts) > relayed.MaxRelays || random.IntN(3) == 0
			offset, length := randomRange(random)
			want, began := relayedData[offset:][:length], time.Now()

			data, outcome, err := w.challenge(t, direct, offset, length)
			if outcome != mesh.Pass {
				t.Fatalf("seed %d, %q: %v", seed, w.conducts, err)
			}
			if length <= content.GroupSize && (!bytes.Equal(data, want) || time.Since(began) > DefaultTimeout || int(w.dials.Load()) > len(w.conducts)) {
				t.Fatalf("seed %d, %q: %d bytes after %v and %d tries", seed, w.conducts, len(data), time.Since(began), w.dials.Load())
			}
			var got bytes.Buffer
			began = time.Now()
			_, err = w.fetcher().Read(t.Context(), &got, w.source(direct), relayedID, relayedItem.Size, offset, length)
			if err != nil || !bytes.Equal(got.Bytes(), want) {
				t.Fatalf("seed %d, %q: a download gave %d bytes of %d: %v", seed, w.conducts, got.Len(), length, err)
			}
			if took := time.Since(began); !direct && took > 7*DefaultTimeout { // a trickle alone takes 16
				t.Fatalf("seed %d, %q: a download took %v", seed, w.conducts, took)
			}
		}
	})
}

func TestOneRelayCannotMakeAnAbsentProvidersCopyLookLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 1))
			w := &fakeWays{where: random.Float64()}
			for range 1 + random.IntN(relayed.MaxRelays) {
				w.conducts = append(w.conducts, []string{refuses, swallows, hangs, saysNoTunnel}[random.IntN(4)])
			}
			w.conducts[random.IntN(len(w.conducts))] = []string{saysMissing, saysNoStore, corrupts}[random.IntN(3)]
			offset, length := randomRange(random)
			if _, outcome, err := w.challenge(t, false, offset, length); outcome != mesh.NoAnswer || errors.Is(err, content.ErrNoStore) {
				t.Fatalf("seed %d, %q: %v, %v", seed, w.conducts, outcome, err)
			}
		}
	})
}

func TestWhatFailuresOnAllWaysProve(t *testing.T) {
	for _, c := range []struct {
		conducts []string
		direct   bool
		want     mesh.Outcome
	}{
		{[]string{saysMissing, saysMissing}, false, mesh.BadData},
		{[]string{corrupts, saysMissing, corrupts}, false, mesh.BadData},
		{[]string{saysMissing, saysMissing, hangs}, false, mesh.NoAnswer},
		{[]string{saysMissing, hangs}, true, mesh.BadData},
		{[]string{swallows, saysMissing}, true, mesh.NoAnswer},
		{[]string{swallows, saysMissing, saysMissing}, true, mesh.BadData},
		{[]string{blockedHere, blockedHere}, false, mesh.NotAsked},
		{[]string{blockedHere, saysNoTunnel}, false, mesh.NoAnswer},
	} {
		bubble.Test(t, func(t *testing.T) {
			if _, got, err := (&fakeWays{conducts: c.conducts, where: 0.9}).challenge(t, c.direct, 0, 1024); got != c.want {
				t.Errorf("%+v: %v, %v", c, got, err)
			}
		})
	}
}

func TestOnlyASlowAnswerCostsExtraTriesWhichAreCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for lag, want := range map[time.Duration]int32{900 * time.Millisecond: 0, 1100 * time.Millisecond: 1, 4 * time.Second: 2} {
			var extra atomic.Int32
			w := &fakeWays{conducts: []string{forwards, forwards, forwards}, lag: lag}
			_, _, err := w.fetcher().Counting(&extra).Challenge(t.Context(), w.source(false), relayedID, relayedItem.Size, 0, 1024)
			if err != nil || extra.Load() != want || w.dials.Load() != 1+want {
				t.Errorf("an answer after %v took %d tries, of which %d count as extra: %v", lag, w.dials.Load(), extra.Load(), err)
			}
		}
	})
}

func TestNoWayIsDialledPastTheGuardOrForAnotherKey(t *testing.T) {
	w := &fakeWays{conducts: []string{refuses}}
	private := relayed.Address{Key: relayedKey, Direct: "10.0.0.1:1", Relays: []string{"203.0.113.1:1", "127.0.0.1:1", "192.168.0.1:1"}}.String()
	_, outcome, _ := w.fetcher().Challenge(t.Context(), Source{URL: private}, relayedID, relayedItem.Size, 0, 1)
	if resp, err := w.fetcher().HTTPClient().Get(private + relayed.HealthPath); err == nil {
		resp.Body.Close()
		t.Error("a call succeeded")
	}
	if outcome != mesh.NoAnswer || w.dials.Swap(0) != 2 {
		t.Errorf("the outcome is %v, or more than the public relay was dialled", outcome)
	}
	stolen := Source{URL: w.source(false).URL, Key: keys.SignKey{8}}
	if _, outcome, _ := w.fetcher().Challenge(t.Context(), stolen, relayedID, relayedItem.Size, 0, 1); outcome != mesh.NoAnswer || w.dials.Load() != 0 {
		t.Errorf("another provider's address gave %v after %d tries", outcome, w.dials.Load())
	}
}

func TestASlowReaderDoesNotEndARelaysTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := &fakeWays{conducts: []string{forwards, forwards}}
		slow := writerFunc(func(p []byte) (int, error) { time.Sleep(3 * time.Second); return len(p), nil })
		if _, err := w.fetcher().Read(t.Context(), slow, w.source(false), relayedID, relayedItem.Size, 0, relayedItem.Size); err != nil || w.dials.Load() != 1 {
			t.Errorf("it took %d requests: %v", w.dials.Load(), err)
		}
	})
}
