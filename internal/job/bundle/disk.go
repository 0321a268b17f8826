package bundle

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// Read returns a local file under a name, or the files and empty folders of a folder under that name, with at most limit bytes in all.
// It follows a link that the user has named. One inside a folder is refused, since it could make a private file public.
func Read(name, source string, limit int64) (files []File, err error) {
	if info, err := os.Stat(source); err != nil || !info.IsDir() {
		data, err := userfile.Read(source, limit)
		return []File{{Name: name, Data: data}}, err
	}
	err = fs.WalkDir(os.DirFS(source), ".", func(p string, entry fs.DirEntry, err error) error {
		local := strings.TrimSuffix(source, "/") + "/" + p                                                               // Join would take ".." after a link for the link's own folder
		if last := len(files) - 1; last >= 0 && files[last].Folder && files[last].Name == path.Join(name, path.Dir(p)) { // it is not empty
			files = files[:last]
		}
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w", source, err)
		case !entry.IsDir() && !entry.Type().IsRegular():
			return fmt.Errorf("%s is a link or a special file, which a job's folder may not have", local)
		case len(files) == job.MaxFiles:
			return fmt.Errorf("%s has more than %d files", source, job.MaxFiles)
		case entry.IsDir():
			if folder := path.Join(name, p); path.Clean(folder) != "." {
				files = append(files, File{Name: folder, Folder: true})
			}
			return nil
		}
		data, err := userfile.Read(local, limit)
		files, limit = append(files, File{Name: path.Join(name, p), Data: data}), limit-int64(len(data))
		return err
	})
	return files, err
}

// Unpack copies a job's standard output to w, or into the result if w is nil, and returns the files of /out. m may be nil.
func Unpack(m *job.Manifest, output *io.SectionReader, w io.Writer, result *job.Result) (files []File, err error) {
	stdout, out, err := m.Split(result.Status, output)
	if err != nil {
		return nil, err
	}
	for _, f := range out {
		data, err := readAll(f.Content)
		if err != nil {
			return nil, err
		}
		files = append(files, File{Name: f.Path, Data: data})
	}
	if w == nil {
		result.Output, err = readAll(stdout)
	} else {
		_, err = io.CopyN(w, stdout, stdout.Size())
	}
	return files, err
}

func readAll(r *io.SectionReader) ([]byte, error) {
	data := make([]byte, r.Size())
	_, err := io.ReadFull(r, data)
	return data, err
}

// CheckUnused returns an error unless dir is absent or an empty folder.
func CheckUnused(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty; a job's files go into a new or empty folder", dir)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Save puts files into dir, which must be new or empty. They are on disk when it returns, and after an error dir has none of them.
// A folder that exists is kept, since it may be a mount point or someone's working folder. A crash leaves a hidden folder in that.
func Save(dir string, files []File) error {
	dir, err := osfile.RealPath(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(CheckUnused(dir), durable.MkdirAll(filepath.Dir(dir))); err != nil {
		return err
	}
	parent, publish := dir, moveEntries
	if _, err := os.Stat(dir); err != nil {
		parent, publish = filepath.Dir(dir), os.Rename
	}
	scratch, err := os.MkdirTemp(parent, ".unfinished-job-files-")
	if err != nil {
		return err
	}
	fresh := filepath.Join(scratch, "out") // MkdirTemp's own folder is private, whatever the umask
	if err = write(fresh, files); err == nil {
		err = publish(fresh, dir)
	}
	return errors.Join(err, os.RemoveAll(scratch), durable.SyncDir(parent))
}

// moveEntries moves all that a folder has into dir, or nothing. The folder lies in dir's only entry.
func moveEntries(from, dir string) error {
	present, errDir := os.ReadDir(dir)
	entries, errFrom := os.ReadDir(from)
	if err := errors.Join(errDir, errFrom); err != nil {
		return err
	} else if len(present) > 1 { // another program is writing there
		return CheckUnused(dir)
	}
	for i, entry := range entries {
		if err := os.Rename(filepath.Join(from, entry.Name()), filepath.Join(dir, entry.Name())); err != nil {
			for _, moved := range entries[:i] {
				err = errors.Join(err, os.RemoveAll(filepath.Join(dir, moved.Name())))
			}
			return err
		}
	}
	return nil
}

// write makes a folder with files. It replaces none, so two names that this machine takes for one give an error.
func write(dir string, files []File) error {
	if err := os.Mkdir(dir, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	folders := map[string]bool{".": true}
	for _, f := range files {
		if err := writeFile(root, f); err != nil {
			return fmt.Errorf("the job's file %q: %w", f.Name, err)
		}
		for folder := path.Dir(f.Name); !folders[folder]; folder = path.Dir(folder) {
			folders[folder] = true
		}
	}
	for folder := range folders {
		if err := durable.SyncDir(filepath.Join(dir, filepath.FromSlash(folder))); err != nil {
			return err
		}
	}
	return nil
}

func writeFile(root *os.Root, f File) error {
	name, err := filepath.Localize(f.Name)
	if err != nil {
		return err
	}
	if f.Folder {
		return root.MkdirAll(name, 0o777)
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(f.Data)
	return errors.Join(err, file.Sync(), file.Close())
}
