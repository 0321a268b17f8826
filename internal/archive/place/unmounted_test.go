package place

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func TestAnEmptyFolderGetsNoUploadsInThePlaceOfAStoreWithCopies(t *testing.T) {
	t.Parallel()
	f, key, disk := archivetest.NewFixture(t, 0), meshtest.Key("p"), t.TempDir()
	var daemon atomic.Pointer[provider.Server]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { daemon.Load().ServeHTTP(w, r) }))
	defer server.Close()
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "p", URL: server.URL, Keys: key.Public()}))
	f.How.Busy = time.Nanosecond
	for i, dir := range []string{disk, t.TempDir(), disk} {
		daemon.Store(provider.NewServer(provider.Config{ // with no notes, and no verdict
			Store: must(folderstore.Open(dir)), Secret: key, Authority: provider.ArchiveOnly(f.Version.Charter().Archive), Log: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(daemon.Load().Close)
		f.ImportFiles(i + 1)
		if got, err := Place(t.Context(), f.Archive, 1, f.How); (got.Copies.Count > 0) != (dir == disk) {
			t.Errorf("start %d: %d copies were made: %v", i, got.Copies.Count, err)
		}
	}
}
