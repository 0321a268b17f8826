package folderstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestACopyIsNotLostWhileTheDiskOfItsFanIsUnmounted(t *testing.T) {
	f, err := Open(t.TempDir())
	check(t, err)
	ctx, data := t.Context(), []byte("data")
	id := content.ID(data)
	put := func() error { return storage.Put(ctx, f, id, uint64(len(data)), bytes.NewReader(data)) }
	isLost := func() bool {
		_, err := storage.Look(ctx, f.OpenProven, id, content.Range{})
		return fault.IsLoss(err)
	}
	path := f.path(content.ItemPath(id))
	table := mounts{filepath.Dir(path): "second"}
	f.disks = newDisks(func() (mounts, error) { return table, nil })
	check(t, errors.Join(put(), f.Health(ctx), os.Remove(path)))
	if !isLost() {
		t.Error("a file that was deleted from the mounted disk is not lost")
	}
	if table = nil; isLost() || put() == nil {
		t.Error("the bare mount point proves a loss, or takes an upload")
	}
	if err := f.Link(ctx, id, storage.Original{Name: filepath.Join(t.TempDir(), "hashed")}); !errors.As(err, new(AbsentDiskError)) {
		t.Errorf("linking into the bare mount point: %v", err)
	}
	if _, err := f.AcceptLoss(ctx); err != nil || !isLost() || put() != nil {
		t.Errorf("the loss cannot be accepted: %v", err)
	}
}

func TestACopyIsNotLostWhileAnotherDiskIsMountedAtItsFan(t *testing.T) {
	for _, c := range []struct{ stamps, empty bool }{{true, false}, {true, true}, {false, false}} {
		f, err := Open(t.TempDir())
		check(t, err)
		f.WholeVolume = func(string) (bool, error) { return c.stamps, nil }
		ctx, id, other := t.Context(), content.ID([]byte("data")), content.ID([]byte("more"))
		a, b := filepath.Dir(f.path(content.ItemPath(id))), filepath.Dir(f.path(content.ItemPath(other)))
		f.disks = newDisks(func() (mounts, error) { return mounts{a: "second", b: "third"}, nil })
		check(t, errors.Join(storage.Put(ctx, f, id, 4, bytes.NewReader([]byte("data"))), storage.Put(ctx, f, other, 4, bytes.NewReader([]byte("more"))), f.Health(ctx)))
		if c.empty {
			check(t, os.Remove(f.path(content.ItemPath(other))))
		}
		swapAndLook := func() error {
			check(t, errors.Join(os.Rename(a, a+"~"), os.Rename(b, a), os.Rename(a+"~", b)))
			f.noteMounts(ctx, []string{a, b})
			_, err := storage.Look(ctx, f.OpenProven, id, content.Range{})
			return err
		}
		if err := swapAndLook(); !errors.As(err, new(AbsentDiskError)) {
			t.Errorf("%+v, swapped: %v", c, err)
		}
		check(t, swapAndLook())
	}
}
