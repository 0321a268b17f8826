package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestRecoverMendsADamagedManifest(t *testing.T) {
	for name, tc := range map[string]struct {
		damage func(text []byte) []byte
		want   string
	}{
		"cut in a line": {func(text []byte) []byte { return text[:bytes.Index(text, []byte(`/2"`))] }, "0 0-unstored 1 2"},
		"empty":         {func([]byte) []byte { return nil }, "0 1 2"},
		"head":          {func(text []byte) []byte { return text[5:] }, "0 0-unstored 1 2"},
		"zeros": {func(text []byte) []byte {
			return slices.Insert(text, bytes.Index(text, []byte(`/0"`)), make([]byte, 2*maxManifestLine)...)
		}, "0 0-unstored 1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFounded(t)
			f.importFiles(3)
			f.place()
			f.write("0-unstored", []byte("only the folder has this name"))
			f.reimport()
			must(f.Submit(t.Context()))
			damaged := tc.damage(must(os.ReadFile(f.Path(ManifestFile))))
			check(t, os.WriteFile(f.Path(ManifestFile), damaged, 0o600))
			_, err := f.recoverInPlace(f.Genesis)
			check(t, err)
			f.wantNames(tc.want)
			if kept := must(filepath.Glob(f.Path(ManifestFile + ".damaged*"))); len(kept) != 1 || !bytes.Equal(must(os.ReadFile(kept[0])), damaged) {
				t.Errorf("the damaged manifest was kept as %q", kept)
			}
		})
	}
}

func TestRecoverTakesNoManifestOfALaterReleaseForDamaged(t *testing.T) {
	f := newFounded(t)
	f.importFiles(1)
	f.place()
	must(f.Submit(t.Context()))
	later := []byte("{\"manifest_version\":99}\nany other form\n")
	check(t, os.WriteFile(f.Path(ManifestFile), later, 0o600))
	_, err := f.recoverInPlace(f.Genesis)
	if wantError(t, err, "format version is 99"); !bytes.Equal(must(os.ReadFile(f.Path(ManifestFile))), later) {
		t.Error("it was replaced")
	}
}

func TestRecoverMendsAManifestWhoseDamagedLinesDecode(t *testing.T) {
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
			f := newFounded(t)
			f.importFiles(9)
			f.place()
			must(f.Submit(t.Context()))
			want := entries(f.Archive)
			check(t, os.WriteFile(f.Path(ManifestFile), damage(must(os.ReadFile(f.Path(ManifestFile)))), 0o600))
			_, err := f.recoverInPlace(f.Genesis)
			if check(t, err); !slices.Equal(entries(f.Archive), want) {
				t.Errorf("the manifest has %v, not %v", entries(f.Archive), want)
			}
		})
	}
}

func TestNamesThatWereStoredOutOfOrderAreMergedInOrder(t *testing.T) {
	f := newFixture(t, 2)
	a, b := fileLine("/a", 1, `"mode":33188`), fileLine("/b", 2, `"mode":33188`)
	f.storeAsItIs(f.version2(b, a, b))
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	f.wantNames("a b")
}

// Known issue (harm): A manifest's lines have no checksum, so `recover` keeps a changed line that still decodes and
// is in order, as an extra name or version.
// To avoid it: Drop that name.
func TestKnownBugRecoverKeepsADamagedLineThatIsInOrder(t *testing.T) {
	f := newFounded(t)
	f.importFiles(2)
	f.place()
	must(f.Submit(t.Context()))
	damaged := bytes.Replace(must(os.ReadFile(f.Path(ManifestFile))), []byte(`/1"`), []byte(`/3"`), 1)
	check(t, os.WriteFile(f.Path(ManifestFile), damaged, 0o600))
	_, err := f.recoverInPlace(f.Genesis)
	if check(t, err); f.names() != "0 1 3" {
		t.Fatal("the known bug did not show:", f.names())
	}
	t.Skip("known bug: there is a name that was never imported")
}

// Known issue (harm): `recover` takes a manifest that was sorted in another order for damaged, and leaves out most
// names that the mesh lacks. It keeps the old file.
// To avoid it: Do not edit the manifest, or import again.
func TestKnownBugMendingAReorderedManifestLeavesOutSoundLines(t *testing.T) {
	f := newFixture(t, 0)
	f.importFiles(5)
	lines := slices.Collect(bytes.Lines(must(os.ReadFile(f.Path(ManifestFile)))))
	slices.Reverse(lines[1:])
	check(t, os.WriteFile(f.Path(ManifestFile), bytes.Join(lines, nil), 0o600))
	must(f.mendManifest())
	files := 0
	check(t, f.Files(func(File) error { files++; return nil }))
	if files == 5 {
		t.Fatal("the known bug did not show")
	}
	t.Skipf("known bug: %d of 5 names are left", files)
}
