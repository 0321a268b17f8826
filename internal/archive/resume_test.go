package archive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// tornCopy signs three changes, and returns a copy of the folder that took the
// catalog's indexes and trees before them, as a backup of a folder in use can.
func tornCopy(t *testing.T) (original, torn *archive.Archive) {
	f := archivetest.NewFixture(t, 1)
	before, dir := t.TempDir(), t.TempDir()
	check(t, os.CopyFS(before, os.DirFS(f.Path(archive.CatalogDir))))
	for n := range uint64(3) {
		check(t, archivetest.Touch(f.Archive, n+1))
	}
	check(t, os.CopyFS(dir, os.DirFS(f.Dir)))
	for _, sub := range []string{"index", "trees"} {
		to := filepath.Join(dir, archive.CatalogDir, sub)
		check(t, errors.Join(os.RemoveAll(to), os.Rename(filepath.Join(before, sub), to)))
	}
	torn = must(archive.Open(dir, f.KeyPath))
	t.Cleanup(func() { torn.Close() })
	return f.Archive, torn
}

func TestACopyThatLacksTheIndexesOfItsChangesSignsAfterThem(t *testing.T) {
	t.Parallel()
	original, torn := tornCopy(t)
	check(t, archivetest.Touch(torn, 9))
	if err := torn.Store.Expect(original.Store.Head()); err != nil {
		t.Errorf("the unsent changes are gone: %v", err)
	}
}

func TestChangesThatLackTheirIndexesAreTakenUpForSendingWithoutTheKey(t *testing.T) {
	t.Parallel()
	original, torn := tornCopy(t)
	torn.KeyPath = torn.Path("elsewhere")
	if check(t, torn.FinishNoted()); torn.Version.Ref() != original.Store.Head() {
		t.Errorf("change %d would be sent as the newest", torn.Version.Ref().Seq)
	}
}

func TestNothingIsSignedOverAChangeThatCannotBeTakenUp(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(string) error{
		"missing": os.Remove, "cut off": func(path string) error { return os.Truncate(path, 50) }, "empty": func(path string) error { return os.Truncate(path, 0) },
	} {
		original, torn := tornCopy(t)
		seq := original.Store.Head().Seq - 1
		check(t, damage(filepath.Join(torn.Path(archive.CatalogDir), "changes", fmt.Sprint(seq))))
		if err := archivetest.Touch(torn, 9); !errors.Is(err, catalog.ErrStranded) || torn.Store.Head().Seq != seq-1 {
			t.Errorf("with change %d %s, the newest is %d: %v", seq, name, torn.Store.Head().Seq, err)
		}
	}
}

func TestAChangeThatLacksItsIndexIsStillFollowedByTheScheduleThatItOwes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 20}, 900))
	obstacle := filepath.Join(f.Path(archive.CatalogDir), "trees", fmt.Sprint(f.Store.Head().Seq+1))
	check(t, os.Mkdir(obstacle, 0o755))
	wantError(t, f.SetParams(map[string]uint64{"cheat_epochs": 7}, 0), "storing change")
	check(t, errors.Join(os.Remove(obstacle), f.Ready()))
	o := must(f.SignedOutlook())
	if s := o.Scheduled; o.Charter.Params.CheatEpochs != 7 || s == nil || s.From != 900 || s.Params.RerunPercent != 20 {
		t.Errorf("the chain ends in %+v, with the schedule %+v", o.Charter.Params, s)
	}
}
