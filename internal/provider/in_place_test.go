package provider

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/inplace"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func (d *daemon) askInPlace(asker *keys.Secret, all ...[]byte) ([]mesh.ItemID, error) {
	var ids []mesh.ItemID
	for _, data := range all {
		ids = append(ids, content.ID(data))
	}
	return inplace.Ask(d.t.Context(), upload.Uploader{HTTP: http.DefaultClient, Secret: asker}, d.source.URL, d.config.Secret.Public().Sign, ids)
}

func TestADaemonSaysWhichCopiesItServesInPlace(t *testing.T) {
	d := start(t, nil)
	hashed, uploaded, both, absent, unplugged := randomBytes(1, 100), randomBytes(2, 100), randomBytes(3, 100), randomBytes(4, 100), randomBytes(5, 100)
	d.hashBeside(hashed)
	d.hashBeside(both)
	check(t, os.Remove(d.hashBeside(unplugged)))
	d.add(uploaded)
	d.add(both)
	got, err := d.askInPlace(d.Archive, hashed, uploaded, both, absent, unplugged)
	if err != nil || !slices.Equal(got, []mesh.ItemID{content.ID(hashed), content.ID(unplugged)}) {
		t.Errorf("it names %v: %v", got, err)
	}
	if _, err := d.askInPlace(meshtest.Key("stranger"), hashed); err == nil {
		t.Error("it answers a stranger")
	}
	unmount(t, d.inStore(storage.ItemsDir))
	if got, err := d.askInPlace(d.Archive, hashed); err == nil {
		t.Errorf("without its disk it names %v", got)
	}
}

func TestABucketSaysWhichCopiesItServesInPlace(t *testing.T) {
	film := randomBytes(1, 100)
	s3, d := startBucket(t, randomBytes(9, 100))
	_, err := d.hashBucket("films/1")
	check(t, err)
	for _, want := range []int{1, 0} {
		if got, err := d.askInPlace(d.Archive, film, randomBytes(2, 100)); err != nil || len(got) != want {
			t.Errorf("it names %v, and not %d items: %v", got, want, err)
		}
		s3.set(content.ItemPath(content.ID(film)), film)
	}
}
