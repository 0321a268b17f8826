package remote

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// rootedMesh has a root and two working keys: the archive's, and "service".
func rootedMesh(t *testing.T, root string) *catalogtest.Mesh {
	m := meshtest.New(4)
	m.Genesis.Charter.SetAuthority(mesh.Authority{Root: meshtest.Key(root).Public().Sign, Working: []mesh.WorkingKey{
		{Name: "archive", Key: m.Archive.Public().Sign, Rights: mesh.AllRights},
		{Name: "other", Key: meshtest.Key(map[string]string{"root": "service", "service": "root"}[root]).Public().Sign, Rights: mesh.MayEnroll},
	}})
	return catalogtest.Found(t, m, nil, nil)
}

// serveSecondChange returns a server that has only the second change of a mesh.
func serveSecondChange(t *testing.T, m *catalogtest.Mesh) Server {
	path, _ := m.Store.ChangeFile(2)
	change, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/"+layout.Change(2), func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(change) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return NewServer(server.URL, server.Client())
}

// A relay learns of a new provider in this way.
func TestThePendingChangesOfAnyWorkingKeyAreFollowed(t *testing.T) {
	m := rootedMesh(t, "root")
	p, listed := PendingAfter(m.Version), 0
	p.Listed = func(catalog.Provider) { listed++ }
	if _, err := m.Store.Commit(meshtest.Key("service"), catalog.Draft{Providers: catalogtest.Providers(1)}); err != nil {
		t.Fatal(err)
	}
	if err := p.Read(t.Context(), []Server{serveSecondChange(t, m)}, func(mesh.ItemID) {}); err != nil || listed != 1 {
		t.Errorf("%d providers, %v", listed, err)
	}
}

// The thief of a working key makes up a chain in which that key is the root, so that the change can be signed at all.
func TestOnlyTheRootAppointsARoster(t *testing.T) {
	before := rootedMesh(t, "root").Version.Charter()
	newcomer, _ := meshtest.Auditor(4)
	next := *before
	next.Roster = append(slices.Clip(next.Roster), newcomer)
	for signer, appoints := range map[string]bool{"root": true, "service": false} {
		m := rootedMesh(t, signer)
		if _, err := m.Store.Commit(meshtest.Key(signer), catalog.Draft{Charter: &next}); err != nil {
			t.Fatal(err)
		}
		_, err := serveSecondChange(t, m).charterAfter(t.Context(), 2, before, func(*catalog.Header) bool { return true })
		if (err == nil) != appoints {
			t.Errorf("%s: %v", signer, err)
		}
	}
}
