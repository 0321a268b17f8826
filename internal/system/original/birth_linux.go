package original

import (
	"os"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made, in nanoseconds since 1970, or zero if the system does not say.
func birth(f *os.File) uint64 {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
}
