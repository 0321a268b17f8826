package files_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A ward is an archive with the group "trial", of ada and bo, and the folder "ward" to import for it.
type ward struct {
	*archivetest.Fixture
	dir     string
	ada, bo *keys.Secret
}

func newWard(t *testing.T) *ward {
	w := &ward{Fixture: archivetest.NewFixture(t, 2), ada: meshtest.Key("ada"), bo: meshtest.Key("bo")}
	w.dir, w.Fetcher = w.DataPath("ward"), w.How.Fetcher
	must(0, w.CreateGroup(must(group.New("trial")), group.NewMember("ada", w.ada), group.NewMember("bo", w.bo)))
	w.Write("ward/a", []byte("first secret"))
	w.Write("ward/sub/b", []byte("second secret"))
	return w
}

func (w *ward) how() files.Importing { return files.Importing{Private: "trial", Member: w.ada} }

func (w *ward) deposit() *files.Imported {
	got := must(files.Import(w.T.Context(), w.Archive, w.dir, w.how()))
	w.place()
	return got
}

func (w *ward) place() {
	if got := must(place.PlaceWithNames(w.T.Context(), w.Archive, 2, w.How)); got.Failed.Count > 0 {
		w.T.Fatalf("not placed: %v", got.Failed)
	}
}

func (w *ward) opener(keys ...group.Keys) *names.Opener {
	if keys == nil {
		keys = must(w.GroupKeys(w.ada))
	}
	return names.NewOpener(w.T.Context(), w.Archive, func() ([]group.Keys, error) { return keys, nil })
}

// restoredText returns each file that a restore gives, with its text, and then the failures.
func restoredText(f *archivetest.Fixture, folder string, how files.Restoring) string {
	target, all := f.T.TempDir(), []string{}
	how.Fetcher = f.How.Fetcher
	got := must(files.Restore(f.T.Context(), f.Archive, folder, target, how))
	must(0, filepath.WalkDir(target, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			all = append(all, fmt.Sprintf("%s=%s", path[len(target)+1:], must(os.ReadFile(path))))
		}
		return err
	}))
	for _, p := range got.Failed.First {
		all = append(all, "failed "+filepath.Base(p.What))
	}
	return strings.Join(all, ", ")
}

func (w *ward) want(text string) {
	w.T.Helper()
	if got := restoredText(w.Fixture, w.dir, files.Restoring{Private: w.opener()}); got != text {
		w.T.Errorf("the restore gives %q, want %q", got, text)
	}
}

func (w *ward) wantNothingInTheClear() {
	w.T.Helper()
	for _, text := range []string{"first secret", "second secret"} {
		if _, listed, _ := w.Version.Item(content.ID([]byte(text))); listed {
			w.T.Errorf("%q is listed in the clear", text)
		}
	}
}

func (w *ward) itemOf(name string) mesh.ItemID {
	return must(names.FileAt(w.Archive, w.opener(), filepath.Join(w.dir, name))).Item()
}

const bothSecrets = "a=first secret, sub/b=second secret"

func TestAPrivateImportEncryptsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	if got := w.deposit(); got.Encrypted != 2 || got.Opened.Count != 0 {
		t.Errorf("the first import says %+v", got)
	}
	first, before := must(names.Identify(w.Archive)), w.Version.Ref()
	if got := w.deposit(); got.Encrypted != 0 || w.Version.Ref() != before {
		t.Errorf("an import with no change encrypted %d files, and led from change %d to %d", got.Encrypted, before.Seq, w.Version.Ref().Seq)
	}
	w.Write("ward/a", []byte("other secret"))
	must(0, os.RemoveAll(w.DataPath("ward/sub")))
	if got := w.deposit(); got.Encrypted != 1 || got.Replaced.Count != 1 || got.Deleted.Count != 2 {
		t.Errorf("the last import says %+v", got)
	}
	must(0, os.RemoveAll(w.Path(spool.Dir)))
	w.want("a=other secret")
	if got := restoredText(w.Fixture, w.dir, files.Restoring{Private: w.opener(), Snapshot: first}); got != bothSecrets {
		t.Errorf("the first snapshot gives %q", got)
	}
	if got := restoredText(w.Fixture, w.Data, files.Restoring{}); got != "failed ward" {
		t.Errorf("with no key, the folder above gives %q", got)
	}
	w.wantNothingInTheClear()
}

