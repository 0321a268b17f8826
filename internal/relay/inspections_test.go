package relay

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// startInspected runs a daemon with one copy behind two relays. While lie is set, the first answers reads and orders with it.
func startInspected(t *testing.T, lie *atomic.Pointer[http.HandlerFunc]) (*inspect.Tester, inspect.Copy) {
	m, data := meshtest.New(4), randomBytes(300_000)
	m.Genesis.Schedule = mesh.NewSchedule(time.Now(), time.Hour)
	m.Genesis.Charter.Params.AnswerMillis = 60_000
	liar := startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if answer := lie.Load(); answer != nil && (r.Method == http.MethodPost || strings.Contains(r.URL.Path, content.ID(data).String())) {
			honest = answer
		}
		honest.ServeHTTP(w, r)
	})
	_, hosts := startRelays(t, 1)
	config := suggesting([]string{liar, hosts[0]})
	config.Listed = listing(liar, hosts[0])
	store := folder(t.TempDir())
	must(0, storage.Put(t.Context(), store, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
	_, at := startDaemonUnder(t, provider.NewAuthority(m.Genesis), store, config)
	tester := &inspect.Tester{Mesh: m.Genesis.ID(), Secret: m.Archive, Fetcher: reader, Answer: time.Minute}
	return tester, inspect.Copy{At: at, Item: content.ID(data), Size: uint64(len(data))}
}

func TestARelayThatSitsOnAnOrderOnlyDelaysIt(t *testing.T) {
	var lie atomic.Pointer[http.HandlerFunc]
	tester, c := startInspected(t, &lie)
	lie.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})))
	tester.Answer = 10 * time.Second
	if r := tester.Pause(t.Context(), inspect.Pause{Subjects: []inspect.Subject{{Copy: c}}, Others: []inspect.Copy{c}, Chunks: 1}); r[0].Outcome != inspection.Passed {
		t.Errorf("got %+v", r)
	}
	lie.Store(nil)
	if _, _, err := reader.Challenge(t.Context(), c.At, c.Item, c.Size, 0, 1); !errors.As(err, new(*fetch.Paused)) {
		t.Errorf("the order has not reached the daemon: %v", err)
	}
}

func TestARelayCannotFailAnInspectionOrHideAPause(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"missing": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(content.MissingHeader, r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:])
			w.WriteHeader(http.StatusNotFound)
		},
		"a false order": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(inspection.PausedHeader, "false")
			w.WriteHeader(http.StatusServiceUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var lie atomic.Pointer[http.HandlerFunc]
			tester, c := startInspected(t, &lie)
			lie.Store(&answer)
			results := []inspect.Result{tester.Hash(t.Context(), c), tester.Download(t.Context(), c, 0), tester.Witness(t.Context(), c, c.At, 0)}
			both := inspect.Pause{Subjects: []inspect.Subject{{Copy: c}, {Copy: c}}, Chunks: 4} // so that it is paused itself
			for _, r := range append(results, tester.Pause(t.Context(), both)...) {
				if r.Outcome != inspection.Passed {
					t.Errorf("got %+v", r)
				}
			}
			_, _, err := reader.Challenge(t.Context(), c.At, c.Item, c.Size, 0, 1)
			paused, ok := errors.AsType[*fetch.Paused](err)
			if !ok || !slices.ContainsFunc(paused.Orders, func(text string) bool {
				o, err := inspection.ParseText(text)
				return err == nil && o.SignedFor(tester.Mesh, daemonKey)
			}) {
				t.Errorf("a challenge in the pause is not shown the order: %v", err)
			}
		})
	}
}
