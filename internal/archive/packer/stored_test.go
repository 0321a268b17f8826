package packer_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// failing makes the world's verdict fail some providers for so many epochs, and takes them down.
func failing(w *packertest.World, epochs uint32, providers ...mesh.ProviderID) {
	failed := make([]uint32, len(w.Hosts))
	for _, p := range providers {
		failed[p] = epochs
	}
	w.SetDown(true, providers...)
	w.How.Verdict = func() *health.Health { return archivetest.NewHealth(failed...) }
}

// wipe makes some providers answer at once that they have nothing, so that no read waits for them.
func wipe(w *packertest.World, providers ...mesh.ProviderID) {
	w.Intercept(func(p mesh.ProviderID, answer http.ResponseWriter, _ *http.Request) bool {
		if slices.Contains(providers, p) {
			answer.WriteHeader(http.StatusNotFound)
		}
		return slices.Contains(providers, p)
	})
}

// shardHolders returns the holders of the first stripe of an item's first layout.
func shardHolders(w *packertest.World, id mesh.ItemID) (holders []mesh.ProviderID) {
	for _, shard := range w.Stripes()[w.Layouts(id)[0][0].Stripe].Shards {
		holders = append(holders, w.Item(shard).Holders[0].Provider)
	}
	return holders
}

func isReadable(w *packertest.World, id mesh.ItemID) bool {
	w.Check(w.Reload())
	reader, err := transfer.NewReader(w.Archive, w.How.Fetcher, nil)
	w.Check(err)
	_, err = reader.Whole(w.T.Context(), id)
	return err == nil
}

func wantReadable(w *packertest.World, ids ...mesh.ItemID) {
	w.T.Helper()
	for _, id := range ids {
		if !isReadable(w, id) {
			w.T.Errorf("%s cannot be read", cmp.Or(w.Paths[id], id.String()))
		}
	}
}

func pack(w *packertest.World) packer.Report {
	p := w.Packer()
	_, err := p.Pack(w.T.Context(), func(visit func(catalog.Item) error) error { return w.Version.Items(visit) })
	w.Check(errors.Join(err, w.Close()))
	return p.Report()
}

// listHolders signs that some providers hold an item, as any key that may store can.
func listHolders(w *packertest.World, id mesh.ItemID, due mesh.Epoch, providers ...mesh.ProviderID) {
	w.Check(w.Begin())
	it := w.Item(id)
	for _, p := range providers {
		it.Holders = append(it.Holders, catalog.Holder{Provider: p, Due: due})
	}
	w.Check(errors.Join(w.Commit(catalog.Draft{Items: catalog.Sorted(it)}), w.Close()))
}

func TestADepositIsStoredThoughAnotherFolderEditsTheNamesBetweenTwoRounds(t *testing.T) {
	packer.LimitRounds(t, 100, 1)
	w := packertest.New(t, 5)
	_, records := archivetest.NewKeepers(t, 4)
	w.Check(w.Update(records...))
	archivetest.FoundMesh(t, w.Archive)
	w.Add("earlier", 1000)
	w.Place(packertest.Coded())
	w.NoteAdopted(w.Version.Ref())
	w.Add("data", 150_000, 150_000, 150_000)
	_, err := deliver.Submit(t.Context(), w.Archive)
	w.Check(err)
	rival, theirs := archivetest.BackUp(t, w.Archive), t.TempDir()
	w.Check(os.Mkdir(filepath.Join(theirs, "empty"), 0o755)) // which gives place nothing more to do
	edit := sync.OnceFunc(func() {
		_, errImport := files.ImportFolder(t.Context(), rival, theirs)
		_, errSubmit := deliver.Submit(t.Context(), rival)
		if err := errors.Join(errImport, errSubmit, rival.Close()); err != nil {
			t.Error(err)
		}
	})
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			edit()
		}
		return false
	})
	w.Guard, w.How.Deposit = recovery.Following(t.Context(), w.Archive), true
	w.Place(packer.Request{})
	w.WantCoded(0)
}

func TestPlaceCountsNoHolderThatDoesNotAnswerIt(t *testing.T) {
	t.Parallel()
	for _, providers := range []int{2, 4} { // with two, the copies must go where they are listed already
		w := packertest.New(t, providers)
		w.Add("earlier", 1000, 2000)
		w.Place(packer.Request{})
		ids := w.Add("data", 30_000, 40_000)
		listHolders(w, ids[0], 0, 0, 1)
		w.Place(packer.Request{})
		wantReadable(w, ids...)
	}
}

