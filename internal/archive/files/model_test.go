package files_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var histories = flag.Uint64("histories", 12, "random histories of imports to check against the model")

// A model is an archive with two folders and their backups, and what a restore must give.
// The data has two folders, "a" and "b", and every write has bytes of its own.
type model struct {
	*archivetest.Fixture
	random  *rand.Rand
	folders [2]*archive.Archive
	backups []string
	log     []string
	writes  int

	// want has each path as its last finished import found it, less what was dropped since.
	want map[string]string
	// excused has the folders of the data whose last finished import was not placed and sent at once
	// from a folder that knew of all others. Only there may a restore fail.
	excused map[string]bool
	// unsent has the archive's folders with imports that the mesh lacks.
	unsent [2]bool
	// missedDrop has those that may not know of a drop.
	missedDrop [2]bool
	// barred has the path of each dropped item that no provider held then, until that path is imported again.
	barred map[mesh.ItemID]string
	read   map[mesh.ItemID]string // the path of each item that an import may have read
}

func (m *model) fail(format string, args ...any) {
	m.T.Helper()
	m.T.Fatalf("%s\nafter %s", fmt.Sprintf(format, args...), strings.Join(m.log, "; "))
}

func (m *model) pick(from ...string) string { return from[m.random.IntN(len(from))] }

// edit changes the data. It leaves out what the paths there do not allow.
func (m *model) edit() {
	for range 4 {
		top := m.pick("a", "b")
		anyPath := func() string { return m.DataPath(filepath.Join(top, m.pick("p", "p.q", "r"), m.pick("", "s", "t"))) }
		path := anyPath()
		_ = os.MkdirAll(filepath.Dir(path), 0o755)
		switch m.writes++; m.random.IntN(8) {
		case 0:
			_ = os.RemoveAll(path)
		case 1:
			_ = os.Rename(anyPath(), path)
		case 2:
			_ = errors.Join(os.RemoveAll(path), os.Symlink(fmt.Sprint("/absent/", m.writes), path))
		default:
			_ = errors.Join(os.RemoveAll(path), os.WriteFile(path, fmt.Append(nil, "write ", m.writes), 0o644))
		}
	}
}

func under(root, name string) bool { return root == "" || names.Within(name, root) }

// runImport imports in one folder, and stops after so many files unless that is 0.
func (m *model) runImport(i int, root string, stopAt uint64) {
	found := onDisk(m.T, m.Data)
	maps.DeleteFunc(found, func(name, _ string) bool { return !under(root, name) })
	for name, text := range found {
		m.read[content.ID([]byte(text))] = name
		delete(m.barred, content.ID([]byte(text)))
	}
	before := m.folders[i].Store.Head()
	finished := importUntil(m.T, m.folders[i], m.DataPath(root), stopAt)
	m.log = append(m.log, fmt.Sprintf("(%q finished: %v)", root, finished))
	if !finished {
		return
	}
	if m.folders[i].Store.Head() == before && m.missedDrop[i] { // it signed nothing, so it takes back no drop
		maps.DeleteFunc(found, func(name, _ string) bool { return m.want[name] == "" })
	}
	maps.DeleteFunc(m.want, func(name, _ string) bool { return under(root, name) })
	maps.Copy(m.want, found)
	m.unsent[i] = true
	m.excuse(root, true)
}

func (m *model) excuse(root string, excused bool) {
	for _, top := range []string{"a", "b"} {
		if under(root, top) {
			m.excused[top] = excused
		}
	}
}

// sync brings a folder up to date, and sends what it has.
func (m *model) sync(i int) {
	recoverFolder(m.Fixture, m.folders[i])
	send(m.Fixture, m.folders[i])
	m.unsent[i], m.missedDrop[i] = false, false
}

func (m *model) isUploaded(id mesh.ItemID) bool {
	return slices.ContainsFunc([]mesh.ProviderID{0, 1}, func(p mesh.ProviderID) bool {
		_, absent := os.Stat(m.CopyPath(p, id))
		return absent == nil
	})
}

