package provider

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/route"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// fakeVerdicts is a mesh whose auditors fetch the daemon's statement at each notice.
type fakeVerdicts struct {
	Duty
	placed            []catalog.Placement
	listings, notices int
}

func (f *fakeVerdicts) Latest(context.Context) (Duty, bool) { return f.Duty, true }

func (f *fakeVerdicts) Placements(context.Context) (mesh.ProviderID, []catalog.Placement, error) {
	f.listings++
	return 0, f.placed, nil
}

func (f *fakeVerdicts) Notify(context.Context) error {
	f.notices++
	return nil
}

// owning is a daemon with four copies, whose checker is stepped by hand.
type owning struct {
	*daemon
	*fakeVerdicts
	checker *checker
	data    [][]byte
}

func (d *daemon) follow(f *fakeVerdicts) *owning {
	schedule := mesh.NewSchedule(time.Now().Add(-90*time.Minute), time.Hour)
	return &owning{daemon: d, fakeVerdicts: f, checker: d.newChecker(f, schedule, slog.New(slog.DiscardHandler))}
}

func startOwning(t *testing.T) *owning {
	o := start(t, func(c *Config) { c.Notes = t.TempDir() }).follow(&fakeVerdicts{Duty: Duty{Epoch: 1, Catalog: 1}})
	for i := range byte(4) {
		o.hold(randomBytes(i, 50_000))
	}
	o.expectStated("with nothing wrong")
	return o
}

// hold uploads a copy, and has a new version of the catalog list it.
func (o *owning) hold(data []byte) mesh.ItemID {
	o.add(data)
	return o.list(data)
}

func (o *owning) list(data []byte) mesh.ItemID {
	o.data, o.placed = append(o.data, data), append(o.placed, catalog.Placement{Item: content.ID(data), Size: uint64(len(data))})
	o.Duty.Catalog, o.Duty.Copies = o.Duty.Catalog+1, uint64(len(o.placed))
	return content.ID(data)
}

func (o *owning) id(i int) mesh.ItemID { return content.ID(o.data[i]) }

func (o *owning) remove(i int) { check(o.t, os.Remove(o.inStore(content.ItemPath(o.id(i))))) }

// nextEpoch brings a verdict, and lets all waits run out.
func (o *owning) nextEpoch() {
	o.Duty.Epoch++
	o.checker.nextScan, o.checker.nextLook, o.checker.toldAt = time.Time{}, time.Time{}, time.Time{}
	clear(o.checker.retryAt)
}

// stated steps the checker, and returns the copies of the statement that an auditor then gets from the daemon's address.
func (o *owning) stated() (ids []mesh.ItemID) {
	o.t.Helper()
	for range 3 {
		check(o.t, o.checker.step(o.t.Context()))
	}
	auditor := route.Network{Fetch: fetch.Config{Allow: fetch.Loopback}}
	listed := catalog.Provider{URL: o.source.URL, Key: own.Public().Sign}
	parts, err := auditor.Statement(o.t.Context(), o.config.Authority.meshID, &mesh.Charter{Params: mesh.Params{AnswerMillis: 600_000}}, &listed, o.Duty.Epoch+1)
	check(o.t, err)
	for _, part := range parts {
		if part.Catalog != o.Duty.Catalog {
			o.t.Fatalf("the statement names version %d of the catalog, and the newest is %d", part.Catalog, o.Duty.Catalog)
		}
		for place := range part.Places() {
			ids = append(ids, o.placed[place].Item)
		}
	}
	return ids
}

func (o *owning) expectStated(when string, want ...mesh.ItemID) {
	o.t.Helper()
	if got := o.stated(); !sameIDs(got, want) {
		o.t.Fatalf("%s: the statement has %v, want %v", when, got, want)
	}
}

func TestOneReadThatFailsHasAllUnservedCopiesStatedUntilTheyAreBack(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	o.remove(1)
	o.overwrite(content.ItemPath(o.id(2)), 40_000)
	o.serves(o.data[0])
	o.expectStated("after a read met an absent copy", o.id(0), o.id(1))
	o.serves(o.data[2])
	o.expectStated("after a read met damage", o.id(0), o.id(1), o.id(2))
	if got := o.Overview(t.Context()).Unserved; got != (Unserved{Absent: 2, Damaged: 1}) {
		t.Errorf("the overview has %+v", got)
	}
	if got := o.Overview(t.Context()).UnservedIDs; !sameIDs(got.Absent, []mesh.ItemID{o.id(0), o.id(1)}) || !sameIDs(got.Damaged, []mesh.ItemID{o.id(2)}) {
		t.Errorf("the overview names %v", got)
	}
	o.add(o.data[1])
	o.add(o.data[2])
	o.expectStated("after a repair", o.id(0))
	if o.listings != 1 {
		t.Errorf("the placements were listed %d times", o.listings)
	}
}

