package provider

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// fakeVerdicts is a mesh that notes what is admitted to it.
type fakeVerdicts struct {
	Duty
	placed           []catalog.Placement
	marked, admitted []mesh.ItemID
	withdrawn        []mesh.ItemID
	reported         map[mesh.ItemID]uint64
	listings         int
	confirmed        bool   // auditors have confirmed the marked losses
	address          string // in the catalog
}

func (f *fakeVerdicts) Latest(context.Context) (Duty, bool) { return f.Duty, true }
func (f *fakeVerdicts) Marked(context.Context) (lost, admitted []mesh.ItemID, err error) {
	if f.confirmed {
		return f.marked, nil, nil
	}
	return f.marked, f.marked, nil
}

func (f *fakeVerdicts) Report(_ context.Context, item mesh.ItemID, offset uint64) error {
	f.reported[item] = offset
	return nil
}

func (f *fakeVerdicts) ReadAtAddress(ctx context.Context, item mesh.ItemID) error {
	_, _, err := fetcher.Challenge(ctx, fetch.Source{URL: f.address}, item, 1, 0, 1)
	return err
}

func (f *fakeVerdicts) Withdraw(_ context.Context, items []mesh.ItemID) error {
	f.withdrawn = append(f.withdrawn, items...)
	return nil
}

func (f *fakeVerdicts) Placements(context.Context) ([]catalog.Placement, error) {
	f.listings++
	return f.placed, nil
}

func (f *fakeVerdicts) Admit(_ context.Context, items []mesh.ItemID) error {
	f.admitted = append(f.admitted, items...)
	return nil
}

// owning is a daemon with four copies, whose admitter is stepped by hand.
type owning struct {
	*daemon
	*fakeVerdicts
	admitter *admitter
	data     [][]byte
}

func startOwning(t *testing.T) *owning {
	o := &owning{daemon: start(t, func(c *Config) { c.Notes = t.TempDir() }), fakeVerdicts: &fakeVerdicts{Duty: Duty{Epoch: 1, Catalog: 1, Withdrawals: true}}}
	o.address, o.reported = o.source.URL, map[mesh.ItemID]uint64{}
	for i := range byte(4) {
		o.data = append(o.data, randomBytes(i, 50_000))
		o.placed = append(o.placed, catalog.Placement{Item: o.add(o.data[i]).ID, Size: 50_000})
	}
	o.admitter = o.newAdmitter(o.fakeVerdicts, mesh.NewSchedule(time.Now().Add(-90*time.Minute), time.Hour), slog.New(slog.DiscardHandler))
	o.expectAdmitted("with nothing lost")
	return o
}

func (o *owning) id(i int) mesh.ItemID { return content.ID(o.data[i]) }

func (o *owning) remove(i int) { check(o.t, os.Remove(o.inStore(content.ItemPath(o.id(i))))) }

// nextEpoch has a verdict list some copies as lost, and lets all waits run out.
func (o *owning) nextEpoch(marked ...mesh.ItemID) {
	o.Duty.Epoch++
	o.marked, o.Duty.Lost, o.admitter.nextScan = marked, uint32(len(marked)), time.Time{}
	clear(o.admitter.tries)
}

func (o *owning) expectAdmitted(when string, want ...mesh.ItemID) {
	o.t.Helper()
	o.admitted = nil
	for range 3 {
		check(o.t, o.admitter.step(o.t.Context()))
	}
	slices.SortFunc(want, catalog.CompareIDs)
	if slices.SortFunc(o.admitted, catalog.CompareIDs); !slices.Equal(o.admitted, want) {
		o.t.Fatalf("%s: admitted %v, want %v", when, o.admitted, want)
	}
}

