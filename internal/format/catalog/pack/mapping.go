package pack

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"weak"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A mapping is that of one file. It ends once it is garbage.
type mapping struct {
	data []byte
	file os.FileInfo
}

// mappings has a weak.Pointer to the last mapping of each path. A process may have only about 65,000 mappings, and the
// collector does not count them. So stores share them, however often a folder with thousands of packs is opened.
var mappings sync.Map

// mappingOf returns a mapping of the file that is now at a path.
func mappingOf(path string) (*mapping, error) {
	if last, found := mappings.Load(path); found {
		m := last.(weak.Pointer[mapping]).Value()
		// A mapped file keeps its inode, so no other can be taken for it.
		if now, err := os.Stat(path); m != nil && err == nil && os.SameFile(now, m.file) && now.Size() == m.file.Size() {
			return m, nil
		}
	}
	data, file, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	m := &mapping{data, file}
	entry := weak.Make(m)
	mappings.Store(path, entry)
	runtime.AddCleanup(m, func(data []byte) {
		mappings.CompareAndDelete(path, entry)
		Unmap(data)
	}, data)
	return m, nil
}

// Map maps a whole file read-only. Read the result only inside durable.ReadMapped.
func Map(path string) ([]byte, error) {
	data, _, err := mapFile(path)
	return data, err
}

func mapFile(path string) ([]byte, os.FileInfo, error) {
	f, err := osfile.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, nil, err
	}
	if info.Size() == 0 {
		return nil, nil, fmt.Errorf("%w: %s is empty", ErrDamaged, path)
	}
	data, err := osfile.Map(f, info.Size())
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", path, err)
	}
	return data, info, nil
}

// Unmap releases what Map returned.
func Unmap(data []byte) {
	_ = osfile.Unmap(data) // fails only for a slice that Map did not return
}
