package deliver_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func setDown(keepers []*archivetest.Keeper, down ...int) {
	for _, k := range keepers {
		k.Down.Store(false)
	}
	for _, i := range down {
		keepers[i].Down.Store(true)
	}
}

func foundOn(t *testing.T, records []archive.Record) *archive.Archive {
	a := must(archive.Init(t.TempDir(), "", records...))
	archivetest.FoundMesh(t, a)
	must(deliver.Submit(t.Context(), a))
	return archivetest.Online(t, a)
}

func TestARosterThatCouldNotMakeAQuorumIsNeitherSignedNorSent(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 10)
	a := foundOn(t, records[:7])
	setDown(keepers, 5, 6, 7, 8, 9)
	wantError(t, a.Remove(archive.RoleAuditor, "auditor-0", "auditor-1"), "needs 4 of its 5 auditors, and only 3 answer; start auditor-5, auditor-6")
	wantError(t, a.Add(records[7:]...), "needs 7 of its 10")

	founded := a.Store.Head()
	a.Guard = func(mesh.Roster) error { return nil } // as with an offline key
	check(t, a.Remove(archive.RoleAuditor, "auditor-0", "auditor-1"))
	if d := must(deliver.Submit(t.Context(), a)); d.Enough || keepers[2].Head() != founded {
		t.Errorf("%+v", d)
	}
	check(t, archivetest.Online(t, a).Add(records[:2]...))
	check(t, a.Remove(archive.RoleAuditor, "auditor-5", "auditor-6"))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough {
		t.Errorf("%+v", d)
	}
}

func TestSubmitReachesTheRosterInOfficeBehindSeveralChangesOfRoster(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 9)
	a := foundOn(t, records[:4])
	for _, k := range keepers {
		k.Status.Store(&deliver.SeatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
	}
	check(t, a.Add(records[4:8]...))
	check(t, a.Remove(archive.RoleAuditor, "auditor-0", "auditor-1", "auditor-2", "auditor-3"))
	check(t, a.Add(records[8]))
	if !deliver.Unsent(t.Context(), a) {
		t.Error("changes that nobody has count as sent")
	}
	for _, down := range [][]int{{0, 1, 2, 3}, nil} {
		setDown(keepers, down...)
		if d := must(deliver.Submit(t.Context(), a)); d.Enough != (down == nil) || d.Enough != (keepers[0].Head() == a.Store.Head()) {
			t.Errorf("with %v down: %+v, and the first founder has change %d", down, d, keepers[0].Head().Seq)
		}
	}
	if deliver.Unsent(t.Context(), a) {
		t.Error("changes that all have count as unsent")
	}
	for _, k := range keepers {
		k.Status.Store(&deliver.SeatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
	}
	if setDown(keepers, 0, 1, 2, 3); !must(deliver.Submit(t.Context(), a)).Enough {
		t.Error("the founders are needed after they have left")
	}
}

func TestNewcomersThatAreBehindDoNotBringBackTheFounders(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 13)
	a := foundOn(t, records[:4])
	check(t, a.Add(records[4:8]...))
	check(t, a.Remove(archive.RoleAuditor, "auditor-0", "auditor-1", "auditor-2", "auditor-3"))
	for i, k := range keepers {
		k.Status.Store(&deliver.SeatStatus{Genesis: a.Genesis.ID(), Adopted: map[bool]uint64{true: a.Store.Head().Seq, false: a.Genesis.Catalog.Seq}[i < 8]})
	}
	setDown(keepers, 0, 1, 2, 3)
	check(t, a.Add(records[8:]...))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough {
		t.Errorf("%+v", d)
	}
}

func TestChangesAreDatedByTheAuditorsClocksAndNotByOneOfThem(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 4)
	a := foundOn(t, records)
	right := a.Earliest()
	for i, k := range keepers[:3] {
		k.Ahead.Store(int64(100 * a.Genesis.Schedule.EpochLength()))
		check(t, deliver.Vet(t.Context(), a, a.Version.Charter().Roster))
		if got := a.Earliest(); i == 0 && got > right+1 || i == 2 && got < right+99 {
			t.Errorf("with %d clocks 100 epochs ahead, the earliest went from %d to %d", i+1, right, got)
		}
	}
}

