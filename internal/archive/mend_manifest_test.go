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
