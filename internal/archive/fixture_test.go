package archive

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("want an error with %q, got %v", reason, err)
	}
}

func auditorRecord(id mesh.AuditorID) Record {
	a, _ := meshtest.Auditor(id)
	return Record{Role: RoleAuditor, Name: a.Name, Peer: a.Peer, URL: a.URL, Keys: a.Keys}
}

func auditorRecords(n mesh.AuditorID) (records []Record) {
	for id := range n {
		records = append(records, auditorRecord(id))
	}
	return records
}

// A fixture is an archive with real provider daemons, named p0, p1 and so on.
type fixture struct {
	*Archive
	t     *testing.T
	data  string // a folder to import
	hosts []*host
	how   Copying
}

type host struct {
	dir       string
	down      atomic.Bool
	hung      atomic.Bool
	authority *provider.Authority
}

func newFixture(t *testing.T, providers int) *fixture {
	f := &fixture{t: t, data: t.TempDir(), how: Copying{Fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback})}}
	f.Archive = must(Init(t.TempDir(), "", auditorRecords(4)...))
	t.Cleanup(func() { f.Close() })
	for i := range providers {
		h, name := &host{dir: t.TempDir(), authority: provider.ArchiveOnly(f.Version.Charter().Archive)}, fmt.Sprint("p", i)
		daemon := provider.NewServer(provider.Config{
			Store: must(provider.OpenFolder(h.dir)), Secret: meshtest.Key(name),
			Authority: h.authority, Log: slog.New(slog.DiscardHandler),
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if h.hung.Load() {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
				return
			}
			if h.down.Load() {
				http.Error(w, "down", http.StatusInternalServerError)
				return
			}
			daemon.ServeHTTP(w, r)
		}))
		t.Cleanup(func() { server.Close(); daemon.Close() })
		f.hosts = append(f.hosts, h)
		check(t, f.Add(Record{Role: RoleProvider, Name: name, URL: server.URL, Keys: meshtest.Key(name).Public()}))
	}
	return f
}

func (f *fixture) write(name string, data []byte) mesh.ItemID {
	path := filepath.Join(f.data, name)
	check(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	check(f.t, os.WriteFile(path, data, 0o644))
	return content.ID(data)
}

// importFiles imports n different files of 40,000 bytes.
func (f *fixture) importFiles(n int) (ids []mesh.ItemID) {
	for i := range n {
		ids = append(ids, f.write(fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, 40_000)))
	}
	must(f.ImportFolder(f.t.Context(), f.data))
	return ids
}

func (f *fixture) item(id mesh.ItemID) catalog.Item {
	return must(f.listed(id))
}

func (f *fixture) copyPath(p mesh.ProviderID, id mesh.ItemID) string {
	return filepath.Join(f.hosts[p].dir, content.ItemPath(id))
}

// wantCopies checks that each item has that many holders, and that each of
// them really has its bytes.
func (f *fixture) wantCopies(copies int, ids ...mesh.ItemID) {
	f.t.Helper()
	for _, id := range ids {
		holders := f.item(id).Holders
		if len(holders) != copies {
			f.t.Errorf("item %s has holders %v, want %d", id, holders, copies)
		}
		for _, h := range holders {
			if data, err := os.ReadFile(f.copyPath(h.Provider, id)); err != nil || content.ID(data) != id {
				f.t.Errorf("provider %d is listed for %s, but lacks it (%v)", h.Provider, id, err)
			}
		}
	}
}

func (f *fixture) held(p mesh.ProviderID) uint64 {
	return must(f.Version.Holdings(p, catalog.Eventually)).Placements
}
