package names

import (
	"cmp"
	"errors"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// forgetConversion undoes in the folder an upgrade whose change has been set aside. An earlier release may have edited
// the names since, so the next upgrade must convert them afresh. The caller holds the names' lock.
func forgetConversion(a *archive.Archive) error {
	if a.Version.Charter().Tagged() {
		return nil
	}
	heads, errHeads := loadHeads(a, headSuffix)
	drafts, errDrafts := loadHeads(a, draftSuffix)
	err := cmp.Or(errHeads, errDrafts)
	if err != nil || len(heads)+len(drafts) == 0 {
		return err
	}
	manifest := a.Path(archive.ManifestFile)
	if _, absent := os.Lstat(manifest); absent != nil {
		err = errors.Join(archive.IgnoreAbsent(os.Rename(a.Path(ConvertedFile), manifest)), durable.SyncDir(a.Dir))
	}
	for _, h := range drafts {
		err = cmp.Or(err, a.NoteOvertaken(h.newest().Command))
	}
	for _, h := range append(drafts, heads...) {
		if err == nil {
			err = h.remove(a)
		}
	}
	return err
}
