package recovery_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
)

func TestStartingAgainFromABackupListsNoFileThatWasDroppedSince(t *testing.T) {
	t.Parallel()
	ctx, old := t.Context(), archivetest.NewFounded(t)
	kept, private := old.Write("kept", []byte("kept")), old.Write("private", []byte("private"))
	old.Reimport()
	backup := archivetest.BackUp(t, old.Archive)
	must(names.Drop(ctx, old.Archive, old.DataPath("private")))
	must(place.StoreNames(ctx, old.Archive, 2, old.How))
	must(deliver.Submit(ctx, old.Archive))
	check(t, os.Remove(backup.KeyPath))
	how := recovery.Recovery{Fetcher: old.How.Fetcher}
	_, err := recovery.Recover(ctx, backup, how)
	wantError(t, err, "need the archive's key")

	f := archivetest.NewFixture(t, 2)
	f.Data = old.Data
	check(t, os.CopyFS(f.Path(names.CacheDir), os.DirFS(backup.Path(names.CacheDir))))
	must(place.PlaceWithNames(ctx, f.Archive, 2, f.How))
	if _, unlisted := f.Listed(private); unlisted == nil {
		t.Error("the dropped file is listed")
	}
	f.WantCopies(2, kept)

	check(t, old.Secret.Save(backup.KeyPath))
	if got := must(recovery.Recover(ctx, backup, how)); got.Files != 1 {
		t.Errorf("once the key is found: %+v", got)
	}
}
