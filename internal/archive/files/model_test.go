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
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var histories = flag.Uint64("histories", 6, "random histories of deposits to check against the model")

// tops are the folders of the data. Depositor i has the one with its index, and all have the last.
var tops = []string{"a", "b", "c", "shared"}

// A deposit is one finished import. Its time tells its snapshot from all others.
type deposit struct {
	by    int
	top   string
	found map[string]string
	// owed means that it must end up in the history, or be reported. confirmed means that it is there, and must stay.
	owed, confirmed bool
}

// A model is an archive with three depositors' folders and their backups. Every write has bytes of its own.
type model struct {
	*archivetest.Fixture
	random  *rand.Rand
	folders [3]*archive.Archive
	backups [3]string
	log     []string
	writes  int
	clock   time.Time

	deposits map[int64]*deposit
	// dropped has the items that a drop has taken out of the mesh's catalog.
	dropped map[mesh.ItemID]bool
	// hidden has, for each pack that no provider serves, what brings it back.
	hidden map[mesh.ItemID]func()
}

func (m *model) fail(format string, args ...any) {
	m.T.Helper()
	m.T.Fatalf("%s\nafter %s", fmt.Sprintf(format, args...), strings.Join(m.log, "; "))
}

func (m *model) pick(from ...string) string { return from[m.random.IntN(len(from))] }

