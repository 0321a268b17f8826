package files

import "testing"

func TestAShareIsKnownByItsSource(t *testing.T) {
	for _, c := range []struct {
		was, is    string
		needsFiles bool
	}{
		{"server:/dumps", "server:/dumps", false},
		{"//server/dumps", "//server/dumps", false},
		{"server:/dumps", "server:/home", true},
		{"/dev/fuse", "/dev/fuse", true},
		{"s3fs", "s3fs", true},
	} {
		share := disk{mount: "/share", stamp: "alike"}
		change := diskChange{share.from(c.was, "/"), share.from(c.is, "/")}
		if got := change.proof("/share") != nil; got != c.needsFiles {
			t.Errorf("%s, then %s: needs its old files: %v", c.was, c.is, got)
		}
	}
}
