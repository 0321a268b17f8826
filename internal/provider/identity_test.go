package provider

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// unmount leaves an empty folder in dir's place, and returns a function that undoes it.
// On Windows its renames wait, since a daemon's health check may have the folder open.
func unmount(t *testing.T, dir string) (mount func()) {
	check(t, errors.Join(osfile.Rename(dir, dir+".device"), os.Mkdir(dir, 0o755)))
	return func() { check(t, errors.Join(os.RemoveAll(dir), osfile.Rename(dir+".device", dir))) }
}

func swap(t *testing.T, a, b string) {
	check(t, errors.Join(os.Rename(a, a+".swap"), os.Rename(b, a), os.Rename(a+".swap", b)))
}

// serveAt starts a daemon on a folder, with notes in another.
func serveAt(t *testing.T, dir, notes string) *daemon {
	folder, err := folderstore.Open(dir)
	check(t, err)
	d := start(t, func(c *Config) { c.Store, c.Notes = folder, notes })
	d.folder = folder
	return d
}

func (d *daemon) refusesUploads(when string) {
	d.t.Helper()
	if data := randomBytes(77, 50_000); d.send(d.Archive, content.ID(data), len(data), bytes.NewReader(data)) == nil {
		d.t.Errorf("%s: an upload was confirmed", when)
	}
}

func (d *daemon) acceptLoss(gone ...string) int {
	d.t.Helper()
	links, err := d.folder.AcceptLoss(d.t.Context(), gone...)
	check(d.t, err)
	return links
}

// asEarlierRelease takes from a store what the releases without identities did not write.
func (d *daemon) asEarlierRelease() {
	for _, name := range []string{storage.ItemsDir + "/" + storage.IdentityFile, storage.TreesDir + "/" + storage.IdentityFile} {
		check(d.t, os.RemoveAll(d.inStore(name)))
	}
}

func TestADaemonSaysWhenItsWholeStoreIsGone(t *testing.T) {
	for name, wipe := range map[string]func(*daemon){
		"all of it": func(d *daemon) { unmount(t, filepath.Clean(d.inStore(""))) },
		"its items": func(d *daemon) { unmount(t, d.inStore(storage.ItemsDir)) },
	} {
		d, data := start(t, nil), randomBytes(1, 50_000)
		id := d.add(data).ID
		wipe(d)
		_, outcome, err := fetcher.Challenge(t.Context(), d.source, id, 50_000, 0, 1024)
		if !errors.Is(err, content.ErrNoStore) {
			t.Errorf("%s: it says %q", name, err)
		}
		if outcome != mesh.NoAnswer || d.lost(data) == "lost" {
			t.Errorf("%s: that is taken for the loss of a copy", name)
		}
	}
}

// atEnd calls a function when its reader has given all.
type atEnd struct {
	*bytes.Reader
	call func()
}

func (r *atEnd) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if r.Len() == 0 && r.call != nil {
		r.call()
		r.call = nil
	}
	return n, err
}

func TestADiskThatGoesDuringAnUploadLeavesNoStoreBehind(t *testing.T) {
	for _, size := range []int{100, 50_000} {
		dir, notes := filepath.Join(t.TempDir(), "disk"), t.TempDir()
		d, old, data := serveAt(t, dir, notes), randomBytes(1, 50_000), randomBytes(2, size)
		d.add(old)
		var mount func()
		body := &atEnd{bytes.NewReader(data), func() { mount = unmount(t, dir) }}
		if storage.Put(t.Context(), d.folder, content.ID(data), uint64(size), struct{ io.Reader }{body}) == nil {
			t.Error("the upload succeeded")
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("the mount point has %v", left)
		}
		d = serveAt(t, dir, notes)
		d.expect("restarted without the disk", old, mesh.NoAnswer, "unknown", false)
		d.refusesUploads("without the disk")
		mount()
		d.expect("the disk is back", old, mesh.Pass, "intact", true)
	}
}

