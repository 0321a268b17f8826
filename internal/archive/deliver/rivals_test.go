package deliver_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Auditor 0 holds a rival, and auditor 3 is down.
func TestAChainThatMoreThanFHoldGoesOnBesideARival(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{0, 1, 2} {
		keepers, records := archivetest.NewKeepers(t, 4)
		a := foundOn(t, records)
		check(t, a.SetParams(map[string]uint64{"rerun_percent": 12}, 900))
		for range 2 {
			must(keepers[0].Commit(a.Secret, catalog.Draft{}))
		}
		handNewest(t, a, keepers[1:1+holders])
		setDown(keepers, 3)
		check(t, archivetest.Touch(a, 5))
		d := must(deliver.Submit(t.Context(), a))
		if sent := keepers[1].Head() == a.Store.Head(); sent != (holders == 2) || d.Enough {
			t.Errorf("with %d holders, sent is %t: %+v", holders, sent, d)
		}
		moved := records[1]
		moved.Keys = archivetest.AuditorRecord(9).Keys
		if err := a.Update(moved); (err == nil) != (holders == 2) {
			t.Errorf("with %d holders, a change of roster gives %v", holders, err)
		}
	}
}

func TestAFolderIsOutvotedOnlyIfNoMoreThanFHoldItsChain(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{0, 1, 2} {
		keepers, records := archivetest.NewKeepers(t, 4)
		a := foundOn(t, records)
		check(t, a.SetParams(map[string]uint64{"rerun_percent": 12}, 900))
		for _, k := range keepers[:2] {
			must(k.Commit(a.Secret, catalog.Draft{}))
		}
		handNewest(t, a, keepers[2:2+holders])
		check(t, archivetest.Touch(a, 5))
		if d, err := deliver.Submit(t.Context(), a); holders < 2 {
			wantError(t, err, deliver.ErrStale.Error())
		} else if err != nil || d.Enough || keepers[3].Head() != a.Store.Head() {
			t.Errorf("with an even split: %+v, %v", d, err)
		}
	}
}

func handNewest(t *testing.T, a *archive.Archive, keepers []*archivetest.Keeper) {
	for _, k := range keepers {
		change := must(os.Open(must(a.Store.ChangeFile(a.Store.Head().Seq))))
		must(k.Import(change))
		check(t, change.Close())
	}
}