func TestNoImportInTheClearTakesAPrivateFolder(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(w *ward) (root string){
		"itself":        func(w *ward) string { return w.dir },
		"a file of it":  func(w *ward) string { return w.DataPath("ward/sub/b") },
		"from above":    func(w *ward) string { return w.Data },
		"through links": func(w *ward) string { must(0, os.Symlink("ward/sub", w.DataPath("link"))); return w.DataPath("link") },
		"renamed":       func(w *ward) string { must(0, os.Rename(w.dir, w.DataPath("moved"))); return w.Data },
		"dropped":       func(w *ward) string { must(names.DropFolders(w.T.Context(), w.Archive, w.dir)); return w.dir },
	} {
		for _, lost := range []string{"nothing", "the folder's note", "the names"} {
			for _, as := range []string{"", "/elsewhere"} {
				t.Run(fmt.Sprintf("%s, without %s, as %q", name, lost, as), func(t *testing.T) {
					w := newWard(t)
					if lost == "the names" { // as after a first import that failed, or a thief's edit
						if _, err := files.Import(t.Context(), w.Archive, w.dir, files.Importing{Private: "trial", Member: meshtest.Key("stranger")}); err == nil || name == "dropped" {
							return
						}
					} else {
						must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
					}
					if lost == "the folder's note" {
						must(0, os.Remove(w.Path("private-folders.json")))
					}
					if got, err := files.Import(t.Context(), w.Archive, prepare(w), files.Importing{As: as}); err == nil && got.Private.Count != 1 || got.Deleted.Count > 0 {
						t.Errorf("the import says %+v, %v", got, err)
					}
					w.wantNothingInTheClear()
				})
			}
		}
	}
}

func TestAFolderChangesSidesOnlyOnPurpose(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	if _, err := files.Import(t.Context(), w.Archive, w.dir, files.Importing{Public: true}); err == nil {
		t.Error("plain names went into a private folder")
	}
	must(files.Import(t.Context(), w.Archive, w.Data, files.Importing{Public: true}))
	w.wantNothingInTheClear()
	must(0, w.CreateGroup(must(group.New("other")), group.NewMember("ada", w.ada)))
	w.Write("twin/ward/c", []byte("third"))
	for root, groupName := range map[string]string{w.dir: "other", w.DataPath("ward/sub"): "trial", w.Data: "trial", w.DataPath("twin/ward"): "trial"} {
		if _, err := files.Import(t.Context(), w.Archive, root, files.Importing{Private: groupName, Member: w.ada}); err == nil {
			t.Errorf("%s was imported for %s", root, groupName)
		}
	}
	if got := must(files.Import(t.Context(), w.Archive, w.dir, files.Importing{Public: true, As: "/open"})); got.Opened.Count != 2 {
		t.Errorf("--public --as says %+v", got)
	}
	if _, err := files.Import(t.Context(), w.Archive, w.dir, files.Importing{Private: "trial", Member: w.ada, As: "/open"}); err == nil || !strings.Contains(err.Error(), "in the clear") {
		t.Errorf("a private import into public names gave %v", err)
	}
	w.want(bothSecrets)
}

func TestOnlyTheRootEditsAGroup(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	thief := meshtest.Key("thief")
	g := must(w.Groups())[0]
	g.Members = append(g.Members, group.NewMember("thief", thief))
	var joins, deletes catalog.Draft
	must(0, g.Put(&joins, w.Version, thief, nil))
	for key := range maps.Keys(joins.Records) {
		if must(w.Version.Record(key)) != nil {
			deletes.SetRecord(key, nil)
		}
	}
	must(0, w.Begin())
	for _, d := range []catalog.Draft{joins, deletes} {
		for key, value := range d.Records {
			var one catalog.Draft
			one.SetRecord(key, value)
			if _, err := w.Store.Commit(w.Secret, one); !errors.Is(err, catalog.ErrNoRight) {
				t.Fatalf("the main key's edit of record %s gave %v", key, err)
			}
		}
	}
}

