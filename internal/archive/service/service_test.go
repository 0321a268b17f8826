package service

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a service whose loops the test steps by hand. It has one item, at p0, p1 and p2.
type rig struct {
	*archivetest.Fixture
	service *Service
	keepers []*archivetest.Keeper
	item    mesh.ItemID
	health  *health.Health
}

func (r *rig) Latest(*archive.Archive) (*health.Health, error) { return r.health, nil }
func (r *rig) LatestOrLate(*archive.Archive) *health.Health    { return r.health }

func newRig(t *testing.T) *rig {
	f := archivetest.NewFetching(t, 4, &fetch.Config{Allow: fetch.Loopback})
	keepers, records := archivetest.NewKeepers(t, 4)
	r := &rig{Fixture: f, keepers: keepers, item: f.ImportFiles(1)[0]}
	must(place.Place(t.Context(), f.Archive, 3, f.How))
	must(0, f.Update(records...))
	archivetest.FoundMesh(t, f.Archive)
	must(deliver.Submit(t.Context(), f.Archive))
	must(0, f.Close())
	open := func() (*archive.Archive, error) { return archivetest.Online(t, must(archive.Open(f.Dir, ""))), nil }
	r.service = must(New(t.Context(), Config{Open: open, Verdicts: r, How: f.How, Log: slog.New(slog.DiscardHandler)}))
	return r
}

// suspend lets the service see a bulletin that suspends so many of the item's holders. It returns the round that the service then starts, if any.
func (r *rig) suspend(holders int) *place.Round {
	r.health = archivetest.NewHealth(0, 0, 0, 0)
	r.health.News = map[mesh.ProviderID]health.News{}
	for _, h := range r.Item(r.item).Holders[:holders] {
		r.health.News[h.Provider] = health.News{Suspended: true, Outage: plan.BriefOutage}
	}
	must(0, r.service.count(r.Archive, r.health.Judge(health.Policy{Copies: 3}), false))
	round, _ := r.service.nextRound(&lane{next: r.service.lastCopies()})
	return round
}

func (r *rig) copiesThatAuditorsKnow() int {
	return len(must(archive.ListedIn(must(r.keepers[0].Latest()), r.item)).Holders)
}

func TestAnItemThatIsDownToItsLastCopyDoesNotWaitForAVerdict(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	if round := r.suspend(1); round != nil {
		t.Fatalf("one holder's outage starts %+v", round)
	}
	if err := r.service.runRound(t.Context(), *r.suspend(2), func() {}); err != nil || r.copiesThatAuditorsKnow() != 4 {
		t.Errorf("the item has %d copies, after %v", r.copiesThatAuditorsKnow(), err)
	}
}

func TestAServiceOnARivalChainSignsNothingMoreAndComesOver(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	other := archivetest.BackUp(t, r.Archive)
	must(0, archivetest.Touch(r.Archive, 7))
	must(0, archivetest.Touch(other, 8))
	must(deliver.Submit(t.Context(), other))
	head := func() mesh.CatalogRef { return must(r.service.Open()).Store.Head() }
	round, rival := *r.suspend(2), head()

	for _, down := range []bool{true, false} {
		for _, k := range r.keepers {
			k.Down.Store(down)
		}
		if err := r.service.runRound(t.Context(), round, func() {}); err == nil || errors.Is(err, errOvertaken) == down || down && head() != rival {
			t.Fatalf("with the auditors down (%t): %v", down, err)
		}
	}
	if head() != other.Store.Head() || !r.service.standby.defers(time.Now()) {
		t.Fatal("it has not caught up, or does not stand by")
	}
	if first, second := recovery.ReportSetAside(r.Archive), recovery.ReportSetAside(r.Archive); first == nil || second != nil {
		t.Errorf("the change that was set aside is reported as %v, and then as %v", first, second)
	}
	if err := r.service.runRound(t.Context(), round, func() {}); err != nil || r.copiesThatAuditorsKnow() != 4 || r.service.standby.defers(time.Now()) {
		t.Errorf("it has not taken over: %v", err)
	}
}

// Auditors that wait for the word serve no verdict, so no other loop notices the missing change.
func TestAFolderThatLacksAnUnadoptedChangeCatchesUpToGiveTheWord(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	other := archivetest.BackUp(t, r.Archive)
	must(0, archivetest.Touch(other, 8))
	must(deliver.Submit(t.Context(), other))

	// One call must do, since another folder may sign before the next.
	if err := r.service.vouch(t.Context(), time.Now); err != nil || must(r.service.Open()).Store.Head() != other.Store.Head() {
		t.Errorf("it has not caught up: %v", err)
	}
}

func TestNoPendingChangeHoldsUpTheServicesWord(t *testing.T) {
	t.Parallel()
	for _, refused := range []bool{true, false} {
		r := newRig(t)
		r.StartMesh(r.keepers)
		if refused {
			must(0, archivetest.Touch(r.Archive, 8))
		} else { // a depositor signs again before each try
			depositor, open, n := archivetest.BackUp(t, r.Archive), r.service.Open, uint64(5)
			r.service.Open = func() (*archive.Archive, error) {
				n++
				must(0, archivetest.Touch(depositor, n))
				must(deliver.Submit(t.Context(), depositor))
				return open()
			}
		}
		for _, k := range r.keepers {
			k.Refuses.Store(refused)
			k.Waits.Store(true)
		}
		if err := r.service.vouch(t.Context(), time.Now); r.keepers[0].Waits.Load() {
			t.Errorf("with a refused change (%t), the auditors still wait: %v", refused, err)
		}
	}
}
