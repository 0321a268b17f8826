package files_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// guardSigning lets the next edit begin, and gives guard the later checks of the folder. Those come after the edit is saved.
func guardSigning(a *archive.Archive, guard func(mesh.Roster) error) {
	a.Guard = func(mesh.Roster) error {
		a.Guard = guard
		return nil
	}
}

// killAndOvertake leaves the fixture with a folder that has an edit's draft, as a killed command leaves it.
// The other folder then changes the names, and the first does not hear of that.
func killAndOvertake(f *archivetest.Fixture, other *archive.Archive, edit func() error) {
	a := f.Archive
	guardSigning(a, func(mesh.Roster) error {
		f.Archive = copyOfFolder(f.T, f.Dir)
		return errors.New("killed")
	})
	if err := edit(); err == nil || f.Archive == a {
		f.T.Fatalf("the edit was not stopped: %v", err)
	}
	f.Write("more/b", []byte("b"))
	must(files.ImportFolder(f.T.Context(), other, f.DataPath("more")))
	send(f, other)
}

func publishOpen(f *archivetest.Fixture, name string) error {
	_, err := names.Publish(f.T.Context(), f.Archive, publication.Request{Folder: f.DataPath("open"), Name: name})
	return err
}

// wantRepeated runs a killed edit again, and wants readers to see some paths once it has succeeded.
func wantRepeated(f *archivetest.Fixture, edit func() error, paths string) {
	f.T.Helper()
	guardSigning(f.Archive, recovery.Following(f.T.Context(), f.Archive))
	if err := edit(); !errors.Is(err, names.ErrOvertaken) {
		f.T.Fatalf("the edit did not stand, and returned %v", err)
	}
	check(f.T, edit())
	send(f, f.Archive)
	if got, _ := f.ReadPublic(); strings.Join(got, " ") != paths {
		f.T.Errorf("readers see %q, want %q", got, paths)
	}
	check(f.T, recovery.CheckNothingLost(f.Archive))
}

func TestARepeatedPublishFailsIfTheDraftThatHadItsWorkIsOvertaken(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "open/a")
	publish := func() error { return publishOpen(f, "") }
	killAndOvertake(f, other, publish)
	wantRepeated(f, publish, "open/a=open/a")
}

func TestARepeatedUnpublishFailsIfTheDraftThatHadItsWorkIsOvertaken(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "open/a")
	check(t, publishOpen(f, ""))
	send(f, f.Archive)
	recoverFolder(f, other)
	unpublish := func() error {
		_, err := names.Unpublish(t.Context(), f.Archive, "open")
		return err
	}
	killAndOvertake(f, other, unpublish)
	wantRepeated(f, unpublish, "")
}

func TestAPublishUnderAnotherNameDoesNotHideThatOneWasOvertaken(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "open/a")
	killAndOvertake(f, other, func() error { return publishOpen(f, "first") })
	recoverFolder(f, f.Archive)
	check(t, publishOpen(f, "second"))
	if err := recovery.CheckNothingLost(f.Archive); err == nil || !strings.Contains(err.Error(), "--as first") {
		t.Errorf("the first publish did not stand, and the report is %v", err)
	}
}

func TestAnOvertakenEditDoesNotStandOnceAnotherCommandHasNamedIt(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "open/a")
	check(t, errors.Join(publishOpen(f, ""), f.Close()))
	if !must(names.EditStands(f.Archive)) {
		t.Error("a signed edit does not stand")
	}
	f.Write("more/b", []byte("b"))
	must(files.ImportFolder(t.Context(), other, f.DataPath("more")))
	send(f, other)
	beside := must(archive.Open(f.Dir, ""))
	recoverFolder(f, beside)
	send(f, beside)
	wantError(t, recovery.CheckNothingLost(beside), "publish")
	check(t, f.Reload())
	if must(names.EditStands(f.Archive)) {
		t.Error("the edit stands, though nothing is published")
	}
}
