package provider

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// written returns the time of an item's copy, as pruning sees it.
func (d *daemon) written(data []byte) time.Time {
	files, err := d.folder.Files()
	check(d.t, err)
	return files[content.ID(data)].Written
}

// prune removes a copy, whatever its age, and calls meanwhile while it is set aside.
func (d *daemon) prune(data []byte, meanwhile func() (delete bool)) {
	pruner, err := d.folder.Pruner(d.t.Context())
	check(d.t, err)
	defer pruner.Close()
	_, _, err = pruner.Remove(content.ID(data), d.written(data), meanwhile)
	check(d.t, err)
}

func TestHashedDataIsStillServedOnceAnOldUploadOfItIsPruned(t *testing.T) {
	for _, duringAnEarlierPrune := range []bool{false, true} {
		d, data, dir := start(t, nil), randomBytes(1, 40_000), t.TempDir()
		d.add(data)
		check(t, os.WriteFile(filepath.Join(dir, "own"), data, 0o600))
		hash := func() bool {
			_, err := hashing.Run(t.Context(), d.hashConfig(dir))
			check(t, err)
			return false
		}
		if duringAnEarlierPrune {
			d.prune(data, hash)
		} else {
			hash()
		}
		d.prune(data, func() bool { return true })
		if _, err := symlink.Read(d.inStore(content.ItemPath(content.ID(data)))); err != nil || d.serves(data) != mesh.Pass {
			t.Errorf("a read gives %v: %v", d.serves(data), err)
		}
	}
}

func TestAnUploadsBasisIsKeptForAsLongAsItsCopy(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100)
	id, want := content.ID(data), upload.Basis{Chain: mesh.Hash{7}, Seq: 12}
	uploader := upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: client, Basis: want}
	check(t, uploader.Upload(t.Context(), d.source.URL, own.Public().Sign, id, uint64(len(data)), bytes.NewReader(data)))
	for _, deleted := range []bool{false, true} {
		if d.prune(data, func() bool { return deleted }); deleted {
			want = upload.Basis{}
		}
		if got, err := d.folder.Basis(id); got != want || err != nil {
			t.Errorf("the basis is %v, want %v: %v", got, want, err)
		}
	}
}

func TestAnUploadThatNamesNoBasisGetsTheOneThatTheDaemonKnows(t *testing.T) {
	var authority *Authority
	d, data := start(t, func(c *Config) { authority = c.Authority }), randomBytes(1, 100)
	authority.standing.Store(&Standing{Epoch: 3, Catalog: 12})
	uploader := upload.Uploader{HTTP: fetcher.HTTPClient(), Secret: client}
	check(t, uploader.Upload(t.Context(), d.source.URL, own.Public().Sign, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
	if got, err := d.folder.Basis(content.ID(data)); got != (upload.Basis{Chain: authority.meshID, Seq: 12}) || err != nil {
		t.Errorf("the basis is %v: %v", got, err)
	}
}