func TestHashingMakesNoStoreOfABareMountPoint(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		dir, notes, films, data := filepath.Join(t.TempDir(), "disk"), t.TempDir(), t.TempDir(), randomBytes(1, 50_000)
		d := serveAt(t, dir, notes)
		d.add(data)
		writeFiles(t, films, map[string][]byte{"film": randomBytes(2, 100)})
		totals := hashing.Totals{Files: 1, Items: 1, Bytes: 100, BytesHashed: 100}
		d.hash(films, totals)
		if unmount(t, dir); upgraded {
			notes = t.TempDir()
			writeFiles(t, notes, map[string][]byte{usedNote: {}})
		}
		d = serveAt(t, dir, notes)
		_, err := hashing.Run(t.Context(), d.hashConfig(films))
		wantError(t, err, "an earlier run filled it")
		check(t, os.Remove(d.hashConfig(films).ProgressFile))
		d.hash(films, totals) // it cannot know, but the daemon can
		d.expect("after hashing", data, mesh.NoAnswer, "unknown", false)
		d.refusesUploads("after hashing")
	}
}

func TestSwappedStoresAreNotEachOthersUntilThatIsAccepted(t *testing.T) {
	root, notes := t.TempDir(), []string{t.TempDir(), t.TempDir()}
	dirs, data := []string{root + "/a", root + "/b"}, [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000)}
	var daemons []*daemon
	for i, dir := range dirs {
		daemons = append(daemons, serveAt(t, dir, notes[i]))
		daemons[i].add(data[i])
		daemons[i].acceptLoss() // an earlier acceptance must not count
		daemons[i].expect("before", data[i], mesh.Pass, "intact", true)
	}
	swap(t, dirs[0]+"/"+storage.TreesDir, dirs[1]+"/"+storage.TreesDir)
	daemons[0].expect("the tree files are swapped", data[0], mesh.NoAnswer, "unknown", false)
	swap(t, dirs[0]+"/"+storage.TreesDir, dirs[1]+"/"+storage.TreesDir)
	swap(t, dirs[0], dirs[1])
	for _, d := range []*daemon{daemons[0], serveAt(t, dirs[0], notes[0])} {
		d.expect("swapped", data[0], mesh.NoAnswer, "unknown", false)
		d.refusesUploads("swapped")
	}
	daemons[1].acceptLoss()
	daemons[1].expect("accepted", data[1], mesh.BadData, "lost", true)
	serveAt(t, dirs[1], notes[1]).add(data[1])
}

func TestAStoreOfAnEarlierReleaseGainsAnIdentityOnlyWhereItsItemsAre(t *testing.T) {
	dir, notes, data, absent := filepath.Join(t.TempDir(), "disk"), t.TempDir(), randomBytes(1, 50_000), randomBytes(2, 100)
	d := serveAt(t, dir, "")
	d.add(data)
	d.stop()
	d.asEarlierRelease()
	writeFiles(t, notes, map[string][]byte{usedNote: {}})
	for _, part := range []string{".", storage.ItemsDir, storage.TreesDir} {
		mount := unmount(t, filepath.Join(dir, part))
		check(t, os.MkdirAll(filepath.Join(dir, storage.ItemsDir, "ab"), 0o755)) // as a failed upload left it
		d = serveAt(t, dir, notes)
		d.expect(part+" is unmounted", data, mesh.NoAnswer, "unknown", false)
		d.refusesUploads(part + " is unmounted")
		if _, err := d.readIdentity(storage.ItemsDir); !fault.IsMissing(err) {
			t.Fatalf("%s is unmounted, and there is an identity: %v", part, err)
		}
		d.stop()
		mount()
	}
	d = serveAt(t, dir, notes)
	d.expect("mounted", data, mesh.Pass, "intact", true)
	d.expect("mounted", absent, mesh.BadData, "lost", true)
	if _, err := d.readIdentity(storage.TreesDir); err != nil {
		t.Error(err)
	}
}

func TestWithoutNotesTheSendersCatalogShowsThatAnEmptyStoreIsNotNew(t *testing.T) {
	d := start(t, nil)
	wantError(t, d.identifyForUpload(t.Context(), true), "the archive lists copies here")
	d.acceptLoss()
	check(t, d.identifyForUpload(t.Context(), true))
}

