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

// ForgetAfter removes from the cache the heads that the changes after seq listed, and those that were made
// on top of such a change. The next edit would otherwise take in their names.
func ForgetAfter(a *archive.Archive, seq uint64) error {
	heads, err := cachedHeads(a)
	if len(heads) == 0 {
		return err
	}
	forget := func(is func(*head) bool) {
		for _, h := range heads {
			if is(h) {
				err = errors.Join(err, archive.IgnoreAbsent(os.Remove(cachePath(a, h.item.ID)+openHeadSuffix)))
			}
		}
	}
	forget(func(h *head) bool { return !isOtherChain(a, h.chain) && h.revision >= (seq+1)*revisionsPerChange })
	errEdits := a.Store.EditedSince(seq, func(id mesh.ItemID) {
		if listedBy, prefix := sealed.ReadMarker(id); bytes.HasPrefix(id[:], []byte(sealed.MarkerPrefix)) && listedBy > seq {
			forget(func(h *head) bool { return bytes.HasPrefix(h.item.ID[:], prefix) })
		}
	})
	return errors.Join(err, errEdits, durable.SyncDir(a.Path(CacheDir)))
}
