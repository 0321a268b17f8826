package undo

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// A week has this many honest daemons, and as many that the thief switches off before the undo.
	honestDaemons = 2
	wantedCopies  = 2
)

// A week is an archive in which the operator, the planner and a thief all work. It keeps what the operator alone would have.
type week struct {
	*robbed
	random *rand.Rand
	// current has the text of each file, and earlier the texts that imports have replaced.
	current map[string]string
	earlier map[string][]string
	// public has the text of each published path.
	public map[string]string
	payees []string
	// safe has the texts that an honest daemon was given.
	safe map[string]bool
	// moved says that the thief has ordered the copies to its own daemons.
	moved bool
	texts int
}

func newWeek(t *testing.T, seed uint64) *week {
	w := &week{
		robbed: newRobbed(t, 2*honestDaemons), random: rand.New(rand.NewPCG(seed, 0)), payees: make([]string, 2*honestDaemons),
		current: map[string]string{}, earlier: map[string][]string{}, public: map[string]string{}, safe: map[string]bool{},
	}
	w.Secret = w.honest
	must(0, place.SetCopies(w.Archive, wantedCopies))
	w.How.Targets = func(p mesh.ProviderID) bool { return w.moved || p < honestDaemons }
	w.store(map[string]string{"films/a": "a", "films/b": "b", "films/c": "c", "twins/a": "a", "twins/b": "b", "notes/a": "first"})
	w.store(map[string]string{"notes/a": "second"})
	w.publish("films")
	w.beginTheft()
	return w
}

func (w *week) importFolder(folder string) {
	must(files.ImportFolder(w.T.Context(), w.Archive, w.DataPath(folder)))
	w.place()
}

func (w *week) place() {
	for _, h := range w.Hosts {
		h.Authority.Update(w.Version.Charter())
	}
	must(place.PlaceWithNames(w.T.Context(), w.Archive, must(place.StoredCopies(w.Archive)).Copies, w.How))
}

// store is the operator's import of some files.
func (w *week) store(texts map[string]string) {
	folders := map[string]bool{}
	for name, text := range texts {
		if old, replaces := w.current[name]; replaces {
			w.earlier[name] = append(w.earlier[name], old)
		}
		w.Write(name, []byte(text))
		w.current[name], w.safe[text], folders[path.Dir(name)] = text, !w.moved, true
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		w.importFolder(folder)
	}
}

func (w *week) publish(folder string) {
	must(names.Publish(w.T.Context(), w.Archive, publication.Request{Folder: w.DataPath(folder)}))
	w.place()
	for name, text := range w.current {
		if path.Dir(name) == folder {
			w.public[name] = text
		}
	}
}

func (w *week) newText() string {
	w.texts++
	return fmt.Sprint("text ", w.texts)
}

// pick returns a file that the catalog's names have as the operator left it.
func (w *week) pick() (name string, found bool) {
	visible := slices.DeleteFunc(slices.Sorted(maps.Keys(w.current)), func(name string) bool {
		f, absent := names.FileAt(w.Archive, nil, w.DataPath(name))
		return absent != nil || !f.IsCurrent() || f.ID != content.ID([]byte(w.current[name]))
	})
	if len(visible) == 0 {
		return "", false
	}
	return visible[w.random.IntN(len(visible))], true
}

func (w *week) setPayee(payee string) mesh.ProviderID {
	p := mesh.ProviderID(w.random.IntN(honestDaemons))
	must(0, errors.Join(w.EditProvider(fmt.Sprint("p", p), func(p *catalog.Provider) { p.Payee = payee }), w.Close()))
	return p
}

// repair runs the planner, by a verdict in which every daemon has passed for weeks.
func (w *week) repair() {
	h := archivetest.NewHealth(0, 0, 0, 0)
	h.PassedEpochs, h.Audits = []uint64{999, 999, 999, 999}, health.Audits{{Epoch: 1, Change: w.Version.Ref().Seq, Passed: make([]uint64, 4), Needed: 18}}
	how := w.How
	how.TrimAll = true
	must(place.Repair(w.T.Context(), w.Archive, h, health.Policy{Patience: 100 + w.random.Uint32N(100)}, how))
}

func (w *week) work() {
	w.Secret = w.honest
	name, found := w.pick()
	switch step := w.random.IntN(8); {
	case step < 2:
		w.store(map[string]string{[]string{"notes/a", "films/a", "films/b", "twins/a"}[w.random.IntN(4)]: w.newText()})
	case step < 4 && found:
		must(names.Drop(w.T.Context(), w.Archive, w.DataPath(name)))
		must(0, os.Remove(w.DataPath(name)))
		delete(w.current, name)
		delete(w.public, name)
		w.place()
	case step == 4:
		folder := strings.ReplaceAll(w.newText(), " ", "-")
		w.store(map[string]string{folder + "/a": w.newText()})
		w.publish(folder)
	case step == 5:
		payee := w.newText()
		w.payees[w.setPayee(payee)] = payee
	default:
		w.repair()
	}
}

