package archivetest

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func AuditorRecord(id mesh.AuditorID) archive.Record {
	a, _ := meshtest.Auditor(id)
	return archive.Record{Role: archive.RoleAuditor, Name: a.Name, Peer: a.Peer, URL: a.URL, Keys: a.Keys}
}

func AuditorRecords(n mesh.AuditorID) (records []archive.Record) {
	for id := range n {
		records = append(records, AuditorRecord(id))
	}
	return records
}

// A Fixture is an archive with real provider daemons, named p0, p1 and so on.
type Fixture struct {
	*archive.Archive
	T     *testing.T
	Data  string // a folder to import
	Hosts []*host
	How   transfer.Copying
}

// inTurn is a source of no randomness. With it, providers get copies in turn, starting with p0.
type inTurn struct{}

func (inTurn) Uint64() uint64 { return math.MaxUint64 }

type host struct {
	dir       string
	Down      atomic.Bool
	Hung      atomic.Bool
	Old       atomic.Bool // it answers as a daemon that cannot read a tagged charter does
	Authority *provider.Authority
	Daemon    *provider.Server
	// Before, if set, sees each request first, and reports whether it has answered that.
	Before atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

// NewFixture has daemons that take only uploads, as those of earlier releases do.
func NewFixture(t *testing.T, providers int) *Fixture { return NewFetching(t, providers, nil) }

// NewFetching has daemons that fetch assigned copies as fetching says, unless that is nil.
func NewFetching(t *testing.T, providers int, fetching *fetch.Config) *Fixture {
	f := &Fixture{T: t, Data: t.TempDir(), How: transfer.Copying{Fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback}), Random: inTurn{}}}
	f.Archive = must(archive.Init(t.TempDir(), "", AuditorRecords(4)...))
	t.Cleanup(func() { f.Close() })
	for i := range providers {
		h, name := &host{dir: t.TempDir(), Authority: provider.ArchiveOnly(f.Version.Charter().Archive)}, fmt.Sprint("p", i)
		daemon := provider.NewServer(provider.Config{
			Store: must(folderstore.Open(h.dir)), Secret: meshtest.Key(name),
			Fetch: fetching, Authority: h.Authority, Log: slog.New(slog.DiscardHandler),
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if before := h.Before.Load(); before != nil && (*before)(w, r) {
				return
			}
			if h.Hung.Load() {
				_, _ = io.Copy(io.Discard, r.Body)
				<-r.Context().Done()
				return
			}
			if h.Down.Load() {
				http.Error(w, "down", http.StatusInternalServerError)
				return
			}
			if h.Old.Load() && r.URL.Path == content.HealthPath {
				fmt.Fprint(w, content.HealthAnswer)
				return
			}
			if permit, _ := base64.StdEncoding.DecodeString(r.Header.Get(upload.Header)); h.Old.Load() && len(permit) > 0 {
				old := wire.NewReader("upload permit", permit)
				old.Version(1)
				if old.Err() != nil {
					http.Error(w, old.Err().Error(), http.StatusUnauthorized)
					return
				}
			}
			daemon.ServeHTTP(w, r)
		}))
		t.Cleanup(func() { server.Close(); daemon.Close() })
		h.Daemon, f.Hosts = daemon, append(f.Hosts, h)
		check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: name, URL: server.URL, Keys: meshtest.Key(name).Public()}))
	}
	return f
}

func (f *Fixture) Write(name string, data []byte) mesh.ItemID {
	path := filepath.Join(f.Data, name)
	check(f.T, os.MkdirAll(filepath.Dir(path), 0o755))
	check(f.T, os.WriteFile(path, data, 0o644))
	return content.ID(data)
}

// ImportFiles imports n different files of 40,000 bytes.
func (f *Fixture) ImportFiles(n int) (ids []mesh.ItemID) {
	for i := range n {
		ids = append(ids, f.Write(fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, 40_000)))
	}
	f.Reimport()
	return ids
}

func (f *Fixture) Item(id mesh.ItemID) catalog.Item {
	return must(f.Listed(id))
}

func (f *Fixture) CopyPath(p mesh.ProviderID, id mesh.ItemID) string {
	return folderstore.CopyPath(f.Hosts[p].dir, id)
}

// StoreDir returns the folder of a provider's store.
func (f *Fixture) StoreDir(p mesh.ProviderID) string { return f.Hosts[p].dir }

// WantCopies checks that each item has that many holders, and that each of
// them really has its bytes.
func (f *Fixture) WantCopies(copies int, ids ...mesh.ItemID) {
	f.T.Helper()
	for _, id := range ids {
		holders := f.Item(id).Holders
		if len(holders) != copies {
			f.T.Errorf("item %s has holders %v, want %d", id, holders, copies)
		}
		for _, h := range holders {
			if data, err := os.ReadFile(f.CopyPath(h.Provider, id)); err != nil || content.ID(data) != id {
				f.T.Errorf("provider %d is listed for %s, but lacks it (%v)", h.Provider, id, err)
			}
		}
	}
}
