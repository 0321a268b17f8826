package place

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// setCapacity does what a provider's own request does.
func setCapacity(f *archivetest.Fixture, id mesh.ProviderID, bytes uint64) {
	check(f.T, f.EditProvider(fmt.Sprint("p", id), func(p *catalog.Provider) { p.Capacity = bytes }))
	putRecords(f, func(e settings.Edits) { e.PutMember(id, settings.Member{SetCapacity: true, LastRequest: bytes}) })
}

// stuckByStatus returns what 'repair status' would list.
func stuckByStatus(f *archivetest.Fixture, h *health.Health, short ...mesh.ItemID) archive.Listing[archive.Problem] {
	judge := WithOwnKnowledge(f.Archive, h).Judge(must(PolicyToJudge(f.Archive, health.Policy{})))
	return must(must(LookAhead(f.T.Context(), f.Archive, judge)).Stuck(short))
}

func TestACapacityMovesNoHashedCopy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	for n := range byte(4) {
		hashAndList(f, 0, n)
	}
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Capacity = 100_000 }))
	putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{SetCapacity: true}) })
	repair(f, calm())
	if held(f, 0) < 4 {
		t.Errorf("it keeps %d of the 4 copies that its inventory listed", held(f, 0))
	}
}

func TestAnItemThatCannotMoveStallsNoShrink(t *testing.T) {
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
	if kept > capacity {
		t.Errorf("it keeps %d bytes, with a capacity of %d", kept, capacity)
	}
}

func TestHashedCopiesTakeNoRoomAndOnlyOthersAreMovedForALowerCapacity(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{true, false} { // earlier releases did not mark an inventory's change
		f := archivetest.NewFixture(t, 2)
		f.ImportFiles(1)
		must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
		for n := range byte(4) {
			id := hashAt(f, 0, n)
			if marked {
				listAt(f, "p0", id)
				continue
			}
			check(t, f.Begin())
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: 40_000, Holders: []catalog.Holder{{Provider: 0}}})}))
		}
		setCapacity(f, 0, 150_000)
		f.ImportFiles(3)
		if got := must(Place(t.Context(), f.Archive, 1, only(f.How, 0))); got.Copies.Count != 2 {
			t.Fatalf("it offers room for 2 more copies, and gets %+v", got)
		}
		for want, lostNote := range []string{inPlaceList(0), inPlaceFile} {
			check(t, os.Remove(f.Path(lostNote)))
			setCapacity(f, 0, uint64(90_000-40_000*want))
			if got := repair(f, calm()); got.Copies.Count != 1 || got.Released != 1 || got.Stuck.Count > 0 {
				t.Errorf("one copy is beyond its capacity, and repair gives %+v", got)
			}
		}
		hashAndList(f, 0, 4)
		if got := repair(f, calm()); got.Copies.Count+got.Stuck.Count > 0 || held(f, 0) != 6 {
			t.Errorf("after a further inventory it holds %d copies, and repair gives %+v", held(f, 0), got)
		}
	}
}

func TestUploadedCopiesStillTakeRoomAfterStartingAgainFromAnExport(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(3)
	placeTwoCopies(f)
	earlier := archivetest.NewFixture(t, 0)
	earlier.ImportFiles(1)
	f.UseManifest(nil)
	check(t, errors.Join(os.Remove(f.Path(archive.ManifestFile)), os.CopyFS(f.Path(names.CacheDir), os.DirFS(earlier.Path(names.CacheDir)))))
	startAgain(f)
	setCapacity(f, 0, 30_000)
	repair(f, calm())
	for _, id := range ids {
		if slices.Contains(archive.HolderIDs(f.Item(id)), 0) {
			t.Errorf("it keeps 40,000 bytes of %s", id)
		}
	}
}

// startAgain drops every item that has a holder, and lists it anew from an export.
func startAgain(f *archivetest.Fixture) {
	var export bytes.Buffer
	var all []mesh.ItemID
	check(f.T, f.ExportInventory(&export, false))
	check(f.T, f.Version.Items(func(it catalog.Item) error {
		if len(it.Holders) > 0 {
			all = append(all, it.ID)
		}
		return nil
	}))
	check(f.T, f.Begin())
	check(f.T, f.Commit(catalog.Draft{Drop: all}))
	must(f.ImportInventory(f.T.Context(), &export, archive.Inventory{}))
}

func TestAShrinkPassesOverACopyThatItsTargetRefuses(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	first := health.Distinct(f.ImportFiles(3))[0]
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	front(f, "p1", func(w http.ResponseWriter, r *http.Request) (refused bool) {
		if refused = strings.Contains(r.URL.Path, first.String()); refused {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		return refused
	})
	setCapacity(f, 0, 90_000)
	if got := repair(f, calm()); held(f, 0) != 2 || got.Stuck.Count > 0 {
		t.Errorf("it holds %d copies, after %+v", held(f, 0), got)
	}
}

func TestAShrinkThatAwaitsAVerdictCopiesItsExcessOnce(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(4)
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	setCapacity(f, 0, 90_000)
	late := calm()
	late.Late = true
	if made := repair(f, late).Copies.Count + repair(f, late).Copies.Count + repair(f, calm()).Copies.Count; made != 2 || held(f, 0) != 2 {
		t.Errorf("%d copies were made, and it holds %d", made, held(f, 0))
	}
	f.WantCopies(1, ids...)
}

func TestWorkThatHasNoTargetIsReportedUntilItHasOne(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(*archivetest.Fixture){
		"move --later": func(f *archivetest.Fixture) { check(t, MoveLater(f.Archive, "p0", nil)) },
		"shrink":       func(f *archivetest.Fixture) { setCapacity(f, 0, 1) },
		"leave": func(f *archivetest.Fixture) {
			putRecords(f, func(e settings.Edits) { e.PutMember(0, settings.Member{Leaving: true}) })
		},
		"move": func(f *archivetest.Fixture) {
			if got := move(f, "p0", f.How); got.Failed.Count != 1 {
				t.Errorf("move gives %+v", got)
			}
		},
	} {
		f := archivetest.NewFixture(t, 2)
		id := f.ImportFiles(1)[0]
		setCapacity(f, 1, 1)
		must(Place(t.Context(), f.Archive, 1, f.How))
		if got := stuckByStatus(f, archivetest.NewHealth(9, 0), id); got.Count != 1 {
			t.Errorf("an item cannot be repaired, and the status lists %+v", got)
		}
		ask(f)
		for _, got := range []archive.Listing[archive.Problem]{repair(f, calm()).Stuck, stuckByStatus(f, calm())} {
			if got.Count != 1 || !strings.Contains(got.First[0].Why, `off "p0": no other provider has room`) {
				t.Errorf("%s: it reports %+v", name, got)
			}
		}
		setCapacity(f, 1, 100_000)
		if before, got := stuckByStatus(f, calm()), repair(f, calm()); before.Count+got.Stuck.Count > 0 || held(f, 0) > 0 {
			t.Errorf("%s: with room, the status lists %+v, and repair gives %+v", name, before, got)
		}
	}
}

func TestOfTwoProvidersOverTheirCapacityOneIsRelievedIfThereIsRoomForOne(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	setCapacity(f, 0, 1)
	setCapacity(f, 1, 1)
	got := repair(f, calm())
	if wantAfter(f, got, 1, 1, 0, id, 1, 2); got.Stuck.Count != 1 {
		t.Errorf("it reports %+v", got.Stuck)
	}
}