func TestAuditorsAreToldOfNewCopiesAfterEachVerdictAndTwiceAnEpoch(t *testing.T) {
	o := startOwning(t)
	slot := o.checker.schedule.SlotLength()
	expect := func(when string, waited time.Duration, want int) {
		t.Helper()
		o.notices, o.checker.toldAt = 0, time.Now().Add(-waited)
		if o.stated(); o.notices != want {
			t.Errorf("%s: %d notices, want %d", when, o.notices, want)
		}
	}
	expect("with all served", time.Hour, 0)
	o.remove(0)
	o.serves(o.data[0])
	expect("just after the last notice", 0, 0)
	expect("with a new copy", slot, 1)
	expect("with no news", 4*slot, 0)
	expect("after half an epoch", 5*slot, 1)
	o.Duty.Epoch++
	expect("after a verdict", slot, 1)
}

func TestNothingIsStatedWhileTheStoreIsAwayOrThatIsReleasedOrNotDue(t *testing.T) {
	o := startOwning(t)
	items := o.inStore(storage.ItemsDir)
	check(t, os.Rename(items, items+".away"))
	o.nextEpoch()
	o.expectStated("while the disk is away")
	check(t, os.Rename(items+".away", items))

	o.remove(0)
	o.placed = append(o.placed[1:], catalog.Placement{Item: mesh.ItemID{1}, Size: 1, Due: 100})
	o.Duty.Catalog++
	o.nextEpoch()
	o.expectStated("after a copy was released, and another placed")
}

func TestAStatementNamesPlacesInTheNewestCatalog(t *testing.T) {
	o := startOwning(t)
	o.remove(1)
	o.nextEpoch()
	o.expectStated("at first", o.id(1))
	o.placed = append(o.placed[1:], catalog.Placement{Item: o.add(randomBytes(9, 100)).ID, Size: 100}) // as many as before
	o.Duty.Catalog++
	o.expectStated("after the places have moved", o.id(1))
}

func TestACopyWhoseDateIsBroughtForwardIsStatedWhenAbsent(t *testing.T) {
	o := startOwning(t)
	o.placed[0].Due, o.Duty.Catalog, o.Duty.Copies = 100, 12, 5
	o.expectStated("while it is being copied")
	o.placed[0].Due, o.Duty.Catalog = 2, 13
	o.remove(0)
	o.serves(o.data[0])
	o.expectStated("after it was done, and deleted", o.id(0))
}

func TestOnlyAVerdictMakesAnAssignedCopyDue(t *testing.T) {
	o := startOwning(t)
	o.checker.schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
	o.placed[0].Due, o.Duty.Catalog, o.Duty.Copies = 4, 12, 5
	o.remove(0)
	o.nextEpoch()
	o.expectStated("while only a fast clock says that it is due")
	o.nextEpoch()
	o.placed[0].Due, o.Duty.Postponed = 5, 5
	o.expectStated("after a verdict postponed it")
	o.nextEpoch()
	o.expectStated("once it is due", o.id(0))
}

func TestCopiesThatAreBackAreNoticedBeforeTheNextScanAndReadWhole(t *testing.T) {
	o := startOwning(t)
	for i := range byte(16) {
		o.hold(randomBytes(4+i, 50_000))
	}
	var all []mesh.ItemID
	for i := range o.data {
		o.remove(i)
		all = append(all, o.id(i))
	}
	o.nextEpoch()
	o.expectStated("with all of them absent", all...)
	for i, data := range o.data {
		check(t, os.WriteFile(o.inStore(content.ItemPath(o.id(i))), data, 0o644))
	}
	o.overwrite(content.ItemPath(o.id(1)), 30_000)
	o.checker.nextLook = time.Time{}
	o.expectStated("with all of them back, and one damaged", o.id(1))
}

