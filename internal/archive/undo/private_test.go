package undo

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAThiefCannotKeepAPrivateFolderFromItsMembers(t *testing.T) {
	t.Parallel()
	for name, steal := range map[string]func(r *robbed){
		"it is dropped": func(r *robbed) { must(names.DropFolders(r.T.Context(), r.Archive, r.DataPath("ward"))) },
		"false indexes have the highest numbers": func(r *robbed) {
			r.deposit(r.thief, "junk", "index", "no index")
			junk := must(names.FileAt(r.Archive, nil, r.DataPath("junk/index")))
			var indexes []names.File
			for _, number := range []string{"0000000003", "4294967291", "4294967292", "4294967293", "4294967294", "4294967295"} {
				indexes = append(indexes, names.File{Path: r.DataPath("ward/encrypted-index-" + number), ID: junk.ID, Size: junk.Size, Private: true})
			}
			r.PutNames(indexes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, ada := newRobbed(t, 1), meshtest.Key("ada")
			r.Fetcher, r.Secret = r.How.Fetcher, r.thief
			must(0, r.CreateGroup(must(group.New("trial")), group.NewMember("ada", ada)))
			keys := must(r.GroupKeys(ada))
			deposit := func(name string) {
				r.Write("ward/"+name, []byte(name))
				must(files.Import(t.Context(), r.Archive, r.DataPath("ward"), files.Importing{Private: "trial", Member: ada}))
				r.placeAll()
			}
			deposit("before")
			r.beginTheft()
			deposit("by the staff, with the stolen key")
			steal(r)
			r.undo()
			deposit("later")

			target := t.TempDir()
			opener := names.NewOpener(t.Context(), r.Archive, func() ([]group.Keys, error) { return keys, nil })
			got := must(files.Restore(t.Context(), r.Archive, r.DataPath("ward"), target, files.Restoring{Fetcher: r.Fetcher, Private: opener}))
			if got.Files != 3 || got.Failed.Count > 0 || string(must(os.ReadFile(filepath.Join(target, "later")))) != "later" {
				t.Errorf("the restore says %+v", got)
			}
			var pointed []mesh.ItemID
			must(0, group.Pointers.Each(r.Version, func(_ catalog.RecordID, ids []mesh.ItemID) error { pointed = append(pointed, ids...); return nil }))
			junk, _ := names.FileAt(r.Archive, nil, r.DataPath("junk/index"))
			if len(pointed) != 3 || slices.Contains(pointed, junk.ID) {
				t.Errorf("members are led to %v, want the three imports", pointed)
			}
		})
	}
}
