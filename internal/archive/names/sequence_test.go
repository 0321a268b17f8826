package names_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var sequences = flag.Uint64("sequences", 3, "random sequences of commands to try")

// A world is an archive with two folders and their backups, and a model of what users were told.
// Every file has a name and bytes of its own, except for twins.
type world struct {
	*archivetest.Fixture
	random  *rand.Rand
	folders [2]*archive.Archive
	backups []string
	// safe has the files that were placed and submitted, dropped the paths whose drop was, and
	// pending the files that each folder has imported since.
	safe    map[string]mesh.ItemID
	dropped map[string]bool
	pending [2]map[string]mesh.ItemID
	log     []string
}

func (w *world) open(dir string) *archive.Archive {
	copied := w.T.TempDir()
	check(w.T, os.CopyFS(copied, os.DirFS(dir)))
	return must(archive.Open(copied, ""))
}

// importFile imports a new file in a folder that may be out of date. It may crash before it signs.
func (w *world) importFile(i int, crash bool) {
	w.Archive = w.folders[i]
	name := fmt.Sprintf("d%d/\xff%d", w.random.IntN(3), len(w.log))
	id := w.Write(name, fmt.Append(nil, []any{name, name, "twin"}[w.random.IntN(3)]))
	if crash {
		check(w.T, w.Reload())
		defer w.Obstruct(w.Store.Head().Seq + 1)()
	}
	if _, err := files.ImportFolder(w.T.Context(), w.Archive, w.DataPath(name)); !crash {
		check(w.T, err)
		w.pending[i][w.DataPath(name)] = id
	}
}

func (w *world) recover(i int) error {
	_, err := recovery.Recover(w.T.Context(), w.folders[i], recovery.Recovery{Fetcher: w.How.Fetcher})
	if !errors.Is(err, names.ErrMissingPack) {
		check(w.T, err)
	}
	return err
}

// place places and submits from a folder that is up to date, and reports whether that succeeded.
func (w *world) place(i int) bool {
	got := must(place.PlaceWithNames(w.T.Context(), w.folders[i], 2, w.How))
	must(deliver.Submit(w.T.Context(), w.folders[i]))
	if got.NamesFailed != "" || got.Failed.Count > 0 {
		return false
	}
	for path, id := range w.pending[i] {
		if _, err := names.Resolve(w.folders[i], path); err == nil { // a rival's twin is an earlier version if its bytes were dropped since
			w.safe[path] = id
		} else if id != content.ID([]byte("twin")) {
			w.T.Fatalf("%q is lost after %q", path, w.log)
		}
	}
	clear(w.pending[i])
	return true
}

func (w *world) drop(i int) {
	paths := slices.Sorted(maps.Keys(w.safe))
	if unread := w.recover(i); len(paths) > 0 {
		path := paths[w.random.IntN(len(paths))]
		if _, err := names.Drop(w.T.Context(), w.folders[i], path); (err != nil) != (unread != nil) {
			w.T.Fatalf("drop gave %v, and recover %v, after %q", err, unread, w.log)
		} else if err == nil {
			delete(w.safe, path)
			w.dropped[path] = w.place(i)
		}
	}
}

func (w *world) step() {
	i := w.random.IntN(2)
	op := []string{"import", "import", "crash", "place", "place", "place with providers down", "drop", "back up", "put back", "unpack"}[w.random.IntN(10)]
	w.log = append(w.log, fmt.Sprint(op, " ", i))
	switch op {
	case "import", "crash":
		w.importFile(i, op == "crash")
	case "place", "place with providers down":
		w.SetDown(op != "place", 0, 1)
		_ = w.recover(i)
		w.importFile(i, false)
		w.SetDown(op != "place" && w.random.IntN(2) == 0, 0, 1)
		if w.place(i) {
			w.compare(w.folders[i])
		}
		w.SetDown(false, 0, 1)
	case "drop":
		w.drop(i)
	case "back up":
		w.backups = append(w.backups, w.open(w.folders[i].Dir).Dir)
	case "put back":
		_ = w.recover(i)
		w.place(i) // otherwise the folder may have the only copy of a listed head
		w.folders[i] = w.open(w.backups[w.random.IntN(len(w.backups))])
	case "unpack":
		overlay(w.T, w.folders[i].Path(names.CacheDir), filepath.Join(w.backups[w.random.IntN(len(w.backups))], names.CacheDir))
	}
}

