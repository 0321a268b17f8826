package place

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

// thinLines stands for one holder and its targets, in virtual time. Paces are in bytes a second.
type thinLines struct {
	holder     string // its address
	store      http.Handler
	holderPace int
	fetchPace  map[string]int // by address
	// dropsEvery, unless it is 0, is how long a target keeps its source after each order.
	dropsEvery time.Duration
	conns      chan net.Conn

	mu      sync.Mutex
	fetches map[string]*thinFetch
}

type thinFetch struct{ began, ordered time.Time }

const thinItem = 2_000_000

func (l *thinLines) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (l *thinLines) Close() error   { close(l.conns); return nil }
func (l *thinLines) Addr() net.Addr { return new(net.TCPAddr) }

func (l *thinLines) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.conns <- far
	return near, nil
}

type pacedWriter struct {
	http.ResponseWriter
	pace int
}

func (w pacedWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(w.pace))
	return w.ResponseWriter.Write(p)
}

func (l *thinLines) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Host == l.holder {
		l.store.ServeHTTP(pacedWriter{w, l.holderPace}, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	if r.Method != http.MethodPost {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set(assign.Header, "1")
	_ = json.NewEncoder(w).Encode(l.obey(r.Host, must(assign.Decode(body)).Verb))
}

func (l *thinLines) obey(target string, verb assign.Verb) assign.Status {
	l.mu.Lock()
	defer l.mu.Unlock()
	if verb == assign.Cancel {
		delete(l.fetches, target)
		return assign.Status{State: assign.Cancelled}
	}
	if l.fetches[target] == nil {
		l.fetches[target] = &thinFetch{began: time.Now()}
	}
	one := l.fetches[target]
	if verb == assign.Fetch {
		one.ordered = time.Now()
	}
	status := assign.Status{State: assign.Fetching, Bytes: uint64(l.fetchPace[target]) * uint64(time.Since(one.began)/time.Second)}
	if status.Bytes >= thinItem {
		status.State = assign.Done
	} else if l.dropsEvery > 0 && time.Since(one.ordered) > l.dropsEvery {
		status.State, status.Cause = assign.Failed, assign.NoSource
	}
	return status
}

func TestASlowFetchIsKeptUnlessThereIsAQuickerWay(t *testing.T) {
	t.Parallel()
	const thin, quick = 4000, 1_000_000 // the item takes 500 seconds, or two
	for name, c := range map[string]struct {
		holder     int
		targets    []int
		original   bool
		dropsEvery time.Duration
		within     time.Duration
		uploaded   uint64
	}{
		"the holder is thin":                 {holder: thin, targets: []int{thin, thin}, within: 520 * time.Second},
		"and is dropped now and then":        {holder: thin, targets: []int{thin, thin}, dropsEvery: time.Minute, within: 520 * time.Second},
		"and the archive has the file":       {holder: thin, targets: []int{thin, thin}, original: true, within: 180 * time.Second, uploaded: thinItem},
		"the first target drips":             {holder: quick, targets: []int{100, quick}, within: 150 * time.Second},
		"all targets are thin":               {holder: quick, targets: []int{thin, thin}, within: 700 * time.Second},
		"the only target fetches no further": {holder: quick, targets: []int{0}, within: 150 * time.Second, uploaded: thinItem},
	} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFixture(t, 1+len(c.targets))
			f.Write("film", bytes.Repeat([]byte{7}, thinItem))
			f.ImportFiles(0)
			must(Place(t.Context(), f.Archive, 1, f.How))
			if makeStock(f, 0); !c.original {
				check(t, os.RemoveAll(f.Data))
			}
			check(t, f.Close())
			address := func(p int) string { return strings.TrimPrefix(f.Version.Providers()[p].URL, "http://") }
			synctest.Test(t, func(t *testing.T) {
				l := &thinLines{
					holder: address(0), store: http.FileServer(http.Dir(f.StoreDir(0))), holderPace: c.holder,
					fetchPace: map[string]int{}, dropsEvery: c.dropsEvery, conns: make(chan net.Conn), fetches: map[string]*thinFetch{},
				}
				for i, pace := range c.targets {
					l.fetchPace[address(1+i)] = pace
				}
				server := &http.Server{Handler: l, ReadHeaderTimeout: time.Hour, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
				go server.Serve(l) //nolint:errcheck // it ends when it is closed
				how, began := f.How, time.Now()
				how.Fetcher = fetch.New(fetch.Config{Allow: fetch.Loopback, Dial: l.dial})
				got := must(Place(t.Context(), must(archive.Open(f.Dir, "")), 2, how))
				if took := time.Since(began); took > c.within || got.Copies.Count != 1 || got.Uploaded != c.uploaded || got.StruckOut.Count > 0 {
					t.Errorf("after %v: %+v", took, got)
				}
				check(t, server.Close())
				time.Sleep(time.Hour) // for the answers that nobody waits for
			})
			if notes, _ := os.ReadDir(f.Path("fetching")); len(notes) > 0 {
				t.Errorf("%d notes are left", len(notes))
			}
		})
	}
}
