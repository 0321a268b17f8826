package recovery_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

func TestRecoverGetsTheWholeChainFromAGivenServerWithNoVerdictAndNoFounders(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	founders, records := archivetest.NewKeepers(t, 4)
	_, moved := archivetest.NewKeepers(t, 4)
	check(t, f.Update(records...))
	archivetest.FoundMesh(t, f.Archive)
	check(t, errors.Join(archivetest.Touch(f.Archive, 5), f.Update(moved...), archivetest.Touch(f.Archive, 6)))
	must(deliver.Submit(t.Context(), f.Archive))
	for _, k := range founders {
		k.Down.Store(true)
	}
	a := must(recovery.Adopt(t.Context(), t.TempDir(), f.Path(archive.KeyFile), f.Genesis))
	if got := must(recovery.Recover(t.Context(), a, recovery.Recovery{Servers: []string{moved[0].URL}, Fetcher: f.How.Fetcher})); got.Catalog != f.Store.Head() {
		t.Errorf("it is at change %d of %d", got.Catalog.Seq, f.Store.Head().Seq)
	}
}

func TestWithNoVerdictCatchingUpBeginsAtTheLastAdoptedChange(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	counting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/"+layout.Changes) {
			asked.Add(1)
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer counting.Close()
	f := archivetest.NewFixture(t, 2)
	_, records := archivetest.NewKeepers(t, 4)
	records[3].URL = counting.URL
	check(t, f.Update(records...))
	archivetest.FoundMesh(t, f.Archive)
	for n := range uint64(12) {
		check(t, archivetest.Touch(f.Archive, 5+n))
	}
	must(deliver.Submit(t.Context(), f.Archive))
	f.NoteAdopted(f.Store.Head())
	asked.Store(0)
	if must(recovery.CatchUp(t.Context(), f.Archive, nil)); asked.Load() > 1 {
		t.Errorf("an auditor that is down was asked for %d changes", asked.Load())
	}
}
