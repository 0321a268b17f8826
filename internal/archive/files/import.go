package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/checksums"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// importAhead is how many files an import may get past one that is still being hashed.
const importAhead = 1 << 14

// Importing says how a folder is imported.
type Importing struct {
	// AssumeDeleted takes missing files for deleted, even if another source is in their place or another machine imported them.
	AssumeDeleted bool
	// TrustTimes spares reading a file whose size, times and inode are unchanged, also on a file system that is not a listed local one.
	TrustTimes bool
	// BringBack imports also what has been dropped.
	BringBack bool
	// Anew goes on without those of the folder's old names that are in a missing pack.
	Anew bool
	// As is the absolute path under which the names have the folder, if that is not its own. Such an import only adds.
	As string
	// Manifest is a file of checksums, or the bag that the folder is. Nothing is imported unless all files are as it says.
	Manifest string
	// AllowUnlisted takes also the files for which a list has no checksum.
	AllowUnlisted bool
	// Private is the group for which the folder is encrypted, and Member the key of one of its members. Without that, the root key is needed.
	Private string
	Member  *keys.Secret
	// EncryptAgain gives a private file a new item even if it has one, unless that is published. Without it, only a file whose item is lost gets one.
	EncryptAgain bool
	// Lost, unless nil, returns what tells by a verdict whether an item that the catalog has as stored is lost.
	Lost func() (func(mesh.ItemID) (bool, error), error)
	// Public imports in the clear also the folders that have been imported as private.
	Public bool
	// AllowUnsearched imports also the files with a part that the search for secret keys cannot unpack.
	AllowUnsearched bool
	// DryRun changes nothing.
	DryRun bool
	// Opens, unless nil, hears of each file whose bytes the import makes public.
	Opens func(names.File)
}

// Imported says what ImportFolder found.
type Imported struct {
	Files    uint64 `json:"files"`
	Bytes    uint64 `json:"bytes"`
	NewItems uint64 `json:"new_items"` // the other files repeat an item, or were imported before
	// Replaced are the files that had other bytes before. Those stay, as earlier versions.
	Replaced archive.Listing[string] `json:"replaced"`
	// Displaced are names that a file or link now has in place of a folder, or the
	// reverse, and the names under such a folder. They too stay, as earlier versions.
	Displaced archive.Listing[string] `json:"displaced"`
	// Deleted are the paths that the archive has and the folder no longer does. Their
	// names and items stay, but restore leaves them out.
	Deleted archive.Listing[string] `json:"deleted"`
	// Dropped are the files and links that are left out, since a drop has taken them away.
	Dropped archive.Listing[string] `json:"dropped"`
	// Skipped are devices, key files and the archive's own files.
	Skipped archive.Listing[archive.Problem] `json:"skipped"`
	// Refused are files that hold or may hold a secret key beside other data, and key files
	// that an earlier import listed.
	Refused archive.Listing[archive.Problem] `json:"refused"`
	// Withdrawn are files with bytes that the root has taken down.
	Withdrawn archive.Listing[archive.Problem] `json:"withdrawn"`
	// Unreadable are files and folders that should have been imported.
	Unreadable archive.Listing[archive.Problem] `json:"unreadable"`
	// AttributesLeft are imported files with extended attributes that are not kept.
	AttributesLeft archive.Listing[archive.Problem] `json:"attributes_left"`
	// Private are the folders that are left out, since they are private.
	Private archive.Listing[archive.Problem] `json:"private"`
	// Taken are the files and folders that are left out, since something else has their lasting name.
	Taken archive.Listing[archive.Problem] `json:"taken"`
	// Mismatched are the files that are not as the manifest says. If there are none, Checked counts those that it lists.
	Mismatched archive.Listing[archive.Problem] `json:"mismatched"`
	Checked    uint64                           `json:"checked,omitempty"`
	// Opened are the files whose bytes become public, and OpenedBytes their size. Encrypted counts those that got an encrypted item.
	Opened      archive.Listing[string] `json:"public"`
	OpenedBytes uint64                  `json:"public_bytes"`
	Encrypted   uint64                  `json:"encrypted,omitempty"`
	// Superseded are all the items whose files got new ones with the same plain bytes. They stay until they are dropped.
	Superseded []mesh.ItemID `json:"superseded,omitempty"`
	names.NamesKept
}