// edit changes a folder of the data. It leaves out what the paths there do not allow.
func (m *model) edit(top string) {
	for range 4 {
		anyPath := func() string { return m.DataPath(filepath.Join(top, m.pick("p", "p.q", "r"), m.pick("", "s", "t"))) }
		path := anyPath()
		_ = os.MkdirAll(filepath.Dir(path), 0o755)
		m.writes++
		switch m.random.IntN(8) {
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

// folder returns a depositor's folder, whose clock shows a time that no other command has had.
func (m *model) folder(i int) *archive.Archive {
	m.clock = m.clock.Add(time.Second)
	now := m.clock
	m.folders[i].Now = func() time.Time { return now }
	check(m.T, names.CatchUp(m.T.Context(), m.folders[i], m.How.Fetcher)) // as each command does
	return m.folders[i]
}

// excuses reports whether an error comes from a pack that is hidden.
func (m *model) excuses(err error) bool {
	return len(m.hidden) > 0 && err != nil && strings.Contains(err.Error(), "pack")
}

// deposit imports in one folder, which may be out of date. With crash, it dies just before it signs.
func (m *model) deposit(i int, top string, crash bool) {
	a, found := m.folder(i), onDisk(m.T, m.DataPath(top))
	if crash {
		m.Archive = a
		check(m.T, a.Reload())
		defer m.Obstruct(a.Store.Head().Seq + 1)()
	}
	before := must(names.Identify(a))
	got, err := files.ImportFolder(m.T.Context(), a, m.DataPath(top))
	if got.Unreadable.Count > 0 { // the folders share one disk, so this one may not have seen a file that is gone
		m.deposits[m.clock.Unix()] = &deposit{by: i, top: top}
		got, err = files.Import(m.T.Context(), m.folder(i), m.DataPath(top), files.Importing{AssumeDeleted: true})
	}
	if err != nil && !crash && !m.excuses(err) {
		m.fail("import: %v", err)
	}
	for _, path := range got.Dropped.First {
		delete(found, must(filepath.Rel(m.DataPath(top), path)))
	}
	made := err == nil && must(names.Identify(a)) != before && slices.ContainsFunc(snapshotsOf(a), func(s names.Snapshot) bool { return s.Time.Unix() == m.clock.Unix() })
	m.deposits[m.clock.Unix()] = &deposit{by: i, top: top, found: found, owed: made}
}

func snapshotsOf(a *archive.Archive) (all []names.Snapshot) {
	must(0, names.Snapshots(a, func(s names.Snapshot) error {
		all = append(all, s)
		return nil
	}))
	return all
}

// takeOvertaken returns the commands that the folder says must be repeated, and gives them up.
func takeOvertaken(a *archive.Archive) (commands []string) {
	for _, e := range must(a.Overtaken()) {
		commands = append(commands, e.Command)
		must(0, a.ClearOvertaken(e.Command))
	}
	return commands
}

// sync brings a folder up to date, and sends what it has. Each of its deposits is then in the history, or has been reported.
func (m *model) sync(i int) {
	a := m.folder(i)
	recoverFolder(m.Fixture, a)
	got := must(place.PlaceWithNames(m.T.Context(), a, 2, m.How))
	if !must(deliver.Submit(m.T.Context(), a)).Enough || got.NamesFailed != "" && len(m.hidden) == 0 {
		m.fail("place gave %+v", got)
	}
	reported := takeOvertaken(a)
	for at, d := range m.deposits {
		if d.by != i || !d.owed {
			continue
		}
		command := "import " + m.DataPath(d.top)
		stands := slices.ContainsFunc(snapshotsOf(a), func(s names.Snapshot) bool { return s.Time.Unix() == at && s.Command == command })
		switch {
		case stands:
			d.confirmed = !must(names.Unstored(a))
			d.owed = !d.confirmed
		case slices.Contains(reported, command):
			d.owed = false
		case len(m.hidden) == 0:
			m.fail("an import of %s in folder %d is gone, and nobody was told", d.top, i)
		}
	}
}

// drop drops a folder, or the bytes of one of its files, from a folder that is up to date.
func (m *model) drop(i int, top string) {
	m.sync(i)
	a, name := m.folder(i), m.DataPath(top)
	var listed []mesh.ItemID
	_ = names.Under(a, name, func(f names.File) error { // a pack may be hidden
		if _, unlisted := a.Listed(f.ID); unlisted == nil {
			listed = append(listed, f.ID)
		}
		return nil
	})
	if len(listed) == 0 {
		return
	}
	byID := m.random.IntN(2) == 0
	if byID {
		name = listed[m.random.IntN(len(listed))].String()
	}
	if _, err := names.DropFolders(m.T.Context(), a, name); err != nil && !m.excuses(err) {
		m.fail("drop: %v", err)
	}
	m.sync(i)
	for _, id := range listed {
		if _, unlisted := a.Listed(id); unlisted != nil {
			m.dropped[id] = m.dropped[id] || byID
		}
	}
}

// replace puts another folder in a depositor's place. What only the old one had is lost, as its user knows.
func (m *model) replace(i int, a *archive.Archive) {
	m.folders[i] = a
	for _, d := range m.deposits {
		d.owed = d.owed && d.by != i
	}
}

// fresh returns a new folder, made from the key and the genesis alone.
func (m *model) fresh() *archive.Archive {
	dir := m.T.TempDir()
	check(m.T, os.CopyFS(dir, os.DirFS(m.backups[0])))
	check(m.T, errors.Join(os.RemoveAll(filepath.Join(dir, names.CacheDir)), os.RemoveAll(filepath.Join(dir, "names-index"))))
	a := must(archive.Open(dir, ""))
	recoverFolder(m.Fixture, a)
	takeOvertaken(a)
	return a
}

func (m *model) step() {
	i := m.random.IntN(len(m.folders))
	top := m.pick(tops[i], tops[i], "shared")
	op := m.pick("save", "save", "unsent", "unsent", "crash", "interrupt", "sync", "drop", "back up", "put back", "lose folder", "lose pack", "find packs")
	m.log = append(m.log, fmt.Sprint(op, " ", i, " ", top))
	m.edit(top)
	switch op {
	case "save", "unsent", "crash":
		if m.deposit(i, top, op == "crash"); op == "save" {
			m.sync(i)
		}
	case "interrupt":
		if a := m.folder(i); len(m.hidden) == 0 && importUntil(m.T, a, m.DataPath(top), 1) {
			m.deposits[m.clock.Unix()] = &deposit{by: i, top: top}
		}
	case "sync":
		m.sync(i)
	case "drop":
		m.drop(i, top)
	case "back up":
		m.backups[i] = copyOfFolder(m.T, m.folders[i].Dir).Dir
	case "put back":
		m.replace(i, copyOfFolder(m.T, m.backups[i]))
	case "lose folder":
		m.replace(i, m.fresh())
	case "lose pack":
		if packs := must(names.Items(m.fresh())); len(packs) > 0 {
			if id := packs[m.random.IntN(len(packs))].ID; m.hidden[id] == nil {
				m.hidden[id] = m.Hide(id)
			}
		}
	case "find packs":
		m.findPacks()
	}
}

func (m *model) findPacks() {
	for _, putBack := range m.hidden {
		putBack()
	}
	clear(m.hidden)
}

// check restores every snapshot of a finished import in a new folder. It returns how many were exact.
func (m *model) check() (exact int) {
	a := m.fresh()
	seen := map[int64]bool{}
	for _, s := range snapshotsOf(a) {
		d := m.deposits[s.Time.Unix()]
		if d == nil || d.found == nil || s.Command != "import "+m.DataPath(d.top) {
			continue
		} else if seen[s.Time.Unix()] {
			m.fail("snapshot %d repeats an import", s.Number)
		}
		seen[s.Time.Unix()] = true
		if m.compare(a, s, d) {
			exact++
		}
	}
	for at, d := range m.deposits {
		if d.confirmed && !seen[at] {
			m.fail("a confirmed import of %s has left the history", d.top)
		}
	}
	for id, byID := range m.dropped {
		if _, unlisted := a.Listed(id); byID && unlisted == nil {
			m.fail("item %s is back after its drop", id)
		}
	}
	return exact
}

// compare reports whether a snapshot restores exactly. If not, the restore must name what it lacks, for a true reason, and give nothing wrong.
func (m *model) compare(a *archive.Archive, s names.Snapshot, d *deposit) (exact bool) {
	target, root := m.T.TempDir(), m.DataPath(d.top)
	report, err := files.Restore(m.T.Context(), a, root, target, files.Restoring{Fetcher: m.How.Fetcher, Snapshot: s.ID})
	if err != nil {
		m.fail("restoring snapshot %d: %v", s.Number, err)
	}
	got, want := onDisk(m.T, target), maps.Clone(d.found)
	for _, p := range report.Failed.First {
		name := must(filepath.Rel(root, p.What))
		switch {
		case m.excuses(errors.New(p.Why)):
			maps.DeleteFunc(want, func(name, _ string) bool { return got[name] == "" })
		case names.Holders(a, content.ID([]byte(want[name]))) == 0: // it was dropped, or changed before it was placed
			delete(got, name)
			delete(want, name)
		default:
			m.fail("in snapshot %d, %s fails: %s", s.Number, name, p.Why)
		}
	}
	if !maps.Equal(got, want) {
		m.fail("beside the paths that it names, snapshot %d restores\n%q, want\n%q", s.Number, got, want)
	}
	return report.Failed.Count == 0
}

func checkDeposits(t *testing.T) {
	seeds := *histories
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, _ := twoFolders(t, "a/first", "b/first", "c/first", "shared/first")
			m := &model{
				Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), clock: time.Now(), backups: [3]string{f.Dir, f.Dir, f.Dir},
				deposits: map[int64]*deposit{}, dropped: map[mesh.ItemID]bool{}, hidden: map[mesh.ItemID]func(){},
			}
			for i := range m.folders {
				m.folders[i] = copyOfFolder(t, f.Dir)
			}
			for step := range 30 {
				if m.step(); step%10 == 9 {
					m.check()
				}
			}
			m.findPacks()
			for i := range m.folders {
				m.sync(i)
				m.edit(tops[i])
				m.deposit(i, tops[i], false)
				m.sync(i)
			}
			if exact := m.check(); exact < len(m.folders) {
				m.fail("only %d snapshots restore exactly", exact)
			}
		})
	}
}

func TestEverySnapshotOfSeveralDepositorsRestoresExactlyOrNamesWhatItLacks(t *testing.T) {
	t.Parallel()
	checkDeposits(t)
}

// Only the packs that providers hold can be lost.
func TestEverySnapshotRestoresExactlyOrNamesWhatItLacksWhenPacksAreLost(t *testing.T) {
	archivetest.LargeNames(t)
	checkDeposits(t)
}
