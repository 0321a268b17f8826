package archive_test

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAGenesisThatVoidsAPromiseIsRefusedWithTheReason(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	before := f.Store.Head()
	for reason, how := range map[string]founding.Founding{
		"5 slots":           {Slots: 5},
		"does not fit":      {Epoch: 10 * time.Second},
		"distant providers": {Params: map[string]uint64{"answer_ms": 500}},
		"under the grace":   {Grace: time.Second},
		"rerun_percent":     {Params: map[string]uint64{"rerun_percent": 0}},
		"no parameter":      {Params: map[string]uint64{"typo": 1}},
		"version 99":        {Params: map[string]uint64{"rules": 99}},
		"version 6":         {Params: map[string]uint64{"rules": 6}},
		"no earlier":        {Anew: true},
	} {
		how.Name = "m"
		_, err := founding.Found(f.Archive, how)
		wantError(t, err, reason)
	}
	if _, err := os.Stat(f.Path(archive.GenesisFile)); !errors.Is(err, fs.ErrNotExist) || f.Store.Head() != before {
		t.Fatalf("a refused genesis left something behind (%v)", err)
	}
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m", Epoch: 2 * time.Second, Test: true}))
	if read := must(mesh.LoadGenesis(f.Path(archive.GenesisFile))); read.ID() != g.ID() || read.Catalog != f.Store.Head() || read.Charter.Hash() != f.Version.CharterHash() {
		t.Error("the genesis file does not pin the catalog and its charter")
	}
	wantError(t, f.SetParams(map[string]uint64{"answer_ms": 5000}, 0), "does not fit")
}

func TestAMeshFoundedAnewContinuesItsEpochsUpwards(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	now := time.Now()
	f.Now = func() time.Time { return now }
	old := must(founding.Found(f.Archive, founding.Founding{Name: "m", Epoch: time.Second, Test: true}))
	now = now.Add(100 * time.Second)
	_, err := founding.Found(f.Archive, founding.Founding{Name: "m"})
	wantError(t, err, "founded already")
	anew := founding.Founding{Name: "m", Anew: true, Start: now.Add(10 * time.Second), First: 111, Params: map[string]uint64{"answer_ms": 5000}}
	_, err = founding.Found(f.Archive, anew)
	wantError(t, err, "112 or later")
	anew.First = 0
	if g := must(founding.Found(f.Archive, anew)); g.Schedule.First != 112 {
		t.Errorf("the first epoch is %d", g.Schedule.First)
	}
	if kept := must(mesh.LoadGenesis(f.Path("genesis-" + old.ID().Short() + ".json"))); kept.ID() != old.ID() {
		t.Error("the old genesis was not kept")
	}
}

func TestMembersKeepTheirIDsAndNobodyInheritsOne(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	check(t, f.Add(archivetest.AuditorRecord(4)))
	check(t, f.Remove(archive.RoleAuditor, "auditor-4"))
	check(t, f.Add(archivetest.AuditorRecord(4)))
	rekeyed := archivetest.AuditorRecord(1)
	rekeyed.Keys = meshtest.Key("fresh").Public()
	wantError(t, f.Add(rekeyed), "already is one")
	wantError(t, f.Update(archivetest.AuditorRecord(9)), "no auditor named")
	check(t, f.Update(rekeyed))
	if err := f.Update(rekeyed); !errors.Is(err, archive.ErrNoChange) {
		t.Errorf("the same record again: %v", err)
	}
	if roster := f.Version.Charter().Roster; roster[4].ID != 5 || roster[1].ID != 1 || roster[1].Keys != rekeyed.Keys {
		t.Errorf("roster %v", roster)
	}
	wantError(t, f.Remove(archive.RoleAuditor, "auditor-0", "auditor-1"), "roster has 3")

	client := archive.Record{Role: archive.RoleClient, Name: "lab", Keys: meshtest.Key("lab").Public()}
	check(t, f.Add(client))
	authorized := f.Version.Charter().Authorizes(client.Keys.Sign)
	check(t, f.Remove(archive.RoleClient, "lab"))
	if !authorized || f.Version.Charter().Authorizes(client.Keys.Sign) {
		t.Error("a client's authority did not follow its record")
	}
}

func TestParametersCannotBeScheduledInThePastOrFarAhead(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	cheat := map[string]uint64{"cheat_epochs": 2}
	wantError(t, f.SetParams(cheat, 20), "not founded")
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	wantError(t, f.SetParams(cheat, 2), "from epoch 3 to 100003")
	wantError(t, f.SetParams(cheat, 100_004), "from epoch 3 to 100003")
	check(t, f.SetParams(cheat, 20))
	if f.Version.NotBefore() != 20 || f.Version.Charter().Params.CheatEpochs != 2 {
		t.Errorf("cheat_epochs %d from epoch %d", f.Version.Charter().Params.CheatEpochs, f.Version.NotBefore())
	}
}

// inForce returns the charter of the newest change that is due in an epoch.
func inForce(f *archivetest.Fixture, epoch mesh.Epoch) *mesh.Charter {
	seq := f.Store.Head().Seq
	for must(f.Store.Header(seq)).NotBefore > epoch {
		seq--
	}
	charter, _, err := f.Store.Charter(seq)
	return must(charter, err)
}

