package packer_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 64)) }

func coding(k, n int) *settings.Coding {
	return &settings.Coding{Stated: true, Code: stripe.Code{K: k, N: n}}
}

func TestPlaceStoresNewFilesInStripesAndRemembersTheCode(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	w.Add("first", packertest.Sizes(seeded(1))...)
	got := w.Place(packertest.Coded())
	if got.Stripes.Items != 9 || got.Stripes.Count != len(w.Stripes()) || got.Copies.Count != 0 {
		t.Errorf("the report is %+v, with %d stripes listed", got, len(w.Stripes()))
	}
	w.Add("second", 1)
	if got := w.Place(packer.Request{}); got.Stripes.Count != 1 {
		t.Errorf("a later file of one byte got %+v, want a stripe of its own", got)
	}
	w.WantCoded(0)

	before := w.Version.Ref()
	if got := w.Place(packer.Request{}); got.Stripes != (place.Striped{}) || w.Version.Ref() != before {
		t.Errorf("a run with nothing to do reports %+v, and went from change %d to %d", got.Stripes, before.Seq, w.Version.Ref().Seq)
	}
	if notes, _ := os.ReadDir(w.Path(packer.NotesDir)); len(notes) > 0 {
		t.Errorf("%d notes are left", len(notes))
	}
}

func TestTheCodeFollowsTheNumberOfHomes(t *testing.T) {
	t.Parallel()
	for homes, want := range map[int]stripe.Code{49: {}, 50: {K: 8, N: 24}, 160: {K: 32, N: 80}} {
		if got := (packer.Codes{}).For(homes, "/data/a"); got != want {
			t.Errorf("%d homes give %s, want %s", homes, got, want)
		}
	}
	if testing.Short() {
		return
	}
	w := packertest.New(t, 50)
	whole := w.Add("whole", 50_000)
	w.Place(packer.Request{PreferCopies: true})
	w.WantCopies(2, whole...)
	coded := w.Add("coded", 50_000)
	w.Place(packer.Request{})
	w.WantCopies(0, coded...)
	w.WantSound()
	for _, s := range w.Stripes() {
		if s.Code != (stripe.Code{K: 8, N: 24}) {
			t.Errorf("50 homes gave a stripe of %s", s.Code)
		}
	}
	if len(w.Layouts(whole[0])) != 0 || len(w.Layouts(coded[0])) != 1 {
		t.Error("only the file that had no copies should have a stripe")
	}
}

func TestTooFewHomesIsRefusedBeforeAnythingIsSigned(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 3)
	w.Add("data", 1000)
	before := w.Version.Ref()
	_, err := w.TryPlace(t.Context(), packertest.Coded())
	if !errors.Is(err, plan.ErrTooFewHomes) || !strings.Contains(err.Error(), "2-of-4 needs 4") || w.Version.Ref() != before {
		t.Fatalf("place gave %v, and went from change %d to %d", err, before.Seq, w.Version.Ref().Seq)
	}
}

func TestFilesAreNeverCopiedWholeBecauseTheirStripeFailed(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	ids := w.Add("data", 1000, 70_000)
	w.SetDown(true, 2)
	got, err := w.TryPlace(t.Context(), packertest.Coded())
	if w.Check(err); got.Failed.Count != 2 || len(w.Stripes()) != 0 {
		t.Fatalf("with a holder too few, place reports %+v", got)
	}
	w.WantCopies(0, ids...)

	w.SetDown(false, 2)
	got = w.Place(packer.Request{})
	for id := range w.Stripes() {
		if got.Stripes.Uploaded != id.ShardSize() {
			t.Errorf("the next run uploaded %d bytes, want the one missing shard's %d", got.Stripes.Uploaded, id.ShardSize())
		}
	}
	w.WantCoded(0)
}

func TestAFolderHasItsOwnCodeAndCopies(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	plain, wide, inner, scanned := w.Add("plain", 9000), w.Add("wide", 9000), w.Add("wide/inner", 9000), w.Add("wide/scanned", 9000)
	w.Check(names.SetFolderCode(t.Context(), w.Archive, w.DataPath("wide/inner"), settings.WholeCopies))
	w.Check(place.SetFolderCopies(t.Context(), w.Archive, w.DataPath("wide/scanned"), 3))
	w.Place(packer.Request{Coding: coding(2, 5), Folder: w.DataPath("wide")})
	later := w.Add("wide", 9000)
	w.Place(packer.Request{})

	w.WantSound()
	w.WantCopies(2, plain[0], inner[0])
	w.WantCopies(0, wide[0], later[0])
	w.WantCopies(3, scanned...)
	for id, path := range w.Paths {
		if coded := id != plain[0] && id != inner[0]; coded != (len(w.Layouts(id)) == 1) {
			t.Errorf("%s has the layouts %v", path, w.Layouts(id))
		}
	}
	if _, err := w.TryPlace(t.Context(), packer.Request{Coding: coding(2, 5), Folder: w.DataPath("wdie")}); err == nil {
		t.Error("a mistyped folder was given a code")
	}
}

