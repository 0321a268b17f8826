package folderstore_test

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAChunkFromMemoryIsNeverServedFromAnItemThatIsGoneOrChanged(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 3<<20)
	id := d.add(data)
	path := d.inStore(content.ItemPath(id))
	read := func() error {
		_, _, err := fetcher.Challenge(t.Context(), d.source, id, 3<<20, 5000, 100)
		return err
	}
	for name, harm := range map[string]func(){
		"deleted":     func() { check(t, os.Remove(path)) },
		"cut short":   func() { check(t, os.Truncate(path, 2<<20)) },
		"overwritten": func() { d.overwrite(content.ItemPath(id), 5000) },
	} {
		check(t, errors.Join(read(), read()))
		if !d.folder.KeepsPageOver(id, 4) && !d.folder.MustWait() {
			t.Fatal("no page is kept")
		}
		harm()
		if proof, _, ok := d.proveFromMemory(nil, id, 4); ok {
			if _, err := content.VerifyChunkProof(proof, id, 3<<20, 4); err == nil {
				t.Errorf("%s: a chunk is still proved", name)
			}
		}
		if read() == nil || d.lost(data) != "lost" {
			t.Errorf("%s: the copy is %s", name, d.lost(data))
		}
		// A download may have the sound parts of a file that was cut short.
		if _, err := fetcher.Read(t.Context(), io.Discard, d.source, id, 3<<20, 5000, 100); (err == nil) != (name == "cut short") {
			t.Errorf("%s: a download gives %v", name, err)
		}
		d.add(data)
	}
}
