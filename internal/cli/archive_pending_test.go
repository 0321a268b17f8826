package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func withKeepers(t *testing.T) (*archivetest.Fixture, []*archivetest.Keeper) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	f := archivetest.NewFixture(t, 2)
	keepers, records := archivetest.NewKeepers(t, 4)
	if err := f.Update(records...); err != nil {
		t.Fatal(err)
	}
	archivetest.FoundMesh(t, f.Archive)
	f.StartMesh(keepers)
	return f, keepers
}

func TestSubmitGivesTheWordThoughAChangeIsRefused(t *testing.T) {
	f, keepers := withKeepers(t)
	if err := archivetest.Touch(f.Archive, 7); err != nil {
		t.Fatal(err)
	}
	for _, k := range keepers {
		k.Refuses.Store(true)
		k.Waits.Store(true)
	}
	inArchive(f, exit.Failure, "4 auditors have the archive's word", "submit", "--wait", "0")
}

// cancelAt is a command's error output, and interrupts the command once that has said something.
type cancelAt struct {
	text   string
	cancel context.CancelFunc
}

func (c cancelAt) Write(p []byte) (int, error) {
	if strings.Contains(string(p), c.text) {
		c.cancel()
	}
	return len(p), nil
}

func TestPlaceDoesNotSucceedOnAQuorumAlone(t *testing.T) {
	f, keepers := withKeepers(t)
	f.Write("a", []byte("a"))
	f.Reimport()
	keepers[3].Down.Store(true)
	inArchive(f, 0, "keep the files", "place", "--copies", "2", "--no-wait")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	out := cancelAt{"waits for the next verdict", cancel}
	root := Root()
	root.SetArgs([]string{"archive", "--archive", f.Dir, "place", "--allow", "127.0.0.0/8"})
	root.SetOut(out)
	root.SetErr(out)
	if code := execute(ctx, root); code != exit.Failure || ctx.Err() == nil {
		t.Errorf("with one auditor down, place exits with %d and does not wait", code)
	}
	keepers[3].Down.Store(false)
	inArchive(f, 0, "", "place")
}

func TestNoNewPhraseEndsAnUnfinishedRevocation(t *testing.T) {
	f, keepers := withKeepers(t)
	root, err := f.Root()
	if err := errors.Join(err, f.Close()); err != nil {
		t.Fatal(err)
	}
	revoked := []revocation.Revocation{revocation.Sign(root, f.Genesis.ID(), f.Version.Charter().Archive)}
	keepers[1].Status.Store(&deliver.SeatStatus{Genesis: f.Genesis.ID(), Revocations: revoked})
	if code, out := try(t, "archive", "--archive", f.Dir, "keys", "new-phrase"); code != exit.Failure || !strings.Contains(out, "keys revoke archive") {
		t.Errorf("exit code %d:\n%s", code, out)
	}
}

func TestAKeyThatWasRemovedCannotBeAddedAgain(t *testing.T) {
	f, _ := withKeepers(t)
	lab, err := archive.NewWorkingKey("lab", keys.Generate().Public().Sign, archive.Depositor)
	add := func(e *archive.KeyEdit) error { return e.Add(lab) }
	remove := func(e *archive.KeyEdit) error { e.Remove(lab.Key); return nil }
	if err := errors.Join(err, f.ChangeKeys(add), f.ChangeKeys(remove)); err != nil {
		t.Fatal(err)
	}
	if err := f.ChangeKeys(add); err == nil || !strings.Contains(err.Error(), "make a new one") {
		t.Errorf("adding it again gives %v", err)
	}
}
