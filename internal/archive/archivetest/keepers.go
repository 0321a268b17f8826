package archivetest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Keeper is the part of an auditor that takes and serves changes, and can be down.
type Keeper struct {
	*catalog.Store
	Down    atomic.Bool
	Status  atomic.Pointer[deliver.SeatStatus] // nil for none
	Verdict atomic.Pointer[verdict.Head]       // nil for none
	Ahead   atomic.Int64                       // its clock's lead
	// Refuses makes it take no change. Waits makes it wait for the archive's word, which any key can give.
	Refuses, Waits atomic.Bool
}

func NewKeepers(t *testing.T, n mesh.AuditorID) (keepers []*Keeper, records []archive.Record) {
	for _, record := range AuditorRecords(n) {
		store, inner := ServeChanges(t)
		k := &Keeper{Store: store}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { k.serve(w, r, inner.Config.Handler) }))
		t.Cleanup(server.Close)
		record.URL = server.URL
		keepers, records = append(keepers, k), append(records, record)
	}
	return keepers, records
}

func (k *Keeper) serve(w http.ResponseWriter, r *http.Request, changes http.Handler) {
	if k.Down.Load() {
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Date", time.Now().Add(time.Duration(k.Ahead.Load())).UTC().Format(http.TimeFormat))
	switch path, status, latest := r.URL.Path[1:], k.Status.Load(), k.Verdict.Load(); {
	case path == deliver.StatusPath && status != nil:
		_ = json.NewEncoder(w).Encode(struct { // the client sees a failure
			*deliver.SeatStatus
			vouch.Request
		}{status, k.request()})
	case path == layout.Latest && latest != nil:
		_, _ = w.Write(latest.Encode())
	case path == vouch.Path:
		k.Waits.Store(false)
	case path == layout.Changes && k.Refuses.Load():
		http.Error(w, "over its daily limit", http.StatusForbidden)
	default:
		changes.ServeHTTP(w, r)
	}
}

func (k *Keeper) request() vouch.Request {
	if k.Waits.Load() {
		return vouch.Request{Waits: true, Nonce: mesh.Hash{1}}
	}
	return vouch.Request{}
}

// StartMesh gives the auditors a status, the catalog and the founding word.
func (f *Fixture) StartMesh(keepers []*Keeper) {
	for _, k := range keepers {
		k.Status.Store(&deliver.SeatStatus{Genesis: f.Genesis.ID()})
		k.Waits.Store(true)
	}
	must(deliver.Submit(f.T.Context(), f.Archive))
	must(deliver.Vouch(f.T.Context(), f.Archive, 0))
	check(f.T, f.Close())
}
