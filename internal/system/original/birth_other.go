//go:build !linux && !darwin

package original

import "os"

// birth returns zero. On Windows, backup programs restore a file's time of creation, so it proves nothing.
func birth(*os.File) uint64 { return 0 }