// ImportFolder is Import with the defaults.
func ImportFolder(ctx context.Context, a *archive.Archive, root string) (*Imported, error) {
	return Import(ctx, a, root, Importing{})
}

// Import makes a snapshot with every file, link and folder under root, and adds the items
// that are new to the catalog, with no holders yet. It marks the names of deleted files,
// and takes none away.
// A file whose stamp is unchanged is not read again. An interrupted import keeps what
// it has hashed as a draft, so it resumes, but deletes and replaces nothing.
//
// The folder and its old names are merged as two streams, and the new items
// are sorted on disk, so memory does not grow with the number of files.
func Import(ctx context.Context, a *archive.Archive, root string, how Importing) (*Imported, error) {
	root, err := names.Absolute(root)
	if err != nil {
		return nil, err
	}
	im := &importer{archive: a, how: how, name: root, began: a.Now().UnixNano(), found: map[int64]bool{}}
	if err := im.prepare(ctx, root); err != nil {
		return &im.report, err
	}
	run := im.runPublic
	if how.Private != "" {
		run = im.runPrivate
	}
	return &im.report, names.Change(ctx, a, func(edit *names.Edit) error { return run(ctx, edit, root) })
}

// prepare does what comes before the edit.
func (im *importer) prepare(ctx context.Context, root string) (err error) {
	a, how := im.archive, im.how
	info, err := os.Stat(root)
	if err != nil {
		return err
	}
	if how.As != "" {
		if im.name, err = lastingName(how.As); err != nil {
			return err
		}
	}
	if how.Private != "" && !info.IsDir() {
		return fmt.Errorf("only a folder can be private, and %q is none", root)
	} else if how.Private != "" && !how.DryRun {
		if err := guard.Note(a.Dir, how.Private, root); err != nil {
			return err
		}
	}
	if how.Manifest != "" {
		im.manifestFolder = manifestFolder(root)
		if im.manifest, err = readManifest(root, how); err != nil {
			return err
		}
	}
	if how.BringBack {
		if err := names.CheckMayBringBack(a); err != nil {
			return err
		}
	}
	if how.Anew && !how.DryRun {
		return names.CutLost(ctx, a, im.name)
	}
	return nil
}

// runPublic imports in the clear.
func (im *importer) runPublic(ctx context.Context, edit *names.Edit, root string) (err error) {
	if im.guard, err = newGuard(edit, im.how.Public); err != nil {
		return err
	}
	if err := cmp.Or(im.guard.checkRoot(edit.View(), im.name, root), im.noteUnsigned(ctx, edit, "")); err != nil {
		return err
	}
	switch interrupted, err := im.scan(ctx, edit, root); {
	case err != nil || im.how.DryRun:
		return err
	case interrupted:
		return cmp.Or(edit.SaveUnsigned(im.name), ctx.Err())
	}
	return im.commit(ctx, edit, append(slices.Collect(maps.Keys(im.walk.unseen)), im.unread...))
}

// scan records in an edit what there is under root. If it is interrupted, the edit has only what was read.
func (im *importer) scan(ctx context.Context, edit *names.Edit, root string) (interrupted bool, err error) {
	im.edit, im.before, im.catalog = edit, edit.View(), im.archive.Version
	files, err := im.startWalk(ctx, root)
	if err != nil {
		return false, err
	}
	stop := estimate(ctx, im.archive.Expect, func(add func(size uint64) error) error { return measure(root, add) })
	err = edit.Update(func(put func(string, []names.File) error) error { return im.merge(ctx, files, put) })
	switch stop(); {
	case err != nil:
		return false, err
	case ctx.Err() != nil && (im.manifest != nil || im.how.DryRun): // a deposit that is not known to be whole leaves nothing
		return false, ctx.Err()
	case ctx.Err() != nil:
		return true, edit.KeepOnlyRead(im.name, im.began)
	}
	return false, cmp.Or(im.checkComplete(), im.settleOldFolders(), edit.SettleClashes(im.name, im.report.Displaced.Add))
}