func TestOldKeysOpenNoLaterImport(t *testing.T) {
	t.Parallel()
	for name, renew := range map[string]func(*ward) error{
		"a member is removed":    func(w *ward) error { return w.RemoveMembers("trial", "bo") },
		"the phrase is replaced": func(w *ward) error { return w.ReplaceRoot(keys.NewPhrase()) },
	} {
		w := newWard(t)
		w.deposit()
		kept := must(w.GroupKeys(w.bo))
		must(0, renew(w))
		w.Write("ward/c", []byte("later"))
		w.deposit()
		if got := restoredText(w.Fixture, w.dir, files.Restoring{Private: w.opener(kept...)}); got != bothSecrets+", failed ward" {
			t.Errorf("once %s, the old keys give %q", name, got)
		}
		for _, keys := range [][]group.Keys{must(w.GroupKeys(w.ada)), must(w.GroupKeys(nil))} {
			if got := restoredText(w.Fixture, w.dir, files.Restoring{Private: w.opener(keys...)}); got != "a=first secret, c=later, sub/b=second secret" {
				t.Errorf("once %s, the present keys give %q", name, got)
			}
		}
	}
}

func TestALostEncryptedItemIsMadeAgain(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
	path := spool.Path(w.Archive, w.itemOf("a"), false)
	must(0, os.Remove(spool.Path(w.Archive, w.itemOf("sub/b"), false)))
	must(0, os.Truncate(path, 100))
	if got := w.deposit(); got.Encrypted != 2 {
		t.Errorf("%d files were encrypted again", got.Encrypted)
	}
	w.want(bothSecrets)
}

func TestAnImportThatWasNeverPlacedLeavesTheOneBefore(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	w.Write("ward/c", []byte("later"))
	must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
	must(0, os.RemoveAll(w.Path(spool.Dir)))
	w.want(bothSecrets + ", failed ward")
	how := w.how()
	if _, err := files.Import(t.Context(), w.Archive, w.dir, how); err == nil || !strings.Contains(err.Error(), "--anew") {
		t.Errorf("an import on names that cannot be read gave %v", err)
	}
	how.Anew = true
	if got := must(files.Import(t.Context(), w.Archive, w.dir, how)); got.Encrypted != 1 {
		t.Errorf("%d files were encrypted", got.Encrypted)
	}
	w.place()
	w.want("a=first secret, c=later, sub/b=second secret")
}

func TestAnInterruptedPrivateImportSignsNothingAndResumes(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	for i := range 40 {
		w.Write(fmt.Sprint("ward/new/", i), fmt.Append(nil, "new ", i))
	}
	ctx, cancel := context.WithCancel(t.Context())
	before := w.Version.Ref()
	w.Progress = func(files, _ uint64) {
		if files == 20 {
			cancel()
		}
	}
	if _, err := files.Import(ctx, w.Archive, w.dir, w.how()); !errors.Is(err, context.Canceled) || w.Version.Ref() != before {
		t.Fatalf("the import gave %v, and change %d", err, w.Version.Ref().Seq)
	}
	w.Progress = func(_, _ uint64) {}
	w.want(bothSecrets)
	if got := w.deposit(); got.Encrypted > 22 {
		t.Errorf("the next import encrypted %d of the 40 files", got.Encrypted)
	}
	if got := restoredText(w.Fixture, w.dir, files.Restoring{Private: w.opener()}); strings.Count(got, "=new ") != 40 || strings.Contains(got, "failed") {
		t.Errorf("the restore gives %q", got)
	}
}

func TestADroppedOrWithdrawnPrivateFileStaysAway(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.Write("ward/twin", []byte("second secret"))
	w.deposit()
	must(names.Drop(t.Context(), w.Archive, w.itemOf("a").String()))
	plan := must(takedown.FindWith(w.Archive, w.opener(), false, w.DataPath("ward/sub/b")))
	if want := []mesh.ItemID{w.itemOf("sub/b"), w.itemOf("twin")}; !slices.Equal(plan.Items, slices.SortedFunc(slices.Values(want), catalog.CompareIDs)) {
		t.Fatalf("the takedown has %v, want %v", plan.Items, want)
	}
	must(0, takedown.Withdraw(t.Context(), w.Archive, plan.IDs(), "consent"))
	w.want("")
	if got := w.deposit(); got.Dropped.Count != 1 || got.Withdrawn.Count != 2 || got.Encrypted != 0 {
		t.Errorf("the next import says %+v", got)
	}
	how := w.how()
	how.BringBack = true
	must(files.Import(t.Context(), w.Archive, w.dir, how))
	w.place()
	w.want("a=first secret")
}

