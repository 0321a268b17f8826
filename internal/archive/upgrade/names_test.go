package upgrade

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An earlier release edits the names after the first upgrade, which was never sent, has been set aside.
func TestASecondUpgradeConvertsTheNamesAfresh(t *testing.T) {
	m := newOldMesh(t)
	line := func(path string, id byte) string {
		return fmt.Sprintf(`{"path":%q,"id":"%s","size":3,"modified":5,"mode":33188}`+"\n", path, mesh.ItemID{id})
	}
	first := `{"manifest_version":2}` + "\n" + line("/data/first", 0xa1)
	manifest, before := m.Path(archive.ManifestFile), m.Store.Head().Seq
	must(0, os.WriteFile(manifest, []byte(first), 0o600))
	m.wantUpgraded(m.upgrade(Options{Anew: true}))
	must(0, errors.Join(m.Close(), m.Store.GoBack(before), m.Reload(), names.Recover(t.Context(), m.Archive, m.withDefaults(Options{}).Fetcher)))
	if must(0, names.LoadAnyKey(m.Archive)); !m.HasCurrentKey() {
		t.Error("the names are read with the key that the first upgrade made")
	}
	if back, err := os.ReadFile(manifest); string(back) != first {
		t.Errorf("the manifest is not back: %v", err)
	}
	must(0, os.WriteFile(manifest, []byte(first+line("/data/second", 0xa2)), 0o600))
	m.wantUpgraded(m.upgrade(Options{Anew: true}))
	var paths []string
	must(0, names.Files(m.Archive, func(f names.File) error { paths = append(paths, f.Path); return nil }))
	if fmt.Sprint(paths) != "[/data/first /data/second]" {
		t.Errorf("the names are %q", paths)
	}
}
