package archive

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A keeper is the part of an auditor that takes and serves changes, and can be down.
type keeper struct {
	*catalog.Store
	down   atomic.Bool
	status atomic.Pointer[seatStatus] // nil for none
	ahead  atomic.Int64               // its clock's lead
}

func newKeepers(t *testing.T, n mesh.AuditorID) (keepers []*keeper, records []Record) {
	for _, record := range auditorRecords(n) {
		store, inner := serveChanges(t)
		k := &keeper{Store: store}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if k.down.Load() {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set("Date", time.Now().Add(time.Duration(k.ahead.Load())).UTC().Format(http.TimeFormat))
			if status := k.status.Load(); status != nil && r.URL.Path == "/"+statusPath {
				_ = json.NewEncoder(w).Encode(status) // the client sees a failure
				return
			}
			inner.Config.Handler.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		record.URL = server.URL
		keepers, records = append(keepers, k), append(records, record)
	}
	return keepers, records
}

func setDown(keepers []*keeper, down ...int) {
	for _, k := range keepers {
		k.down.Store(false)
	}
	for _, i := range down {
		keepers[i].down.Store(true)
	}
}

// online makes an archive ask the auditors before it signs, as the commands do.
func online(t *testing.T, a *Archive) *Archive {
	a.Guard = func(roster mesh.Roster) error { return a.Vet(t.Context(), roster) }
	check(t, a.Close())
	t.Cleanup(func() { a.Close() })
	return a
}

func foundOn(t *testing.T, records []Record) *Archive {
	a := must(Init(t.TempDir(), "", records...))
	foundMesh(t, a)
	must(a.Submit(t.Context()))
	return online(t, a)
}

func backUp(t *testing.T, a *Archive) *Archive {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(a.dir)))
	return online(t, must(Open(dir, "")))
}

func (a *Archive) touch(n uint64) error {
	return errors.Join(a.SetParams(map[string]uint64{"cheat_epochs": n}, 0), a.Close())
}

func TestARosterThatCouldNotMakeAQuorumIsNeitherSignedNorSent(t *testing.T) {
	keepers, records := newKeepers(t, 10)
	a := foundOn(t, records[:7])
	setDown(keepers, 5, 6, 7, 8, 9)
	wantError(t, a.Remove(RoleAuditor, "auditor-0", "auditor-1"), "needs 4 of its 5 auditors, and only 3 answer; start auditor-5, auditor-6")
	wantError(t, a.Add(records[7:]...), "needs 7 of its 10")

	founded := a.Store.Head()
	a.Guard = func(mesh.Roster) error { return nil } // as with an offline key
	check(t, a.Remove(RoleAuditor, "auditor-0", "auditor-1"))
	if d := must(a.Submit(t.Context())); d.Enough || keepers[2].Head() != founded {
		t.Errorf("%+v", d)
	}
	check(t, online(t, a).Add(records[:2]...))
	check(t, a.Remove(RoleAuditor, "auditor-5", "auditor-6"))
	if d := must(a.Submit(t.Context())); !d.Enough {
		t.Errorf("%+v", d)
	}
}

