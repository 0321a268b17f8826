package provider

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACopyThatIsAbsentFromAPoolIsLostOnlyOnceThatIsAccepted(t *testing.T) {
	o := startOwning(t)
	o.folder.inPool = func(string) (bool, error) { return true, nil }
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
	check(t, os.WriteFile(o.folder.path(content.ItemPath(o.id(0))), o.data[0], 0o644))
	o.nextEpoch()
	o.expectAdmitted("once both are back")
	o.remove(0)
	o.remove(2)
	o.nextEpoch()
	o.expectAdmitted("when copies vanish after accept-loss")
}

func TestAHashedFileThatIsAbsentFromAPoolIsLostOnlyOnceThatIsAccepted(t *testing.T) {
	d, data := start(t, func(c *Config) {
		store := c.Store.(*Folder)
		store.inPool = func(dir string) (bool, error) { return !within(dir, store.path("v1")), nil }
	}), randomBytes(1, 3000)
	check(t, os.Remove(d.hashBeside(data)))
	d.expect("absent", data, mesh.NoAnswer, "unknown", false)
	d.acceptLoss()
	d.expect("accepted", data, mesh.BadData, "lost", true)
}

// Known issue (harm): A daemon cannot see that its store is a pool of disks if it reaches the pool through a network
// share or a virtual machine. It then admits the copies on a disk that is not mounted as lost.
// To avoid it: Mount the pool only when all its disks are mounted.
func TestKnownBugAPoolBehindAShareCountsAsOneDisk(t *testing.T) {
	o := startOwning(t)
	check(t, os.Rename(o.folder.path(content.ItemPath(o.id(0))), t.TempDir()+"/unmounted"))
	if o.lost(o.data[0]) == "lost" {
		t.Skip("known bug: a file on an absent disk looks like a deleted one")
	}
	t.Fatal("absence proves no loss: make this a test, and remove the known issue")
}
