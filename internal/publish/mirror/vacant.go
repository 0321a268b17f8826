package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// belongsToAuditor reports whether a folder with a mesh's files has an auditor's mark, or has neither of a mirror's
// own folders, one of which a mirror makes before anything else. Earlier releases of the auditor leave no mark.
func belongsToAuditor(root string) bool {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(root, name))
		return err == nil
	}
	return has(layout.AuditorsMark) || !has(storeDir) && !has(explorer.Path)
}

func errAuditors(root string) error {
	return fmt.Errorf("%s is an auditor's, and a mirror would delete its verdicts; give the mirror a folder of its own", root)
}

// checkStillOurs comes before each step that deletes verdicts, since an auditor may have started in the folder after Open.
func (m *Mirror) checkStillOurs() error {
	if m.dir.Has(layout.AuditorsMark) {
		return errAuditors(m.root)
	}
	return nil
}

// checkVacant refuses a folder that is no mirror yet, if it has something where a
// mirror writes and deletes. The rest of a web site may be beside it. It makes storeDir in a folder that it finds vacant.
func checkVacant(root string, g *mesh.Genesis) error {
	// A mirror has both from its first run on, and may lose either.
	for _, name := range []string{layout.Genesis, layout.Charter(g.Charter.Hash())} {
		if _, err := os.Stat(filepath.Join(root, name)); err == nil && belongsToAuditor(root) {
			return errAuditors(root)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range []string{path.Dir(layout.Genesis), "staged", explorer.Path, storeDir} {
		dir := filepath.Join(root, name)
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// A first run that was killed leaves only a hidden temporary file.
		taken := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !strings.HasPrefix(e.Name(), ".genesis.json") })
		if taken && (name != storeDir || !catalog.IsSpare(dir)) {
			return fmt.Errorf("%s is in use, and a mirror needs that name; give the mirror a folder of its own", dir)
		}
	}
	return durable.MkdirAll(filepath.Join(root, storeDir))
}
