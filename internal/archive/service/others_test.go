package service

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func TestAFolderThatKeepsAddingItemsHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	other, added := archivetest.BackUp(t, r.Archive), uint64(0)
	deposit := func() {
		added++
		must(0, archivetest.Touch(other, added))
		must(deliver.Submit(t.Context(), other))
	}
	round := *r.suspend(2)
	deposit()
	// It signs before the round, and again between the round's first look and its signing.
	if err := r.service.runRound(t.Context(), round, deposit); err != nil || r.copiesThatAuditorsKnow() != 4 || r.service.standby.defers(time.Now()) {
		t.Errorf("the item has %d copies, after %v", r.copiesThatAuditorsKnow(), err)
	}
}

func TestAServiceStandsByForAFolderThatRepairsButNotForEver(t *testing.T) {
	t.Parallel()
	for _, midway := range []bool{false, true} {
		r := newRig(t)
		other := archivetest.BackUp(t, r.Archive)
		round, repair := *r.suspend(2), func() {
			holder := other.Version.Providers()[must(archive.ListedIn(other.Version, r.item)).Holders[2].Provider]
			must(0, errors.Join(place.ForceRelease(other, holder.Name, nil), other.Close()))
			must(deliver.Submit(t.Context(), other))
		}
		if !midway {
			repair()
			repair = func() {}
		}
		if err := r.service.runRound(t.Context(), round, repair); !errors.Is(err, errOvertaken) && !midway || !r.service.standby.defers(time.Now()) {
			t.Errorf("midway %v: it does not stand by: %v", midway, err)
		}
		if r.service.standby.defers(time.Now().Add(-longestDeferral * time.Hour)) {
			t.Error("it leaves work undone for ever")
		}
	}
}
