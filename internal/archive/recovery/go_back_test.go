package recovery_test

import (
	"cmp"
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestAFolderThatFetchedAThiefsChangesCanGoBack(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), archivetest.NewFounded(t)
	id := f.Write("film", []byte("film"))
	placeTwoCopies(f)
	thief, own := must(f.RecoverWith(f.Secret)), f.Store.Head()
	defer thief.Close()
	follow := func() {
		must(deliver.Submit(ctx, thief))
		check(t, f.Close())
		must(recovery.CatchUp(ctx, f.Archive, nil))
	}
	must(names.Drop(ctx, thief, f.DataPath("film")))
	f.Write("planted", []byte("planted"))
	must(files.ImportFolder(ctx, thief, f.DataPath("planted")))
	must(place.PlaceWithNames(ctx, thief, 2, f.How))
	follow()
	check(t, names.CatchUp(ctx, f.Archive, f.How.Fetcher))
	f.WantNames("planted")
	check(t, names.Change(ctx, f.Archive, func(e *names.Edit) error { // a draft on top of the thief's names
		link := names.File{Path: f.DataPath("link"), Link: "planted", Revision: e.Revision()}
		check(t, e.Update(func(put func(string, []names.File) error) error { return put(link.Path, []names.File{link}) }))
		return cmp.Or(e.KeepOnlyRead(f.Data, 1), e.SaveUnsigned(f.Data))
	}))
	check(t, thief.RotateKey(keys.Generate()))
	follow()

	_, err := recovery.GoBack(ctx, f.Archive, f.Genesis.Catalog.Seq-1, f.How.Fetcher)
	wantError(t, err, "cannot go back")
	if got := must(recovery.GoBack(ctx, f.Archive, own.Seq, f.How.Fetcher)); got.Catalog != own {
		t.Errorf("%+v", got)
	}
	must(place.PlaceWithNames(ctx, f.Archive, 2, f.How))
	f.WantNames("film")
	f.WantCopies(2, id)
	next := keys.Generate()
	check(t, errors.Join(f.RotateKey(next), f.Close(), os.Remove(f.KeyPath), next.Save(f.KeyPath)))
	f.Secret = nil
	_, err = recovery.GoBack(ctx, f.Archive, own.Seq, f.How.Fetcher)
	wantError(t, err, "with the key of change")
}
