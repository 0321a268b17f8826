package cli

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// stalledMesh has one verdict, which is days old. The flags make a client of it, through a server that calls handle.
func stalledMesh(t *testing.T, handle func(*publishtest.Mesh, http.ResponseWriter, *http.Request)) (flags []string) {
	founders := meshtest.New(4)
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-100 * time.Hour).UnixMilli()
	item := catalog.Item{ID: catalog.EmptyItem, Holders: []catalog.Holder{{Provider: 0}}}
	m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(1), []catalog.Item{item}))
	m.Close(publishtest.Epoch{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(m, w, r) }))
	t.Cleanup(server.Close)
	return []string{"--genesis", m.Published.Path(layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only"}
}

func TestALateVerdictIsNeverASuccess(t *testing.T) {
	flags := stalledMesh(t, func(m *publishtest.Mesh, w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("after") {
			m.Close(publishtest.Epoch{})
		}
		m.Handler().ServeHTTP(w, r)
	})
	for _, command := range [][]string{{"verdict"}, {"mirror", t.TempDir()}, {"verdict", "--wait"}} {
		if code, out := try(t, slices.Concat(command, flags)...); code != exit.Negative || !strings.Contains(out, "is late") {
			t.Errorf("%v exits with %d:\n%s", command, code, out)
		}
	}
}

func TestFollowingDoesNotConfirmTheClientsOwnRecord(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	down := make(chan struct{})
	flags := stalledMesh(t, func(m *publishtest.Mesh, w http.ResponseWriter, r *http.Request) {
		select {
		case <-down:
			if w.WriteHeader(http.StatusServiceUnavailable); r.URL.Query().Has("after") {
				stop()
			}
		default:
			m.Handler().ServeHTTP(w, r)
		}
	})
	try(t, append([]string{"verdict"}, flags...)...)
	close(down)
	var out strings.Builder
	root := Root()
	root.SetArgs(append([]string{"verdict", "--follow", "--json"}, flags...))
	root.SetOut(&out)
	root.SetErr(&out)
	execute(ctx, root)
	if got := strings.ReplaceAll(out.String(), " ", ""); !strings.Contains(got, `"confirmed":false`) || !strings.Contains(got, "warning") {
		t.Error(out.String())
	}
}

func TestWithNoServerTheVerdictThatRoutedAReadIsShownUnconfirmed(t *testing.T) {
	var down atomic.Bool
	flags := stalledMesh(t, func(m *publishtest.Mesh, w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		m.Handler().ServeHTTP(w, r)
	})
	try(t, append([]string{"verdict"}, flags...)...)
	state := flags[slices.Index(flags, "--state")+1]
	if err := os.Rename(filepath.Join(state, "highest"), filepath.Join(state, "routed")); err != nil { // as if a read had left it
		t.Fatal(err)
	}
	down.Store(true)
	code, out := try(t, append([]string{"verdict", "--json"}, flags...)...)
	if got := strings.ReplaceAll(out, " ", ""); code != exit.Negative || !strings.Contains(got, `"epoch":1`) || !strings.Contains(got, `"confirmed":false`) {
		t.Errorf("it exits with %d:\n%s", code, out)
	}
}

func TestAReadOrAJobByALateVerdictSaysSo(t *testing.T) {
	flags := stalledMesh(t, func(m *publishtest.Mesh, w http.ResponseWriter, r *http.Request) { m.Handler().ServeHTTP(w, r) })
	dir, id := t.TempDir(), catalog.EmptyItem.String()
	if err := errors.Join(meshtest.Key("client").Save(dir+"/key"), os.WriteFile(dir+"/module", nil, 0o600), os.WriteFile(dir+"/list", []byte(id), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]string{
		{"get", id},
		{"job", "run", dir + "/module", id, "--key", dir + "/key"},
		{"job", "batch", dir + "/module", dir + "/list", "--out", dir + "/results", "--retries", "0", "--key", dir + "/key"},
	} {
		if _, out := try(t, slices.Concat(command, flags)...); !strings.Contains(out, "the next is late") {
			t.Errorf("%v says:\n%s", command, out)
		}
	}
}