func TestPlaceFailsIfTheOnlyListedHoldersAreDown(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 2)
	listHolders(w, w.Add("data", 30_000)[0], 0, 0, 1)
	w.SetDown(true, 0, 1)
	if got, err := w.TryPlace(t.Context(), packer.Request{}); err != nil || got.Failed.Count != 1 {
		t.Errorf("place reports %+v, %v", got, err)
	}
}

// No verdict knows of the deaths yet, and the folder has itself written the stripes.
func TestAFileThatIsBroughtBackRestsOnNoDeadStripe(t *testing.T) {
	t.Parallel()
	for _, size := range []int{30_000, 2 * packertest.Capacity} {
		w := packertest.New(t, 8)
		id := w.Add("data", size)[0]
		w.Place(packertest.Coded())
		dying := shardHolders(w, id)[:3]
		_, err := names.Drop(t.Context(), w.Archive, w.Paths[id])
		w.Check(errors.Join(err, w.Close()))
		wipe(w, dying...)
		_, err = files.Import(t.Context(), w.Archive, w.Data, files.Importing{BringBack: true})
		w.Check(err)
		w.Place(packer.Request{})
		wantReadable(w, id)
	}
}

func TestTheSpoolKeepsAnItemUntilTheVerdictAndItsHoldersVouchForIt(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]packer.Request{"copies": {}, "a stripe": packertest.Coded()} {
		w, ada := packertest.New(t, 4), meshtest.Key("ada")
		w.Fetcher = w.How.Fetcher
		trial, err := group.New("trial")
		w.Check(err)
		w.Check(w.CreateGroup(trial, group.NewMember("ada", ada)))
		archivetest.FoundMesh(t, w.Archive)
		w.Write("ward/scan", stripetest.Bytes(1, 30_000))
		_, err = files.Import(t.Context(), w.Archive, w.DataPath("ward"), files.Importing{Private: "trial", Member: ada})
		w.Check(err)
		w.Place(request)
		w.NoteAdopted(w.Version.Ref())
		wantKept := func(when string, kept bool) {
			w.Check(place.SweepSpool(t.Context(), w.Archive, w.How))
			if left, _ := filepath.Glob(w.Path(spool.Dir + "/files/*/*")); len(left) > 0 != kept {
				t.Errorf("with %s, %s, the spool has %d items", name, when, len(left))
			}
		}
		failing(w, 1, 0, 1, 2, 3)
		w.SetDown(false, 0, 1, 2, 3)
		wantKept("while the verdict fails the holders", true)
		failing(w, 0, 0, 1, 2, 3)
		wantKept("while the holders do not answer", true)
		w.SetDown(false, 0, 1, 2, 3)
		wantKept("once they pass and answer", false)
	}
}

func TestTheItemsThatALostStripeStillGivesGetANewOne(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 8)
	ids := w.Add("data", 30_000, 60_000, 50_000, 20_000)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	holders := shardHolders(w, ids[0])
	rotten := health.Placed{Item: w.Stripes()[w.Layouts(ids[0])[0][0].Stripe].Shards[3], Provider: holders[3]}
	file := w.CopyPath(rotten.Provider, rotten.Item)
	data, err := os.ReadFile(file)
	w.Check(err)
	data[stripe.HeaderSize+stripe.CellSize+100]++
	w.Check(errors.Join(os.Chmod(file, 0o644), os.WriteFile(file, data, 0o644)))
	transfer.DamageNotes.Write(w.Archive, rotten, stripe.HeaderSize+stripe.CellSize)
	failing(w, 3, holders[:2]...)
	wipe(w, holders[:2]...)
	readable := slices.DeleteFunc(slices.Clone(ids), func(id mesh.ItemID) bool { return !isReadable(w, id) })
	if len(readable) == 0 || len(readable) == len(ids) {
		t.Fatalf("%d of %d items can be read", len(readable), len(ids))
	}
	if got := pack(w); got.Failed.Count != len(ids)-len(readable) {
		t.Errorf("%d items can be read, and these fail: %v", len(readable), got.Failed)
	}
	for _, id := range readable {
		if len(w.Layouts(id)) != 2 {
			t.Errorf("%s has no new stripe", w.Paths[id])
		}
	}
}