func TestATakedownFindsTwinsOnBothSidesAndKeepsThemAway(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"ward/a", "ward", "open/twin"} {
		w := newWard(t)
		w.Write("second/twin", []byte("first secret"))
		public := w.Write("open/twin", []byte("first secret"))
		must(files.Import(t.Context(), w.Archive, w.DataPath("second"), w.how()))
		must(files.Import(t.Context(), w.Archive, w.DataPath("open"), files.Importing{}))
		w.deposit()
		if blind := must(takedown.Find(w.Archive, true, w.DataPath("open"))); blind.Unsearched.Count != 2 {
			t.Errorf("with no key, these are not searched: %v", blind.Unsearched)
		}
		plan := must(takedown.FindWith(w.Archive, w.opener(), true, w.DataPath(target)))
		for _, id := range []mesh.ItemID{public, w.itemOf("a"), w.itemOf("../second/twin")} {
			if !slices.Contains(plan.Items, id) {
				t.Errorf("a takedown of %s leaves %s", target, id)
			}
		}
		if slices.Contains(plan.IDs(), content.ID([]byte("second secret"))) || !slices.ContainsFunc(plan.Files.First, func(f names.File) bool { return f.Path == w.DataPath("ward/a") }) {
			t.Errorf("a takedown of %s records a plain hash, or does not name the private file: %+v", target, plan)
		}
		must(0, takedown.Withdraw(t.Context(), w.Archive, plan.IDs(), "consent"))
	}
}

func TestWithdrawnPrivateBytesComeBackUnderNoName(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"ward/a", "ward"} {
		w := newWard(t)
		w.deposit()
		must(0, takedown.Withdraw(t.Context(), w.Archive, must(takedown.FindWith(w.Archive, w.opener(), true, w.DataPath(target))).IDs(), "consent"))
		must(0, w.RemoveMembers("trial", "bo"))
		w.Write("other/renamed", []byte("first secret"))
		if got := must(files.Import(t.Context(), w.Archive, w.DataPath("other"), w.how())); got.Withdrawn.Count != 1 || got.Encrypted != 0 {
			t.Errorf("after a takedown of %s, the import says %+v", target, got)
		}
	}
}

func TestAPrivateFileWhoseHoldersAreGoneIsSavedFromItsOriginal(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	lost, h := w.itemOf("a"), archivetest.NewHealth(0, 0)
	h.Lost[health.Placed{Item: lost, Provider: 0}], h.Lost[health.Placed{Item: w.itemOf("sub/b"), Provider: 0}] = true, true
	h.Lost[health.Placed{Item: lost, Provider: 1}] = true
	how := w.how()
	how.Lost = func() (func(mesh.ItemID) (bool, error), error) { return place.Lost(w.Archive, h) }
	if got := must(files.Import(t.Context(), w.Archive, w.dir, how)); got.Encrypted != 0 {
		t.Errorf("%d files were encrypted, though the spool has them", got.Encrypted)
	}
	must(0, os.RemoveAll(w.Path(spool.Dir)))
	w.Hide(lost)
	if got := must(files.Import(t.Context(), w.Archive, w.dir, how)); got.Encrypted != 1 || !slices.Equal(got.Superseded, []mesh.ItemID{lost}) {
		t.Errorf("the import says %+v", got)
	}
	w.place()
	must(names.Drop(t.Context(), w.Archive, lost.String()))
	w.want(bothSecrets)
	how.EncryptAgain = true
	if got := must(files.Import(t.Context(), w.Archive, w.dir, how)); got.Encrypted != 2 || got.Replaced.Count != 0 {
		t.Errorf("--encrypt-again says %+v", got)
	}
}

func TestTwoMachinesThatDepositAtOnceLoseNoFile(t *testing.T) {
	t.Parallel()
	for _, private := range []string{"", "trial"} {
		for _, first := range []bool{true, false} {
			f, ada := archivetest.NewFounded(t), meshtest.Key("ada")
			must(0, f.CreateGroup(must(group.New("trial")), group.NewMember("ada", ada)))
			deposit := func(a *archive.Archive, name string) {
				staging := t.TempDir()
				if name != "" {
					must(0, os.WriteFile(filepath.Join(staging, name), []byte(name), 0o644))
				}
				a.Fetcher = f.How.Fetcher
				must(files.Import(t.Context(), a, staging, files.Importing{As: "/deposits/shared", Private: private, Member: ada}))
			}
			want := "x=x, y=y"
			if !first {
				deposit(f.Archive, "old")
				want = "old=old, " + want
			}
			send(f, f.Archive)
			other := copyOfFolder(t, f.Dir)
			deposit(f.Archive, "y")
			deposit(other, "x")
			send(f, other)
			recoverFolder(f, f.Archive)
			send(f, f.Archive)
			if unjoined := must(files.Unjoined(f.Archive)); (len(unjoined) == 1) != (private != "") {
				t.Errorf("for group %q, these folders lack a deposit: %q", private, unjoined)
			}
			if private != "" { // any member's import joins the two, with the staging folder gone
				recoverFolder(f, other)
				deposit(other, "")
				send(f, other)
				recoverFolder(f, f.Archive)
			}
			opener := names.NewOpener(t.Context(), f.Archive, func() ([]group.Keys, error) { return f.GroupKeys(ada) })
			if got := restoredText(f, "/deposits/shared", files.Restoring{Private: opener}); got != want || len(must(files.Unjoined(f.Archive))) > 0 {
				t.Errorf("for group %q, the restore gives %q, want %q", private, got, want)
			}
		}
	}
}

