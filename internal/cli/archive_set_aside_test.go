package cli

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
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

func TestTheNextCommandFailsAfterAChangeWasSetAside(t *testing.T) {
	f := withDropSetAside(t)
	inArchive(f, exit.Failure, "another folder signed first", "place")
	inArchive(f, 0, "Dropped 1 names and 1 items", "drop", f.DataPath("films/a"))
	inArchive(withDropSetAside(t), 0, "set aside", "recover")
}

// Known issue (delay): A change that is signed and not sent, as with `--no-submit`, is set aside if another folder of the archive sends one first.
// The next command that sends changes fails and says so. Imports are kept, and every other command must be repeated.
// To avoid it: Stop the services in other folders while a change waits to be sent.
func TestKnownBugAnUnsentChangeMustBeRepeatedIfAnotherFolderSendsFirst(t *testing.T) {
	f := withDropSetAside(t)
	inArchive(f, exit.Failure, "another folder signed first", "place")
	if _, err := names.Resolve(f.Archive, f.DataPath("films/a")); err == nil {
		t.Skip("known bug: the dropped name is still there")
	}
	t.Fatal("the bug is gone")
}