func TestALostStripeBesideCopiesIsReplacedAndTheCopiesAreKeptUp(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 10)
	id := w.Add("data", 50_000)[0]
	w.Place(packer.Request{})
	w.Place(packer.Request{Coding: packertest.Coded().Coding, Convert: true})
	w.RemoveFiles()
	copies := archive.HolderIDs(w.Item(id))
	dying := slices.DeleteFunc(shardHolders(w, id), func(p mesh.ProviderID) bool { return p == copies[0] })[:3]
	w.Check(errors.Join(place.ForceRelease(w.Archive, fmt.Sprint("p", copies[1]), []mesh.ItemID{id}), w.Close()))
	failing(w, 100, dying...)
	wipe(w, dying...)
	w.Place(packer.Request{})
	if w.WantCopies(2, id); len(w.Layouts(id)) != 2 {
		t.Errorf("it has the layouts %v, want a new one", w.Layouts(id))
	}
}

func TestACodedEarlierVersionGetsItsFoldersCopies(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	earlier := w.Add("data", 50_000)[0]
	w.Place(packertest.Coded())
	w.Check(os.WriteFile(w.Paths[earlier], []byte("a later version"), 0o644))
	w.Reimport()
	w.Check(place.SetFolderCopies(t.Context(), w.Archive, w.Data, 3))
	w.Place(packer.Request{})
	w.WantCopies(3, earlier)
}

func TestAProviderThatIsConvictedDuringTheUploadGetsNoShard(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	id := w.Add("data", 30_000)[0]
	meanwhile(w, func(other *archive.Archive) error {
		convict := other.Version.Providers()[0]
		convict.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: other.Store.Head().Seq + 1})
		return errors.Join(other.Begin(), other.Commit(catalog.Draft{Providers: []catalog.Provider{convict}}))
	})
	if w.Place(packertest.Coded()); slices.Contains(shardHolders(w, id), 0) {
		t.Error("the convict has a shard")
	}
}

func TestRepairFailsAtAFileWhoseShardsNeverFitItsLimit(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	w.Place(packertest.Coded())
	w.Add("data", 200_000)
	w.How.MaxBytes = 100_000
	if got := pack(w); got.Failed.Count != 1 || got.Deferred > 0 {
		t.Errorf("the report is %+v", got)
	}
}

// A depositor stores no number, and a shard has one holder whatever the archive wants.
func TestAnArchiveWithNoWholeCopiesWantsTheDefaultNumber(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	wantDefault := func(when string) {
		if policy, err := place.PolicyToJudge(w.Archive, health.Policy{}); err != nil || policy.Copies != place.DefaultCopies {
			t.Errorf("%s it wants %d copies: %v", when, policy.Copies, err)
		}
	}
	id := w.Add("data", 30_000)[0]
	wantDefault("after the first import")
	w.StoreStripe(packertest.Code, 0, stripetest.Bytes(9, 1000))
	wantDefault("with a stripe")
	_, err := place.Repair(t.Context(), w.Archive, archivetest.NewHealth(0, 0, 0, 0), health.Policy{}, w.How)
	w.Check(err)
	w.WantCopies(place.DefaultCopies, id)
}

func TestADepositorMakesTheFirstDeposit(t *testing.T) {
	t.Parallel()
	w, depositor := packertest.New(t, 4), meshtest.Key("depositor")
	key, err := archive.NewWorkingKey("lab", depositor.Public().Sign, archive.Depositor)
	w.Check(err)
	w.Check(w.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(key) }))
	for _, host := range w.Hosts {
		host.Authority.Update(w.Version.Charter())
	}
	w.Check(errors.Join(w.Close(), os.Remove(w.KeyPath), depositor.Save(w.KeyPath)))
	w.Archive, err = archive.Open(w.Dir, "")
	w.Check(err)
	for range 2 {
		ids := w.Add("data", 30_000)
		w.Place(packer.Request{})
		w.WantCopies(2, ids...)
	}
	if stored, err := place.StoredCopies(w.Archive); err != nil || stored.Copies != 0 {
		t.Errorf("the depositor has stored %+v: %v", stored, err)
	}
}

func TestRepairStoresAnImportThatHasOnlyAFalseLayout(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	other := w.Add("data", 30_000)[0]
	w.Place(packertest.Coded())
	id := w.Add("data", 30_000)[0]
	var d catalog.Draft
	stripe.PutLayout(&d, id, w.Layouts(other)[0])
	w.Check(errors.Join(w.Begin(), w.Commit(d), w.Close()))
	pack(w)
	wantReadable(w, id)
}