func TestOneReadThatMeetsALossHasAllLossesAdmittedUntilTheyAreMarked(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	o.remove(1)
	o.overwrite(content.ItemPath(o.id(2)), 40_000)
	o.serves(o.data[0])
	o.expectAdmitted("after a read met a missing copy", o.id(0), o.id(1))
	o.serves(o.data[2])
	o.expectAdmitted("after a read met damage", o.id(2))
	o.nextEpoch(o.id(0), o.id(2))
	o.expectAdmitted("when the verdict lacks one, and one is damaged", o.id(1), o.id(2))
	o.add(o.data[1])
	o.add(o.data[2])
	o.nextEpoch(o.id(0), o.id(2))
	if o.expectAdmitted("after a repair"); o.listings != 1 {
		t.Errorf("the placements were listed %d times", o.listings)
	}
}

func TestNothingIsAdmittedThatIsUnmountedReleasedOrNotDue(t *testing.T) {
	o := startOwning(t)
	items := o.inStore(storage.ItemsDir)
	check(t, os.Rename(items, items+".away"))
	o.nextEpoch()
	o.expectAdmitted("while the disk is away")
	check(t, os.Rename(items+".away", items))

	o.remove(0)
	o.placed = append(o.placed[1:], catalog.Placement{Item: mesh.ItemID{1}, Size: 1, Due: 100})
	o.Duty.Catalog++
	o.nextEpoch()
	o.expectAdmitted("after a copy was released, and another placed")
}

func TestACopyWhoseDateIsBroughtForwardIsAdmittedWhenLost(t *testing.T) {
	o := startOwning(t)
	o.placed[0].Due, o.Duty.Catalog, o.Duty.Copies = 100, 2, 4
	o.expectAdmitted("while it is being copied")
	o.placed[0].Due, o.Duty.Catalog = 2, 3
	o.remove(0)
	o.serves(o.data[0])
	o.expectAdmitted("after it was done, and lost", o.id(0))
}

func TestOnlyAVerdictMakesAnAssignedCopyDue(t *testing.T) {
	o := startOwning(t)
	o.admitter.schedule = mesh.NewSchedule(time.Now().Add(-100*time.Hour), time.Hour)
	o.placed[0].Due, o.Duty.Catalog, o.Duty.Copies = 4, 2, 4
	o.remove(0)
	o.nextEpoch()
	o.expectAdmitted("while only a fast clock says that it is due")
	o.nextEpoch()
	o.placed[0].Due, o.Duty.Postponed = 5, 5
	o.expectAdmitted("after a verdict postponed it")
	o.nextEpoch()
	o.expectAdmitted("once it is due", o.id(0))
}

// startOwningMany is startOwning with twenty copies.
func startOwningMany(t *testing.T) (o *owning, all []mesh.ItemID) {
	o = startOwning(t)
	for i := range byte(16) {
		o.data = append(o.data, randomBytes(4+i, 50_000))
		o.placed = append(o.placed, catalog.Placement{Item: o.add(o.data[4+i]).ID, Size: 50_000})
	}
	for i := range o.data {
		all = append(all, o.id(i))
	}
	o.Duty.Catalog, o.Duty.Copies = 2, uint64(len(all))
	return o, all
}

func TestCopiesThatAreBackAreNoticedBeforeTheNextScan(t *testing.T) {
	o, all := startOwningMany(t)
	for i := range all {
		o.remove(i)
	}
	o.nextEpoch(all...)
	o.expectAdmitted("with all of them marked")
	for _, data := range o.data {
		o.add(data)
	}
	o.admitter.nextLook = time.Time{}
	if o.expectAdmitted("with all of them back"); !sameIDs(o.withdrawn, all) {
		t.Errorf("%d of %d copies are withdrawn", len(o.withdrawn), len(all))
	}
}

func TestManyCopiesThatAreBackAreWithdrawnOnceReadWhole(t *testing.T) {
	o, all := startOwningMany(t)
	o.nextEpoch(all[2])
	if o.expectAdmitted("with one back"); !sameIDs(o.withdrawn, all[2:3]) {
		t.Errorf("%d copies are withdrawn, want 1", len(o.withdrawn))
	}

	o.remove(0)
	damaged := slices.Clone(o.data[1])
	damaged[30_000]++
	check(t, errors.Join(os.Chmod(o.inStore(content.ItemPath(o.id(1))), 0o600), os.WriteFile(o.inStore(content.ItemPath(o.id(1))), damaged, 0)))
	for range 2 { // until a verdict has them
		o.nextEpoch(all...)
		o.withdrawn = nil
		if o.expectAdmitted("with one back damaged", o.id(1)); !sameIDs(o.withdrawn, all[2:]) {
			t.Errorf("%d copies are withdrawn, want %d", len(o.withdrawn), len(all)-2)
		}
	}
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
	o.folder, o.address = folder, o.source.URL
	o.admitter = o.newAdmitter(o.fakeVerdicts, o.admitter.schedule, o.admitter.log)
}

