package publish_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// unreadable makes reads of a file fail, even for root. restore reports whether the file was left alone.
func unreadable(t *testing.T, path string) (restore func() bool) {
	away := filepath.Join(t.TempDir(), "away")
	must(0, errors.Join(os.Rename(path, away), os.Symlink(path, path)))
	return func() bool {
		_, err := os.Readlink(path)
		return err == nil && os.Rename(away, path) == nil
	}
}

// handingOver returns a mesh of six verdicts, of which the second hands over the charter.
func handingOver(t *testing.T) *publishtest.Mesh {
	m := newMesh(t, 0)
	charter := *m.Genesis.Charter
	charter.Params.CheatEpochs++
	m.Change(t, catalog.Draft{Charter: &charter})
	for range 6 {
		m.Close(publishtest.Epoch{})
	}
	return m
}

func TestAHeadThatCannotBeReadIsKeptUntilItCan(t *testing.T) {
	m := handingOver(t)
	restores := []func() bool{unreadable(t, m.Published.Path(layout.Head(1))), unreadable(t, m.Published.Path(layout.Head(2)))}
	m.Published = must(publish.Open(m.Root, m.Genesis, time.Hour))
	if m.Close(publishtest.Epoch{}); m.Published.Tidy() == nil {
		t.Error("nothing was reported")
	}
	for i, restore := range restores {
		if !restore() {
			t.Fatalf("head %d was deleted unread", i+1)
		}
	}
	must(0, m.Published.Tidy())
	if got := strings.Join(files(m.Root), " "); got != "2/head 6/head 6/inputs 6/table 7/head 7/inputs 7/table" {
		t.Errorf("kept %s", got)
	}
}

func TestADamagedTableCostsNoHandoverItsHead(t *testing.T) {
	m := handingOver(t)
	must(0, m.Published.Withdraw(2, layout.Table(2)))
	if _, err := m.Published.CertifiedHead(2); err != nil {
		t.Error(err)
	}
}

func TestAHeadThatCannotBeReadKeepsEveryCatalogVersion(t *testing.T) {
	m := handingOver(t)
	unreadable(t, m.Published.Path(layout.Head(1)))
	if oldest := m.Published.OldestCatalog(); oldest != 0 {
		t.Errorf("versions before %d would be pruned", oldest)
	}
}

func TestVerdictsAheadOfThePresentMakeNoOtherOld(t *testing.T) {
	m := newMesh(t, 2)
	m.Published = must(publish.OpenAt(m.Root, m.Genesis, time.Hour, 2))
	for range 4 {
		m.Close(publishtest.Epoch{})
	}
	d := must(publish.OpenAt(m.Root, m.Genesis, time.Hour, 2))
	if !d.Has(layout.Table(1)) {
		t.Fatal("verdict 1 is gone")
	}
	d.SetPresent(4)
	if must(0, d.Tidy()); d.Has(layout.Table(2)) || !d.Has(layout.Table(3)) {
		t.Errorf("kept %v", files(m.Root))
	}
}

func TestAFolderOpensThoughLatestCannotBeWritten(t *testing.T) {
	m := newMesh(t, 2)
	path := m.Published.Path(layout.Latest)
	must(0, errors.Join(os.Remove(path), os.Mkdir(path, 0o755)))
	d := must(publish.Open(m.Root, m.Genesis, 0))
	if d.Latest().Epoch != 2 || d.Tidy() == nil {
		t.Errorf("the latest is %d, and Tidy gives %v", d.Latest().Epoch, d.Tidy())
	}
	if must(0, errors.Join(os.Remove(path), d.Tidy())); !d.Has(layout.Latest) {
		t.Error("it was not written later")
	}
}

func TestTheVerdictsSayWhoseFolderItIsWhenItsGenesisIsDamaged(t *testing.T) {
	m := newMesh(t, 1)
	path, flipped := m.Published.Path(layout.Genesis), *m.Genesis
	flipped.Name += "x"
	for _, damaged := range [][]byte{flipped.Encode(), []byte("{")} {
		must(0, os.WriteFile(path, damaged, 0o644))
		if _, err := publish.Open(m.Root, meshtest.New(5).Genesis, 0); err == nil {
			t.Fatal("another mesh took the folder")
		}
		if must(publish.Open(m.Root, m.Genesis, 0)); must(mesh.LoadGenesis(path)).ID() != m.Genesis.ID() {
			t.Error("the genesis was not mended")
		}
	}
}

func TestAStagedInputSetOutlivesARestartAndAFetchedVerdict(t *testing.T) {
	m := newMesh(t, 2)
	scope := batch.Scope{Mesh: m.Genesis.ID(), Slots: m.Genesis.Schedule.Slots, Charter: m.Genesis.Charter}
	signed := must(m.Published.Head(1))
	for fetched := mesh.Epoch(1); fetched <= 2; fetched++ {
		root := t.TempDir()
		must(0, must(publish.Open(root, m.Genesis, 0)).Stage(must(m.Published.Table(1)), must(m.Published.Inputs(signed, scope)).Pieces()...))
		d := must(publish.Open(root, m.Genesis, 0))
		must(0, errors.Join(d.Stage(must(m.Published.Table(fetched))), d.Publish(must(m.Published.Head(fetched)))))
		set, err := d.SpareInputs(signed, scope)
		if err != nil || d.Has(layout.Inputs(1)) {
			t.Fatalf("after fetching verdict %d, the set is lost, or served unchecked: %v", fetched, err)
		}
		must(0, d.Mend(signed, nil, set))
		if _, err := d.Inputs(signed, scope); err != nil || strings.Contains(strings.Join(files(root), " "), "spare") {
			t.Errorf("got %v, and the files %v", err, files(root))
		}
	}
}
