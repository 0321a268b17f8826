package provider

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func (d *daemon) move(move func(context.Context) (int, error), want int) {
	d.t.Helper()
	if moved, err := move(d.t.Context()); err != nil || moved != want {
		d.t.Errorf("%d of %d copies were moved: %v", moved, want, err)
	}
}

func TestEveryCopyIsServedWhileUploadsAreHidden(t *testing.T) {
	d, hashed := start(t, nil), randomBytes(0, 40_000)
	all := [][]byte{hashed}
	for i := range 8 {
		all = append(all, []byte{byte(i)})
		d.add(all[i+1])
	}
	d.hashBeside(hashed)
	for range 20 {
		d.move(d.folder.ExposeUploads, 8)
		var hiding sync.WaitGroup
		hiding.Go(func() { d.move(d.folder.HideUploads, 8) })
		for i := range 200 {
			if _, err := d.folder.Describe(t.Context(), content.ID(all[i%len(all)])); err != nil {
				t.Error(err)
			}
		}
		hiding.Wait()
	}
	for _, data := range all {
		if d.serves(data) != mesh.Pass {
			t.Errorf("an item of %d bytes is not served", len(data))
		}
	}
}

func TestAnUploadMendsAnEarlierReleasesFileWhereItLies(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 40_000)
	name := content.ItemPath(d.add(data).ID)
	d.move(d.folder.ExposeUploads, 1)
	d.overwrite(name, 100)
	d.add(data)
	stored, _ := os.ReadFile(filepath.Join(d.folder.String(), name))
	if used, _ := d.folder.Usage(t.Context()); !bytes.Equal(stored, data) || used != footprint(40_000) {
		t.Errorf("the file is right: %v, and the store takes %d bytes", bytes.Equal(stored, data), used)
	}
}

// A daemon that was taken back to an earlier release is sent its copies again.
func TestOfAnItemsTwoFilesTheIntactOneStays(t *testing.T) {
	data := randomBytes(1, 40_000)
	for _, files := range [][2][]byte{{data, data[1:]}, {data[1:], data}} {
		for _, hide := range []bool{true, false} {
			d := start(t, nil)
			name := content.ItemPath(d.add(data).ID)
			check(t, os.WriteFile(d.inStore(name), files[0], 0o644))
			check(t, os.WriteFile(filepath.Join(d.folder.String(), name), files[1], 0o644))
			d.move(map[bool]func(context.Context) (int, error){true: d.folder.HideUploads, false: d.folder.ExposeUploads}[hide], 1)
			if used, _ := d.folder.Usage(t.Context()); d.serves(data) != mesh.Pass || used != footprint(40_000) {
				t.Errorf("hiding %v: the copy gives %v, and the store takes %d bytes", hide, d.serves(data), used)
			}
		}
	}
}

func TestUploadsAreNotHiddenFromAnotherDaemon(t *testing.T) {
	d := start(t, nil)
	d.add([]byte("a"))
	d.move(d.folder.ExposeUploads, 1)
	check(t, d.folder.Note(folderstore.Keyless))
	if moved, err := d.folder.HideUploads(t.Context()); moved > 0 || err == nil {
		t.Errorf("%d copies were moved: %v", moved, err)
	}
}