func (w *world) compare(a *archive.Archive) {
	current := map[string]mesh.ItemID{}
	check(w.T, names.Files(a, func(f names.File) error {
		current[f.Path] = f.ID
		if _, err := a.Listed(f.ID); err != nil || w.dropped[f.Path] {
			w.T.Fatalf("%q is back, or lacks its item (%v), after %q", f.Path, err, w.log)
		}
		return nil
	}))
	for path, id := range w.safe {
		if current[path] != id || names.Holders(a, id) != 2 {
			w.T.Fatalf("%q is lost after %q", path, w.log)
		}
	}
}

func TestNoSequenceOfFoldersBackupsCrashesAndOutagesLosesANameOrUndoesADrop(t *testing.T) {
	t.Parallel()
	for seed := range *sequences {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSequence(t, seed, func() {})
		})
	}
}

func runSequence(t *testing.T, seed uint64, beforeStep func()) {
	w := &world{Fixture: archivetest.NewFounded(t), random: rand.New(rand.NewPCG(seed, 0)), dropped: map[string]bool{}}
	w.safe = map[string]mesh.ItemID{w.DataPath("first"): w.Write("first", []byte("first"))}
	placeTwoCopies(w.Fixture)
	must(deliver.Submit(t.Context(), w.Archive))
	w.backups = []string{w.Dir}
	w.folders, w.pending = [2]*archive.Archive{w.open(w.Dir), w.open(w.Dir)}, [2]map[string]mesh.ItemID{{}, {}}
	for range 25 {
		beforeStep()
		w.step()
	}
	for round, i := range []int{0, 1, 0, 1} {
		_ = w.recover(i)
		if !w.place(i) && round > 0 {
			t.Fatalf("with every provider up, place still fails after %q", w.log)
		}
	}
	w.Archive = w.folders[1]
	w.compare(must(w.RecoverWith(w.Secret)))
	named := map[mesh.ItemID]bool{}
	for _, f := range archivetest.Entries(w.Archive) {
		if _, unlisted := w.Listed(f.ID); unlisted == nil {
			named[f.ID] = true
		}
	}
	if w.FileItems() != len(named) {
		t.Errorf("%d items have a name, and %d are listed, after %q", len(named), w.FileItems(), w.log)
	}
}

// The service fetches other folders' changes while a command runs beside it.
func TestAnEditIsMadeAgainOnAnotherFoldersThatArrivedMeanwhile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.Write("a", []byte("same"))
	placeTwoCopies(f)
	other := (&world{Fixture: f}).open(f.Dir)
	f.Write("b", []byte("same"))
	f.Progress = func(_, _ uint64) {
		must(names.Drop(t.Context(), other, f.DataPath("a")))
		must(place.StoreNames(t.Context(), other, 2, f.How))
		check(t, must(catalog.Open(f.Path(archive.CatalogDir))).Fetch(t.Context(), catalog.Goal{Ref: other.Store.Head()}, catalog.Changes(other.Path(archive.CatalogDir))))
	}
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("b")))
	f.WantNames("b")
	must(f.Listed(content.ID([]byte("same"))))
}

func TestAFlippedBitCostsNoNameThatOnlyTheFolderHas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.Write("a", []byte("a"))
	f.Reimport()
	must(deliver.Submit(t.Context(), f.Archive))
	for _, path := range must(filepath.Glob(f.Path(names.CacheDir) + "/*")) {
		data := must(os.ReadFile(path))
		data[len(data)-20] ^= 1
		check(t, os.WriteFile(path, data, 0o600))
		must(f.RecoverInPlace(f.Genesis))
		f.WantNames("a")
	}
	f.NoteAdopted(f.Store.Head())
	placeTwoCopies(f)
	if left := must(os.ReadDir(f.Path(names.CacheDir))); len(left) != 2 {
		t.Errorf("once a verdict has adopted the names, the cache has %v", left)
	}
}
