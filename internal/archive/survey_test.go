package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A keeper is the part of an auditor that takes and serves changes, and can be down.
type keeper struct {
	*catalog.Store
	down atomic.Bool
}

func newKeepers(t *testing.T, n mesh.AuditorID) (keepers []*keeper, records []Record) {
	for _, record := range auditorRecords(n) {
		store, inner := serveChanges(t)
		k := &keeper{Store: store}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if k.down.Load() {
				panic(http.ErrAbortHandler)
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
