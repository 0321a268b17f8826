package names_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// ofLastRelease returns a founded archive whose manifest has some files. The mesh has the names of those with a name of one letter.
func ofLastRelease(t *testing.T, files ...string) (f *archivetest.Fixture, manifest []byte) {
	f = archivetest.NewFounded(t)
	manifest = []byte(`{"manifest_version":3}` + "\n")
	stored := bytes.Clone(manifest)
	for i, name := range files {
		line := archivetest.FileLine(f.DataPath(name), byte(i+1), `"mode":33188,"revision":7`) + "\n"
		if manifest = append(manifest, line...); len(name) == 1 {
			stored = append(stored, line...)
		}
	}
	f.StoreManifest(stored)
	must(deliver.Submit(t.Context(), f.Archive))
	return f, manifest
}

func TestRecoverMendsADamagedManifest(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		damage func(text []byte) []byte
		want   string
	}{
		"cut in a line": {func(text []byte) []byte { return text[:bytes.Index(text, []byte(`/2"`))] }, "0 0-unstored 1 2"},
		"empty":         {func([]byte) []byte { return nil }, "0 1 2"},
		"head":          {func(text []byte) []byte { return text[5:] }, "0 0-unstored 1 2"},
		"zeros": {func(text []byte) []byte {
			return slices.Insert(text, bytes.Index(text, []byte(`/0"`)), make([]byte, 2<<20)...)
		}, "0 0-unstored 1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			f, manifest := ofLastRelease(t, "0", "0-unstored", "1", "2")
			damaged := tc.damage(manifest)
			check(t, os.WriteFile(f.Path(archive.ManifestFile), damaged, 0o600))
			_, err := f.RecoverInPlace(f.Genesis)
			check(t, err)
			f.WantNames(tc.want)
			if kept := must(filepath.Glob(f.Path(archive.ManifestFile + ".damaged*"))); len(kept) != 1 || !bytes.Equal(must(os.ReadFile(kept[0])), damaged) {
				t.Errorf("the damaged manifest was kept as %q", kept)
			}
		})
	}
}

func TestRecoverTakesNoManifestOfALaterReleaseForDamaged(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(1)
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	later := []byte("{\"manifest_version\":99}\nany other form\n")
	check(t, os.WriteFile(f.Path(archive.ManifestFile), later, 0o600))
	_, err := f.RecoverInPlace(f.Genesis)
	if wantError(t, err, "format version is 99"); !bytes.Equal(must(os.ReadFile(f.Path(archive.ManifestFile))), later) {
		t.Error("it was replaced")
	}
}

func TestRecoverLosesNoNameOfAManifestWhoseDamagedLinesDecode(t *testing.T) {
	t.Parallel()
	at := func(text []byte, name string) int { return bytes.Index(text, []byte("/"+name+`"`)) + len(name) + 2 }
	for name, damage := range map[string]func(text []byte) []byte{
		"an earlier block": func(text []byte) []byte {
			return slices.Concat(text[:at(text, "5")], text[at(text, "1"):at(text, "3")], text[at(text, "7"):])
		},
		"a later block": func(text []byte) []byte {
			return slices.Concat(text[:at(text, "1")], text[at(text, "5"):at(text, "7")], text[at(text, "3"):])
		},
		"a path": func(text []byte) []byte { return bytes.Replace(text, []byte(`/3"`), []byte(`/s"`), 1) },
		"a key":  func(text []byte) []byte { return bytes.Replace(text, []byte(`"path"`), []byte(`"patx"`), 1) },
	} {
		f, manifest := ofLastRelease(t, strings.Split("012345678", "")...)
		f.UseManifest(manifest)
		want := archivetest.Entries(f.Archive)
		f.UseManifest(damage(manifest))
		must(f.RecoverInPlace(f.Genesis))
		got := archivetest.Entries(f.Archive)
		if !slices.Equal(got, want) {
			t.Errorf("%s: the names are %v, not %v", name, got, want)
		}
	}
}