func TestSilentAuditorsAreNotWaitedForAtEachChange(t *testing.T) {
	t.Parallel()
	_, records := archivetest.NewKeepers(t, 4)
	a := foundOn(t, records)
	roster := a.Version.Charter().Roster
	late, cancel := context.WithDeadline(t.Context(), time.Time{}.Add(1))
	defer cancel()
	check(t, deliver.Vet(late, a, roster))
	rival := archivetest.BackUp(t, a)
	check(t, archivetest.Touch(rival, 7))
	must(deliver.Submit(t.Context(), rival))
	check(t, deliver.Vet(t.Context(), a, roster))
	if _, err := deliver.Submit(t.Context(), a); !errors.Is(err, deliver.ErrStale) {
		t.Errorf("delivery did not ask again: %v", err)
	}
}

func TestTheMachinesThatAuditorsLeaveDoNotAnswerForTheirNewOnes(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 6)
	a := foundOn(t, records[:4])
	moved := records[:2]
	moved[0].URL, moved[1].URL = records[4].URL, records[5].URL
	setDown(keepers, 4, 5)
	wantError(t, a.Update(moved...), "only 2 answer; start auditor-0, auditor-1")
	setDown(keepers, 5)
	check(t, a.Update(moved...))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough || len(d.Failed) != 1 {
		t.Errorf("%+v", d)
	}
}

// Whoever is down for the real change and for the backup's, and whenever the backup
// is restored, the auditors never split so that neither chain has a quorum.
func TestAFolderFromABackupNeverSplitsTheAuditors(t *testing.T) {
	outages := [][]int{{}, {0}, {3}, {0, 1}, {2, 3}}
	for i := range len(outages) * len(outages) {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			t.Parallel()
			keepers, records := archivetest.NewKeepers(t, 4)
			a := foundOn(t, records)
			backup := archivetest.BackUp(t, a)
			setDown(keepers, outages[i/len(outages)]...)
			check(t, archivetest.Touch(a, 5))
			delivered := must(deliver.Submit(t.Context(), a)).Enough

			setDown(keepers, outages[i%len(outages)]...)
			if err := archivetest.Touch(backup, 6); err != nil && !errors.Is(err, deliver.ErrStale) {
				t.Fatal(err)
			}
			for range 2 {
				if d, err := deliver.Submit(t.Context(), backup); delivered && err == nil && d.Enough {
					t.Errorf("the stale folder reports %+v", d)
				}
				setDown(keepers)
			}
			for _, k := range keepers {
				if head := k.Head(); head.Seq == a.Store.Head().Seq && (head == a.Store.Head()) != delivered {
					t.Errorf("an auditor holds the rival change; the first was delivered: %t", delivered)
				}
			}
		})
	}
}

func TestAChangeByAnotherCommandInTheSameFolderIsNotStale(t *testing.T) {
	t.Parallel()
	_, records := archivetest.NewKeepers(t, 4)
	a := foundOn(t, records)
	other := archivetest.Online(t, must(archive.Open(a.Dir, "")))
	check(t, errors.Join(archivetest.Touch(a, 5), archivetest.Touch(other, 6)))
	must(deliver.Submit(t.Context(), other))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough {
		t.Errorf("%+v", d)
	}
}

func TestAnotherArchiveAtTheFormerAuditorsAddressesHoldsNothingUp(t *testing.T) {
	t.Parallel()
	former, records := archivetest.NewKeepers(t, 4)
	present, moved := archivetest.NewKeepers(t, 4)
	a := foundOn(t, records)
	check(t, errors.Join(a.Update(moved...), a.Close()))
	must(deliver.Submit(t.Context(), a))
	stranger := must(archive.Init(t.TempDir(), "", records...))
	check(t, stranger.Close())
	setDown(former, 2, 3)
	for _, k := range former[:2] {
		check(t, k.GoBack(0))
		check(t, k.Fetch(t.Context(), catalog.Goal{Ref: stranger.Store.Head()}, catalog.Changes(stranger.Path(archive.CatalogDir))))
	}
	if _, err := deliver.Submit(t.Context(), a); !errors.Is(err, deliver.ErrStale) {
		t.Errorf("while the former auditors are in office: %v", err)
	}
	for _, k := range present {
		k.Status.Store(&deliver.SeatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
	}
	check(t, archivetest.Touch(a, 5))
	if d := must(deliver.Submit(t.Context(), a)); !d.Enough {
		t.Errorf("%+v", d)
	}
}