// commit signs the import. unseen are the paths at and under which it may have missed something.
func (im *importer) commit(ctx context.Context, edit *names.Edit, unseen []string) (err error) {
	if im.walk.seen.add(im.name, im.found) {
		if err := im.archive.WriteNote(seenFile, im.walk.seen); err != nil {
			return err
		}
	}
	command := "import " + im.walk.root
	if im.how.As != "" {
		command, unseen = command+" --as "+im.name, []string{im.name}
	}
	if im.how.Private != "" {
		command += " --private " + im.how.Private
	}
	if im.how.Public {
		command += names.Public
	}
	if im.manifest != nil {
		command += " --manifest"
	}
	edit.NoteImport(im.name, unseen, im.began)
	im.report.NewItems, err = edit.Commit(ctx, command)
	return err
}

type importer struct {
	archive *archive.Archive
	edit    *names.Edit
	before  names.View
	catalog *catalog.Version
	walk    *walk
	began   int64
	how     Importing
	// name is the path under which the names have the root.
	name string
	// takenFolder is the last folder whose lasting name something else has.
	takenFolder string
	// manifest is nil unless one was given. Its paths are relative to manifestFolder.
	manifest       *checksums.Manifest
	manifestFolder string
	// An import has either a guard, or the edit of a private folder and its group's keys.
	guard   *importGuard
	private *names.PrivateEdit
	keys    group.Keys
	isLost  func(mesh.ItemID) (bool, error) // may be nil
	// published has the private folder's items whose embargo has ended, if it is to be encrypted again.
	published map[mesh.ItemID]bool
	// found has the times of import of the entries that were found.
	found map[int64]bool
	// unsigned has the paths that noteUnsigned has reported.
	unsigned map[string]bool
	// unread are the files that were found, and whose old versions stay.
	unread []string
	// goneFolder is the outermost folder that was last found deleted.
	goneFolder names.File
	// nowLinks are the folders of a manifest of version 2 that have become links.
	nowLinks []names.File
	// toConfirm has the items that place must see stored.
	toConfirm unconfirmed.Import

	mu     sync.Mutex
	report Imported
}

// A lister visits the versions of each path, by rising path.
type lister = func(visit func([]names.File) error) error

// startWalk lists what is under root, which may itself be a link, until ctx ends.
func (im *importer) startWalk(ctx context.Context, root string) (lister, error) {
	how := im.how
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	w := newWalk(root)
	im.walk, w.assumeDeleted, w.trustTimes, w.seen = w, how.AssumeDeleted, how.TrustTimes, loadSeen(im.archive)
	w.skips = func(path, why string) { im.note(&im.report.Skipped, path, why) }
	w.problems = func(path, why string) { im.note(&im.report.Unreadable, path, why) }
	for _, path := range []string{im.archive.Dir, im.archive.KeyPath} {
		if info, err := os.Stat(path); err == nil {
			w.private = append(w.private, info)
		}
	}
	if im.guard != nil {
		w.keepsOut = func(path, resolved string, isFolder bool) bool {
			why := im.guard.keepsOut(im.rename(names.File{Path: path}).Path, resolved, isFolder)
			if why != "" {
				im.note(&im.report.Private, path, why)
			}
			return why != ""
		}
	}
	if how.As != "" {
		err = im.checkAbove()
	} else {
		err = w.leaveOutDoubted(ctx, im.before)
	}
	return func(visit func([]names.File) error) (err error) {
		w.files(root, info, func(f names.File) bool {
			if err = ctx.Err(); err == nil {
				err = visit([]names.File{im.rename(f)})
			}
			return err == nil
		})
		return err
	}, err
}

// An entry is one path under the root.
type entry struct {
	old     []names.File // its versions in the last snapshot
	found   *names.File  // by this import, if it did
	failure error        // why found could not be hashed
	gone    []names.File // those of old that were deleted
	read    bool         // found was hashed, and not recalled
	// For a private file, dropped means that its item was, and encrypted that it has got a new one.
	dropped, encrypted bool
	hashing            sync.WaitGroup
}

