package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// meshInThirdEpoch goes by the real clock, and has no verdict yet. The flags make a client of it.
func meshInThirdEpoch(t *testing.T, providers []catalog.Provider, items []catalog.Item) (m *publishtest.Mesh, flags []string) {
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.MinRuns = 8
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-130 * time.Minute).UnixMilli()
	m = publishtest.New(t, catalogtest.Found(t, founders, providers, items))
	server := httptest.NewServer(m.Handler())
	t.Cleanup(server.Close)
	return m, []string{"--genesis", m.Published.Path(layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only"}
}

// publishFolder stores the names of so many files at provider 0, and makes them the published ones, by a set of pointers.
func publishFolder(t *testing.T, m *publishtest.Mesh, store storage.Store, set int, folder string, files int) {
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
	items := nametree.PointerTo(set, content.ID(head))
	for _, data := range [][]byte{pack, head} {
		item := catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}}
		items, err = append(items, item), errors.Join(err, storage.Put(t.Context(), store, item.ID, item.Size, bytes.NewReader(data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	draft := catalog.Draft{Items: catalog.Sorted(items...)}
	for word := 0; set > 0 && word < nametree.PointerWords; word++ {
		draft.Drop = append(draft.Drop, nametree.PointerID(set-1, word))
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

func TestAListingGoesByOneVerdict(t *testing.T) {
	const files = 1500
	store, err := folderstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	daemon := httptest.NewServer(provider.NewServer(provider.Config{
		Store: store, Secret: catalogtest.ProviderKey(0), Authority: provider.ArchiveOnly(meshtest.Key("archive").Public().Sign), Log: slog.New(slog.DiscardHandler),
	}))
	defer daemon.Close()
	providers := catalogtest.WithJobs(catalogtest.Providers(1))
	providers[0].URL = daemon.URL
	m, flags := meshInThirdEpoch(t, providers, nil)
	publishFolder(t, m, store, 0, "old", files)
	m.Close(publishtest.Epoch{})
	m.Close(publishtest.Epoch{})
	listAcrossAVerdict := func() (code, lines int) {
		out := &slowPipe{meanwhile: sync.OnceFunc(func() {
			m.Close(publishtest.Epoch{})
			try(t, append([]string{"verdict"}, flags...)...) // which records it in the state folder
		})}
		root := newRoot()
		root.SetArgs(append([]string{"ls", "-r"}, flags...))
		root.SetOut(out)
		root.SetErr(io.Discard)
		code = execute(t.Context(), root)
		return code, out.lines
	}
	if code, lines := listAcrossAVerdict(); code != 0 || lines != files {
		t.Fatalf("with the names unchanged, it lists %d and exits with %d", lines, code)
	}
	publishFolder(t, m, store, 1, "new", files)
	code, lines := listAcrossAVerdict()
	if code == 0 && lines != files {
		t.Errorf("it lists %d of %d files, and exits with %d", lines, files, code)
	}
}
