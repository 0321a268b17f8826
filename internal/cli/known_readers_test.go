package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// meshInThirdEpoch goes by the real clock, and has no verdict yet. The flags make a client of it.
func meshInThirdEpoch(t *testing.T, providers []catalog.Provider, items []catalog.Item) (m *publishtest.Mesh, flags []string) {
	return meshUnderRules(t, rules.Newest, providers, items)
}

func meshUnderRules(t *testing.T, version uint64, providers []catalog.Provider, items []catalog.Item) (m *publishtest.Mesh, flags []string) {
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.Rules = version
	founders.Genesis.Charter.Params.MinRuns = 8
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-130 * time.Minute).UnixMilli()
	m = publishtest.New(t, catalogtest.Found(t, founders, providers, items))
	server := httptest.NewServer(m.Handler())
	t.Cleanup(server.Close)
	return m, []string{"--genesis", m.Published.Path(layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only"}
}

// publishFolder stores the names of so many files at provider 0, and makes them the published ones.
func publishFolder(t *testing.T, m *publishtest.Mesh, store storage.Store, folder string, files int) {
	var pack []byte
	root, err := nametree.Tree{Cache: new(nametree.Cache)}.Edit(func(data []byte) (uint64, error) {
		pack = append(pack, data...)
		return uint64(len(pack) - len(data)), nil
	}, func(put func(string, []byte) error) (err error) {
		for i := 0; i < files && err == nil; i++ {
			err = put(fmt.Sprintf("%s/%04d", folder, i), nametree.PublicFile{ID: catalog.EmptyItem, Modified: time.Unix(1e9, 0)}.Encode())
		}
		return err
	})
	head := nametree.PublicHead{Root: root, Packs: nametree.Packs{{ID: content.ID(pack), Size: uint64(len(pack))}}}.Encode()
	var items []catalog.Item
	for _, data := range [][]byte{pack, head} {
		item := catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}}
		items, err = append(items, item), errors.Join(err, storage.Put(t.Context(), store, item.ID, item.Size, bytes.NewReader(data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	m.Change(t, catalog.Draft{Items: catalog.Sorted(items...)})
	draft, err := publication.PointAt(m.Version, content.ID(head))
	if err != nil {
		t.Fatal(err)
	}
	if !m.Version.Charter().Tagged() {
		draft = catalog.Draft{Items: catalog.Sorted(nametree.PointerTo(0, content.ID(head))...)}
	}
	m.Change(t, draft)
}

// A slowPipe calls meanwhile before each write.
type slowPipe struct {
	lines     int
	meanwhile func()
}

func (p *slowPipe) Write(data []byte) (int, error) {
	p.meanwhile()
	p.lines += bytes.Count(data, []byte("\n"))
	return len(data), nil
}

// oneDaemon runs provider 0.
func oneDaemon(t *testing.T) ([]catalog.Provider, storage.Store) {
	store, err := folderstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	daemon := httptest.NewServer(provider.NewServer(provider.Config{
		Store: store, Secret: catalogtest.ProviderKey(0), Authority: provider.ArchiveOnly(meshtest.Key("archive").Public().Sign), Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(daemon.Close)
	providers := catalogtest.WithJobs(catalogtest.Providers(1))
	providers[0].URL = daemon.URL
	return providers, store
}

func TestAListingGoesByOneVerdict(t *testing.T) {
	const files = 1500
	providers, store := oneDaemon(t)
	m, flags := meshInThirdEpoch(t, providers, nil)
	publishFolder(t, m, store, "old", files)
	m.Close(publishtest.Epoch{})
	m.Close(publishtest.Epoch{})
	listAcrossAVerdict := func() (code, lines int) {
		out := &slowPipe{meanwhile: sync.OnceFunc(func() {
			m.Close(publishtest.Epoch{})
			try(t, append([]string{"verdict"}, flags...)...) // which records it in the state folder
		})}
		root := Root()
		root.SetArgs(append([]string{"ls", "-r"}, flags...))
		root.SetOut(out)
		root.SetErr(io.Discard)
		code = execute(t.Context(), root)
		return code, out.lines
	}
	if code, lines := listAcrossAVerdict(); code != 0 || lines != files {
		t.Fatalf("with the names unchanged, it lists %d and exits with %d", lines, code)
	}
	publishFolder(t, m, store, "new", files)
	code, lines := listAcrossAVerdict()
	if code == 0 && lines != files {
		t.Errorf("it lists %d of %d files, and exits with %d", lines, files, code)
	}
}

func TestReadersListTheSameNamesInEveryVerdictAcrossAnUpgrade(t *testing.T) {
	providers, store := oneDaemon(t)
	m, flags := meshUnderRules(t, 6, providers, nil)
	closeAndWant := func(want string) {
		t.Helper()
		m.Close(publishtest.Epoch{})
		try(t, append([]string{"verdict"}, flags...)...)
		if code, out := try(t, append([]string{"ls", "-r"}, flags...)...); code != 0 || !strings.Contains(out, want) {
			t.Errorf("by verdict %d, ls exits with %d and says %q; want %q", m.Last.Epoch, code, out, want)
		}
	}
	publishFolder(t, m, store, "old", 1)
	closeAndWant("old/0000")

	switching := catalog.Draft{Charter: new(*m.Version.Charter())}
	switching.Charter.Params.Rules = 7
	if err := publication.Upgrade(m.Version, &switching); err != nil {
		t.Fatal(err)
	}
	m.Change(t, switching)
	closeAndWant("old/0000") // the new charter is not in force yet
	publishFolder(t, m, store, "new", 1)
	closeAndWant("new/0000")
}
