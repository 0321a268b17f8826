package files

import "testing"

// A server can put another disk behind the same share, so a source tells disks apart but vouches for none.
func TestAShareIsToldApartByItsSource(t *testing.T) {
	for _, c := range [][2]string{
		{"server:/dumps", "server:/dumps"},
		{"//server/dumps", "//server/dumps"},
		{"server:/dumps", "server:/home"},
		{"/dev/fuse", "/dev/fuse"},
		{"s3fs", "s3fs"},
	} {
		share := disk{mount: "/share", stamp: "alike"}
		change := diskChange{share.from(c[0], "/"), share.from(c[1], "/")}
		if change.proof("/share", 0) == nil {
			t.Errorf("%s: the share needs none of its old files", c)
		}
		if got := change.proof("/share/inner", 0) != nil; got != (c[0] != c[1]) {
			t.Errorf("%s: an inner folder needs its old files: %v", c, got)
		}
	}
}
