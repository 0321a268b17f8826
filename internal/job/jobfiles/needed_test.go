package jobfiles

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestANeededModuleOutlastsNewerOnes(t *testing.T) {
	m := Modules{Dir: t.TempDir()}
	needed, newer := mesh.Hash{1}, mesh.Hash{2}
	for i, hash := range []mesh.Hash{needed, newer} {
		path, used := m.Path(hash), time.Unix(int64(1e9+i*60), 0)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, maxModuleBytes/2), os.Chtimes(path, used, used)); err != nil {
			t.Fatal(err)
		}
	}
	m.Need([]mesh.Hash{needed})
	if err := m.Put(job.ModuleHash(job.WordCount), job.WordCount); err != nil {
		t.Fatal(err)
	}
	if !m.Touch(needed) || m.Touch(newer) {
		t.Errorf("the needed module is kept: %v; the newer one: %v", m.Touch(needed), m.Touch(newer))
	}
}
