package route

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A manifestCase is a job with no input, an attached file and a mounted item. Its provider is the item's only holder.
type manifestCase struct {
	*Network
	mesh     *catalogtest.Mesh
	view     audit.View
	rec      *job.Record
	item     catalog.Item
	attached job.Part
	served   map[string][]byte // by the provider
	kept     sync.Map          // by the auditor
}

func newManifestCase(t *testing.T) *manifestCase {
	data, attached := []byte("a stored item"), []byte("an attached file")
	c := &manifestCase{attached: job.PartOf(attached), served: map[string][]byte{}}
	c.item = catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}}}
	store := must(folderstore.Open(t.TempDir()))
	must(0, storage.Put(t.Context(), store, c.item.ID, c.item.Size, bytes.NewReader(data)))
	daemon := provider.NewServer(provider.Config{Store: store})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var hash mesh.Hash
		if part := c.served[path.Base(r.URL.Path)]; part != nil {
			_, _ = w.Write(part)
		} else if strings.HasPrefix(r.URL.Path, job.ModulePath) && hash.UnmarshalText([]byte(path.Base(r.URL.Path))) == nil {
			signature := job.NoModule{Module: hash, Nonce: r.URL.Query().Get("nonce")}.Sign(catalogtest.ProviderKey(0))
			w.Header().Set(job.NoModuleHeader, fmt.Sprintf("%x", signature[:]))
			w.WriteHeader(http.StatusNotFound)
		} else {
			daemon.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	providers := catalogtest.WithJobs(catalogtest.Providers(1))
	providers[0].URL = server.URL
	c.mesh = catalogtest.New(t, 4, providers, []catalog.Item{c.item})
	c.view = audit.View{Catalog: c.mesh.Version, Charter: c.mesh.Genesis.Charter}

	manifest := (&job.Manifest{
		Module: job.PartOf(job.WordCount), Parts: []job.Part{c.attached},
		Files: []job.File{{Path: "a", Size: c.attached.Size}, {Path: "b", Size: c.item.Size, Item: c.item.ID}},
	}).Encode()
	for _, part := range [][]byte{manifest, job.WordCount, attached} {
		c.served[job.ModuleHash(part).String()] = part
	}
	c.rec = &job.Record{Job: job.Job{Program: job.NewProgram(c.view.Charter.Archive, manifest, c.view.Charter.Params)}}
	c.rec.Features = job.HasManifest
	c.Network = &Network{
		Fetch: fetch.Config{Allow: fetch.Loopback}, Inputs: cacheOf(t, 1<<20),
		KeepModule: func(hash mesh.Hash, data []byte) { c.kept.Store(hash, data) },
		HasModule:  func(hash mesh.Hash) bool { _, has := c.kept.Load(hash); return has },
		Module: func(_ context.Context, hash mesh.Hash, _ uint64) ([]byte, error) {
			if data, has := c.kept.Load(hash); has {
				return data.([]byte), nil
			}
			return nil, fs.ErrNotExist
		},
	}
	t.Cleanup(c.Jobs.Close)
	return c
}

func (c *manifestCase) fetch(t *testing.T) rerun.Outcome {
	return c.FetchInput(t.Context(), c.view, c.rec, &rerun.Fetch{Holders: true, Turn: time.Minute})
}

func TestAJobWithAManifestIsRerunFromWhatItsProviderServes(t *testing.T) {
	c := newManifestCase(t)
	must(0, c.fetch(t).Err)
	want := job.Result{Output: []byte("0 0 0\n" + "\x00" + "\x00\x00\x00\x01")}.Digest() // and an empty folder
	if got, err := c.Rerun(t.Context(), c.view, c.rec); err != nil || got != want {
		t.Fatalf("got %x, %v", got, err)
	}
	c.Jobs.Close()
	c.kept.Delete(job.ModuleHash(job.WordCount))
	if _, err := c.Rerun(t.Context(), c.view, c.rec); !errors.Is(err, rerun.ErrOwnTrouble) {
		t.Errorf("a part that has left the auditor's disk gave %v", err)
	}
	must(0, c.fetch(t).Err)
	c.Inputs.Remove(c.item.ID)
	if _, err := c.Rerun(t.Context(), c.view, c.rec); !errors.Is(err, rerun.ErrOwnTrouble) {
		t.Errorf("an item that has left the auditor's disk gave %v", err)
	}
}

func TestAFileThatNobodyServesGivesNoResultToJudgeBy(t *testing.T) {
	c := newManifestCase(t)
	delete(c.served, c.attached.Hash.String())
	if out := c.fetch(t); !errors.Is(out.Err, rerun.ErrRefused) || !out.ModuleGone {
		t.Errorf("a withheld part gave %+v", out)
	}

	c = newManifestCase(t)
	c.served[c.item.ID.String()] = []byte("other bytes")
	if out := c.fetch(t); !errors.Is(out.Err, rerun.ErrRefused) || out.Gone || out.ModuleGone {
		t.Errorf("a damaged item gave %+v", out)
	}
	c.view.Catalog = c.mesh.Change(t, catalog.Draft{Drop: []mesh.ItemID{c.item.ID}})
	if out := c.fetch(t); !errors.Is(out.Err, rerun.ErrDropped) {
		t.Errorf("a dropped item gave %+v", out)
	}
}