// merge puts the paths that differ between files and the last snapshot. It stops without an error when ctx ends.
func (im *importer) merge(ctx context.Context, files lister, put func(string, []names.File) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	entries := make(chan *entry, importAhead)
	var readErr, writeErr error
	go func() {
		defer close(entries)
		readErr = im.pair(ctx, files, entries)
	}()
	for e := range entries {
		if e.hashing.Wait(); writeErr == nil {
			writeErr = im.record(e, put)
		}
		if writeErr != nil {
			cancel()
		}
	}
	if writeErr == nil && !im.how.DryRun {
		writeErr = im.toConfirm.Save(im.archive)
	}
	if errors.Is(readErr, ctx.Err()) {
		return writeErr
	}
	return cmp.Or(writeErr, readErr)
}

// record puts a path's versions, with what was found as the newest, if that changes them.
func (im *importer) record(e *entry, put func(string, []names.File) error) (err error) {
	switch {
	case e.failure != nil:
		if skipped, err := im.reportFailure(e); !skipped {
			im.unread = append(im.unread, e.found.Path)
			return err
		}
		return im.leaveOut(e, put)
	case e.found == nil:
		return im.markDeleted(e.old, e.gone, put)
	}
	f, lists := e.found, false
	if im.checkLink(*f); im.how.As != "" {
		if adds, err := im.mayAdd(e); !adds {
			return err
		}
	}
	if err := im.checkNotWithdrawn(*f); errors.Is(err, withdrawal.ErrWithdrawn) {
		im.note(&im.report.Withdrawn, f.Path, err.Error())
		return im.leaveOut(e, put)
	} else if err != nil {
		return err
	}
	if dropped, err := im.edit.WasDropped(*f, e.old); err != nil {
		return err
	} else if dropped && !im.how.BringBack || e.dropped {
		im.report.Dropped.Add(f.Path)
		return im.leaveOut(e, put)
	} else if dropped {
		im.edit.BringBack(*f)
	}
	if f.AttributesLeft != "" {
		im.note(&im.report.AttributesLeft, f.Path, f.AttributesLeft)
	}
	if f.IsRegular() {
		if keepChecksums(f, e.old); im.private == nil {
			f.SearchVersion, f.Public = intake.Version, im.how.Public
		}
		if lists, err = im.noteItem(e); err != nil {
			return err
		}
	}
	f.Imported = im.began
	defer func() { im.found[f.Imported] = true }()
	superseded := slices.DeleteFunc(names.Current(e.old), func(old names.File) bool { return !f.Supersedes(old) })
	if len(superseded) > 0 && !superseded[0].SameContent(*f) && !superseded[0].Unfinished {
		im.report.Replaced.Add(f.Path)
	}
	if i := slices.IndexFunc(superseded, f.SameContent); i >= 0 {
		last := superseded[i]
		f.Imported, f.Revision, f.Inherited, f.Inventoried, f.Added = last.Imported, last.Revision, last.Inherited, last.Inventoried, last.Added
		f.Public = f.Public || last.Public
		if f.IsRegular() && !f.Linked && !last.Linked { // a device's number may change at a reboot, which is no reason to record every file again
			last.Device = f.Device
		}
		if *f == last && len(superseded) == 1 && !lists && f.Revision > 0 {
			return nil
		}
	}
	f.Revision, f.Inherited = im.edit.Revision(), 0
	return put(f.Path, names.MergeVersions(append(e.old, *f)))
}

// noteItem accounts for the item of a file that is imported, and reports whether the change is to list that.
func (im *importer) noteItem(e *entry) (lists bool, err error) {
	f := e.found
	if e.encrypted {
		im.report.Encrypted++
	}
	if im.private != nil { // its items are listed when its edit is finished
		return false, nil
	}
	if lists, err = im.edit.Lacks(f); err != nil {
		return false, err
	}
	if lists && !im.unsigned[f.Path] {
		im.noteOpened(*f)
	}
	if f.Size > 0 && (e.read || lists) && !im.how.DryRun {
		err = im.toConfirm.Add(im.archive, f.ID)
	}
	return lists, err
}

func (im *importer) noteOpened(f names.File) {
	im.report.Opened.Add(onDisk(f))
	if im.report.OpenedBytes += f.Size; im.how.Opens != nil {
		im.how.Opens(f)
	}
}

