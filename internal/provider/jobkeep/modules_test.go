package jobkeep

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func keep(m *Modules, module string, epoch mesh.Epoch) error {
	return m.Keep(job.Job{Program: job.Program{Module: job.ModuleHash([]byte(module))}, Epoch: epoch}, []byte(module))
}

// serves reports whether a daemon that has just started serves a module from a folder.
func serves(t *testing.T, dir, module string) bool {
	data, err := (&Modules{Dir: dir}).Get(job.ModuleHash([]byte(module)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	return string(data) == module
}

func TestAModuleIsKeptWhileItsLastJobCanBeRerunOrPayIsHeld(t *testing.T) {
	m := &Modules{Dir: t.TempDir()}
	if err := errors.Join(keep(m, "old", 1), keep(m, "used again", 1), keep(m, "used again", 2), keep(m, "used again", 1)); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		final          mesh.Epoch
		held, old, new bool
	}{{1 + RerunEpochs, false, true, true}, {999, true, true, true}, {2 + RerunEpochs, false, false, true}, {3 + RerunEpochs, false, false, false}} {
		err := m.Expire(step.final, func() (bool, error) { return step.held, nil })
		if err != nil || serves(t, m.Dir, "old") != step.old || serves(t, m.Dir, "used again") != step.new {
			t.Errorf("%+v: %v", step, err)
		}
	}
}

func TestAModuleWhoseFileIsGoneOrDamagedIsWrittenAgain(t *testing.T) {
	m := &Modules{Dir: t.TempDir()}
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.WriteFile(path, []byte("b"), 0o600) }} {
		if err := errors.Join(keep(m, "a", 1), harm(m.path(job.ModuleHash([]byte("a")), 1))); err != nil {
			t.Fatal(err)
		}
		if _, err := m.Get(job.ModuleHash([]byte("a"))); !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		if err := keep(m, "a", 1); err != nil || !serves(t, m.Dir, "a") {
			t.Fatal(err)
		}
	}
}

func TestNoModuleIsDeletedToMakeRoom(t *testing.T) {
	m := &Modules{Dir: t.TempDir()}
	if err := keep(m, "first", 1); err != nil {
		t.Fatal(err)
	}
	m.MinFree = 1 << 62
	onFullDisk := keep(m, "second", 1)
	m.MinFree, m.kept[mesh.Hash{}] = 0, keptModule{size: maxModuleBytes}
	if overLimit := keep(m, "second", 1); !errors.Is(onFullDisk, ErrNoRoom) || !errors.Is(overLimit, ErrNoRoom) || keep(m, "first", 2) != nil || !serves(t, m.Dir, "first") {
		t.Errorf("a full disk gives %v, and a full folder %v", onFullDisk, overLimit)
	}
}

// Auditors could not fetch such a part, and the provider's pay would be held for good.
func TestAManifestThatMisstatesTheSizeOfAKeptPartIsRefused(t *testing.T) {
	m, part := &Modules{Dir: t.TempDir()}, job.PartOf([]byte("kept"))
	if err := keep(m, "kept", 1); err != nil {
		t.Fatal(err)
	}
	if lacking, err := m.Renew(2, []job.Part{part, {Size: 1}}); err != nil || len(lacking) != 1 || lacking[0] == part {
		t.Errorf("%v are lacking: %v", lacking, err)
	}
	part.Size--
	if _, err := m.Renew(2, []job.Part{part}); !errors.Is(err, ErrWrongSize) || !serves(t, m.Dir, "kept") {
		t.Errorf("got %v", err)
	}
}
