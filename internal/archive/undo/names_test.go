package undo

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// deposit imports and places one file of a folder, with a key.
func (r *robbed) deposit(signer *keys.Secret, folder, name, text string) {
	r.Secret = signer
	r.Write(folder+"/"+name, []byte(text))
	must(files.ImportFolder(r.T.Context(), r.Archive, r.DataPath(folder)))
	r.placeAll()
}

func (r *robbed) placeAll() {
	for _, h := range r.Hosts {
		h.Authority.Update(r.Version.Charter())
	}
	if got := must(place.PlaceWithNames(r.T.Context(), r.Archive, 1, r.How)); got.NamesFailed != "" {
		r.T.Fatal(got.NamesFailed)
	}
}

// wantFiles checks the current files, in a folder that has nothing but the chain and the new key.
func (r *robbed) wantFiles(want map[string]string) {
	r.T.Helper()
	must(0, errors.Join(r.Close(), os.RemoveAll(r.Path(names.CacheDir))))
	a := must(archive.Open(r.Dir, ""))
	must(0, names.Fetch(r.T.Context(), a, r.How.Fetcher))
	got, ids := map[string]mesh.ItemID{}, map[string]mesh.ItemID{}
	must(0, names.Files(a, func(f names.File) error {
		if f.IsRegular() && f.IsCurrent() {
			got[f.Path] = must(a.Listed(f.ID)).ID
		}
		return nil
	}))
	for name, text := range want {
		ids[r.DataPath(name)] = content.ID([]byte(text))
	}
	if !maps.Equal(got, ids) {
		r.T.Errorf("the files are %v, want %v", got, ids)
	}
}

func TestAnUndoGivesBackTheNamesAndKeepsLaterDepositsAndTakedowns(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 2)
	r.deposit(r.thief, "old", "kept", "kept")
	r.deposit(r.thief, "old", "overwritten", "right")
	r.deposit(r.thief, "private", "record", "taken down")
	r.beginTheft()

	r.deposit(r.thief, "same key", "deposit", "by the staff, with the stolen key")
	r.deposit(r.thief, "old", "overwritten", "forged")
	r.Secret = r.honest
	must(names.Drop(t.Context(), r.Archive, content.ID([]byte("taken down")).String()))
	r.Secret = r.thief
	must(names.Drop(t.Context(), r.Archive, content.ID([]byte("kept")).String()))
	must(names.DropFolders(t.Context(), r.Archive, r.DataPath("old"), r.DataPath("same key")))
	r.deposit(r.honest, "later", "deposit", "by another key")

	if got := r.undo(); got.Skipped.Count > 0 {
		t.Errorf("left out: %v", got.Skipped)
	}
	want := map[string]string{
		"old/kept": "kept", "old/overwritten": "right", "same key/deposit": "by the staff, with the stolen key", "later/deposit": "by another key",
	}
	r.wantFiles(want)

	r.Write("old/overwritten", []byte("right"))
	r.deposit(r.Secret, "old", "next", "after the undo")
	must(files.ImportFolder(t.Context(), r.Archive, r.DataPath("private")))
	want["old/next"] = "after the undo"
	r.wantFiles(want)

	must(names.DropFolders(t.Context(), r.Archive, r.DataPath("old"), r.DataPath("later"))) // the new key is stolen too
	r.undo()
	r.wantFiles(want)
}

func TestAnUndoNeedsNoRecordOfTheNamesThatAThiefCanReach(t *testing.T) {
	t.Parallel()
	for name, garble := range map[string]func(d *catalog.Draft, key catalog.RecordKey){
		"deleted":     func(d *catalog.Draft, key catalog.RecordKey) { d.SetRecord(key, nil) },
		"overwritten": func(d *catalog.Draft, key catalog.RecordKey) { d.SetRecord(key, []byte{1}) },
		"lengthened": func(d *catalog.Draft, key catalog.RecordKey) {
			key.ID[len(key.ID)-1] = 9
			d.SetRecord(key, []byte{1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRobbed(t, 1)
			r.deposit(r.thief, "old", "file", "before")
			r.beginTheft()
			r.deposit(r.thief, "new", "file", "since")
			var d catalog.Draft
			for kind := range uint8(255) {
				if names.IsRecord(kind) {
					must(0, r.Version.Records(kind, nil, func(id catalog.RecordID, _ []byte) error {
						garble(&d, catalog.RecordKey{Kind: kind, ID: id})
						return nil
					}))
				}
			}
			r.by(r.thief, d)
			r.undo()
			r.wantFiles(map[string]string{"old/file": "before", "new/file": "since"})
		})
	}
}

func TestAnUndoPublishesAgainWhatTheThiefWithdrewAndKeepsLaterBindings(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 1)
	publish := func(folder string) error {
		_, err := names.Publish(t.Context(), r.Archive, publication.Request{Folder: r.DataPath(folder)})
		r.placeAll()
		return err
	}
	r.deposit(r.thief, "films", "a", "film")
	must(0, publish("films"))
	before := must(publication.Seen(r.Version))
	r.beginTheft()
	r.deposit(r.thief, "maps", "a", "map")
	must(0, publish("maps"))
	for _, name := range []string{"films", "maps"} {
		must(names.Unpublish(t.Context(), r.Archive, name))
	}
	r.placeAll()

	if r.undo().NeedsPerson() {
		t.Error("the undo asks for a person")
	}
	if seen := must(publication.Seen(r.Version)); seen != before {
		t.Error("readers do not get the earlier names at once")
	}
	r.placeAll()
	if folders, newest, err := names.ReadersSee(r.Archive); !newest || !slices.Equal(slices.Collect(maps.Keys(folders)), []string{"films"}) {
		t.Errorf("readers see %v, newest: %v, %v", folders, newest, err)
	}
	r.deposit(r.Secret, "maps", "a", "another map")
	if err := publish("maps"); err == nil {
		t.Error("a path that was published during the theft takes other bytes")
	}
}

