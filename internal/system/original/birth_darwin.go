package original

import (
	"os"

	"golang.org/x/sys/unix"
)

// birth returns when a file was made, in nanoseconds since 1970, or zero if the system does not say.
func birth(f *os.File) uint64 {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil {
		return 0
	}
	return uint64(max(stat.Btim.Nano(), 0))
}
