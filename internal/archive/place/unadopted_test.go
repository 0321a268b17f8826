package place

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
)

func TestReleaseCountsOnNoAssignmentThatTheVerdictHasNotAdopted(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 1, f.How))
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	adopted := f.Store.Head().Seq
	due := must(f.Assign("p1", ids))
	f.Now = func() time.Time { return g.Schedule.Start(due + 2) }
	by := func(adopted uint64) *health.Health {
		return health.NewHealth(due+1, calm().Providers, nil, must(WithUnadopted(f.Archive, nil, due+1, adopted)))
	}
	wantError(t, tryRelease(f, "p0", ids, by(adopted)), "is assigned")
	wantError(t, tryRelease(f, "p0", ids, by(f.Store.Head().Seq)), "cannot be read whole")
	check(t, os.CopyFS(filepath.Join(f.StoreDir(1), "v1"), os.DirFS(filepath.Join(f.StoreDir(0), "v1"))))
	removeStoreID(f, 1) // which came with the files, and would make the two stores count once
	check(t, tryRelease(f, "p0", ids, by(f.Store.Head().Seq)))
}
