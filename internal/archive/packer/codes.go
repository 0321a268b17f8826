package packer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func checkHomes(code stripe.Code, homes int) error {
	if homes >= code.N {
		return nil
	}
	return fmt.Errorf("%w: the code %s needs %d that take uploads, since no two shards of a stripe may share an owner or a home, and the mesh has %d; "+
		"add providers, or give --code a smaller code or \"none\"", plan.ErrTooFewHomes, code, code.N, homes)
}

// Codes says how the archive wants new items stored.
type Codes struct {
	Archive settings.Coding
	Folders map[string]settings.Coding
}

// ReadCodes returns the archive's.
func ReadCodes(a *archive.Archive) (c Codes, err error) {
	if c.Archive, err = settings.WantedCoding(a.Version); err != nil || !a.Version.Charter().Tagged() {
		return c, err
	}
	c.Folders, _ = names.FolderCodes(a) // names that cannot be read give no paths either, and whoever needs them says so
	return c, nil
}

func commitEdits(a *archive.Archive, edits settings.Edits) error {
	var d catalog.Draft
	if err := edits.AddTo(&d, a.Version); err != nil || len(d.Records) == 0 {
		return err
	}
	return a.Commit(d)
}

func (c *Codes) setFolder(folder string, coding settings.Coding) {
	folders := map[string]settings.Coding{}
	maps.Copy(folders, c.Folders)
	c.Folders, folders[folder] = folders, coding
	if !coding.Stated {
		delete(folders, folder)
	}
}

// For returns the code of an item with some paths, which is zero for whole copies.
// Each path goes by its nearest folder that has a code. The item stays whole if one of those wants that, and otherwise gets the safest code.
func (c Codes) For(homes int, paths ...string) (best stripe.Code) {
	for _, path := range paths {
		coding, nearest := c.Archive, ""
		for folder, own := range c.Folders {
			if len(folder) > len(nearest) && names.Within(path, folder) {
				coding, nearest = own, folder
			}
		}
		code := coding.Code
		if nearest != "" && coding == settings.WholeCopies {
			return code
		}
		if !coding.Stated {
			code, _ = stripe.ForHomes(homes)
		}
		if best == (stripe.Code{}) || code != (stripe.Code{}) && code.CompareSafety(best) > 0 {
			best = code
		}
	}
	return best
}

// Coded is for transfer.Copying.
func (c Codes) Coded(_ mesh.ItemID, homes int, paths []string) bool {
	return c.For(homes, paths...) != stripe.Code{}
}

// mayCode reports whether any item could get a stripe. It asks no provider.
func (c Codes) mayCode(v *catalog.Version) bool {
	return c.under(len(v.Providers()), "/") != stripe.Code{}
}

// under returns the code of a folder, or if that has none, of some folder within it.
func (c Codes) under(homes int, folder string) stripe.Code {
	code := c.For(homes, folder)
	for _, inner := range slices.Sorted(maps.Keys(c.Folders)) {
		if names.Within(inner, folder) {
			code = cmp.Or(code, c.For(homes, inner))
		}
	}
	return code
}

// CheckReplaces returns an error unless a stripe that has just settled survives as many losses as some whole copies do.
func CheckReplaces(code stripe.Code, copies int) error {
	if spare := code.Settled() - code.K; spare < copies-1 {
		return fmt.Errorf("a stripe of %s survives the loss of %d holders, and %d whole copies that of %d; choose a code with more spare shards, or lower the number of copies with --fewer",
			code, spare, copies, copies-1)
	}
	return nil
}

func sortedIDs(ids []mesh.ItemID) []mesh.ItemID {
	return slices.Compact(slices.SortedFunc(slices.Values(ids), catalog.CompareIDs))
}
