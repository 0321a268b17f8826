package client_test

import (
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAnUnseenEpochIsPaidToItsOwnPayee(t *testing.T) {
	w := newWorld(t)
	changed := w.Version.Providers()[1]
	changed.Payee = "another"
	w.pass(1)
	share := must(verdict.FindProvider(w.Last, 1)).Share
	w.Change(t, catalog.Draft{Providers: []catalog.Provider{changed}})
	w.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}})
	w.pass(1)
	for _, s := range []*host{w.auditors[0], newHost(t, http.FileServer(http.Dir(w.Root)))} {
		got := must(w.open(client.Options{OnlyServers: true}, s).Earnings(t.Context(), 1, 1, 3))
		roundedDown := got.Spread == share || got.Spread == share-1
		if got.Paid["provider-1"] != share || got.Paid["another"] != share+got.Spread || !roundedDown || got.Basis.Spread() != got.Spread || got.Held != 0 {
			t.Errorf("got %+v, want %d for each epoch", got, share)
		}
	}
}

func TestHeldEarningsGoToThePayeeThatEarnedThem(t *testing.T) {
	w := newWorldUnder(t, 6, time.Hour)
	w.pass(1)
	paid := must(verdict.FindProvider(w.Last, 1)).Share
	w.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}})
	held := must(verdict.FindHeld(w.Last, 1))
	servers := []*host{w.auditors[0], newHost(t, http.FileServer(http.Dir(w.Root)))}
	expect := func(paid, held uint64) {
		t.Helper()
		for _, s := range servers {
			got := must(w.open(client.Options{OnlyServers: true}, s).Earnings(t.Context(), 1, 1, 2))
			if len(got.Paid) != 1 || got.Paid["provider-1"] != paid || got.Held != held {
				t.Errorf("got %+v, want %d paid and %d held", got, paid, held)
			}
		}
	}
	if expect(paid, held); held == 0 {
		t.Fatal("nothing was held")
	}

	changed := w.Version.Providers()[1]
	changed.Payee = "another"
	w.Change(t, catalog.Draft{Providers: []catalog.Provider{changed}})
	w.pass(1)
	expect(paid+held, 0)
	for _, bad := range [][2]client.Epoch{{0, 1}, {2, 1}, {1, 9}} {
		if _, err := w.open(client.Options{}).Earnings(t.Context(), 1, bad[0], bad[1]); err == nil {
			t.Errorf("the epochs %v were accepted", bad)
		}
	}
}

func TestAKeyIsFoundWithoutTheTableUnlessTheHintIsWrong(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	for _, lie := range [][]byte{nil, {}, verdict.ProviderKey(0), verdict.ProviderKey(99)} {
		var tables atomic.Int32
		server := w.editing(func(r *http.Request, honest []byte) []byte {
			if path.Base(r.URL.Path) == "table" {
				tables.Add(1)
			}
			if strings.Contains(r.URL.Path, layout.Keys) && lie != nil {
				return lie
			}
			return honest
		})
		v := must(w.open(client.Options{OnlyServers: true}, server).Latest(t.Context()))
		row := must(v.ProviderWithKey(t.Context(), catalogtest.ProviderKey(2).Public().Sign))
		if row.ID != 2 || (tables.Load() > 0) != (lie != nil) {
			t.Errorf("with the hint %v, provider %d was found in %d tables", lie, row.ID, tables.Load())
		}
		_, err := v.ProviderWithKey(t.Context(), catalogtest.ProviderKey(9).Public().Sign)
		wantError(t, err, client.ErrNotFound)
	}
}
