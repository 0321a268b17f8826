package files_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func copyOfFolder(t *testing.T, dir string) *archive.Archive {
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return must(archive.Open(copied, ""))
}

// send places and submits what a folder has.
func send(f *archivetest.Fixture, a *archive.Archive) {
	must(place.PlaceWithNames(f.T.Context(), a, 2, f.How))
	must(deliver.Submit(f.T.Context(), a))
}

// recoverFolder reports whether it could read all the names.
func recoverFolder(f *archivetest.Fixture, a *archive.Archive) bool {
	_, err := recovery.Recover(f.T.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})
	if !errors.Is(err, names.ErrMissingPack) {
		check(f.T, err)
	}
	return err == nil
}

// twoFolders returns an archive that has stored some files, and a copy of its folder.
func twoFolders(t *testing.T, stored ...string) (*archivetest.Fixture, *archive.Archive) {
	f := archivetest.NewFounded(t)
	for _, name := range stored {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	send(f, f.Archive)
	return f, copyOfFolder(t, f.Dir)
}

// importUnsent signs so many imports in a folder that its changes outnumber those of the mesh.
func importUnsent(f *archivetest.Fixture, a *archive.Archive, name string) {
	for _, text := range []string{"1", "2", "3", "4", "5", "6", "7", "8", name} {
		f.Write(name, []byte(text))
		must(files.ImportFolder(f.T.Context(), a, f.Data))
	}
}

func TestAnOlderImportThatWasNeverSentDisplacesNoConfirmedOne(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "report", "kind")
	f.Write("passing", []byte("passing"))
	check(t, os.Remove(f.DataPath("kind")))
	f.Write("kind/inner", []byte("inner"))
	importUnsent(f, f.Archive, "report")
	check(t, errors.Join(os.Remove(f.DataPath("passing")), os.RemoveAll(f.DataPath("kind"))))
	f.Write("report", []byte("final"))
	f.Write("kind", []byte("a file again"))
	must(files.ImportFolder(t.Context(), other, f.Data))
	send(f, other)
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	wantContents(f, "", onDisk(t, f.Data))
}

func TestAnOlderImportThatWasNeverSentUndoesNoDrop(t *testing.T) {
	t.Parallel()
	for _, byID := range []bool{true, false} {
		f, other := twoFolders(t, "private", "stays")
		importUnsent(f, f.Archive, "private")
		name := must(names.Resolve(other, f.DataPath("private")))[0].String()
		if !byID {
			name = f.DataPath("private")
			f.Write("private", []byte("bytes that the other folder never saw"))
			f.Reimport()
		}
		must(names.Drop(t.Context(), other, name))
		send(f, other)
		recoverFolder(f, f.Archive)
		if send(f, f.Archive); f.FileItems() != 1 {
			t.Errorf("after a drop of %s, %d files are listed", name, f.FileItems())
		}
		wantRestored(f, "", false, "stays")
	}
}

func TestAnImportNeedsNoProviderToGoOnFromAnotherFoldersSnapshot(t *testing.T) {
	t.Parallel()
	for _, unread := range []int{1, 3} {
		f, other := twoFolders(t, "changed", "stays")
		for i := range unread {
			f.Write("changed", []byte{byte(i)})
			f.Write("added/file", []byte("added"))
			must(files.ImportFolder(t.Context(), other, f.Data))
		}
		send(f, other)
		f.SetDown(true, 0, 1)
		recoverFolder(f, f.Archive)
		check(t, errors.Join(os.Remove(f.DataPath("changed")), os.RemoveAll(f.DataPath("added"))))
		must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AssumeDeleted: true})) // only the other folder has seen those files
		f.SetDown(false, 0, 1)
		send(f, f.Archive)
		wantRestored(f, "", false, "stays")
		wantRestored(f, "", true, "added added/file changed stays")
	}
}

func TestADropEndsAnotherFoldersUnsentImport(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stopAt, importsBehind uint64 }{{2, 0}, {2, 3}, {0, 3}} {
		f, other := twoFolders(t, "set/old", "stays")
		private := f.Write("set/private", []byte("private"))
		importUntil(t, f.Archive, f.DataPath("set"), c.stopAt)
		must(names.DropFolders(t.Context(), other, f.DataPath("set")))
		send(f, other)
		f.SetDown(true, 0, 1)
		recoverFolder(f, f.Archive)
		for range c.importsBehind {
			importPaths(f, "stays")
		}
		f.SetDown(false, 0, 1)
		if send(f, f.Archive); names.Holders(f.Archive, private) > 0 {
			t.Errorf("%+v: the file is uploaded", c)
		}
		wantRestored(f, "", false, "stays")
	}
}

