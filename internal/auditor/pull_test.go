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
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// peersWithChanges answers for auditors a, b and c. If c is not nil, it answers in place of the last.
type peersWithChanges struct {
	store *catalog.Store
	c     func(*http.Request) (*http.Response, error)
}

func (p peersWithChanges) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "c" && p.c != nil {
		return p.c(r)
	}
	seq, _ := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
	file, _ := p.store.ChangeFile(seq)
	change, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: change, ContentLength: -1, Request: r}, nil
}

func TestAnAuditorFetchesMissedChangesAtOnceWhateverOnePeerDoes(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(1), nil)
	for _, item := range catalogtest.Items(60, 1, 1) {
		m.Change(t, catalog.Draft{Items: catalog.Sorted(item)})
	}
	catchUp := func(c func(*http.Request) (*http.Response, error)) (took time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			store, err := catalog.Open(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			peers := remote.Options{Only: true, Servers: []string{"http://a", "http://b", "http://c"}, HTTP: &http.Client{Transport: peersWithChanges{m.Store, c}}}
			n := &node{cfg: Config{Genesis: m.Genesis}, log: slog.New(slog.DiscardHandler), schedule: m.Genesis.Schedule, catalog: store, pool: remote.New(m.Genesis, peers)}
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
	for name, c := range map[string]func(*http.Request) (*http.Response, error){
		"is up":  nil,
		"is off": func(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED },
		"is behind": func(r *http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: r}, nil
		},
		"claims every change": func(r *http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, nil
		},
		"is slow after its first answer": func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) != "1" {
				wait.For(r.Context(), 5*time.Second)
			}
			return peersWithChanges{store: m.Store}.RoundTrip(r)
		},
		"hangs": func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		},
	} {
		if took := catchUp(c); took >= 2*maxChangePause {
			t.Errorf("two peers have every change, the third %s, and it takes at least %v", name, took)
		}
	}
}