func (w *week) steal() {
	w.Secret = w.thief
	ctx := w.T.Context()
	name, found := w.pick()
	switch step := w.random.IntN(8); {
	case step == 0:
		_ = place.SetCopies(w.Archive, 1) // it may be 1 already
	case step == 1 && !w.moved:
		for p := range honestDaemons {
			must(0, place.MoveLater(w.Archive, fmt.Sprint("p", p), nil))
		}
		w.moved = true
	case step == 2 || !found:
		w.setPayee("thief's " + w.newText())
	case step == 3:
		must(names.Drop(ctx, w.Archive, w.DataPath(name)))
	case step == 4:
		must(names.Drop(ctx, w.Archive, content.ID([]byte(w.current[name])).String()))
	case step == 5:
		must(names.DropFolders(ctx, w.Archive, w.DataPath(path.Dir(name))))
	case step == 6:
		w.Write(name, []byte("forged "+w.newText()))
		w.importFolder(path.Dir(name))
		w.Write(name, []byte(w.current[name]))
	default:
		if _, err := names.Unpublish(ctx, w.Archive, path.Dir(name)); !errors.Is(err, publication.ErrNotPublished) {
			must(0, err)
		}
	}
}

// wantNames checks that the operator's versions are the only ones beside the forged, and that each has its item.
func (w *week) wantNames() {
	current, earlier := map[string]mesh.ItemID{}, map[string][]mesh.ItemID{}
	must(0, names.Entries(w.Archive, func(f names.File) error {
		if !f.IsRegular() || f.Dropped {
			return nil
		}
		name := strings.TrimPrefix(f.Path, w.Data+"/")
		if _, unlisted := w.Listed(f.ID); unlisted != nil {
			w.T.Errorf("%s has no item", name)
		} else if _, twice := current[name]; f.Earlier {
			earlier[name] = append(earlier[name], f.ID)
		} else if current[name] = f.ID; twice || f.Deleted != 0 {
			w.T.Errorf("%s is deleted, or has two current versions", name)
		}
		return nil
	}))
	if !maps.EqualFunc(current, w.current, func(id mesh.ItemID, text string) bool { return id == content.ID([]byte(text)) }) {
		w.T.Errorf("the files are %v, want %v", current, w.current)
	}
	for name, texts := range w.earlier {
		for _, text := range texts {
			if !slices.Contains(earlier[name], content.ID([]byte(text))) {
				w.T.Errorf("%s has lost its version %q", name, text)
			}
		}
	}
}

// wantPublic checks what a stranger can read. With all false, some paths may still be missing.
func (w *week) wantPublic(all bool) {
	var want []string
	for name, text := range w.public {
		want = append(want, name+"="+text)
	}
	got, _ := w.ReadPublic()
	if slices.ContainsFunc(got, func(path string) bool { return !slices.Contains(want, path) }) || all && len(got) < len(want) {
		w.T.Errorf("readers see %q, want %q", got, want)
	}
}

func (w *week) wantBytes() {
	w.SetDown(true, honestDaemons, honestDaemons+1)
	reader := must(transfer.NewReader(w.Archive, w.How.Fetcher, nil))
	for _, text := range slices.Concat(append(slices.Collect(maps.Values(w.earlier)), slices.Collect(maps.Values(w.current)))...) {
		if !w.safe[text] {
			continue
		}
		if got, err := reader.Whole(w.T.Context(), content.ID([]byte(text))); string(got) != text {
			w.T.Errorf("%q cannot be read without the thief's daemons: %v", text, err)
		}
	}
}

func TestAnUndoLeavesWhatTheOperatorAloneWouldHave(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWeek(t, seed)
			for step := range 12 {
				if step == 0 || w.random.IntN(5) < 2 {
					w.steal()
				} else {
					w.work()
				}
			}
			if got := w.undo(); got.Skipped.Count > 0 {
				t.Errorf("left out: %v", got.Skipped)
			}
			w.wantNames()
			if copies := must(place.StoredCopies(w.Archive)).Copies; copies != wantedCopies {
				t.Errorf("the archive wants %d copies", copies)
			}
			for p, listed := range w.Version.Providers() {
				if listed.Payee != w.payees[p] {
					t.Errorf("provider %d is paid to %q, want %q", p, listed.Payee, w.payees[p])
				}
			}
			w.wantPublic(false)
			w.place()
			w.wantPublic(true)
			w.wantBytes()
		})
	}
}