func TestNamesThatWereStoredOutOfOrderAreMergedInOrder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	a, b := archivetest.FileLine("/a", 1, `"mode":33188`), archivetest.FileLine("/b", 2, `"mode":33188`)
	f.StoreManifest(f.Version2(b, a, b))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	f.WantNames("a b")
}

func TestNoFlippedBitInTheCacheOrTheIndexGivesAWrongAnswerAndRecoverMendsIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	ids := f.ImportFiles(12)
	f.Write("3", []byte("a second version"))
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	want, r := archivetest.Entries(f.Archive), rand.New(rand.NewPCG(1, 0))
	for range 30 {
		paths := slices.DeleteFunc(must(filepath.Glob(f.Path("names*/*"))), func(path string) bool { return strings.HasSuffix(path, "lock") })
		path := paths[r.IntN(len(paths))]
		data := must(os.ReadFile(path))
		data[r.IntN(len(data))] ^= 1 << r.IntN(8)
		check(t, os.WriteFile(path, data, 0o600))
		var got []names.File
		err := names.CatchUp(t.Context(), f.Archive, f.How.Fetcher)
		if err == nil {
			err = names.FilesOf(f.Archive, ids, func(file names.File) error { got = append(got, file); return nil })
		}
		if err != nil {
			wantError(t, err, "archive recover")
		} else if len(got) != len(ids) || slices.ContainsFunc(got, func(file names.File) bool { return !slices.Contains(want, file) }) {
			t.Fatalf("with %s damaged, the names are %+v", path, got)
		}
		must(f.RecoverInPlace(f.Genesis))
		if got := archivetest.Entries(f.Archive); !slices.Equal(got, want) {
			t.Fatalf("after mending %s, the names are %+v", path, got)
		}
	}
}

func TestMendingAManifestWithoutChecksumsKeepsEveryLineThatDecodes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	line := func(name string) string { return archivetest.FileLine("/"+name, name[0], `"mode":33188`) }
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(line("d"), line("b"), line("x")[:30], line("c"), line("a")), 0o600))
	must(names.MendManifest(f.Archive))
	f.WantNames("a b c d")
}

func TestADamagedLineOfAnOldManifestIsLeftOutIfTheMeshHasItSound(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"s", "4", "3a"} { // the first is out of order, and the second is another file's
		f, manifest := ofLastRelease(t, "1", "2", "3", "4")
		damaged := bytes.Replace(manifest, []byte(`/3"`), []byte("/"+path+`"`), 1)
		f.UseManifest(damaged)
		want := archivetest.Entries(must(f.RecoverWith(f.Secret)))
		must(f.RecoverInPlace(f.Genesis))
		if f.WantNames("1 2 3 4"); !slices.Equal(archivetest.Entries(f.Archive), want) {
			t.Errorf("with the path %s, the names differ from those of a new folder", path)
		}
		kept := must(filepath.Glob(f.Path(archive.ManifestFile + ".damaged*")))
		if !slices.ContainsFunc(kept, func(name string) bool { return bytes.Equal(must(os.ReadFile(name)), damaged) }) {
			t.Errorf("with the path %s, the damaged manifest is not kept", path)
		}
	}
}

// This test is expected to fail, and is skipped when it does. See journal/limits/old-manifests.md.
//
// Limit (earlier): The manifest of an earlier release has no checksums. If it is damaged before its conversion, and a damaged line still decodes, only a copy
// of that line in the mesh can show it. Without one, a path can appear that was never imported, or have another file's contents.
// To avoid it: If a command says that the manifest is damaged, run `recover` into a new folder, and repeat the imports since the last `place`.
func TestLimitADamagedLineThatOnlyAnOldManifestHasBecomesAName(t *testing.T) {
	t.Parallel()
	f, manifest := ofLastRelease(t, "1", "2", "3-unstored", "4")
	f.UseManifest(bytes.Replace(manifest, []byte(`/3-unstored"`), []byte(`/s"`), 1))
	must(f.RecoverInPlace(f.Genesis))
	if got := f.Names(); got != "1 2 4 s" {
		t.Fatalf("the known bug did not show: the names are %q", got)
	}
	t.Skip("the path s was never imported")
}
