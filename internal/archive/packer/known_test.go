package packer_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A second stripe would not help by itself, since repacking keeps only one of the two. See journal/decisions/holders-that-a-thief-chose.md.
//
// Known issue (harm): If a stolen key has stored a file's bytes first, and those copies or that stripe read back, `place` exits with 0 and
// uploads nothing. The thief has then chosen all the holders, and they can delete the file together. For a stripe that happens only until the theft is undone, and the undo does not move such a file.
// To avoid it: After a theft, keep the originals of files whose bytes the thief could have, until `archive move` has taken them off its holders.
func TestKnownBugPlaceRestsOnHoldersThatAnotherKeyChose(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 8)
	id := w.Add("data", 30_000)[0]
	w.StoreStripe(packertest.Code, 4, w.Bytes[id])
	w.Place(packertest.Coded())
	knownbug.Expect(t, len(w.Layouts(id)) == 1, "the file lies only in the other key's stripe")
}