func TestAnImportThatIsSetAsideKeepsBytesThatWereDroppedBeforeIt(t *testing.T) {
	t.Parallel()
	f, _ := twoFolders(t, "again", "stays")
	must(names.Drop(t.Context(), f.Archive, f.DataPath("again")))
	send(f, f.Archive)
	other := copyOfFolder(t, f.Dir)
	check(t, errors.Join(archivetest.Touch(f.Archive, 1), archivetest.Touch(f.Archive, 2), archivetest.Touch(other, 3)))
	must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{BringBack: true}))
	send(f, other)
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	wantRestored(f, "", false, "again stays")
}

func TestAnOvertakenImportReplacesNothingKeepsWhatItReadAndIsReported(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "both", "one")
	f.Write("both", []byte("confirmed"))
	must(files.ImportFolder(t.Context(), other, f.Data))
	send(f, other)
	var read []mesh.ItemID
	for _, name := range []string{"both", "one", "new"} {
		read = append(read, f.Write(name, []byte("unsent "+name)))
	}
	f.Now = func() time.Time { return time.Now().Add(time.Minute) }
	f.Reimport()
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	wantContents(f, "", map[string]string{"both": "confirmed", "one": "one"})
	f.WantCopies(2, read...)
	wantError(t, recovery.ReportSetAside(f.Archive), "import "+f.Data)
	check(t, recovery.ReportSetAside(f.Archive))
	f.Reimport()
	wantContents(f, "", onDisk(t, f.Data))
}

// The service fetches other folders' changes while a command runs beside it.
func TestAnImportFailsIfItsBytesAreDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, itsOwn := range []bool{true, false} {
		f, other := twoFolders(t, "old/film", "old/other")
		id := must(names.Resolve(other, f.DataPath(map[bool]string{true: "old/film", false: "old/other"}[itsOwn])))[0]
		f.Write("new/film", []byte("old/film"))
		drop := sync.OnceFunc(func() {
			must(names.Drop(t.Context(), other, id.String()))
			send(f, other)
			must(recovery.CatchUp(t.Context(), must(archive.Open(f.Dir, "")), nil))
		})
		f.Progress = func(_, _ uint64) { drop() }
		_, err := files.ImportFolder(t.Context(), f.Archive, f.DataPath("new"))
		if errors.Is(err, names.ErrOvertaken) != itsOwn || err != nil && !itsOwn {
			t.Errorf("its own item was dropped: %v, and the import gives: %v", itsOwn, err)
		}
		if got := importPaths(f, "new"); (got.Dropped.Count == 1) != itsOwn {
			t.Errorf("%+v", got)
		}
		if _, unlisted := f.Listed(id); unlisted == nil {
			t.Error("the dropped item is listed")
		}
	}
}

func TestPlaceLeavesAnotherDepositorsFilesToItButAnswersForItsOwn(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "first")
	f.How.Deposit = true
	f.Write("theirs/a", []byte("theirs"))
	must(files.ImportFolder(t.Context(), other, f.DataPath("theirs")))
	must(deliver.Submit(t.Context(), other))
	check(t, os.RemoveAll(f.DataPath("theirs")))
	recoverFolder(f, f.Archive)
	for a, leaves := range map[*archive.Archive]bool{f.Archive: true, other: false, must(f.RecoverWith(f.Secret)): false} {
		if got := must(place.PlaceWithNames(t.Context(), a, 2, f.How)); (got.Elsewhere == 1) != leaves || (got.Failed.Count == 1) == leaves {
			t.Errorf("it leaves the file: %v; %+v", leaves, got)
		}
	}
}

// A change that a quorum holds can still lose to a rival, as when a verdict adopts that. The depositor has emptied its disk by then.
func TestADepositThatLosesAfterItsFilesAreGoneIsSignedAgainWithItsCopies(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "first")
	id := f.Write("staging/deed", []byte("deed"))
	importPaths(f, "staging")
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	lost := must(names.SnapshotNumbered(f.Archive, 2))
	check(t, os.RemoveAll(f.DataPath("staging")))
	f.Write("elsewhere/film", []byte("film"))
	must(files.ImportFolder(t.Context(), other, f.DataPath("elsewhere")))
	send(f, other)

	check(t, f.Close())
	must(recovery.CatchUp(t.Context(), f.Archive, nil))
	f.SetDown(true, 0, 1)
	check(t, place.SignAgain(t.Context(), f.Archive, f.How.Fetcher))
	f.WantCopies(0, id) // no copy is listed on trust
	f.SetDown(false, 0, 1)
	check(t, errors.Join(place.SignAgain(t.Context(), f.Archive, f.How.Fetcher), recovery.ReportSetAside(f.Archive)))
	f.WantCopies(2, id)
	wantContents(f, "staging", map[string]string{"deed": "deed"})

	_, err := names.SnapshotNumbered(f.Archive, lost.Number)
	wantError(t, err, "more than one snapshot")
	_, err = names.SnapshotWithID(f.Archive, lost.ID.String())
	wantError(t, err, "no snapshot")
}

