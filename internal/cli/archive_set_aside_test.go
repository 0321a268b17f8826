package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// withDropSetAside returns a folder whose service has set an unsent drop of films/a aside, since another folder signed first.
func withDropSetAside(t *testing.T) *archivetest.Fixture {
	f := withTwoPublished(t)
	other := archivetest.BackUp(t, f.Archive)
	inArchive(f, 0, "", "drop", f.DataPath("films/a"), "--no-submit")
	errSigning := archivetest.Touch(other, 7)
	_, errSending := deliver.Submit(t.Context(), other)
	setAside, err := recovery.CatchUp(t.Context(), f.Archive, nil)
	if err := errors.Join(errSigning, errSending, err); err != nil || !setAside {
		t.Fatalf("the drop is not set aside: %v", err)
	}
	return f
}

func TestAnUnsentDropIsTestedAfreshAndSignedAgain(t *testing.T) {
	f := withDropSetAside(t)
	inArchive(f, 0, "", "place")
	if _, unlisted := f.Listed(content.ID([]byte("films/a"))); unlisted == nil {
		t.Error("the dropped item is still listed")
	}
	f.WantNames("books/c films/b")
	wantStoredAndSent(f)
	inArchive(withDropSetAside(t), 0, "set aside", "recover")
}

// Limit (delay): A change that is signed and not sent, as with `--no-submit`, is set aside if another folder of the archive sends one first.
// Imports, drops and copies are signed again by themselves. After any other command, the next one that sends changes fails, and says to repeat it. `archive submit` fails until then.
// To avoid it: Stop the services in other folders while such a change waits to be sent.
func TestLimitAnUnsentChangeOfTheRosterOrTheSettingsMustBeRepeated(t *testing.T) {
	f := withTwoPublished(t)
	other := archivetest.BackUp(t, f.Archive)
	errSigning := errors.Join(archivetest.Touch(f.Archive, 6), archivetest.Touch(other, 7))
	if _, err := deliver.Submit(t.Context(), other); err != nil || errSigning != nil {
		t.Fatal(err, errSigning)
	}
	inArchive(f, exit.Failure, "another folder signed first", "place")
	inArchive(f, 0, "", "place")
	knownbug.Expect(t, f.Version.Charter().Params.CheatEpochs == 7, "the parameter is the other folder's")
}

func TestALostChangeFailsSubmitUntilItIsRepeatedOrGivenUp(t *testing.T) {
	f := withTwoPublished(t)
	lose := func(n uint64, args ...string) {
		other := archivetest.BackUp(t, f.Archive)
		inArchive(f, 0, "", append(args, "--no-submit")...)
		errSigning := archivetest.Touch(other, n)
		if _, err := deliver.Submit(t.Context(), other); err != nil || errSigning != nil {
			t.Fatal(err, errSigning)
		}
		inArchive(f, 0, "set aside", "recover")
		inArchive(f, 0, args[0], "place")
		inArchive(f, exit.Failure, args[0], "submit")
		inArchive(f, exit.Failure, args[0], "submit")
	}
	lose(7, "place", "--copies", "1", "--fewer")
	inArchive(f, 0, "", "place", "--fewer", "--copies=1")
	inArchive(f, 0, "", "submit")

	lose(8, "place", "--copies", "2")
	inArchive(f, 0, "Gave up", "submit", "--forget-lost")
	inArchive(f, 0, "", "submit")
}

// The change's own file is in place when the commit fails, so the next command sends it.
func TestAPhraseIsNotCalledVoidWhileItsChangeMayBeSent(t *testing.T) {
	f := withTwoPublished(t)
	root := f.Version.Charter().Root()
	obstacle := filepath.Join(f.Path(archive.CatalogDir), "trees", fmt.Sprint(f.Store.Head().Seq+1))
	if err := os.Mkdir(obstacle, 0o755); err != nil {
		t.Fatal(err)
	}
	code, out := try(t, "archive", "--archive", f.Dir, "keys", "new-phrase")
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	inArchive(f, 0, "", "submit")
	if f.Version.Charter().Root() == root {
		t.Fatal("the change was not left behind")
	}
	if code != exit.Failure || strings.Contains(out, "void") || !strings.Contains(out, "keep the phrase") {
		t.Errorf("the phrase has become the root, after exit code %d and:\n%s", code, out)
	}
}