func TestOnlyTheEndOfAnEmbargoPublishesAPrivateFolder(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.deposit()
	w.Write("open", []byte("for all"))
	w.Reimport()
	w.place()
	if got := must(names.Publish(t.Context(), w.Archive, publication.Request{Folder: w.Data})); got.Files != 1 {
		t.Errorf("the folder above published %d files", got.Files)
	}
	request := publication.Request{Folder: w.DataPath("ward/sub")}
	if _, err := names.Publish(t.Context(), w.Archive, request); err == nil {
		t.Error("a private folder was published")
	}
	if _, err := names.PublishWith(t.Context(), w.Archive, request, w.opener(must(group.New("trial")).Keys)); !errors.Is(err, names.ErrNotMember) {
		t.Errorf("another group's keys gave %v", err)
	}
	if got := must(names.PublishWith(t.Context(), w.Archive, request, w.opener())); got.Files != 1 {
		t.Errorf("the end of the embargo published %d files", got.Files)
	}
}

func TestTheSpoolKeepsAnItemUntilAVerdictHasItsCopies(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	archivetest.FoundMesh(t, w.Archive)
	must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
	path := spool.Path(w.Archive, w.itemOf("a"), false)
	wantKept := func(when string, copies int, kept bool) {
		t.Helper()
		how := w.How
		how.Verdict = func() *health.Health { return archivetest.NewHealth(make([]uint32, len(w.Hosts))...) }
		must(0, place.SetCopies(w.Archive, copies))
		must(0, place.SweepSpool(t.Context(), w.Archive, how))
		if _, err := os.Stat(path); (err == nil) != kept {
			t.Errorf("%s, the spool's file gives %v", when, err)
		}
	}
	w.NoteAdopted(w.Version.Ref())
	wantKept("with no copy", 2, true)
	w.place()
	placed := w.Version.Ref()
	wantKept("before a verdict", 2, true)
	must(0, archivetest.Touch(w.Archive, 1))
	w.NoteAdopted(placed)
	wantKept("after a verdict, though a later change waits", 2, false)

	w.Write("ward/a", []byte("other secret"))
	w.deposit()
	path = spool.Path(w.Archive, w.itemOf("a"), false)
	w.NoteAdopted(w.Version.Ref())
	wantKept("with too few copies", 3, true)
}

func TestADryRunListsWhatWouldBePublicAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	state := func(a *archive.Archive) (all []string) {
		must(0, filepath.WalkDir(a.Dir, func(path string, _ fs.DirEntry, err error) error {
			if !strings.HasSuffix(path, ".lock") {
				all = append(all, path)
			}
			return err
		}))
		return all
	}
	w.Write("old", []byte("public already"))
	must(files.Import(t.Context(), w.Archive, w.DataPath("old"), files.Importing{}))
	before := state(w.Archive)
	if got := must(files.Import(t.Context(), w.Archive, w.Data, files.Importing{DryRun: true})); !slices.Equal(got.Opened.First, []string{w.DataPath("ward/a"), w.DataPath("ward/sub/b")}) {
		t.Errorf("these would become public: %v", got.Opened.First)
	}
	if got := must(files.Import(t.Context(), w.Archive, w.dir, files.Importing{DryRun: true, Private: "trial", Member: w.ada})); got.Opened.Count != 0 || got.Encrypted != 2 {
		t.Errorf("a private dry run says %+v", got)
	}
	if after := state(w.Archive); !slices.Equal(before, after) {
		t.Errorf("the folder had %v, and has %v", before, after)
	}
}
