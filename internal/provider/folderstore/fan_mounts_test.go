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
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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
	check(t, errors.Join(os.RemoveAll(filepath.Dir(path)), os.Mkdir(filepath.Dir(path), 0o755))) // the disk takes its files along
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

func TestOnlyItsOwnDiskOrACopyOfItProvesAFan(t *testing.T) {
	data := []byte("data")
	id := content.ID(data)
	stray := id
	stray[31]++
	for name, c := range map[string]struct {
		mounted, proves bool
		fill            func(fan, disk string) error
	}{
		"a stray item in the bare mount point": {fill: func(fan, _ string) error { return os.WriteFile(filepath.Join(fan, stray.String()), nil, 0o600) }},
		"an empty disk":                        {mounted: true, fill: func(_, _ string) error { return nil }},
		"a copy on a new disk":                 {mounted: true, proves: true, fill: func(fan, disk string) error { return os.CopyFS(fan, os.DirFS(disk)) }},
		"a copy on the store's disk":           {proves: true, fill: func(fan, disk string) error { return os.CopyFS(fan, os.DirFS(disk)) }},
	} {
		for _, stamps := range []bool{true, false} {
			f, err := Open(t.TempDir())
			check(t, err)
			f.WholeVolume = func(string) (bool, error) { return stamps, nil }
			ctx, path := t.Context(), f.path(content.ItemPath(id))
			fan, disk := filepath.Dir(path), filepath.Join(t.TempDir(), "unmounted")
			table := mounts{fan: "second"}
			f.disks = newDisks(func() (mounts, error) { return table, nil })
			check(t, errors.Join(storage.Put(ctx, f, id, 4, bytes.NewReader(data)), f.Health(ctx)))
			check(t, errors.Join(os.Rename(fan, disk), os.Mkdir(fan, 0o755), c.fill(fan, disk), os.RemoveAll(path)))
			if !c.mounted {
				table = nil
			}
			f.noteMounts(ctx, []string{fan})
			if _, err := storage.Look(ctx, f.OpenProven, id, content.Range{}); fault.IsLoss(err) != c.proves {
				t.Errorf("%s, stamps %v: %v", name, stamps, err)
			}
		}
	}
}

// A clone has every byte of its disk, and so its stamp and its ID. See journal/limits/disks-that-look-alike.md.
//
// Known issue (harm): If an older clone of a provider's disk is mounted in its place, the daemon admits as lost the
// copies that only the absent disk has.
// To avoid it: Keep clones unplugged, since the system may mount either of two disks that have one UUID.
func TestKnownBugAnOlderCloneOfADiskPassesForIt(t *testing.T) {
	dir, clone := t.TempDir(), filepath.Join(t.TempDir(), "clone")
	f, err := Open(dir)
	check(t, err)
	ctx, items, id := t.Context(), f.path(storage.ItemsDir), content.ID([]byte("data"))
	own, err := storage.Claim(ctx, f, true)
	f.Expect(own.ID)
	check(t, errors.Join(err, os.CopyFS(clone, os.DirFS(items)), storage.Put(ctx, f, id, 4, bytes.NewReader([]byte("data")))))
	check(t, errors.Join(os.Rename(items, clone+"~"), os.Rename(clone, items)))
	_, err = storage.Look(ctx, f.OpenProven, id, content.Range{})
	knownbug.Expect(t, f.CheckOwn() == nil && fault.IsLoss(err), "the copy gives %v", err)
}