func TestAnUndoEndsTheDoubtThatAThiefRaised(t *testing.T) {
	archivetest.LargeNames(t)
	r := newRobbed(t, 1)
	for i := range 90 {
		r.Write(fmt.Sprint("old/", i), []byte{byte(i)})
	}
	r.deposit(r.thief, "old", "file", "before")
	r.beginTheft()
	putBack := r.Hide(r.StoredPacks()[2])
	must(0, os.RemoveAll(r.Path(names.CacheDir)))
	_ = names.Fetch(t.Context(), r.Archive, r.How.Fetcher) // it lacks that pack
	must(files.Import(t.Context(), r.Archive, r.DataPath("old"), files.Importing{Anew: true}))
	putBack()
	r.placeAll()
	whole := func() error {
		return names.Read(r.Archive, names.Newest, func(v names.View) error { return v.CheckWholeWith(r.DataPath("old"), true) })
	}
	if err := whole(); !errors.Is(err, names.ErrNamesLost) {
		t.Fatalf("the thief has raised no doubt: %v", err)
	}
	r.undo()
	if err := whole(); err != nil {
		t.Error(err)
	}
}

func TestAnUndoNamesWhatTheThiefAddedOrPublished(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 1)
	publish := func(folder string) {
		must(names.Publish(t.Context(), r.Archive, publication.Request{Folder: r.DataPath(folder)}))
		r.placeAll()
	}
	r.deposit(r.thief, "films", "a", "film")
	publish("films")
	r.deposit(r.thief, "private", "a", "record")
	r.beginTheft()
	r.deposit(r.thief, "films", "planted", "forged")
	publish("private")
	r.deposit(r.honest, "maps", "a", "map")
	publish("maps")

	got := r.undo()
	if !slices.Equal(got.Added.First, []string{r.DataPath("films/planted")}) || !slices.Equal(got.Published.First, []string{"private"}) {
		t.Errorf("it names %v as added, and %v as published", got.Added, got.Published)
	}
}

func TestAnUndoSaysIfReadersLackAFolderUntilTheNextPlace(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 1)
	publish := func(folder string) {
		r.deposit(r.honest, folder, "a", folder)
		must(names.Publish(t.Context(), r.Archive, publication.Request{Folder: r.DataPath(folder)}))
		r.placeAll()
	}
	seen := func() int {
		folders, _, err := names.ReadersSee(r.Archive)
		return len(must(folders, err))
	}
	publish("films")
	r.beginTheft()
	r.Secret = r.thief
	must(names.Unpublish(t.Context(), r.Archive, "films"))
	r.placeAll()
	publish("maps")
	if got := r.undo(); seen() != 2 && !got.NeedsPerson() {
		t.Errorf("readers see %d folders, and the undo does not say so", seen())
	}
	if r.placeAll(); seen() != 2 {
		t.Errorf("after place, readers see %d folders", seen())
	}
}

func TestWhatAThiefPutInThePlaceOfAFolderOrFileHidesNothingAfterAnUndo(t *testing.T) {
	for name, c := range map[string]struct{ removed, file, link string }{
		"a link for a folder": {removed: "data/scans", link: "data/scans"},
		"a file for a folder": {removed: "data/scans", file: "data/scans"},
		"a folder for a file": {removed: "data/index", file: "data/index/deep/junk"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRobbed(t, 1)
			tree := func() (paths []string) {
				must(0, names.Tree(r.Archive, r.DataPath("data"), func(f names.File) error { paths = append(paths, f.Path); return nil }))
				return paths
			}
			r.Write("data/scans/a", []byte("scan"))
			r.deposit(r.thief, "data", "index", "index")
			r.beginTheft()
			want := append(tree(), r.DataPath("data/tail"))
			must(0, os.RemoveAll(r.DataPath(c.removed)))
			if c.file != "" {
				r.Write(c.file, []byte("junk"))
			} else if err := os.Symlink("index", r.DataPath(c.link)); err != nil {
				t.Skip(err)
			}
			r.deposit(r.thief, "data", "tail", "it clashes with nothing")
			if got := r.undo(); !slices.Equal(tree(), want) || got.Added.Count != 1 {
				t.Errorf("the folder has %v, want %v; it names %v as added", tree(), want, got.Added.First)
			}
		})
	}
}

func TestALaterImportReplacesTheFolderOrFileThatAThiefHadTakenFromItsPlace(t *testing.T) {
	for stolen, later := range map[string]string{"scans/a": "scans", "scans": "scans/a"} {
		t.Run(stolen, func(t *testing.T) {
			t.Parallel()
			r := newRobbed(t, 1)
			r.deposit(r.honest, "data", stolen, "before")
			r.beginTheft()
			r.Secret = r.thief
			must(names.DropFolders(t.Context(), r.Archive, r.DataPath("data")))
			must(0, os.RemoveAll(r.DataPath("data/scans")))
			r.deposit(r.honest, "data", later, "since")
			r.undo()
			r.wantFiles(map[string]string{"data/" + later: "since"})
		})
	}
}
