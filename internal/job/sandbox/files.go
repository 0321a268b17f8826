package sandbox

import (
	"io"
	"io/fs"
	"path"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"
)

// A job with the feature job.InputFile sees one folder, which holds one file. Every answer
// here can reach a job's output, so none may ever change: a change needs a new feature.

const (
	inputName = "input"
	// maxOpenFiles keeps a module from using up its host's memory with descriptors.
	maxOpenFiles = 1024

	folderInode, inputInode = 1, 2
)

// files is the file system of one job. It makes no call to the host's.
type files struct {
	wasi.UnimplementedFS
	input *input
	open  int
}

func (f *files) Stat(name string) (sys.Stat_t, wasi.Errno) {
	switch path.Clean("/" + name) {
	case "/":
		return sys.Stat_t{Ino: folderInode, Mode: fs.ModeDir | 0o555, Nlink: 1}, 0
	case "/" + inputName:
		return sys.Stat_t{Ino: inputInode, Mode: 0o444, Nlink: 1, Size: f.input.size}, 0
	}
	return sys.Stat_t{}, wasi.ENOENT
}

func (f *files) Lstat(name string) (sys.Stat_t, wasi.Errno) { return f.Stat(name) }

func (f *files) Readlink(name string) (string, wasi.Errno) {
	if _, errno := f.Stat(name); errno != 0 {
		return "", errno
	}
	return "", wasi.EINVAL
}

func (f *files) OpenFile(name string, flag wasi.Oflag, _ fs.FileMode) (wasi.File, wasi.Errno) {
	stat, errno := f.Stat(name)
	switch {
	case flag&(wasi.O_CREAT|wasi.O_TRUNC|wasi.O_APPEND) != 0:
		return nil, wasi.EROFS
	case errno != 0:
		return nil, errno
	case flag&(wasi.O_RDWR|wasi.O_WRONLY) != 0 && stat.Mode.IsDir():
		return nil, wasi.EISDIR
	case flag&(wasi.O_RDWR|wasi.O_WRONLY) != 0:
		return nil, wasi.EROFS
	case f.open >= maxOpenFiles:
		return nil, wasi.EPERM // wazero has no EMFILE
	}
	f.open++
	opened := descriptor{files: f, stat: stat}
	if stat.Mode.IsDir() {
		return &openFolder{descriptor: opened}, 0
	}
	return &openInput{descriptor: opened}, 0
}

// descriptor is what the open folder and the open file share.
type descriptor struct {
	wasi.UnimplementedFile
	files *files
	stat  sys.Stat_t
}

func (d *descriptor) Ino() (sys.Inode, wasi.Errno)   { return d.stat.Ino, 0 }
func (d *descriptor) IsDir() (bool, wasi.Errno)      { return d.stat.Mode.IsDir(), 0 }
func (d *descriptor) Stat() (sys.Stat_t, wasi.Errno) { return d.stat, 0 }

func (d *descriptor) Close() wasi.Errno {
	d.files.open--
	return 0
}

type openFolder struct {
	descriptor
	listed bool
}

func (o *openFolder) Read([]byte) (int, wasi.Errno) { return 0, wasi.EISDIR }

func (o *openFolder) Readdir(int) ([]wasi.Dirent, wasi.Errno) {
	if o.listed {
		return nil, 0
	}
	o.listed = true
	return []wasi.Dirent{{Ino: inputInode, Name: inputName}}, 0
}

func (o *openFolder) Seek(offset fileOffset, whence int) (int64, wasi.Errno) {
	if offset != 0 || whence != io.SeekStart {
		return 0, wasi.EINVAL
	}
	o.listed = false
	return 0, 0
}

// fileOffset keeps go vet from taking these Seek methods for io.Seeker's.
type fileOffset = int64

type openInput struct {
	descriptor
	position int64
}

func (o *openInput) Read(p []byte) (int, wasi.Errno) {
	n := o.files.input.readAt(p, o.position)
	o.position += int64(n)
	return n, 0
}

func (o *openInput) Pread(p []byte, offset int64) (int, wasi.Errno) {
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	return o.files.input.readAt(p, offset), 0
}

func (o *openInput) Seek(offset fileOffset, whence int) (int64, wasi.Errno) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += o.position
	case io.SeekEnd:
		offset += o.stat.Size
	default:
		return 0, wasi.EINVAL
	}
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	o.position = offset
	return offset, 0
}
