package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (w *ward) plan(recursive bool, name string) *takedown.Plan {
	return must(takedown.FindWith(w.Archive, w.opener(), recursive, w.DataPath(name)))
}

// importAnew drops the folder, and imports it again. Its files get other items.
func (w *ward) importAnew() {
	must(names.DropFolders(w.T.Context(), w.Archive, w.dir))
	how := w.how()
	how.BringBack = true
	must(files.Import(w.T.Context(), w.Archive, w.dir, how))
	w.place()
}

// forgetPrivateNames makes the folder one that has never read the names of a private folder.
func (w *ward) forgetPrivateNames() {
	must(0, os.RemoveAll(filepath.Dir(spool.Path(w.Archive, mesh.ItemID{}, true))))
}

func TestATakedownTakesEveryEncryptionThatAPathHasHad(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]func(w *ward){
		"encrypted again": func(w *ward) {
			how := w.how()
			how.EncryptAgain = true
			must(0, w.RemoveMembers("trial", "bo"))
			must(files.Import(w.T.Context(), w.Archive, w.dir, how))
			w.place()
			w.forgetPrivateNames()
		},
		"imported anew": (*ward).importAnew,
		"dropped":       func(w *ward) { must(names.DropFolders(w.T.Context(), w.Archive, w.dir)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWard(t)
			w.deposit()
			first, other := w.itemOf("a"), w.itemOf("sub/b")
			again(w)
			if plan := w.plan(false, "ward/a"); !slices.Contains(plan.Items, first) || slices.Contains(plan.Items, other) || len(plan.Tombstones) == 0 || plan.Unsearched.Count+plan.Bystanders.Count > 0 {
				t.Errorf("the first encryption is %s, and the plan %+v", first, plan)
			}
			if plan := w.plan(true, "ward"); !slices.Contains(plan.Items, other) || len(plan.Tombstones) < 2 {
				t.Errorf("the plan for the folder is %+v", plan)
			}
		})
	}
}

func TestATakedownReadsDroppedPrivateNamesFromTheirStripeOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	for _, coded := range []bool{true, false} {
		w := newWard(t)
		w.Write("open/unrelated", make([]byte, 5000))
		must(files.Import(t.Context(), w.Archive, w.DataPath("open"), files.Importing{}))
		must(files.Import(t.Context(), w.Archive, w.dir, w.how()))
		if coded {
			must(must(packer.New(w.Archive, w.How)).Place(t.Context(), 2, packer.Request{Coding: &settings.Coding{Stated: true, Code: stripe.Code{K: 1, N: 2}}}))
		} else {
			must(place.PlaceWithNames(t.Context(), w.Archive, 2, w.How))
		}
		first := w.itemOf("a")
		w.importAnew()
		w.forgetPrivateNames()
		if plan := w.plan(false, "ward/a"); slices.Contains(plan.Items, first) != coded || (plan.Unsearched.Count == 0) != coded {
			t.Errorf("with stripes: %v; the plan is %+v", coded, plan)
		}
		if plan := w.plan(false, "open/unrelated"); plan.Unsearched.Count > 0 {
			t.Errorf("a file of another size is held up by %v", plan.Unsearched)
		}
	}
}

func TestATakedownTakesTheVersionsFromBeforeAFolderWasPrivate(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	must(files.Import(t.Context(), w.Archive, w.dir, files.Importing{}))
	w.place()
	w.Write("ward/a", []byte("a later secret"))
	w.importAnew()
	plan := w.plan(false, "ward/a")
	if !slices.Contains(plan.Items, content.ID([]byte("first secret"))) || !slices.Contains(plan.Items, w.itemOf("a")) || len(plan.Items) != 2 {
		t.Errorf("the plan has %v", plan.Items)
	}
}

func TestARepeatedTakedownTakesLateTwinsOfOnlyThePresentBytes(t *testing.T) {
	t.Parallel()
	for twin, wantBystanders := range map[string]int{"present": 0, "earlier": 1} {
		w := newWard(t)
		w.Write("ward/twin", []byte(twin))
		for _, text := range []string{"earlier", "present"} {
			w.Write("open/scan", []byte(text))
			must(files.Import(t.Context(), w.Archive, w.DataPath("open"), files.Importing{}))
		}
		w.deposit()
		blind := must(takedown.Find(w.Archive, false, w.DataPath("open/scan")))
		must(0, blind.Carry(t.Context(), w.Archive, "consent", false))
		if plan := w.plan(false, "open/scan"); plan.Bystanders.Count != wantBystanders || !slices.Contains(plan.Items, w.itemOf("twin")) {
			t.Errorf("with a twin of the %s bytes, the repeat's plan is %+v", twin, plan)
		}
	}
}

func TestAFileThatIsImportedAfterThePlanIsABystanderToo(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	var plan *takedown.Plan
	for _, step := range [][2]string{{"scan", "earlier"}, {"scan", "present"}, {"late", "earlier"}} {
		if step[0] == "late" {
			plan = w.plan(false, "open/scan")
		}
		w.Write("open/"+step[0], []byte(step[1]))
		must(files.Import(t.Context(), w.Archive, w.DataPath("open"), files.Importing{}))
	}
	if err := plan.Carry(t.Context(), w.Archive, "consent", false); !errors.Is(err, takedown.ErrBystanders) {
		t.Errorf("the takedown gives %v", err)
	}
}
