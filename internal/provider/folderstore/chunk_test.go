package folderstore_test

import (
	"bytes"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestCachedChunksAreProvedFromMemory(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 3<<20)
	id := d.add(data)
	for _, chunk := range []uint64{0, 1500, 3071} {
		_, err := d.challenge(data, chunk)
		check(t, err)
		proof, size, ok := d.proveFromMemory([]byte("head"), id, chunk)
		if d.folder.MustWait() {
			continue // this file system cannot read without waiting
		}
		proof, appended := bytes.CutPrefix(proof, []byte("head"))
		if _, err := content.VerifyChunkProof(proof, id, size, chunk); !ok || !appended || err != nil {
			t.Errorf("chunk %d is not served from memory: %v", chunk, err)
		}
	}
	for name, asked := range map[string]mesh.ItemID{"past the end": id, "of an absent item": {1}} {
		_, _, ok := d.proveFromMemory(nil, asked, 3072)
		_, outcome, err := fetcher.Challenge(t.Context(), d.source, asked, 4<<20, 3<<20, 1)
		if ok || outcome != mesh.NoAnswer || !fetch.Denied(err) {
			t.Errorf("a chunk %s: proved from memory: %v; a challenge gives %v, %v", name, ok, outcome, err)
		}
	}
	if d.lost(data) != "intact" {
		t.Error("asking past the end lost the copy")
	}
}
