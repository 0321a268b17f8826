package takedown_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// askHolders withdraws an item, and returns the plan as the holders' answers leave it.
func askHolders(f *archivetest.Fixture, id mesh.ItemID) *takedown.Plan {
	plan := must(takedown.Find(f.Archive, false, id.String()))
	must(0, plan.Carry(f.T.Context(), f.Archive, "consent", false))
	must(0, plan.AskHolders(f.T.Context(), f.Archive, f.How.Fetcher))
	return plan
}

func TestAStockServerThatEverHadTheBytesIsNamedUntilItStopsServingThem(t *testing.T) {
	t.Parallel()
	var status atomic.Int32
	shelf := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(int(status.Load())) }))
	defer shelf.Close()
	f, id := archivetest.NewFixture(t, 0), mesh.ItemID{1}
	must(0, f.Add(archive.Record{Role: archive.RoleProvider, Name: "shelf", URL: shelf.URL, Kind: catalog.Stock}))
	must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",5,shelf\n"), archive.Inventory{}))
	must(0, f.Close())
	must(names.Drop(t.Context(), f.Archive, id.String()))
	for _, answer := range []int32{http.StatusPartialContent, http.StatusOK, http.StatusBadGateway, http.StatusNotFound} {
		status.Store(answer)
		if got := askHolders(f, id).Stock; slices.Equal(got, []takedown.Copy{{Item: id, Provider: "shelf"}}) == (answer == http.StatusNotFound) {
			t.Errorf("the server answers %d, and the plan has %v", answer, got)
		}
	}
}

func TestADaemonThatFollowsNoVerdictsIsNamed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.ImportFiles(1)[0]
	must(place.Place(t.Context(), f.Archive, 3, f.How))
	archivetest.FoundMesh(t, f.Archive)
	follower := provider.NewServer(provider.Config{
		Store: must(folderstore.Open(t.TempDir())), Secret: meshtest.Key("p0"), Authority: provider.NewAuthority(f.Genesis), Log: slog.New(slog.DiscardHandler),
	})
	defer follower.Close()
	for i, answer := range []http.Handler{follower, http.NotFoundHandler()} { // p1 has no key, and p2 only the archive's
		f.Hosts[i].Before.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
			asked := r.URL.Path == "/"+statement.Path
			if asked {
				answer.ServeHTTP(w, r)
			}
			return asked
		}))
	}
	if got := askHolders(f, id).Deaf; !slices.Equal(got, []takedown.Copy{{Item: id, Provider: "p1"}, {Item: id, Provider: "p2"}}) {
		t.Errorf("the plan has %v", got)
	}
}

func TestASilentDaemonCountsAsServingUnlessItIsKnownToFollowVerdicts(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(2)
	must(place.Place(t.Context(), f.Archive, 3, f.How))
	archivetest.FoundMesh(t, f.Archive)
	invited := settings.Edits{}
	invited.PutMember(2, settings.Member{Invitation: 1})
	must(0, errors.Join(f.Ready(), f.Commit(catalog.Draft{Records: invited})))
	var up atomic.Int32
	for i, host := range f.Hosts {
		follower := provider.NewServer(provider.Config{
			Store: must(folderstore.Open(t.TempDir())), Secret: meshtest.Key(fmt.Sprint("p", i)), Authority: provider.NewAuthority(f.Genesis), Log: slog.New(slog.DiscardHandler),
		})
		defer follower.Close()
		host.Before.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
			if up.Load() == int32(i) {
				follower.ServeHTTP(w, r)
			} else {
				w.WriteHeader(http.StatusBadGateway)
			}
			return true
		}))
	}
	for _, step := range []struct {
		item int
		up   int32
		want []string
	}{{0, -1, []string{"p0", "p1"}}, {0, 0, []string{"p1"}}, {0, 1, nil}, {1, 1, []string{"p0"}}} {
		up.Store(step.up)
		if got := askHolders(f, ids[step.item]).Unasked; !slices.Equal(got, step.want) {
			t.Errorf("%+v: the plan names %q", step, got)
		}
	}
}
