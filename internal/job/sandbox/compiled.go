package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tetratelabs/wazero"
	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// This file keeps compiled code on disk, in a folder for each module and memory limit. The engine opens
// those files itself, so a job's process does all this before it is confined. None of the module has run by then.

const (
	// leastCachedModule is the size below which compiling takes too little time to be worth a file.
	leastCachedModule = 256 << 10
	// maxCodeBytes bounds all compiled code together. The least recently used goes first.
	maxCodeBytes = 1 << 30
	// sumFile has a hash of all else in its folder. The engine's own checksum leaves out its table of
	// functions, and damaged code could give a wrong result, which would convict its provider.
	sumFile = "sum"
)

// CodeCache says where compiled code is kept. The zero value keeps none.
type CodeCache struct {
	Dir     string
	MinFree uint64 // that it leaves on its disk
}

// open returns a sandbox that has a module compiled, or nil. Trouble with the disk never fails a job, which then compiles as usual.
func (c CodeCache) open(engine Engine, p job.Program, module []byte) *Sandbox {
	if c.Dir == "" || engine.Interprets() || len(module) < leastCachedModule {
		return nil
	}
	dir := filepath.Join(c.Dir, fmt.Sprintf("%s-%d", p.Module, p.MemoryBytes/pageSize))
	if !isIntact(dir) {
		_ = os.RemoveAll(dir) // if it stays, so does the need to compile
		return c.add(dir, p, module)
	}
	now := time.Now()
	_ = os.Chtimes(dir, now, now) // at worst it goes early
	return compileIn(dir, p, module)
}

// add compiles in a new folder, and then moves that to dir. So other processes never see half of it.
func (c CodeCache) add(dir string, p job.Program, module []byte) *Sandbox {
	if os.MkdirAll(c.Dir, 0o700) != nil {
		return nil
	}
	c.trim() // also before, since a process that is killed while it compiles leaves its folder
	defer c.trim()
	if free, err := durable.FreeBytes(c.Dir); err != nil || free < c.MinFree+spareMemory {
		return nil
	}
	fresh, err := os.MkdirTemp(c.Dir, "new-")
	if err != nil {
		return nil
	}
	defer os.RemoveAll(fresh)
	s := compileIn(fresh, p, module)
	if sum, _, err := sumOf(fresh, true); s != nil && err == nil && os.WriteFile(filepath.Join(fresh, sumFile), sum, 0o600) == nil {
		_ = os.Rename(fresh, dir) // another process may have been quicker
	}
	return s
}

func compileIn(dir string, p job.Program, module []byte) *Sandbox {
	files, err := wazero.NewCompilationCacheWithDir(dir)
	if err != nil {
		return nil
	}
	s := newSandbox(Native.config().WithCompilationCache(files))
	if s.modules.compile(context.Background(), keyOf(p), module) != nil {
		return nil
	}
	return s
}

func isIntact(dir string) bool {
	want, err := os.ReadFile(filepath.Join(dir, sumFile))
	if err != nil {
		return false
	}
	sum, _, err := sumOf(dir, true)
	return err == nil && bytes.Equal(sum, want)
}

// sumOf returns the size of a folder's files and, if it is to read them, their hash.
func sumOf(dir string, read bool) (sum []byte, size int64, err error) {
	hash, folder := blake3.New(32, nil), os.DirFS(dir)
	err = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == sumFile {
			return err
		}
		file, err := folder.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size += info.Size()
		fmt.Fprintln(hash, name, info.Size())
		if read {
			_, err = io.Copy(hash, file)
		}
		return err
	})
	return hash.Sum(nil), size, err
}

// trim deletes the least recently used code, and with it what killed processes have left.
func (c CodeCache) trim() { c.trimTo(maxCodeBytes) }

func (c CodeCache) trimTo(limit int64) {
	entries, _ := os.ReadDir(c.Dir) // the next compilation tries again
	var folders []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			folders = append(folders, info)
		}
	}
	slices.SortFunc(folders, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, folder := range folders {
		dir := filepath.Join(c.Dir, folder.Name())
		_, size, err := sumOf(dir, false)
		if limit -= max(size, leastCachedModule); limit < 0 && !errors.Is(err, fs.ErrNotExist) {
			_ = os.RemoveAll(dir)
		}
	}
}
