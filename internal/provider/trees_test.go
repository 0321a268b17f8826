package provider

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAChunkFromMemoryIsNeverServedFromAnItemThatIsGoneOrChanged(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 3<<20)
	id := d.add(data).ID
	path := d.folder.path(content.ItemPath(id))
	read := func() error {
		_, err := fetcher.Read(t.Context(), io.Discard, d.source, id, 3<<20, 5000, 100)
		return err
	}
	for name, harm := range map[string]func(){
		"deleted":     func() { check(t, os.Remove(path)) },
		"cut short":   func() { check(t, os.Truncate(path, 2<<20)) },
		"overwritten": func() { d.overwrite(content.ItemPath(id), 5000) },
	} {
		check(t, errors.Join(read(), read()))
		if d.folder.trees.pages.get(pageOver(id, 4)) == nil && !d.folder.mustWait.Load() {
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
		d.add(data)
	}
}

func TestWhatIsKeptStaysWithinItsMemory(t *testing.T) {
	k := newKept[int](100, func(size *uint64) uint64 { return *size })
	for key := range 1000 {
		size := uint64(1 + key%30)
		if k.keep(key, &size); k.get(key) != &size || k.memory > 100 {
			t.Fatalf("value %d is not kept, or %d bytes are", key, k.memory)
		}
	}
	for key := range 1000 {
		k.drop(key)
	}
	if k.memory != 0 || !k.wants(100) {
		t.Errorf("nothing takes %d bytes", k.memory)
	}
}
