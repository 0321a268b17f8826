package jobbatch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const (
	// replacedSuffix turns the path of the folder for jobs' files into that of the one for files that no result has any more.
	replacedSuffix = ".replaced"
	// stagingFolder, in the folder for jobs' files, has those that are still being written.
	stagingFolder = ".auditmesh-unfinished"
)

// jobFolders keeps the files that jobs leave in /out, in a folder for each job. It deletes nothing, since the user may have added to them.
type jobFolders struct {
	root    string // absolute
	out     string // the absolute path of the batch's results
	results string // the folder that has those
	// shared has the paths that cannot name a folder, in lower case: several jobs have them, or one lies under another.
	shared map[string]bool
	// beforeWrite and afterWrite, if not nil, must succeed before and after a job's folder is put under the root.
	beforeWrite, afterWrite func() error
}

// newJobFolders uses dir, or if that is empty the folder for large outputs.
func newJobFolders(out, dir string) (f jobFolders, err error) {
	if dir == "" {
		dir = out + outputsSuffix
	}
	if f.root, err = filepath.Abs(dir); err == nil {
		f.out, err = filepath.Abs(out)
	}
	f.results = filepath.Dir(f.out)
	return f, err
}

// chosen reports whether the root is a folder that the user has asked for.
func (f jobFolders) chosen() bool { return f.root != f.out+outputsSuffix }

// lock makes a chosen root, and keeps other batches out of it until the lock is closed.
func (f jobFolders) lock() (io.Closer, error) {
	if err := durable.MkdirAll(f.root); err != nil {
		return nil, err
	}
	lock := osfile.FolderLock(f.root)
	if locked, err := lock.TryLock(); !locked {
		return nil, cmp.Or(err, fmt.Errorf("another batch is writing to %s; give each its own --out-dir", f.root))
	}
	return lock, nil
}

// plan finds the paths that some jobs would share. It ignores case, as some disks do.
func (f *jobFolders) plan(entries iter.Seq[Entry]) {
	f.shared = map[string]bool{}
	owners := map[string]string{}
	for e := range entries {
		if p := strings.ToLower(e.Path); p != "" && len(e.Args) == 0 {
			f.shared[p] = f.shared[p] || owners[p] != "" && owners[p] != e.name()
			owners[p] = e.name()
		}
	}
	for p := range owners {
		for end := strings.LastIndexByte(p, '/'); end > 0; end = strings.LastIndexByte(p[:end], '/') {
			if owners[p[:end]] != "" {
				f.shared[p], f.shared[p[:end]] = true, true
			}
		}
	}
}

// strays returns the files under a chosen root that belong to none of some results, named as in lines.
func (f jobFolders) strays(results iter.Seq[jobResult]) (strays []string, err error) {
	if !f.chosen() {
		return nil, nil
	}
	known := map[string]bool{f.out: true, f.out + savedSuffix: true, f.out + outputsSuffix: true, osfile.FolderLock(f.root).Path(): true}
	for result := range results {
		known[locate(f.results, result.folder)] = true
	}
	err = fs.WalkDir(os.DirFS(f.root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(f.root, filepath.FromSlash(name)); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || name == ".":
			return err
		case known[path] && entry.IsDir():
			return fs.SkipDir
		case !known[path] && !entry.IsDir():
			strays = append(strays, f.relative(path))
		}
		return nil
	})
	return strays, err
}

// checkUnused returns an error if a chosen root has any file but the batch's results.
func (f jobFolders) checkUnused() error {
	strays, err := f.strays(slices.Values([]jobResult{}))
	if len(strays) > 0 {
		return fmt.Errorf("%s is not empty; a batch's files go into a new or empty folder", f.root)
	}
	return err
}

// StrayError returns an error with exit code 3 if the folder for a batch's files has some that belong to no result.
func StrayError(strays []string) error {
	if len(strays) == 0 {
		return nil
	}
	return exit.NegativeError(fmt.Errorf("%d files, such as %q, belong to no result that stands; move them away before a program reads that folder", len(strays), strays[0]))
}

