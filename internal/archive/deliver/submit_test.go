package deliver_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func serveOnly(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func TestAnAuditorThatStallsDoesNotHoldUpDelivery(t *testing.T) {
	_, records := archivetest.NewKeepers(t, 4)
	records[0].URL = serveOnly(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-t.Context().Done()
		}
		http.NotFound(w, r)
	})
	a := must(archive.Init(t.TempDir(), "", records...))
	defer a.Close()
	archivetest.FoundMesh(t, a)
	d := must(deliver.Submit(t.Context(), a))
	if !d.Enough || len(d.Failed) != 1 || d.Failed[0].Why != deliver.ErrStraggler.Error() {
		t.Errorf("%+v", d)
	}
}

func TestAChangeIsSentAgainIfItsIdleConnectionWasClosed(t *testing.T) {
	_, records := archivetest.NewKeepers(t, 4)
	for i := range records {
		store, keeper := archivetest.ServeChanges(t)
		var used sync.Map // by the sender's address
		records[i].URL = serveOnly(t, func(w http.ResponseWriter, r *http.Request) {
			if _, reused := used.LoadOrStore(r.RemoteAddr, nil); reused && r.Method == http.MethodPost {
				_, _ = io.Copy(io.Discard, r.Body)
				panic(http.ErrAbortHandler)
			} else if r.Header.Get("Range") != "" && store.Head().Seq == 0 {
				w.WriteHeader(http.StatusNotFound) // with no body to read, the sender keeps the connection
				return
			}
			keeper.Config.Handler.ServeHTTP(w, r)
		})
	}
	a := must(archive.Init(t.TempDir(), "", records...))
	defer a.Close()
	archivetest.FoundMesh(t, a)
	if d, err := deliver.Submit(t.Context(), a); err != nil || !d.Enough {
		t.Errorf("%+v, %v", d, err)
	}
}

func TestAuditorsThatStallCannotKeepTheSendersPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, newest = 1, 2
		places, began := new(deliver.SendingPlaces), time.Now()
		for range deliver.ParallelAuditors {
			defer must(places.Take(t.Context(), old, 1<<30))()
			defer must(places.Take(t.Context(), newest, 0))()
		}
		defer must(places.Take(t.Context(), newest, 0))()
		if waited := time.Since(began); waited != deliver.PlaceTime {
			t.Errorf("an honest auditor waited %v", waited)
		}
	})
}

// sendToAll returns how long 300 uploads take, if each takes so long.
func sendToAll(t *testing.T, took time.Duration) (all time.Duration, mostAtOnce int64) {
	var sending sync.WaitGroup
	var mu sync.Mutex
	var atOnce int64
	count := func(change int64) {
		mu.Lock()
		defer mu.Unlock()
		atOnce += change
		mostAtOnce = max(mostAtOnce, atOnce)
	}
	places, began := new(deliver.SendingPlaces), time.Now()
	for range 300 {
		sending.Go(func() {
			defer must(places.Take(t.Context(), 1, 1<<20))()
			count(1)
			time.Sleep(took)
			count(-1)
			places.Widen(1, took)
		})
	}
	sending.Wait()
	return time.Since(began), mostAtOnce
}

func TestMoreAuditorsAreSentAChangeAtOnceOnlyIfUploadsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick = 220 * time.Millisecond
		if all, _ := sendToAll(t, quick); all > 3*quick {
			t.Errorf("far auditors and a wide link took %v", all)
		}
		if _, most := sendToAll(t, deliver.PlaceTime*3/4); most != deliver.ParallelAuditors {
			t.Errorf("a full link had %d uploads at once", most)
		}
	})
}

func TestTheFirstAuditorHasTimeToTakeAChangeOverASlowLink(t *testing.T) {
	const size, atTwoMbit = 1_300_000, 5200 * time.Millisecond
	if wait := deliver.FirstWait(size); wait < atTwoMbit+time.Second || deliver.FirstWait(catalog.MaxChangeBytes) > 15*time.Second {
		t.Errorf("the others wait %v, and for the largest change %v", wait, deliver.FirstWait(catalog.MaxChangeBytes))
	}
}

func TestAServerThatIsNoAuditorDoesNotCountAsOne(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
		_, records := archivetest.NewKeepers(t, 7)
		a := foundOn(t, records[:4])
		for i := 4; i < 7; i++ {
			records[i].URL = serveOnly(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		}
		wantError(t, a.Add(records[4:]...), "only 4 answer")

		charter := *a.Version.Charter()
		charter.Roster = mesh.Roster{records[4].Auditor(4), records[5].Auditor(5), records[6].Auditor(6)}
		if _, _, confirmed := recovery.PollNext(t.Context(), a, a.Store.Head(), &charter); confirmed {
			t.Errorf("answers of %d confirm that there is no further change", status)
		}
	}
}

func TestAQuorumOfAFormerRosterIsNotEnough(t *testing.T) {
	t.Parallel()
	keepers, records := archivetest.NewKeepers(t, 5)
	a := foundOn(t, records[:4])
	check(t, a.Add(records[4]))
	must(deliver.Submit(t.Context(), a))
	check(t, a.SetParams(map[string]uint64{"rerun_percent": 12}, 900))
	handNewest(t, a, keepers[:3])
	for _, k := range keepers[3:] {
		must(k.Commit(a.Secret, catalog.Draft{}))
	}
	check(t, archivetest.Touch(a, 5))
	if d := must(deliver.Submit(t.Context(), a)); d.Enough || d.Accepted != 3 {
		t.Errorf("%+v", d)
	}
}

// Auditor 3 is down, auditor 1 changes its key, and auditor 0 moves before that is adopted.
func TestAnAuditorThatMovesFillsItsEarlierSeatOnlyWithItsKey(t *testing.T) {
	t.Parallel()
	for _, keepsKey := range []bool{true, false} {
		keepers, records := archivetest.NewKeepers(t, 6)
		a := foundOn(t, records[:4])
		for _, k := range keepers {
			k.Status.Store(&deliver.SeatStatus{Genesis: a.Genesis.ID(), Adopted: a.Store.Head().Seq})
		}
		moved, rekeyed := records[0], records[1]
		if moved.URL, rekeyed.Keys = records[4].URL, records[5].Keys; !keepsKey {
			moved.Keys = records[4].Keys
		}
		check(t, a.Update(rekeyed))
		setDown(keepers, 0, 3)
		check(t, a.Update(moved))
		if d := must(deliver.Submit(t.Context(), a)); d.Enough != keepsKey || d.Accepted != 3 {
			t.Errorf("keeping its key is %t: %+v", keepsKey, d)
		}
	}
}