func TestCopiesBesideAStripeGoToDaemonsThatRunJobs(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 6)
	for _, name := range []string{"p2", "p5"} {
		w.Check(errors.Join(w.EditProvider(name, func(p *catalog.Provider) { p.RunsJobs = true }), w.Close()))
	}
	ids := w.Add("scanned", 9000, 9000, 9000)
	w.Check(place.SetFolderCopies(t.Context(), w.Archive, w.DataPath("scanned"), 2))
	w.Place(packertest.Coded())
	w.WantCoded(2)
	for _, id := range ids {
		if holders := w.Item(id).Holders; holders[0].Provider != 2 || holders[1].Provider != 5 {
			t.Errorf("the copies are at %v", holders)
		}
	}
}

func TestNamesAndTheEmptyFileStayWhole(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	w.Add("data", 5000)
	empty := w.Write("data/empty", nil)
	w.Reimport()
	w.Place(packertest.Coded())
	_, err := names.Publish(t.Context(), w.Archive, publication.Request{Folder: w.DataPath("data"), Name: "data"})
	w.Check(err)
	w.Place(packertest.Coded())
	packs, err := names.Items(w.Archive)
	if w.Check(err); len(packs) == 0 {
		t.Fatal("the published names have no pack")
	}
	for _, pack := range packs {
		if w.WantCopies(2, pack.ID); len(w.Layouts(pack.ID)) > 0 {
			t.Error("a pack of the names is in a stripe")
		}
	}
	w.WantCopies(2, empty)
	w.WantCoded(0)
}

func TestAFolderStaysTogetherOverSeveralRounds(t *testing.T) {
	packer.LimitRounds(t, 6, 100)
	w := packertest.New(t, 4)
	sizes := []int{45_000, 45_000, 45_000, 45_000} // one stripe's worth
	for _, folder := range []string{"a", "b", "c", "d"} {
		w.Add(folder, sizes...)
	}
	w.Place(packertest.Coded())
	w.WantCoded(0)
	folderOf := map[stripe.ID]string{}
	for id, path := range w.Paths {
		in, folder := w.Layouts(id)[0][0].Stripe, path[:len(path)-len("/aa")]
		if other, seen := folderOf[in]; seen && other != folder {
			t.Errorf("%s and %s share a stripe", folder, other)
		}
		folderOf[in] = folder
	}
	if len(folderOf) != 4 {
		t.Errorf("there are %d stripes, want 4", len(folderOf))
	}
}

func TestADryRunAndMaxBytesKeepTheirLimits(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	w.Add("data", 150_000, 150_000, 150_000)
	before := w.Version.Ref()
	w.How.DryRun = true
	if got := w.Place(packertest.Coded()); got.Stripes.Count != 3 || got.Copies.Count != 0 || w.Version.Ref() != before || len(w.Strays()) > 0 {
		t.Fatalf("the dry run reports %+v", got)
	}
	w.How.DryRun, w.How.MaxBytes = false, 1_500_000
	if got := w.Place(packertest.Coded()); got.Stripes.Count != 2 || got.Deferred != 1 || got.Stripes.Uploaded+got.Uploaded > w.How.MaxBytes || got.Copies.Count != 0 {
		t.Fatalf("with a limit, place reports %+v", got)
	}
	w.Place(packer.Request{})
	w.WantCoded(0)
}

func TestStoredCopiesAreConvertedOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	asked, other := w.Add("asked", packertest.Sizes(seeded(2))...), w.Add("other", 4000)
	w.Place(packer.Request{})
	w.RemoveFiles()
	if w.Place(packertest.Coded()); len(w.Stripes()) > 0 {
		t.Fatal("a code alone converted stored copies")
	}
	if _, err := w.TryPlace(t.Context(), packer.Request{Convert: true, Coding: &settings.WholeCopies}); err == nil {
		t.Error("a conversion with no code was not refused")
	}
	w.Place(packer.Request{Convert: true, Folder: w.DataPath("asked")})
	w.WantSound()
	for _, id := range asked {
		if w.WantCopies(2, id); len(w.Layouts(id)) != 1 {
			t.Errorf("%s was not converted", w.Paths[id])
		}
	}
	if len(w.Layouts(other[0])) > 0 {
		t.Error("another folder was converted")
	}
	w.Check(place.SetCopies(w.Archive, 4))
	if _, err := w.TryPlace(t.Context(), packer.Request{Convert: true}); err == nil || !strings.Contains(err.Error(), "survives the loss of 2") {
		t.Errorf("a conversion from 4 copies to 2-of-4 gave %v", err)
	}
}
