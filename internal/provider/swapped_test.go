package provider

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestSwappedDisksWithNoStampsAreNotProvedByAFileThatBothHave(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	one, two := root+"/one", root+"/two"
	d := start(t, func(c *Config) {
		c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", one: "1", two: "2"}, nil })
	})
	notice, films := randomBytes(9, 100), [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000)}
	writeFiles(t, one, map[string][]byte{"README": notice, "first": films[0]})
	writeFiles(t, two, map[string][]byte{"README": notice, "second": films[1]})
	_, err = Hash(t.Context(), d.hashConfig(root))
	for _, hashed := range append(films, notice) {
		check(t, errors.Join(err, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644)))
	}
	swap(t, one, two)
	d.folder.survey.Store(nil)
	for _, film := range films {
		d.expect("the disks are swapped", film, mesh.NoAnswer, "unknown", false)
	}
}

func TestABackupAtTheSamePathOnAnotherDiskHidesNoLoss(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	one, two := root+"/one", root+"/two"
	d := start(t, func(c *Config) {
		c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", one: "1", two: "2"}, nil })
	})
	films := [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000)}
	writeFiles(t, one, map[string][]byte{"deleted": films[0], "first": films[1]})
	writeFiles(t, two, map[string][]byte{"second": films[2]})
	_, err = Hash(t.Context(), d.hashConfig(root))
	for _, hashed := range films {
		check(t, errors.Join(err, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644)))
	}
	check(t, os.Rename(one+"/deleted", two+"/deleted"))
	d.folder.survey.Store(nil)
	if lost, err := d.Lost(t.Context(), content.ID(films[0]), 50_000); !lost {
		t.Errorf("the copy does not count as lost: %v", err)
	}
}

func TestADiskWithNoStampsThatIsInAnAbsentOnesPlaceAdmitsNothing(t *testing.T) {
	for _, absent := range []string{"/one", "/two"} {
		root, err := filepath.EvalSymlinks(t.TempDir())
		check(t, err)
		d := start(t, func(c *Config) { // only one disk will be mounted
			c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", root + absent: "1"}, nil })
		})
		notice, films := randomBytes(9, 100), map[string][]byte{"/one": randomBytes(1, 50_000), "/two": randomBytes(2, 50_000)}
		for disk, film := range films {
			writeFiles(t, root+disk, map[string][]byte{"README": notice, "film of " + disk[1:]: film})
		}
		_, err = Hash(t.Context(), d.hashConfig(root))
		for _, hashed := range [][]byte{notice, films["/one"], films["/two"]} {
			check(t, errors.Join(err, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644)))
		}
		check(t, errors.Join(os.RemoveAll(root+absent), os.Mkdir(root+absent, 0o755)))
		swap(t, root+"/one", root+"/two")
		d.folder.survey.Store(nil)
		d.expect("the other disk is in its place", films[absent], mesh.NoAnswer, "unknown", false)
	}
}

func TestDisksWithNoStampsThatEachMoveUpAPlaceAdmitNothing(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	places := []string{root + "/one", root + "/two", root + "/three"}
	d := start(t, func(c *Config) {
		c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", places[0]: "1", places[1]: "2"}, nil })
	})
	notice, parts := randomBytes(9, 100), [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000)}
	for i, place := range places {
		writeFiles(t, place, map[string][]byte{"README": notice, "part-0": parts[i]})
	}
	for _, place := range slices.Backward(places) { // so that the shared file's link leads to the first
		_, err = Hash(t.Context(), d.hashConfig(place))
		check(t, err)
	}
	for _, hashed := range append(parts, notice) {
		check(t, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644))
	}
	check(t, errors.Join(os.RemoveAll(places[0]), os.Rename(places[1], places[0]), os.Rename(places[2], places[1]), os.Mkdir(places[2], 0o755)))
	d.folder.survey.Store(nil)
	if read := d.serves(parts[0]); read != mesh.NoAnswer || d.lost(parts[0]) == "lost" {
		t.Errorf("a read of the absent disk's copy gives %v, and it is %s", read, d.lost(parts[0]))
	}
}

// Known issue (harm): If three FUSE disks with equal file names each move up a mount point, and share files both
// with the absent one and with each other, its intact copies are marked lost.
// To avoid it: Mount disks by their identity.
func TestKnownBugASecondSharedFileHidesThatDisksHaveMovedUpAPlace(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	places := []string{root + "/one", root + "/two", root + "/three"}
	d := start(t, func(c *Config) {
		c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", places[0]: "1", places[1]: "2"}, nil })
	})
	notice, parts := randomBytes(9, 100), [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000)}
	for i, place := range places {
		writeFiles(t, place, map[string][]byte{"README": notice, "part-0": parts[i]})
	}
	license := randomBytes(8, 100)
	for _, place := range places[1:] {
		writeFiles(t, place, map[string][]byte{"LICENSE": license})
	}
	for _, place := range slices.Backward(places) { // so that the shared file's link leads to the first
		_, err = Hash(t.Context(), d.hashConfig(place))
		check(t, err)
	}
	for _, hashed := range append(parts, notice, license) {
		check(t, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644))
	}
	check(t, errors.Join(os.RemoveAll(places[0]), os.Rename(places[1], places[0]), os.Rename(places[2], places[1]), os.Mkdir(places[2], 0o755)))
	d.folder.survey.Store(nil)
	if d.serves(parts[0]) != mesh.BadData || d.lost(parts[0]) != "lost" {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the intact copy on the absent disk counts as lost")
}

func TestEditingAFileThatTwoDisksShareHidesNoLoss(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	one, two := root+"/one", root+"/two"
	d := start(t, func(c *Config) {
		c.Store.(*Folder).disks = newDisks(func() (mounts, error) { return mounts{"/": "0", one: "1", two: "2"}, nil })
	})
	notice, films := randomBytes(9, 100), [][]byte{randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000)}
	writeFiles(t, one, map[string][]byte{"README": notice, "deleted": films[0], "first": films[1]})
	writeFiles(t, two, map[string][]byte{"README": notice, "second": films[2]})
	for _, place := range []string{one, two} { // the shared file's link leads to the last
		_, err = Hash(t.Context(), d.hashConfig(place))
		check(t, err)
	}
	for _, hashed := range append(films, notice) {
		check(t, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644))
	}
	check(t, errors.Join(os.Remove(one+"/deleted"), os.WriteFile(two+"/README", randomBytes(8, 100), 0o644)))
	d.folder.survey.Store(nil)
	if lost, err := d.Lost(t.Context(), content.ID(films[0]), 50_000); !lost {
		t.Errorf("the copy does not count as lost: %v", err)
	}
}
