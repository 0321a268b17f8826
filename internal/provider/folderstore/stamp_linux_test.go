package folderstore

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnInodeAloneIsNoStamp(t *testing.T) {
	if got := stampOf(unix.Fsid{}, 1, unix.StatxTimestamp{}); got != noStamp {
		t.Errorf("the root of any FUSE disk has the stamp %q", got)
	}
	if stampOf(unix.Fsid{}, 1, unix.StatxTimestamp{Sec: 1}) == noStamp || stampOf(unix.Fsid{Val: [2]int32{0, 1}}, 1, unix.StatxTimestamp{}) == noStamp {
		t.Error("a time of birth, or a file system's ID, makes no stamp")
	}
}
