package auditor

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// peersWithChanges answers for every auditor but the one that is off.
type peersWithChanges struct {
	store *catalog.Store
	off   string
}

func (p peersWithChanges) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == p.off {
		return nil, syscall.ECONNREFUSED
	}
	seq, _ := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
	file, _ := p.store.ChangeFile(seq)
	change, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: change, ContentLength: -1, Request: r}, nil
}

// It draws a peer for each change, and pauses after each miss. That none of 60 draws misses has a chance of 1 in 36 billion.
//
// Known issue (delay): An auditor that has missed changes fetches them slowly while another is off. If the quorum needs
// it, their adoption is held up for several verdicts.
func TestKnownBugAnAuditorFetchesMissedChangesSlowly(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(1), nil)
	for _, item := range catalogtest.Items(60, 1, 1) {
		m.Change(t, catalog.Draft{Items: catalog.Sorted(item)})
	}
	catchUp := func(off string) (took time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			store, err := catalog.Open(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			peers := remote.Options{Only: true, Servers: []string{"http://a", "http://b", "http://c"}, HTTP: &http.Client{Transport: peersWithChanges{m.Store, off}}}
			n := &node{log: slog.New(slog.DiscardHandler), schedule: m.Genesis.Schedule, catalog: store, pool: remote.New(m.Genesis, peers)}
			n.latest.Store(&held{table: new(verdict.Table)}) // which has adopted nothing
			var pulling sync.WaitGroup
			defer pulling.Wait()
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			pulling.Go(func() { n.pullChanges(ctx) })
			for store.Head() != m.Version.Ref() && wait.For(ctx, time.Second) {
				took += time.Second
			}
		})
		return took
	}
	if took := catchUp(""); took >= 2*maxChangePause {
		t.Fatal("with all its peers up it takes", took)
	}
	took := catchUp("c")
	knownbug.Expect(t, took >= 2*maxChangePause, "two peers have every change, and it takes at least %v", took)
}