func TestScheduledParametersHoldNothingBack(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m", Params: map[string]uint64{"cheat_epochs": 1}}))
	want := func(epoch mesh.Epoch, cheat, rerun uint64, auditors int) {
		t.Helper()
		if c := inForce(f, epoch); c.Params.CheatEpochs != cheat || c.Params.RerunPercent != rerun || len(c.Roster) != auditors {
			t.Errorf("epoch %d has %d auditors and %+v", epoch, len(c.Roster), c.Params)
		}
	}
	check(t, f.SetParams(map[string]uint64{"cheat_epochs": 2}, 20))
	check(t, errors.Join(f.Add(archivetest.AuditorRecord(4)), f.RotateKey(meshtest.Key("next")), f.SetParams(map[string]uint64{"rerun_percent": 30}, 0)))
	want(3, 1, 30, 5)
	want(19, 1, 30, 5)
	want(20, 2, 30, 5)

	head := f.Store.Head()
	wantError(t, f.SetParams(map[string]uint64{"answer_ms": 1}, 30), "answer_ms")
	if err := f.SetParams(map[string]uint64{"cheat_epochs": 2}, 20); !errors.Is(err, archive.ErrNoChange) || f.Store.Head() != head {
		t.Errorf("a refused schedule, or the same one again, signed something: %v", err)
	}
	check(t, f.SetParams(map[string]uint64{"cheat_epochs": 2}, 30)) // postponed
	want(29, 1, 30, 5)
	want(30, 2, 30, 5)
	check(t, f.SetParams(map[string]uint64{"cheat_epochs": 1}, 0)) // called off
	want(30, 1, 30, 5)

	// A change signed just before the epoch must not bring the parameters forward.
	check(t, f.SetParams(map[string]uint64{"cheat_epochs": 2}, 40))
	f.Now = func() time.Time { return g.Schedule.Start(38) }
	check(t, f.Add(archivetest.AuditorRecord(5)))
	want(39, 1, 30, 5)
	want(40, 2, 30, 6)
}

func TestAfterRotationOnlyTheNewKeySignsAndOneCommandAtATime(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	next, path := meshtest.Key("next"), f.Path("next.key")
	check(t, errors.Join(next.Save(path), f.RotateKey(next)))
	withNew, withOld := must(archive.Open(f.Dir, path)), must(archive.Open(f.Dir, ""))
	wantError(t, withNew.Add(archivetest.AuditorRecord(4)), "another command")
	check(t, errors.Join(f.Add(archivetest.AuditorRecord(5)), f.Close()))
	wantError(t, withOld.Add(archivetest.AuditorRecord(4)), "not the archive's current key")
	check(t, errors.Join(withOld.Close(), withNew.Add(archivetest.AuditorRecord(4)), withNew.Close()))
	if n := len(withNew.Version.Charter().Roster); n != 6 {
		t.Errorf("%d auditors: a change was built on a stale version", n)
	}
}

// direct hands requests to the handlers at their URLs, with no socket, so that time can be virtual.
type direct map[string]http.Handler

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	handler, answer := d["http://"+r.URL.Host], httptest.NewRecorder()
	if handler == nil {
		return nil, errors.New("it is down")
	}
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestSubmitSendsWhatIsMissingAndNeedsAQuorum(t *testing.T) {
	records, stores, auditors := archivetest.AuditorRecords(4), make([]*catalog.Store, 4), direct{}
	for i := range records {
		store, server := archivetest.ServeChanges(t)
		stores[i], records[i].URL, auditors[server.URL] = store, server.URL, server.Config.Handler
	}
	deliver.AuditorClient.Transport = auditors
	defer func() { deliver.AuditorClient.Transport = nil }()
	a := must(archive.Init(t.TempDir(), "", records...))
	defer a.Close()
	archivetest.FoundMesh(t, a)
	synctest.Test(t, func(t *testing.T) { submitToFewerAndFewer(t, a, stores, func() { delete(auditors, records[1].URL) }) })
}

func submitToFewerAndFewer(t *testing.T, a *archive.Archive, stores []*catalog.Store, stopSecond func()) {
	for _, changes := range []int{0, 1, 9, 0} {
		for range changes {
			check(t, a.SetParams(map[string]uint64{"cheat_epochs": a.Store.Head().Seq}, 0))
		}
		if d := must(deliver.Submit(t.Context(), a)); d.Accepted != 4 || !d.Enough || stores[3].Head() != a.Store.Head() {
			t.Fatalf("after %d more changes: %+v", changes, d)
		}
	}

	must(stores[0].Commit(a.Secret, catalog.Draft{})) // as a thief of the key would
	check(t, a.SetParams(map[string]uint64{"cheat_epochs": 99}, 0))
	d := must(deliver.Submit(t.Context(), a))
	if !d.Enough || len(d.Failed) != 1 {
		t.Fatalf("with one auditor on another chain: %+v", d)
	}
	wantError(t, errors.New(d.Failed[0].Why), "someone else has the archive's key")
	stopSecond()
	if d := must(deliver.Submit(t.Context(), a)); d.Enough || d.Accepted != 2 {
		t.Errorf("with two of four: %+v", d)
	}
}

func TestASecretKeyIsNotTakenForARecord(t *testing.T) {
	t.Parallel()
	_, err := archive.LoadRecords(archivetest.NewFixture(t, 0).Path(archive.KeyFile))
	wantError(t, err, "must never be sent")
}

func FuzzRecord(f *testing.F) {
	f.Add(archivetest.AuditorRecord(0).Encode())
	f.Add(archive.Record{Role: archive.RoleProvider, Name: "p", URL: "http://p.invalid", Kind: catalog.Stock}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := archive.ParseRecord(data); err == nil && !reflect.DeepEqual(must(archive.ParseRecord(r.Encode())), r) {
			t.Errorf("%+v does not survive encoding", r)
		}
	})
}
