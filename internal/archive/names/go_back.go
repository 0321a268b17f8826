package names

import (
	"bytes"
	"errors"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// ForgetAfter removes from the cache the heads that the changes after seq listed. The next edit would otherwise take in their names.
func ForgetAfter(a *archive.Archive, seq uint64) error {
	heads, err := cachedHeads(a)
	if len(heads) == 0 {
		return err
	}
	errEdits := a.Store.EditedSince(seq, func(id mesh.ItemID) {
		listedBy, prefix := sealed.ReadMarker(id)
		if !bytes.HasPrefix(id[:], []byte(sealed.MarkerPrefix)) || listedBy <= seq {
			return
		}
		for _, h := range heads {
			if bytes.HasPrefix(h.item.ID[:], prefix) {
				err = errors.Join(err, archive.IgnoreAbsent(os.Remove(cachePath(a, h.item.ID)+openHeadSuffix)))
			}
		}
	})
	return errors.Join(err, errEdits, durable.SyncDir(a.Path(CacheDir)))
}
