package durable

// FreeBytes returns how much more this user may write to the disk that holds dir.
func FreeBytes(dir string) (uint64, error) { return freeBytes(dir) }
