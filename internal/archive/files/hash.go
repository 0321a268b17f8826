package files

import (
	"context"
	"errors"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

var errChanging = errors.New("it changed while it was read")

// HashFile reads a file that a walk found, and gives it its ID and its real size.
// It sets the ID also with intake's ErrSecretKey and ErrUnsearchable.
func HashFile(ctx context.Context, f *names.File) error {
	err := hashAtSize(ctx, f)
	if wrong, ok := errors.AsType[*intake.SizeError](err); ok { // its file system states no true sizes, or it changed after the walk
		f.Size, f.Unsettled = wrong.Real, true
		err = hashAtSize(ctx, f)
	}
	f.Searched = err == nil
	return err
}

func hashAtSize(ctx context.Context, f *names.File) error {
	if err := catalog.CheckSize(f.Size); err != nil {
		return err
	}
	file, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	f.ID, err = intake.Hash(file, f.Size, nil)
	// Bytes from before and after a write would be a version that the file never had.
	if after, errStat := file.Stat(); errStat != nil {
		return errStat
	} else if stamp.Of(f.Path, after) != stamp.Of(f.Path, before) && !errors.Is(err, intake.ErrSecretKey) {
		return errChanging
	}
	f.SetModTime(before.ModTime())
	return err
}
