package inspector

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// change edits the archive as another command would.
func (w *town) change(edit func(a *archive.Archive) error) {
	w.signing.Lock()
	defer w.signing.Unlock()
	must(0, errors.Join(w.archive.Begin(), edit(w.archive), w.archive.Close()))
}

// loseLastChange puts a rival in the place of the newest change.
func (w *town) loseLastChange() {
	w.change(func(a *archive.Archive) error {
		return errors.Join(a.Store.GoBack(a.Version.Ref().Seq-1), a.Reload(), a.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{9}, Size: 1})}))
	})
}

func TestAConvictionThatLosesARaceIsSignedAgainAsItWas(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		w.borrow(3)
		time.Sleep(63 * time.Minute)
		want := w.sanctions()[3]
		w.loseLastChange()
		if lost := w.sanctions()[3]; !want.Convicts() || lost.Convicts() {
			t.Fatalf("the catalog had %v, and has %v after the rival", want, lost)
		}
		if time.Sleep(3 * time.Minute); w.sanctions()[3] != want {
			t.Errorf("the catalog has %v, want %v", w.sanctions()[3], want)
		}
	})
}

func TestANewcomerThatARivalRemovesLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	inTown(t, func(w *town) {
		add := func(name string) {
			w.change(func(a *archive.Archive) error {
				return a.Add(archive.Record{Role: archive.RoleProvider, Name: name, URL: "http://192.0.2.99:80", Keys: meshtest.Key(name).Public()})
			})
			time.Sleep(time.Minute)
		}
		add("lost")
		w.loseLastChange()
		time.Sleep(time.Minute)
		NotePardon(w.archive, townDaemons)
		time.Sleep(time.Minute)

		add("convict")
		must(w.impose(Penalty{Provider: townDaemons, To: guilty}))
		time.Sleep(time.Minute)
		w.change(func(a *archive.Archive) error { return errors.Join(a.Store.GoBack(a.Version.Ref().Seq-2), a.Reload()) })
		add("heir")
		must(w.impose(Penalty{Provider: 0, To: Sanction{CutPercent: 25, MonthlyBytes: 30e9}}))
		if time.Sleep(5 * time.Minute); w.sanctions()[townDaemons] != (Sanction{}) {
			t.Errorf("the next provider with that ID has %v", w.sanctions()[townDaemons])
		}
	})
}
