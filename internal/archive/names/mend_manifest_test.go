package names_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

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
			return slices.Insert(text, bytes.Index(text, []byte(`/0"`)), make([]byte, 2*names.MaxManifestLine)...)
		}, "0 0-unstored 1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFounded(t)
			f.ImportFiles(3)
			placeTwoCopies(f)
			f.Write("0-unstored", []byte("only the folder has this name"))
			f.Reimport()
			must(deliver.Submit(t.Context(), f.Archive))
			damaged := tc.damage(must(os.ReadFile(f.Path(archive.ManifestFile))))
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

func TestRecoverMendsAManifestWhoseDamagedLinesDecode(t *testing.T) {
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
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFounded(t)
			f.ImportFiles(9)
			placeTwoCopies(f)
			must(deliver.Submit(t.Context(), f.Archive))
			want := archivetest.Entries(f.Archive)
			check(t, os.WriteFile(f.Path(archive.ManifestFile), damage(must(os.ReadFile(f.Path(archive.ManifestFile)))), 0o600))
			_, err := f.RecoverInPlace(f.Genesis)
			if check(t, err); !slices.Equal(archivetest.Entries(f.Archive), want) {
				t.Errorf("the manifest has %v, not %v", archivetest.Entries(f.Archive), want)
			}
		})
	}
}

func TestNamesThatWereStoredOutOfOrderAreMergedInOrder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	a, b := archivetest.FileLine("/a", 1, `"mode":33188`), archivetest.FileLine("/b", 2, `"mode":33188`)
	storeAsItIs(f, f.Version2(b, a, b))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	f.WantNames("a b")
}

func TestRecoverReplacesADamagedLineThatIsInOrder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(2)
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	damaged := bytes.Replace(must(os.ReadFile(f.Path(archive.ManifestFile))), []byte(`/1"`), []byte(`/3"`), 1)
	check(t, os.WriteFile(f.Path(archive.ManifestFile), damaged, 0o600))
	_, err := f.RecoverInPlace(f.Genesis)
	check(t, err)
	f.WantNames("0 1")
}

func TestMendingKeepsExactlyTheSoundLinesWhateverTheirOrder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.ImportFiles(12)
	f.Write("3", []byte("a second version"))
	f.Reimport()
	path, all := f.Path(archive.ManifestFile), archivetest.Entries(f.Archive)
	text := must(os.ReadFile(path))
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		lines := slices.Collect(bytes.Lines(bytes.Clone(text))) // the head, and then one for each entry
		damaged, want := r.IntN(len(lines)), slices.Clone(all)
		if seed%4 > 0 {
			line := lines[damaged]
			line[r.IntN(len(line)-1)] ^= 1 << r.IntN(8)
			if damaged > 0 {
				want = slices.Delete(want, damaged-1, damaged)
			}
		}
		if seed%2 == 0 {
			r.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		}
		check(t, os.WriteFile(path, bytes.Join(lines, nil), 0o600))
		if names.Entries(f.Archive, func(names.File) error { return nil }) == nil {
			t.Fatalf("seed %d: the damage was not noticed", seed)
		}
		must(names.MendManifest(f.Archive))
		if got := archivetest.Entries(f.Archive); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got\n%+v\nwant\n%+v", seed, got, want)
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
