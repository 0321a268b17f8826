package provider

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestHashingMendsADamagedUploadOfTheSameBytes(t *testing.T) {
	data := randomBytes(1, 3000)
	for _, damaged := range [][]byte{data[:5], make([]byte, len(data))} {
		d, dir := start(t, nil), t.TempDir()
		writeFiles(t, dir, map[string][]byte{"own": data})
		check(t, os.WriteFile(d.inStore(content.ItemPath(d.add(data).ID)), damaged, 0))
		_, err := hashing.Run(t.Context(), d.hashConfig(dir))
		if check(t, err); d.serves(data) != mesh.Pass {
			t.Errorf("with an upload of %d wrong bytes, a read gives %v", len(damaged), d.serves(data))
		}
	}
}

func TestPruneMakesNoLinkToAnOriginalThatIsGone(t *testing.T) {
	d, dir, data := start(t, nil), t.TempDir(), randomBytes(1, 3000)
	d.add(data)
	writeFiles(t, dir, map[string][]byte{"own": data})
	_, err := hashing.Run(t.Context(), d.hashConfig(dir))
	link := filepath.Join(d.folder.String(), content.ItemPath(content.ID(data))) // an earlier release made none beside an upload
	check(t, errors.Join(err, os.RemoveAll(dir), os.Remove(link)))
	d.prune(data, func() bool { return true })
	if _, err := os.Lstat(d.inStore(content.ItemPath(content.ID(data)))); !fault.IsMissing(err) {
		t.Errorf("the store links to nothing: %v", err)
	}
}

func TestAStoreOfAnEarlierReleaseNeedsNoTreesForSmallItems(t *testing.T) {
	dir, small, large := t.TempDir(), randomBytes(1, 100), randomBytes(2, 50_000)
	d := serveAt(t, dir, t.TempDir())
	d.add(small)
	id := d.add(large).ID
	d.asEarlierRelease()
	check(t, errors.Join(os.Remove(d.inStore(content.ItemPath(id))), os.Remove(d.inStore(content.TreePath(id)))))
	upgraded := serveAt(t, dir, t.TempDir())
	for range 2 { // before and after it gains its identity
		check(t, upgraded.identify(t.Context()))
	}
}

func TestTheDuplicatesThatEachEarlierReleaseNotedStillTakeOver(t *testing.T) {
	for _, before := range []string{"", " ", "none ", "fd01.0-12-1700000000.5 "} {
		d, data := start(t, nil), randomBytes(1, 3000)
		spare, linked := d.hashBeside(data), d.hashBeside(data)
		note := storage.Names{before + spare}.String()
		check(t, errors.Join(os.WriteFile(d.inStore(content.Path("state/originals", content.ID(data))), []byte(note), 0o644), os.Remove(linked)))
		d.survives("after "+before, data)
	}
}