// crash puts a new daemon on the same store in the old one's place. It gets a copy of the
// notes as they are now, since the old one saves its own again as it stops, at some later moment.
func (o *owning) crash() {
	folder, config := o.folder, o.config
	config.Notes = o.t.TempDir()
	notes, err := os.ReadDir(o.config.Notes)
	check(o.t, fault.IgnoreMissing(err))
	for _, note := range notes {
		data, err := os.ReadFile(filepath.Join(o.config.Notes, note.Name()))
		if check(o.t, fault.IgnoreMissing(err)); err == nil { // a temporary file may have gone
			check(o.t, os.WriteFile(filepath.Join(config.Notes, note.Name()), data, 0o600))
		}
	}
	o.stop()
	o.rebuilds.reading.Lock() // a write that is given up halfway would outlive this daemon, as none outlives a process
	o.rebuilds.cancel()
	o.rebuilds.reading.Unlock()
	o.Server.Close()
	o.daemon = start(o.t, func(c *Config) { *c = config })
	o.folder = folder
	o.checker = o.newChecker(o.fakeVerdicts, o.checker.schedule, o.checker.log)
}

func TestDamageIsStatedAcrossRestartsUntilItIsMendedOrReleased(t *testing.T) {
	o := startOwning(t)
	for i := range 3 {
		o.overwrite(content.ItemPath(o.id(i)), 40_000)
		o.serves(o.data[i])
	}
	o.expectStated("after reads met damage", o.id(0), o.id(1), o.id(2))
	o.nextEpoch()
	o.crash()
	o.expectStated("after a crash", o.id(0), o.id(1), o.id(2))

	o.placed = o.placed[1:]
	o.remove(0) // while its file is there, it could be listed again
	o.add(o.data[1])
	o.Duty.Catalog++
	o.nextEpoch()
	o.crash()
	o.expectStated("after one was released and one mended", o.id(2))
	o.crash()
	if got := o.checker.server.Suspects(); !slices.Equal(got, []mesh.ItemID{o.id(2)}) {
		t.Errorf("it still remembers %v", got)
	}
}

func TestAStoreThatIsBegunLateIsTakenOnceItHasEveryCopy(t *testing.T) {
	d, films, listed := start(t, nil), t.TempDir(), &fakeVerdicts{Duty: Duty{Epoch: 1, Catalog: 1}}
	d.config.Authority.standing.Store(&Standing{Epoch: 1, Row: &verdict.ProviderRow{Runs: 1}})
	wantError(t, d.identify(t.Context()), "the mesh audits copies here")
	data := [][]byte{randomBytes(1, 100), randomBytes(2, 100)}
	for _, film := range data {
		listed.placed = append(listed.placed, catalog.Placement{Item: content.ID(film), Size: 100})
	}
	o := d.follow(listed)
	for i, name := range []string{"first", "second"} {
		writeFiles(t, films, map[string][]byte{name: data[i]})
		_, err := hashing.Run(t.Context(), d.hashConfig(films))
		check(t, err)
		stated := o.stated()
		if err := d.identify(t.Context()); (err == nil) != (name == "second") || len(stated) > 0 {
			t.Errorf("with the %s copy: %v, and %d stated", name, err, len(stated))
		}
	}
}

func TestReadingALargeCopyThatIsBackHoldsNoStatementUp(t *testing.T) {
	o := startOwning(t)
	large := o.add(randomBytes(99, 2*proofBytes+1))
	o.unproved.add(large.ID, large.Size, true)
	for piece := range 3 { // each call is out of time from its start
		if !o.unproved.has(large.ID) {
			t.Fatalf("it was read whole in %d calls", piece)
		}
		o.checker.readOn(t.Context(), large.ID, large.Size, time.Time{})
	}
	if o.unproved.has(large.ID) {
		t.Error("the reading does not go on where it stopped")
	}
}

func sameIDs(a, b []mesh.ItemID) bool {
	return slices.Equal(slices.SortedFunc(slices.Values(a), catalog.CompareIDs), slices.SortedFunc(slices.Values(b), catalog.CompareIDs))
}

func TestDamageThatWasFoundBeforeACopyWasListedIsStated(t *testing.T) {
	o, data := startOwning(t), randomBytes(9, 50_000)
	id := o.add(data).ID
	o.overwrite(content.ItemPath(id), 40_000)
	o.serves(data)
	o.Duty.Catalog++
	o.expectStated("after another change")
	o.list(data)
	o.nextEpoch()
	o.expectStated("once it is listed", id)
}