func TestSubmitReachesTheRosterInOfficeBehindSeveralChangesOfRoster(t *testing.T) {
	keepers, records := newKeepers(t, 9)
	a := foundOn(t, records[:4])
	for _, k := range keepers {
		k.status.Store(&seatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
	}
	check(t, a.Add(records[4:8]...))
	check(t, a.Remove(RoleAuditor, "auditor-0", "auditor-1", "auditor-2", "auditor-3"))
	check(t, a.Add(records[8]))
	if !a.Unsent(t.Context()) {
		t.Error("changes that nobody has count as sent")
	}
	for _, down := range [][]int{{0, 1, 2, 3}, nil} {
		setDown(keepers, down...)
		if d := must(a.Submit(t.Context())); d.Enough != (down == nil) || d.Enough != (keepers[0].Head() == a.Store.Head()) {
			t.Errorf("with %v down: %+v, and the first founder has change %d", down, d, keepers[0].Head().Seq)
		}
	}
	if a.Unsent(t.Context()) {
		t.Error("changes that all have count as unsent")
	}
	for _, k := range keepers {
		k.status.Store(&seatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
	}
	if setDown(keepers, 0, 1, 2, 3); !must(a.Submit(t.Context())).Enough {
		t.Error("the founders are needed after they have left")
	}
}

func TestNewcomersThatAreBehindDoNotBringBackTheFounders(t *testing.T) {
	keepers, records := newKeepers(t, 13)
	a := foundOn(t, records[:4])
	check(t, a.Add(records[4:8]...))
	check(t, a.Remove(RoleAuditor, "auditor-0", "auditor-1", "auditor-2", "auditor-3"))
	for i, k := range keepers {
		k.status.Store(&seatStatus{Genesis: a.Genesis.ID(), Adopted: map[bool]uint64{true: a.Store.Head().Seq, false: a.Genesis.Catalog.Seq}[i < 8]})
	}
	setDown(keepers, 0, 1, 2, 3)
	check(t, a.Add(records[8:]...))
	if d := must(a.Submit(t.Context())); !d.Enough {
		t.Errorf("%+v", d)
	}
}

func TestChangesAreDatedByTheAuditorsClocksAndNotByOneOfThem(t *testing.T) {
	keepers, records := newKeepers(t, 4)
	a := foundOn(t, records)
	right := a.Earliest()
	for i, k := range keepers[:3] {
		k.ahead.Store(int64(100 * a.Genesis.Schedule.EpochLength()))
		check(t, a.Vet(t.Context(), a.Version.Charter().Roster))
		if got := a.Earliest(); i == 0 && got > right+1 || i == 2 && got < right+99 {
			t.Errorf("with %d clocks 100 epochs ahead, the earliest went from %d to %d", i+1, right, got)
		}
	}
}

func TestSilentAuditorsAreNotWaitedForAtEachChange(t *testing.T) {
	_, records := newKeepers(t, 4)
	a := foundOn(t, records)
	roster := a.Version.Charter().Roster
	late, cancel := context.WithDeadline(t.Context(), time.Time{}.Add(1))
	defer cancel()
	check(t, a.Vet(late, roster))
	rival := backUp(t, a)
	check(t, rival.touch(7))
	must(rival.Submit(t.Context()))
	check(t, a.Vet(t.Context(), roster))
	if _, err := a.Submit(t.Context()); !errors.Is(err, ErrStale) {
		t.Errorf("delivery did not ask again: %v", err)
	}
}

func TestTheMachinesThatAuditorsLeaveDoNotAnswerForTheirNewOnes(t *testing.T) {
	keepers, records := newKeepers(t, 6)
	a := foundOn(t, records[:4])
	moved := records[:2]
	moved[0].URL, moved[1].URL = records[4].URL, records[5].URL
	setDown(keepers, 4, 5)
	wantError(t, a.Update(moved...), "only 2 answer; start auditor-0, auditor-1")
	setDown(keepers, 5)
	check(t, a.Update(moved...))
	if d := must(a.Submit(t.Context())); !d.Enough || len(d.Failed) != 1 {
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
			keepers, records := newKeepers(t, 4)
			a := foundOn(t, records)
			backup := backUp(t, a)
			setDown(keepers, outages[i/len(outages)]...)
			check(t, a.touch(5))
			delivered := must(a.Submit(t.Context())).Enough

			setDown(keepers, outages[i%len(outages)]...)
			if err := backup.touch(6); err != nil && !errors.Is(err, ErrStale) {
				t.Fatal(err)
			}
			for range 2 {
				if d, err := backup.Submit(t.Context()); delivered && err == nil && d.Enough {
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
	_, records := newKeepers(t, 4)
	a := foundOn(t, records)
	other := online(t, must(Open(a.dir, "")))
	check(t, errors.Join(a.touch(5), other.touch(6)))
	must(other.Submit(t.Context()))
	if d := must(a.Submit(t.Context())); !d.Enough {
		t.Errorf("%+v", d)
	}
}
