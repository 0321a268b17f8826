package guard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// withMounts makes some folders, and lists mounts of one disk, each as its point and its root. It returns the path of a name.
func withMounts(t *testing.T, folders []string, mounts ...[2]string) func(string) string {
	top := Resolve(t.TempDir())
	at := func(name string) string { return filepath.Join(top, name) }
	for _, folder := range folders {
		if err := os.MkdirAll(at(folder), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	setMounts(t, at, mounts...)
	return at
}

func setMounts(t *testing.T, at func(string) string, mounts ...[2]string) {
	usual := listMounts
	t.Cleanup(func() { listMounts = usual })
	listMounts = func() (list []*mountinfo.Info, _ error) {
		for _, m := range mounts {
			list = append(list, &mountinfo.Info{Major: 8, Mountpoint: at(m[0]), Root: m[1]})
		}
		return list, nil
	}
}

func TestAPartOfAPrivateFolderIsKnownAtEveryMount(t *testing.T) {
	at := withMounts(t, []string{"ward/scans", "ward/more", "wardrobe", "work/input/deep", "work/coats", "disk/more"},
		[2]string{"", "/"}, [2]string{"work/input", "/ward/scans"}, [2]string{"work/list.csv", "/ward/list.csv"},
		[2]string{"work/coats", "/wardrobe"}, [2]string{"ward/more", "/disk/more"})
	g := new(Guard)
	g.Add("trial", ownMarks(at("ward"))...)
	for name, want := range map[string]string{
		"ward/scans": "trial", "work/input": "trial", "work/input/deep": "trial", "work/list.csv": "trial", "disk/more": "trial",
		"work": "", "work/coats": "", "wardrobe": "", "disk": "",
	} {
		if _, got := g.Around(at(name)); got != want {
			t.Errorf("%s has the group %q, want %q", name, got, want)
		}
	}
	if other, own := g.MountedIn(at("disk/more")), g.MountedIn(at("ward")); other != at("ward/more") || own != "" {
		t.Errorf("the mounts to name are %q and %q", other, own)
	}
	if g.GroupAt(at("work/list.csv"), false) == "" {
		t.Error("a walk takes a file that is mounted by itself")
	}
}

func TestAContainerKnowsAPartOfAPrivateFolderThatItCannotSee(t *testing.T) {
	at := withMounts(t, []string{"ward/scans", "input", "other"}, [2]string{"", "/"})
	if stamp.FileSystem(at("")) == "" {
		t.Skip("the temporary folder's file system has no ID")
	}
	marks := Marks(at("ward"))
	setMounts(t, at, [2]string{"input", "/ward/scans"}, [2]string{"other", "/wardrobe"})
	g := new(Guard)
	g.Add("trial", marks...)
	if input, other := g.GroupAt(at("input"), true), g.GroupAt(at("other"), true); input != "trial" || other != "" {
		t.Errorf("the volumes have the groups %q and %q", input, other)
	}
}

func TestAFolderThatIsMountedInAPrivateOneStaysPublicUntilAPrivateImportHasIt(t *testing.T) {
	at := withMounts(t, []string{"ward/ref", "ward/scans", "data/ref", "work"}, [2]string{"", "/"})
	before := Marks(at("ward"))
	setMounts(t, at, [2]string{"", "/"}, [2]string{"ward/ref", "/data/ref"}, [2]string{"work", "/ward/scans"})
	for _, c := range []struct {
		marks    []string
		isPublic bool
		want     string
	}{{before, true, ""}, {before, false, "trial"}, {Marks(at("ward")), true, "trial"}, {ownMarks(at("ward")), true, "trial"}} { // the sixth release kept only the last
		g := &Guard{IsPublic: func(string) bool { return c.isPublic }}
		g.Add("trial", c.marks...)
		if _, got := g.Around(at("data/ref")); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
		for _, name := range []string{"ward/ref", "work"} {
			if _, got := g.Around(at(name)); got != "trial" {
				t.Errorf("%+v: %s has the group %q", c, name, got)
			}
		}
	}
}
