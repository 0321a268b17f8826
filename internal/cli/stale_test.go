package cli

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// A servedMesh has one verdict, and one item at two providers. One server is all its auditors.
type servedMesh struct {
	*publishtest.Mesh
	t    *testing.T
	item mesh.ItemID
}

// serveMesh returns a mesh that began the given number of epochs ago.
func serveMesh(t *testing.T, epochs float64) *servedMesh {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	data, providers := []byte("the item"), catalogtest.Providers(2)
	items := []catalog.Item{{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}}
	holder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}))
	t.Cleanup(holder.Close)
	providers[0].URL = "http://127.0.0.1:1" // it is down, and a name would be sent to the machine's resolver
	providers[1].Kind, providers[1].URL = catalog.Stock, holder.URL
	m, founders := &servedMesh{t: t}, meshtest.New(4)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.StripPrefix(r.URL.Path[:len("/a0")], m.Handler()).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	g := founders.Genesis
	for i := range g.Charter.Roster {
		g.Charter.Roster[i].URL = fmt.Sprint(server.URL, "/a", i)
	}
	g.Test, g.Schedule.StartMillis = true, time.Now().Add(-time.Duration(epochs*float64(g.Schedule.EpochLength()))).UnixMilli()
	m.Mesh, m.item = publishtest.New(t, catalogtest.Found(t, founders, providers, items)), items[0].ID
	m.Close(publishtest.Epoch{})
	return m
}

// folder returns a copy of the archive's folder as it is now.
func (m *servedMesh) folder() string {
	dir := m.t.TempDir()
	genesis, err := os.ReadFile(m.Published.Path(layout.Genesis))
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, archive.GenesisFile), genesis, 0o644),
		os.CopyFS(filepath.Join(dir, archive.CatalogDir), os.DirFS(m.Dir)), m.Archive.Save(filepath.Join(dir, archive.KeyFile)))
	if err != nil {
		m.t.Fatal(err)
	}
	return dir
}

func (m *servedMesh) want(code int, text, folder string, args ...string) {
	m.t.Helper()
	if got, out := try(m.t, slices.Concat(args, []string{"--archive", folder})...); got != code || !strings.Contains(out, text) {
		m.t.Errorf("%v exits with %d:\n%s", args, got, out)
	}
}

func TestNoCopyIsReleasedByALateVerdict(t *testing.T) {
	late, timely := serveMesh(t, 9.5), serveMesh(t, 1.5)
	release, folder := []string{"archive", "release", "provider-0", "--all", "--no-submit"}, late.folder()
	late.want(exit.Failure, "may not be the latest", folder, release...)
	late.want(0, "Signed change 2", folder, append(release, "--force")...)
	timely.want(0, "Signed change 2", timely.folder(), release...)
}

func TestAFolderThatIsOutOfDateGivesNoAnswers(t *testing.T) {
	m, file := serveMesh(t, 2.5), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	behind, rival := m.folder(), m.folder()
	m.want(0, "Signed change 2", rival, "archive", "import", file, "--no-submit")
	m.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: catalog.EmptyItem, Holders: []catalog.Holder{{Provider: 0}}})})
	m.Close(publishtest.Epoch{})
	for _, args := range [][]string{
		{"repair", "list"}, {"repair", "--dry-run"}, {"archive", "export"}, {"archive", "files"},
		{"archive", "place", "--copies", "1", "--dry-run"}, {"archive", "move", "provider-0", "--all", "--dry-run"},
	} {
		for _, folder := range []string{behind, rival} {
			m.want(exit.Failure, deliver.ErrStale.Error(), folder, args...)
		}
	}
	m.want(exit.Failure, deliver.ErrStale.Error(), rival, "get", file)
	m.want(0, "warning", rival, "get", file, "--stale")
	m.want(exit.Failure, "give --published", rival, "get", "study/notes.txt", "--stale")
	m.want(0, m.item.String(), behind, "archive", "export", "--stale")
	m.want(0, file, rival, "archive", "files", "--stale")

	current := m.folder()
	m.want(0, m.item.String(), current, "archive", "export")
	m.want(0, "Signed change 3", current, "archive", "release", "provider-0", m.item.String(), "--no-submit")
	m.want(0, "nothing needs repair", current, "repair", "list") // being ahead is no fault
}

func TestExportOpensTheNamesThatAnArchiveWouldStartAgainFrom(t *testing.T) {
	m, file := serveMesh(t, 2.5), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, []byte("a deposit"), 0o644); err != nil {
		t.Fatal(err)
	}
	folder := m.folder()
	m.want(0, "Signed change 2", folder, "archive", "import", file, "--no-submit")
	cache := filepath.Join(folder, "names")
	if err := os.RemoveAll(cache); err != nil { // as if it had fetched another folder's change
		t.Fatal(err)
	}
	m.want(exit.Failure, "--stale", folder, "archive", "export", "--archive-secret", filepath.Join(t.TempDir(), "absent"))
	m.want(0, m.item.String(), folder, "archive", "export")
	if heads, _ := filepath.Glob(filepath.Join(cache, "*.names")); len(heads) != 1 {
		t.Errorf("the folder has the heads %v", heads)
	}
}

func TestMoveReleasesNothingByALateVerdictOrWithoutOne(t *testing.T) {
	for _, c := range []struct {
		epochs float64
		flags  []string
		want   string
	}{
		{1.5, nil, "release 1."},
		{9.5, nil, "release 0."},
		{1.5, []string{"--genesis", filepath.Join(t.TempDir(), "absent")}, "release 0."},
	} {
		m := serveMesh(t, c.epochs)
		folder := m.folder()
		m.want(0, "Signed change 2", folder, "archive", "release", "provider-0", "--all", "--no-submit", "--force")
		m.want(0, c.want, folder, append([]string{"archive", "move", "provider-1", "--all", "--dry-run"}, c.flags...)...)
	}
}