func TestAnUnsentDropKeepsAnItemThatTheWinnerHasComeToWant(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"name", "inventory"} {
		f, other := twoFolders(t, "deed")
		id := must(names.Resolve(other, f.DataPath("deed")))[0]
		must(names.Drop(t.Context(), f.Archive, f.DataPath("deed")))
		if by == "name" {
			f.Write("twin", []byte("deed"))
			must(files.ImportFolder(t.Context(), other, f.DataPath("twin")))
		} else {
			must(other.ImportInventory(t.Context(), strings.NewReader(id.String()+",4,p0\n"), archive.Inventory{}))
		}
		send(f, other)
		recoverFolder(f, f.Archive)
		send(f, f.Archive)
		f.WantCopies(2, id)
		f.WantNames(map[string]string{"name": "twin"}[by])
	}
}

func TestAnImportThatLosesToALargeOneFetchesItsPacksAndSignsAgain(t *testing.T) {
	archivetest.LargeNames(t)
	f, other := twoFolders(t, "stored")
	f.Write("n/file", []byte("the loser's"))
	must(files.ImportFolder(t.Context(), other, f.DataPath("n")))
	for i := range 40 {
		f.Write(fmt.Sprint("m/", i), []byte("the winner's"))
	}
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("m")))
	send(f, f.Archive)

	other.Guard, other.Fetcher = recovery.Following(t.Context(), other), f.How.Fetcher
	check(t, other.Ready())
	must(files.ImportFolder(t.Context(), other, f.DataPath("n")))
	must(names.Resolve(other, f.DataPath("m/7"), f.DataPath("n/file")))
}

// The old mesh adopts the deposits after the change at which the new one is founded.
func TestDepositsComeBackAfterTheirAdoptionIsTakenBack(t *testing.T) {
	t.Parallel()
	for _, othersImport := range []bool{false, true} {
		f, other := twoFolders(t, "first")
		want := map[string]string{}
		for _, name := range []string{"jan", "feb", "mar"} {
			f.Write("staging/"+name+"/deed", []byte(name))
			importPaths(f, "staging/"+name)
			must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
			f.NoteAdopted(f.Store.Head())
			check(t, os.RemoveAll(f.DataPath("staging")))
			want[name] = name
		}
		anew := must(founding.Found(other, founding.Founding{Name: "m", Anew: true}))
		archivetest.Geneses.Store(t, anew)
		if f.Write("elsewhere/film", []byte("film")); othersImport {
			must(files.ImportFolder(t.Context(), other, f.DataPath("elsewhere")))
		} else {
			check(t, archivetest.Touch(other, 9))
		}
		send(f, other)
		f.Archive = must(f.RecoverInPlace(anew))
		send(f, f.Archive)
		for name := range want {
			wantContents(f, "staging/"+name, map[string]string{"deed": name})
		}
		check(t, recovery.CheckNothingLost(f.Archive))
	}
}

func TestAnUndoKeepsTheDraftsOfKeysThatAreNotStolen(t *testing.T) {
	t.Parallel()
	for _, stolen := range []bool{false, true} {
		f, _ := twoFolders(t, "first")
		before, key := f.Store.Head().Seq, keys.Generate().Public().Sign
		f.Write("second", []byte("second"))
		f.Reimport()
		if stolen {
			key = f.Secret.Public().Sign
		}
		check(t, errors.Join(f.Close(), f.Store.GoBack(before), f.Reload(), names.ForgetDraftsOf(f.Archive, []keys.SignKey{key})))
		recoverFolder(f, f.Archive)
		if got := f.Names(); (got == "first") != stolen {
			t.Errorf("with the folder's key stolen (%t), the names are %q", stolen, got)
		}
	}
}

func TestADepositOutlastsTheDropOfAnotherFileUnderItsName(t *testing.T) {
	t.Parallel()
	f, _ := twoFolders(t, "first")
	deposit := func(name string) {
		f.Write("staging/"+name, []byte(name))
		must(files.Import(t.Context(), f.Archive, f.DataPath("staging"), files.Importing{As: f.DataPath("deposits")}))
		must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		check(t, os.RemoveAll(f.DataPath("staging")))
	}
	deposit("old")
	send(f, f.Archive)
	other := copyOfFolder(t, f.Dir)
	deposit("new")
	must(names.Drop(t.Context(), other, f.DataPath("deposits/old")))
	send(f, other)
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	check(t, recovery.CheckNothingLost(f.Archive))
	wantContents(f, "deposits", map[string]string{"new": "new"})
}