// save makes a job's folder have just these files. It returns the folder as a line names it, or "" if there are none.
func (f jobFolders) save(e Entry, files []client.JobFile) (string, error) {
	name, err := filepath.Localize(e.Path)
	if err != nil || name == "." || strings.HasPrefix(name, stagingFolder) || len(e.Args) > 0 || f.shared[strings.ToLower(e.Path)] {
		name = e.name()
	}
	dir := filepath.Join(f.root, name)
	// A batch that was killed before it wrote the line has left the same files.
	if earlier, err := readFolder(dir); err != nil || !slices.EqualFunc(earlier, files, sameFile) {
		if err := f.setAside(dir); err != nil || len(files) == 0 {
			return "", err
		}
		if err := f.write(e, dir, files); err != nil {
			return "", err
		}
	}
	if len(files) == 0 {
		return "", nil
	}
	return f.relative(dir), nil
}

// write makes a folder that is absent. What a kill leaves of it lies where tidy looks, and not among the results.
func (f jobFolders) write(e Entry, dir string, files []client.JobFile) error {
	if f.beforeWrite != nil {
		if err := f.beforeWrite(); err != nil {
			return err
		}
	}
	staged := filepath.Join(f.root, stagingFolder, e.name())
	if err := errors.Join(client.SaveJobFiles(staged, files), durable.MkdirAll(filepath.Dir(dir))); err != nil {
		return err
	}
	if err := os.Rename(staged, dir); err != nil {
		return err
	}
	if err := durable.SyncDir(filepath.Dir(dir)); err != nil || f.afterWrite == nil {
		return err
	}
	return f.afterWrite()
}

// claimPath returns the file by which a batch holds a root from before its first folder until it has recorded that it has written.
// Any other batch finds that root not empty.
func (f jobFolders) claimPath() string {
	return filepath.Join(f.root, stagingFolder, fmt.Sprintf("claim-%.8x", sha256.Sum256([]byte(filepath.Base(f.out)+"\x00"+f.relative(f.root)))))
}

func (f jobFolders) claim() error {
	if err := durable.MkdirAll(filepath.Dir(f.claimPath())); err != nil {
		return err
	}
	// It has no bytes to lose, and a temporary file that a kill left would count as another batch's.
	if err := os.WriteFile(f.claimPath(), nil, 0o600); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(f.claimPath()))
}

// takeUnwritten is for a batch that has not recorded any file under the root. It reports whether a killed run has written some all the same,
// and fails if the root has another's.
func (f jobFolders) takeUnwritten(resumed bool) (written bool, err error) {
	if _, absent := os.Lstat(f.claimPath()); absent != nil || !resumed {
		return false, f.checkUnused()
	}
	strays, err := f.strays(slices.Values([]jobResult{{folder: f.relative(filepath.Dir(f.claimPath()))}}))
	return len(strays) > 0, err
}

// tidy removes unfinished folders, which a program that reads the results could count twice. No save may be under way.
func (f jobFolders) tidy() error { return os.RemoveAll(filepath.Join(f.root, stagingFolder)) }

// relative returns an absolute path as lines name it, so that the results can be moved with their files.
func (f jobFolders) relative(path string) string {
	if short, err := filepath.Rel(f.results, path); err == nil {
		path = short
	}
	return filepath.ToSlash(path)
}

// setAside moves a job's folder out of the way, if it is there and lies under the root.
func (f jobFolders) setAside(dir string) error {
	inside, err := filepath.Rel(f.root, dir)
	if _, absent := os.Lstat(dir); errors.Is(absent, fs.ErrNotExist) || err != nil || !filepath.IsLocal(inside) || inside == "." {
		return nil
	}
	if err := durable.MkdirAll(f.root + replacedSuffix); err != nil {
		return err
	}
	aside, err := os.MkdirTemp(f.root+replacedSuffix, "")
	if err != nil {
		return err
	}
	aside = filepath.Join(aside, filepath.Base(dir))
	if os.Rename(dir, aside) != nil { // The root may be a disk of its own.
		files, err := readFolder(dir)
		if err == nil {
			err = client.SaveJobFiles(aside, files)
		}
		if err == nil {
			err = os.RemoveAll(dir)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncDir(filepath.Dir(dir))
}

// readFolder returns a folder's files in the order of a job's output.
func readFolder(dir string) ([]client.JobFile, error) {
	files, err := bundle.Read("", dir, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(f client.JobFile) bool { return f.Folder })
	slices.SortFunc(files, func(a, b client.JobFile) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func sameFile(a, b client.JobFile) bool { return a.Name == b.Name && bytes.Equal(a.Data, b.Data) }
