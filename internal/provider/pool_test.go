package provider

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/volume"
)

// mountedAs makes the store's file system seem to be of a type.
func (d *daemon) mountedAs(kind string) {
	d.folder.WholeVolume = func(string) (bool, error) { return volume.WholeType(kind, d.folder.String()), nil }
}

func TestACopyThatIsAbsentFromAPoolIsLostOnlyOnceThatIsAccepted(t *testing.T) {
	o := startOwning(t)
	o.mountedAs("fuse.mergerfs")
	o.remove(0)
	o.overwrite(content.ItemPath(o.id(1)), 40_000)
	if absent, damaged := o.serves(o.data[0]), o.serves(o.data[1]); absent != mesh.NoAnswer || damaged != mesh.BadData {
		t.Errorf("an absent copy gives %v, and a damaged one %v", absent, damaged)
	}
	o.expectAdmitted("while a disk may be unmounted", o.id(1))
	if _, reported := o.reported[o.id(0)]; !reported || o.health(t.Context()) == nil {
		t.Error("the absent copy is not reported, or the daemon is ready")
	}

	_, err := o.folder.AcceptLoss(t.Context())
	check(t, err)
	_ = o.health(t.Context()) // takes the operator's word
	o.expectAdmitted("after accept-loss", o.id(0))
	check(t, o.health(t.Context()))

	o.add(o.data[1])
	check(t, os.WriteFile(o.inStore(content.ItemPath(o.id(0))), o.data[0], 0o644))
	o.nextEpoch()
	o.expectAdmitted("once both are back")
	o.remove(0)
	o.remove(2)
	o.nextEpoch()
	o.expectAdmitted("when copies vanish after accept-loss")
}

func TestAHashedFileThatIsAbsentFromAPoolIsLostOnlyOnceThatIsAccepted(t *testing.T) {
	d, data := start(t, func(c *Config) {
		store := c.Store.(*folderstore.Folder)
		store.WholeVolume = func(dir string) (bool, error) {
			return strings.HasPrefix(dir, filepath.Join(store.String(), "v1")), nil
		}
	}), randomBytes(1, 3000)
	check(t, os.Remove(d.hashBeside(data)))
	d.expect("absent", data, mesh.NoAnswer, "unknown", false)
	d.acceptLoss()
	d.expect("accepted", data, mesh.BadData, "lost", true)
}

func TestAbsenceProvesALossOnlyOnAFileSystemThatIsKnownToBeWhole(t *testing.T) {
	for want, kinds := range map[string][]string{
		"lost":    {"ext4", "zfs", "fuseblk", "apfs"},
		"unknown": {"nfs4", "cifs", "smbfs", "9p", "virtiofs", "vboxsf", "fuse.sshfs", "overlay", "one that is yet to be written"},
	} {
		for _, kind := range kinds {
			o := startOwning(t)
			o.mountedAs(kind)
			check(t, os.Rename(o.inStore(content.ItemPath(o.id(0))), t.TempDir()+"/unmounted"))
			if got := o.lost(o.data[0]); got != want {
				t.Errorf("a copy that is absent from %s is %s, want %s", kind, got, want)
			}
		}
	}
}

func TestALossThatWasAcceptedOnAShareOutlastsARestart(t *testing.T) {
	o := startOwning(t)
	o.mountedAs("nfs4")
	o.remove(0)
	_, err := o.folder.AcceptLoss(t.Context())
	check(t, err)
	check(t, o.identify(t.Context()))
	o.expectAdmitted("after accept-loss", o.id(0))

	o.remove(1)
	restarted := NewServer(o.config)
	defer restarted.Close()
	for i, want := range []bool{true, false} {
		if lost, err := restarted.Lost(t.Context(), o.id(i), 50_000); lost != want {
			t.Errorf("copy %d: lost is %t, with %v", i, lost, err)
		}
	}
}
