package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

var errChanging = errors.New("it changed while it was read")

// A tap gets the bytes of a file while that is hashed. So what it makes of them is of the very bytes that have the file's ID.
type tap interface {
	// begin returns where the bytes are to go. It is called again if the file has to be read again.
	begin(f *names.File) (io.Writer, error)
	// end is called once they have all gone there, and are fit to import.
	end(f *names.File) error
}

// onDisk returns where a walk found an entry.
func onDisk(f names.File) string { return cmp.Or(f.Source, f.Path) }

// HashFile reads a file that a walk found, and gives it its ID and its real size.
// It sets the ID also with intake's ErrSecretKey, ErrUnsearchable and ErrUnknownPacking.
func HashFile(ctx context.Context, f *names.File) error {
	return hashTapped(ctx, f, func(names.File) bool { return false }, nil)
}

func hashTapped(ctx context.Context, f *names.File, mayGoUnsearched func(names.File) bool, taps []tap) error {
	err := hashAtSize(ctx, f, taps)
	if wrong, ok := errors.AsType[*intake.SizeError](err); ok { // its file system states no true sizes, or it changed after the walk
		f.Size, f.Unsettled = wrong.Real, true
		err = hashAtSize(ctx, f, taps)
	}
	if err = cmp.Or(err, intake.CheckName(onDisk(*f))); errors.Is(err, intake.ErrUnknownPacking) && mayGoUnsearched(*f) {
		err = nil
	}
	f.Searched = err == nil
	for _, t := range taps {
		if err == nil {
			err = t.end(f)
		}
	}
	return err
}

func hashAtSize(ctx context.Context, f *names.File, taps []tap) error {
	if err := catalog.CheckSize(f.Size); err != nil {
		return err
	}
	path := onDisk(*f)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	var data io.Reader = file
	for _, t := range taps {
		to, err := t.begin(f)
		if err != nil {
			return err
		}
		data = io.TeeReader(data, to)
	}
	f.ID, err = intake.HashFile(data, file, f.Size)
	// Bytes from before and after a write would be a version that the file never had.
	if after, errStat := file.Stat(); errStat != nil {
		return errStat
	} else if stamp.Of(path, after) != stamp.Of(path, before) && !errors.Is(err, intake.ErrSecretKey) {
		return errChanging
	}
	f.SetModTime(before.ModTime())
	return err
}