func (m *model) drop(i int, top string) {
	recoverFolder(m.Fixture, m.folders[i])
	if _, err := names.DropFolders(m.T.Context(), m.folders[i], m.DataPath(top)); err != nil {
		wantError(m.T, err, "nothing was imported")
		return
	}
	m.log = append(m.log, "(dropped "+top+")")
	m.missedDrop[1-i] = true
	maps.DeleteFunc(m.want, func(name, _ string) bool { return under(top, name) })
	for id, name := range m.read {
		if under(top, name) && !m.isUploaded(id) {
			m.barred[id] = name
		}
	}
	m.sync(i)
}

func (m *model) step() {
	i, root := m.random.IntN(2), m.pick("", "", "a", "b")
	op := m.pick("save", "save", "unsent", "interrupt", "interrupt", "behind", "sync", "drop", "take back", "back up", "put back", "lose")
	m.log = append(m.log, fmt.Sprint(op, " ", i))
	m.edit()
	switch op {
	case "save":
		recoverFolder(m.Fixture, m.folders[i])
		m.missedDrop[i] = false
		m.runImport(i, root, 0)
		m.sync(i)
		m.excuse(root, false)
	case "unsent":
		m.runImport(i, root, 0)
	case "interrupt":
		m.runImport(i, root, 1+m.random.Uint64N(6))
	case "behind":
		m.SetDown(true, 0, 1)
		recoverFolder(m.Fixture, m.folders[i])
		m.missedDrop[i] = false
		m.runImport(i, root, 0)
		m.SetDown(false, 0, 1)
		m.sync(i)
		m.excuse(root, false)
	case "sync":
		m.sync(i)
	case "take back":
		top := m.pick("a", "b")
		m.runImport(i, top, 1+m.random.Uint64N(3))
		m.drop(i, top)
	case "drop":
		m.drop(i, m.pick("a", "b"))
	case "back up":
		m.backups = append(m.backups, copyOfFolder(m.T, m.folders[i].Dir).Dir)
	case "put back":
		m.sync(i)
		m.folders[i], m.missedDrop[i] = copyOfFolder(m.T, m.pick(m.backups...)), true
	case "lose":
		m.sync(i)
		m.Archive = m.folders[i]
		m.folders[i] = must(m.RecoverWith(m.Secret))
	}
}

// compare restores from a copy of a folder, so that the folder itself stays as far behind as it is.
func (m *model) compare(i int) {
	m.Archive = copyOfFolder(m.T, m.folders[i].Dir)
	if !recoverFolder(m.Fixture, m.Archive) {
		m.fail("folder %d cannot read the names", i)
	}
	got, report := tryRestore(m.Fixture, "")
	want := maps.Clone(m.want)
	for _, p := range report.Failed.First {
		name := must(filepath.Rel(m.Data, p.What))
		if !m.excused[name[:1]] {
			m.fail("in folder %d, %s fails: %s", i, name, p.Why)
		}
		named := func(path, _ string) bool { return under(name, path) }
		maps.DeleteFunc(got, named)
		maps.DeleteFunc(want, named)
	}
	if !maps.Equal(got, want) {
		m.fail("beside the paths that it names, folder %d restores\n%q, want\n%q", i, got, want)
	}
}

func (m *model) check() {
	for i := range m.folders {
		if !m.unsent[1-i] {
			m.compare(i)
		}
	}
	for id, name := range m.barred {
		if m.isUploaded(id) {
			m.fail("%s was uploaded after its drop", name)
		}
	}
}

func TestRestoreGivesTheLastFinishedImportOrNamesWhatDiffers(t *testing.T) {
	t.Parallel()
	seeds := []uint64{15, 108, 139, 157} // these have failed before
	for seed := range *histories {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	if seeds = slices.Compact(seeds); testing.Short() {
		seeds = seeds[:2]
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, other := twoFolders(t, "a/first", "b/first", "stays")
			m := &model{
				Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), folders: [2]*archive.Archive{copyOfFolder(t, f.Dir), other}, backups: []string{f.Dir},
				want: onDisk(t, f.Data), excused: map[string]bool{}, barred: map[mesh.ItemID]string{}, read: map[mesh.ItemID]string{},
			}
			for range 16 {
				m.step()
				m.check()
			}
			m.sync(0)
			m.sync(1)
			m.check()
		})
	}
}
