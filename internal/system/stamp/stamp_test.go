package stamp

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestAStampChangesOnlyWithItsFile(t *testing.T) {
	path := t.TempDir() + "/file"
	replace := func() {
		at := time.Unix(1e9, 0)
		if err := errors.Join(os.WriteFile(path+".new", nil, 0o644), os.Chtimes(path+".new", at, at), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	now := func() string {
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		return Of(path, info)
	}
	replace()
	first, again := now(), now()
	replace()
	if replaced := now(); first != again || first == replaced {
		t.Errorf("the stamps are %s and %s, and then %s for another file with the same time", first, again, replaced)
	}
}