// noteUnsigned reports the files of earlier imports that were never signed, since this one signs them too.
// private is the folder that it imports as such, if it does.
func (im *importer) noteUnsigned(ctx context.Context, edit *names.Edit, private string) error {
	im.unsigned = map[string]bool{}
	return edit.UnsignedInTheClear(ctx, private, func(f names.File) {
		if !im.unsigned[f.Path] {
			im.unsigned[f.Path] = true
			im.noteOpened(f)
		}
	})
}

// leaveOut takes a path whose file is not imported on purpose. What had that name before is gone.
func (im *importer) leaveOut(e *entry, put func(string, []names.File) error) error {
	if im.how.As != "" {
		return nil
	}
	// A dropped private file is still current in its folder's own names. It stays so, since an undo can bring its item back.
	stays := func(f names.File) bool { return !e.found.Supersedes(f) || e.dropped && f.SameContent(*e.found) }
	return im.markDeleted(e.old, slices.DeleteFunc(names.Current(e.old), stays), put)
}

// pair sends an entry for each path in order, and has new and changed files hashed.
func (im *importer) pair(ctx context.Context, files lister, entries chan<- *entry) error {
	var around oldFolders
	var hashers errgroup.Group
	hashers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	before := func(visit func([]names.File) error) error { return im.before.PathsUnder(im.name, visit) }
	return names.PairPaths(before, files, func(old, found []names.File) error {
		e := &entry{old: old}
		if old != nil && !isElsewhere(old[0]) {
			around.enter(old[0])
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case found == nil && im.how.As != "":
			return nil
		case found == nil:
			im.noteOldFolder(old[0])
			e.gone = slices.DeleteFunc(names.Current(old), func(f names.File) bool { return !im.walk.wasDeleted(f, around) })
		case !found[0].IsRegular():
			e.found = &found[0]
		case im.manifest == nil && im.private == nil && recall(old, &found[0]):
			if e.found = &found[0]; searchedInPart(old, e.found.ID) {
				e.hashing.Add(1)
				hashers.Go(func() error { defer e.hashing.Done(); e.failure = im.read(ctx, e); return nil })
			} else {
				im.count(e.found)
			}
		default:
			e.found, e.read = &found[0], true
			e.hashing.Add(1)
			hashers.Go(func() error { defer e.hashing.Done(); e.failure = im.read(ctx, e); return nil })
		}
		entries <- e
		return nil
	})
}

// recall gives a file its ID without reading it, if one of its versions vouches for it, and reports whether one does.
func recall(versions []names.File, found *names.File) bool {
	for i, f := range versions {
		if (i == 0 || !f.Earlier) && f.VouchesFor(*found) {
			found.ID, found.Searched = f.ID, true
			return true
		}
	}
	return false
}

// read gives a file that was found its ID.
func (im *importer) read(ctx context.Context, e *entry) (err error) {
	if im.private != nil {
		err = im.readPrivate(ctx, e)
	} else {
		err = im.hash(ctx, e.found)
	}
	if err == nil {
		im.count(e.found)
	}
	return err
}

// hash reads a file. The manifest's check comes before any other tap, so that those keep nothing of a file that fails it.
func (im *importer) hash(ctx context.Context, f *names.File, taps ...tap) error {
	f.Unsettled = f.Unsettled || f.ModifiedNear(im.archive.Now())
	if im.manifest != nil {
		taps = slices.Insert(taps, 0, tap(&manifestTap{importer: im}))
	}
	return hashTapped(ctx, f, im.mayGoUnsearched, taps)
}

// mayGoUnsearched reports whether a file is imported though the search could not unpack all of it. Bytes that are public already are.
func (im *importer) mayGoUnsearched(f names.File) bool {
	if im.how.AllowUnsearched || im.private != nil {
		return true
	}
	_, listed, err := im.catalog.Item(f.ID)
	return listed && err == nil
}

func (im *importer) count(f *names.File) *names.File {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.report.Files++
	im.report.Bytes += f.Size
	im.archive.Progress(im.report.Files, im.report.Bytes)
	return f
}

func (im *importer) note(list *archive.Listing[archive.Problem], path, why string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	list.Add(archive.Problem{What: path, Why: why})
}
