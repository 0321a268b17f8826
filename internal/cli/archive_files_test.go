package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
)

func TestJSONHasTheExactBytesOfANameThatIsNotUTF8(t *testing.T) {
	m := serveMesh(t, 1.5)
	const exact = `"path_bytes":"L/8=","link_bytes":"/g=="`
	folder, manifest := m.folder(), `{"manifest_version":3}`+"\n"+`{"path":"/\ufffd","link":"\ufffd",`+exact+"}\n"
	if err := os.WriteFile(filepath.Join(folder, archive.ManifestFile), []byte(manifest), 0o600); err != nil {
		t.Fatal(err)
	}
	m.want(0, exact, folder, "archive", "files", "--all", "--json")
}