func TestAStoreThatIsBegunWhereTheMeshExpectsCopiesIsNotTheOne(t *testing.T) {
	d, films, uploaded := start(t, nil), t.TempDir(), randomBytes(1, 100)
	d.config.Authority.standing.Store(&Standing{Epoch: 1, Row: &verdict.ProviderRow{Runs: 1}})
	d.expect("the mount point is bare", uploaded, mesh.NoAnswer, "unknown", false)
	writeFiles(t, films, map[string][]byte{"film": randomBytes(2, 100)})
	d.hash(films, hashing.Totals{Files: 1, Items: 1, Bytes: 100, BytesHashed: 100})
	d.expect("hashing has begun a store there", uploaded, mesh.NoAnswer, "unknown", false)
	d.refusesUploads("hashing has begun a store there")
	d.acceptLoss()
	d.expect("the loss is accepted", uploaded, mesh.BadData, "lost", true)
}

func TestADaemonWithoutNotesTakesItsStoreWhenTheDiskComesLate(t *testing.T) {
	dir, films, film := t.TempDir(), t.TempDir(), randomBytes(1, 100)
	writeFiles(t, films, map[string][]byte{"film": film})
	serveAt(t, dir, "").hash(films, hashing.Totals{Files: 1, Items: 1, Bytes: 100, BytesHashed: 100})
	mount := unmount(t, dir)
	d := serveAt(t, dir, "")
	d.config.Authority.standing.Store(&Standing{Epoch: 1, Row: &verdict.ProviderRow{Runs: 1}})
	d.expect("the mount point is bare", film, mesh.NoAnswer, "unknown", false)
	mount()
	d.expect("the disk has come", film, mesh.Pass, "intact", true)
}

func TestAcceptingALossLeavesAnAbsentHashedDiskAlone(t *testing.T) {
	d, hashed := start(t, nil), randomBytes(1, 100)
	plugIn := unplugFolderOf(t, d.hashBeside(hashed))
	if links := d.acceptLoss(); links != 0 {
		t.Errorf("removed %d links", links)
	}
	plugIn()
	d.expect("the disk is back", hashed, mesh.Pass, "intact", true)
}

func TestAcceptingOneDisksLossLeavesAnotherAlone(t *testing.T) {
	ostest.NeedLinks(t)
	d, root := start(t, nil), t.TempDir()
	dead, away, hashed := randomBytes(1, 100), randomBytes(2, 100), randomBytes(3, 100)
	for disk, data := range map[string][]byte{"one": dead, "two": away} {
		fan, moved := d.inStore(path.Dir(content.ItemPath(d.add(data).ID))), filepath.Join(root, disk, "fan")
		check(t, errors.Join(os.Mkdir(filepath.Dir(moved), 0o755), os.Rename(fan, moved), os.Symlink(moved, fan)))
	}
	plugIn := unplugFolderOf(t, d.hashBeside(hashed))
	unmount(t, root+"/one")
	mount := unmount(t, root+"/two")
	wantError(t, d.folder.Health(t.Context()), "accept-loss")
	_, err := d.folder.AcceptLoss(t.Context())
	wantError(t, err, "several folders are absent")
	if other, links := d.acceptLoss(root+"/three"), d.acceptLoss(root+"/one"); other != 0 || links != 1 {
		t.Errorf("removed %d links for another folder, and %d for the dead disk", other, links)
	}
	mount()
	d.acceptLoss()
	plugIn()
	d.expect("the other disk", away, mesh.Pass, "intact", true)
	d.expect("a hashed disk", hashed, mesh.Pass, "intact", true)
	d.add(dead)
}

func TestFoldersThatRootMakesAreTheStoreOwners(t *testing.T) {
	const owner = 61234
	dir, films := t.TempDir(), t.TempDir()
	if err := os.Chown(dir, owner, owner); err != nil {
		t.Skip("only root can give a folder away:", err)
	}
	d := serveAt(t, dir, "")
	d.acceptLoss()
	writeFiles(t, films, map[string][]byte{"film": randomBytes(1, 50_000)})
	d.hash(films, hashing.Totals{Files: 1, Items: 1, Bytes: 50_000, BytesHashed: 50_000})
	check(t, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if user, _ := osfile.Owner(info); info.IsDir() && user != owner {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
	if d.admin("/readyz").Code != http.StatusOK {
		t.Error("the daemon is not ready")
	}
}

// readIdentity returns the identity in one of the store's folders.
func (d *daemon) readIdentity(dir string) (storage.Identity, error) {
	path := d.inStore(dir + "/" + storage.IdentityFile)
	data, err := osfile.ReadFile(path)
	if err != nil {
		return storage.Identity{}, err
	}
	return storage.DecodeIdentity(path, data)
}