func TestDamageIsAdmittedAcrossRestartsUntilItIsMendedOrReleased(t *testing.T) {
	o := startOwning(t)
	for i := range 3 {
		o.overwrite(content.ItemPath(o.id(i)), 40_000)
		o.serves(o.data[i])
	}
	o.expectAdmitted("after reads met damage", o.id(0), o.id(1), o.id(2))
	o.nextEpoch(o.id(0), o.id(1), o.id(2))
	o.crash()
	o.expectAdmitted("after a crash", o.id(0), o.id(1), o.id(2))

	o.placed = o.placed[1:]
	o.remove(0) // while its file is there, it could be listed again
	o.add(o.data[1])
	o.Duty.Catalog++
	o.nextEpoch(o.id(1), o.id(2))
	o.crash()
	o.expectAdmitted("after one was released and one mended", o.id(2))
	o.crash()
	if got := o.admitter.server.Suspects(); !slices.Equal(got, []mesh.ItemID{o.id(2)}) {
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
	a := d.newAdmitter(listed, mesh.NewSchedule(time.Now().Add(-90*time.Minute), time.Hour), slog.New(slog.DiscardHandler))
	for i, name := range []string{"first", "second"} {
		writeFiles(t, films, map[string][]byte{name: data[i]})
		_, err := hashing.Run(t.Context(), d.hashConfig(films))
		check(t, errors.Join(err, a.step(t.Context())))
		if err := d.identify(t.Context()); (err == nil) != (name == "second") || len(listed.admitted) > 0 {
			t.Errorf("with the %s copy: %v, and %d admitted", name, err, len(listed.admitted))
		}
	}
}

func TestReadingALargeCopyThatIsBackHoldsNoAdmissionUp(t *testing.T) {
	o, all := startOwningMany(t)
	large := o.add(randomBytes(99, 2*proofBytes+1))
	o.placed = append(o.placed, catalog.Placement{Item: large.ID, Size: 2*proofBytes + 1})
	o.Duty.Copies++
	o.nextEpoch(append([]mesh.ItemID{large.ID}, all...)...)
	a := o.admitter
	check(t, errors.Join(a.list(t.Context(), o.Duty), a.learnMarked(t.Context(), o.Duty)))
	for piece := range 3 { // each call is out of time from its start
		if o.withheld.isWhole(large.ID) {
			t.Fatalf("it was read whole in %d calls", piece)
		}
		a.readOn(t.Context(), large.ID, large.Size, time.Time{})
	}
	if !o.withheld.isWhole(large.ID) {
		t.Error("the reading does not go on where it stopped")
	}
}

func sameIDs(a, b []mesh.ItemID) bool {
	return slices.Equal(slices.SortedFunc(slices.Values(a), catalog.CompareIDs), slices.SortedFunc(slices.Values(b), catalog.CompareIDs))
}

func TestDamageThatWasFoundBeforeACopyWasListedIsAdmitted(t *testing.T) {
	o, data := startOwning(t), randomBytes(9, 50_000)
	id := o.add(data).ID
	o.overwrite(content.ItemPath(id), 40_000)
	o.serves(data)
	o.Duty.Catalog++
	o.expectAdmitted("after another change")
	o.placed = append(o.placed, catalog.Placement{Item: id, Size: 50_000})
	o.Duty.Catalog, o.Duty.Copies = o.Duty.Catalog+1, 5
	o.nextEpoch()
	o.expectAdmitted("once it is listed", id)
}
