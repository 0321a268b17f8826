package provider

import (
	"bytes"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestUploadsGoOnAfterACleanerHasRemovedTheEmptyScratchFolder(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	d.add(randomBytes(2, 100))
	check(t, os.RemoveAll(d.folder.Scratch()))
	check(t, d.send(client, content.ID(data), len(data), bytes.NewReader(data)))
}

func TestAStrayFileIsNotTakenForAFan(t *testing.T) {
	d := start(t, nil)
	d.add(randomBytes(2, 100))
	check(t, os.WriteFile(d.inStore(storage.ItemsDir+"/go"), nil, 0o644))
	d.acceptLoss()
}
