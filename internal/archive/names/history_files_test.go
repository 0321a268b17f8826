package names_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/intake"
)

// deposit imports so many further files, each by a command of its own.
func deposit(f *archivetest.Fixture, count int) {
	for range count {
		name := fmt.Sprintf("%03d", len(snapshots(f.Archive)))
		f.Write(name, []byte(name))
		names.ForgetHistories()
		must(files.ImportFolder(f.T.Context(), f.Archive, f.DataPath(name)))
	}
}

func inCache(f *archivetest.Fixture, pattern string) []string {
	return must(filepath.Glob(filepath.Join(f.Path(names.CacheDir), pattern)))
}

func wantSnapshots(f *archivetest.Fixture, count int) {
	f.T.Helper()
	names.ForgetHistories()
	if got, paths := len(snapshots(f.Archive)), len(archivetest.Entries(f.Archive)); got != count || paths != count {
		f.T.Fatalf("there are %d snapshots and %d paths, want %d", got, paths, count)
	}
}

func TestDraftsShareTheirHistoryOnDiskAndInMemory(t *testing.T) {
	names.ShortSegments(t, 4)
	f := archivetest.NewFounded(t)
	const count = 24
	deposit(f, count)
	var sizes []int64
	for _, path := range inCache(f, "*.draft") {
		sizes = append(sizes, must(os.Stat(path)).Size())
	}
	segment := must(os.Stat(inCache(f, "*.history")[0])).Size()
	top := 2 * must(os.Stat(slices.MaxFunc(inCache(f, "*[0-9a-f]"), bySize))).Size() // a draft has the root of the paths, before and after
	if len(sizes) != count || slices.Max(sizes) > top+2*segment {
		t.Errorf("the drafts have %v bytes, and a segment %d", sizes, segment)
	}
	if n := must(names.DecodedSnapshots(f.Archive)); n > 4*count { // the history moves when it outgrows its room
		t.Errorf("%d drafts have %d snapshots in memory", count, n)
	}

	if names.NeedsVerdict(f.Archive) {
		t.Error("it asks for a verdict that cannot have come")
	}
	f.Now = func() time.Time { return time.Now().Add(2 * f.Genesis.Schedule.EpochLength()) }
	if !names.NeedsVerdict(f.Archive) {
		t.Error("it does not ask for the verdict")
	}
	f.NoteAdopted(f.Store.Head())
	if deposit(f, 1); len(inCache(f, "*.draft")) != 1 || names.NeedsVerdict(f.Archive) {
		t.Errorf("adopted drafts are left: %v", inCache(f, "*.draft"))
	}
	wantSnapshots(f, count+1)
}

func bySize(x, y string) int { return int(must(os.Stat(x)).Size() - must(os.Stat(y)).Size()) }

func TestHeadsThatHaveTheirWholeHistoryGoOnWithSegments(t *testing.T) {
	names.ShortSegments(t, math.MaxInt16) // as earlier releases wrote them
	f := archivetest.NewFounded(t)
	deposit(f, 5)
	names.ShortSegments(t, 2)
	wantSnapshots(f, 5)
	deposit(f, 2)
	wantSnapshots(f, 7)
	if drafts, segments := len(inCache(f, "*.draft")), len(inCache(f, "*.history")); drafts != 7 || segments != 3 {
		t.Errorf("the cache has %d drafts and %d segments", drafts, segments)
	}
}

// The last release's service may still run in the folder, and it repairs nothing if it cannot read a head.
func TestHeadsStayReadableForTheLastReleaseUntilTheRulesChange(t *testing.T) {
	names.ShortSegments(t, 2)
	f := archivetest.NewFixture(t, 1)
	setRules := func(version uint64) {
		d := catalog.Draft{Charter: new(*f.Version.Charter())}
		d.Charter.Params.Rules = version
		check(t, f.Sign(d))
	}
	setRules(7)
	archivetest.FoundMesh(t, f.Archive)
	deposit(f, 5)
	for _, path := range append(inCache(f, "*.draft"), inCache(f, "*.history")...) {
		if !bytes.Contains(must(os.ReadFile(path)), []byte("open-names-3 ")) {
			t.Errorf("the last release cannot read %s", path)
		}
	}
	setRules(8)
	deposit(f, 1)
	if wantSnapshots(f, 6); len(inCache(f, "*.history")) != 2 {
		t.Errorf("under rules 8 the segments are %v", inCache(f, "*.history"))
	}
}

func TestADraftOutlivesTheSegmentsOfItsHistory(t *testing.T) {
	names.ShortSegments(t, 2)
	f := archivetest.NewFounded(t)
	deposit(f, 4)
	must(deliver.Submit(t.Context(), f.Archive))
	for _, name := range []string{"x", "y", "z"} { // only the folder has these snapshots
		check(t, names.Change(t.Context(), f.Archive, func(e *names.Edit) error {
			file := names.File{Path: f.DataPath(name), ID: f.Write(name, []byte(name)), Size: 1, Mode: 0o100644, Revision: e.Revision()}
			check(t, e.Update(func(put func(string, []names.File) error) error { return put(file.Path, []names.File{file}) }))
			return e.SaveUnsigned(file.Path)
		}))
	}
	for _, path := range inCache(f, "*.history*") {
		sound := must(os.ReadFile(path))
		check(t, os.WriteFile(path, append(slices.Clone(sound[:len(sound)-1]), ^sound[len(sound)-1]), 0o600))
		wantSnapshots(f, 7)
		if must(f.RecoverInPlace(f.Genesis)); !slices.Equal(must(os.ReadFile(path)), sound) {
			t.Errorf("recover has not mended %s", path)
		}
	}
	check(t, f.Reload())
	deposit(f, 1)
	for _, path := range inCache(f, "*.history*") { // the catalog has them all now
		check(t, os.Remove(path))
	}
	wantSnapshots(f, 8)
}

func TestRandomCommandsLoseNoNameWithShortSegments(t *testing.T) {
	names.ShortSegments(t, 2)
	runSequence(t, 1, names.ForgetHistories)
}

func TestNoHeadOrSegmentCanBeImportedInsideAnotherFile(t *testing.T) {
	names.ShortSegments(t, 2)
	f := archivetest.NewFounded(t)
	deposit(f, 3)
	for _, path := range append(inCache(f, "*.draft"), inCache(f, "*.history")...) {
		data := must(os.ReadFile(path))
		backup := slices.Concat(make([]byte, 512), data)
		if _, err := intake.Hash(bytes.NewReader(backup), uint64(len(backup)), nil); !errors.Is(err, intake.ErrSecretKey) || !intake.OpensNames(data) {
			t.Errorf("%s is not known to open the names: %v", path, err)
		}
	}
}
