package files

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// reportFailure notes why a file that was found is not imported. It reports whether
// the file is skipped on purpose, which loses no data and fails no import.
func (im *importer) reportFailure(e *entry) (skipped bool, err error) {
	list, why := &im.report.Unreadable, e.failure.Error()
	switch {
	case errors.Is(e.failure, withdrawal.ErrWithdrawn):
		list, skipped = &im.report.Withdrawn, true
	case errors.As(e.failure, new(fixityError)):
		list = &im.report.Mismatched
	case errors.Is(e.failure, intake.ErrUnsearchable):
		list = &im.report.Refused
	case errors.Is(e.failure, intake.ErrUnknownPacking):
		list, why = &im.report.Refused, why+"; unpack it, or give --allow-unsearched if you know that it has none"
	case errors.Is(e.failure, intake.ErrSecretKey):
		list = &im.report.Refused
		if id, exposed, err := im.exposed(e); err != nil {
			return false, err
		} else if exposed {
			why = fmt.Sprintf("it holds a secret key, and an earlier import listed it as item %s, so the key may be public; replace the key, and drop that item", id)
		} else if isOnlySecret(onDisk(*e.found)) {
			list, skipped = &im.report.Skipped, true
		}
	}
	if im.manifest != nil && list != &im.report.Unreadable { // a deposit is imported whole or not at all
		list = &im.report.Mismatched
	}
	im.note(list, onDisk(*e.found), why)
	return skipped, nil
}

// searchedInPart reports whether an earlier release may have missed a key in the bytes that were recalled for a file.
// The file is then read again. Unless it is refused, it is recorded anew, so this happens once.
func searchedInPart(versions []names.File, id mesh.ItemID) (inPart bool) {
	for _, f := range versions {
		if f.ID == id && f.IsCurrent() {
			if f.SearchVersion >= intake.Version {
				return false
			}
			inPart = true
		}
	}
	return inPart
}

func readStart(path string, length int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, length))
}

// isOnlySecret reports whether a file is a key file, or one that opens an archive's names, and does not just contain one.
func isOnlySecret(path string) bool {
	if keys.IsFile(path) {
		return true
	}
	start, err := readStart(path, 2*keys.SeedSpan)
	return err == nil && intake.OpensNames(start)
}

// exposed returns an item of the catalog that has the bytes of a file with a secret key, or
// is a version of that file that was never searched.
func (im *importer) exposed(e *entry) (id mesh.ItemID, listed bool, err error) {
	for _, f := range slices.Concat([]names.File{*e.found}, e.old) {
		if f.IsRegular() && !f.Searched {
			if _, listed, err := im.archive.Version.Item(f.ID); listed || err != nil {
				return f.ID, listed, err
			}
		}
	}
	return id, false, nil
}
