package place

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Recorded moves are optional work, which avoids every provider that was lately relieved of a copy.
//
// Known issue (delay): One `move` or `release` bars that provider from taking leavers' copies for a week. If no other
// can take them, `leave` waits that long, and no error is logged.
// To avoid it: Run `move` for the leaver's copies.
func TestKnownBugOneMoveBarsAProviderFromALeaversCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	wantAfter(f, move(f, "p0", f.How), 1, 1, 0, id, 1)
	putRecords(f, func(e settings.Edits) { e.PutMember(1, settings.Member{Leaving: true}) })
	got := repair(f, archivetest.NewHealth(0, 0))
	left := held(f, 1)
	if left > 0 {
		wantAfter(f, move(f, "p1", f.How), 1, 1, 0, id, 0)
	}
	knownbug.Expect(t, left > 0, "the leaver keeps %d copies, and repair reports %d failures", left, got.Failed.Count)
}

// A daemon's capacity leaves out what it serves in place, and the archive's count of its bytes does not.
//
// Known issue (harm): When a provider that serves hashed data in place runs `join` or sets a capacity, the archive
// counts that data against the capacity. It moves those copies away, and the provider loses their pay.
// To avoid it: Give a capacity that includes the hashed data.
func TestKnownBugACapacityMovesHashedCopiesAway(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(4)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0))) // which stands for hashing: the daemon serves them, unlisted
	check(t, f.Begin())
	check(t, f.Commit(catalog.Draft{Drop: ids}))
	for _, id := range ids {
		listAt(f, "p0", id)
	}
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 100_000 }))
	putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{SetCapacity: true}) })
	repair(f, calm())
	knownbug.Expect(t, held(f, 0) < 4, "it keeps %d of the 4 copies that its inventory listed", held(f, 0))
}

// The excess is chosen in the order of the IDs, whether or not it can move.
//
// Known issue (delay): A lower capacity is never reached if an item for which no other provider has room comes first
// among the provider's copies. No error is logged.
// To avoid it: Move other items off it with `move`.
func TestKnownBugAnItemThatCannotMoveStallsAShrink(t *testing.T) {
	t.Parallel()
	const capacity = 300_000
	keeps := func(largeFirst bool) uint64 {
		f := archivetest.NewFixture(t, 2)
		large := make([]byte, 200_000)
		for i := uint32(0); content.ID(large)[0]>>2 != map[bool]byte{true: 0, false: 63}[largeFirst]; i++ {
			binary.BigEndian.PutUint32(large, i)
		}
		f.Write("large", large)
		for i := range byte(4) {
			f.Write(fmt.Sprint("small", i), bytes.Repeat([]byte{i}, 40_000))
		}
		f.Reimport()
		f.UnlistNames()
		must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
		check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = capacity }))
		check(t, f.EditProvider("p1", func(p *catalog.Provider) { p.Capacity = 150_000 }))
		putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{SetCapacity: true}) })
		for range 2 {
			repair(f, archivetest.NewHealth(0, 0))
		}
		return must(f.Version.Holdings(0, catalog.Eventually)).Bytes
	}
	if kept := keeps(false); kept > capacity {
		t.Fatalf("with the large item last, it keeps %d bytes", kept)
	}
	kept := keeps(true)
	knownbug.Expect(t, kept > capacity, "it keeps %d bytes, with a capacity of %d", kept, capacity)
}
