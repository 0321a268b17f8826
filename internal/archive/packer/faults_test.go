package packer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Whatever a crash leaves listed has been read back, and the next run finishes. With some seeds a file changes in between.
func TestACrashAtAnyStepListsNothingUnsoundAndLeavesNoStray(t *testing.T) {
	packer.LimitRounds(t, 100, 2)
	packertest.EachStep(t, crashAndFinish)
}

func crashAndFinish(t *testing.T, step int) (crashed bool) {
	w, random := packertest.New(t, 5), seeded(uint64(step))
	ids := w.Add("data", packertest.Sizes(random)...)
	crashed = w.CrashAt(step, func(ctx context.Context) { _, _ = w.TryPlace(ctx, packertest.Coded()) })
	if !crashed && step < 50 {
		t.Errorf("place has fewer than %d steps", step)
	}
	w.WantSound()
	if changed := ids[random.IntN(len(ids))]; random.IntN(2) == 0 && len(w.Layouts(changed)) == 0 {
		data := stripetest.Bytes(1000, 5000)
		w.Check(os.WriteFile(w.Paths[changed], data, 0o644))
		id := w.Write(strings.TrimPrefix(w.Paths[changed], w.Data), data)
		w.Bytes[id], w.Paths[id] = data, w.Paths[changed]
		delete(w.Bytes, changed)
		w.Reimport()
	}
	if _, err := w.TryPlace(t.Context(), packertest.Coded()); err != nil {
		t.Fatal(err)
	}
	w.WantCoded(0)
	w.Later()
	w.Place(packer.Request{})
	w.WantNoStrays()
	return crashed
}

func TestARunThatWasInterruptedBeforeSigningUploadsNothingAgain(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 6)
	w.Add("data", packertest.Sizes(seeded(3))...)
	var uploaded atomic.Bool
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		uploaded.CompareAndSwap(false, r.Method == http.MethodPut)
		return false
	})
	errCut := errors.New("the power is cut")
	w.Guard = func(mesh.Roster) error {
		if uploaded.Load() {
			return errCut
		}
		return nil
	}
	if _, err := w.TryPlace(t.Context(), packertest.Coded()); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	w.Guard, w.How.Random = func(mesh.Roster) error { return nil }, nil
	if got := w.Place(packer.Request{}); got.Stripes.Uploaded > 0 {
		t.Errorf("%d bytes were uploaded again", got.Stripes.Uploaded)
	}
	w.WantCoded(0)
}

func TestAFileThatHasChangedStopsNoOther(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	ids := w.Add("data", 3000, 40_000, 50_000, 3*packertest.Capacity, 2000)
	twin := w.Write("data/twin", w.Bytes[ids[4]])
	w.Reimport()
	for _, i := range []int{1, 3, 4} {
		data := append([]byte(nil), w.Bytes[ids[i]]...)
		data[len(data)-1]++
		w.Check(os.WriteFile(w.Paths[ids[i]], data, 0o644))
	}
	w.Check(os.Remove(w.Paths[ids[0]]))
	got, err := w.TryPlace(t.Context(), packertest.Coded())
	if w.Check(err); got.Failed.Count != 3 || !strings.Contains(fmt.Sprint(got.Failed), "has changed since it was imported") {
		t.Errorf("place reports %+v", got.Failed)
	}
	for _, i := range []int{0, 1, 3} {
		if delete(w.Bytes, ids[i]); len(w.Layouts(ids[i])) > 0 {
			t.Errorf("%s has a stripe", w.Paths[ids[i]])
		}
	}
	if w.WantCoded(0); twin != ids[4] || len(w.Strays()) > 0 {
		t.Error("bytes that are no item's were uploaded")
	}
}

func TestAHugeFileThatChangesBetweenItsPartsIsNotListed(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	id := w.Add("data", 16*packertest.Capacity)[0]
	changed := bytes.Repeat([]byte("private!"), len(w.Bytes[id])/8)
	change := sync.OnceFunc(func() { // in place, so that no read finds the file short
		if file, err := os.OpenFile(w.Paths[id], os.O_WRONLY, 0); err == nil {
			_, _ = file.Write(changed)
			file.Close()
		}
	})
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			change()
		}
		return false
	})
	got, err := w.TryPlace(t.Context(), packertest.Coded())
	if w.Check(err); got.Failed.Count != 1 || len(w.Stripes()) > 0 {
		t.Fatalf("place reports %+v", got)
	}
	for _, stray := range w.Strays() {
		for p := range w.Hosts {
			if data, _ := os.ReadFile(w.CopyPath(mesh.ProviderID(p), stray)); packertest.HasPartOf(data, changed) {
				t.Fatal("bytes that nobody imported were uploaded")
			}
		}
	}
	w.Check(os.WriteFile(w.Paths[id], w.Bytes[id], 0o644))
	w.Place(packer.Request{})
	w.WantCoded(0)
	w.WantNoStrays()
}

func TestAHolderThatFailsIsReplaced(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *packertest.World, p mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool{
		"it hangs up in the middle": func(_ *packertest.World, _ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				_, _ = io.CopyN(io.Discard, r.Body, 20_000)
				panic(http.ErrAbortHandler)
			}
			return false
		},
		"it confirms and keeps nothing": func(_ *packertest.World, _ mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				_, _ = io.Copy(io.Discard, r.Body)
				answer.WriteHeader(http.StatusNoContent)
			}
			return r.Method == http.MethodPut
		},
		"it is full": func(_ *packertest.World, _ mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				answer.WriteHeader(http.StatusInsufficientStorage)
			}
			return r.Method == http.MethodPut
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := packertest.New(t, 6)
			w.Add("data", packertest.Sizes(seeded(4))...)
			w.Intercept(func(p mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool {
				return (p == 0 || p == 3) && fault(w, p, answer, r)
			})
			w.Place(packertest.Coded())
			w.WantCoded(0)
		})
	}
}

func TestAHolderThatIsFarSlowerThanTheOthersIsReplaced(t *testing.T) {
	packer.SlowAfter(t, 50*time.Millisecond)
	w := packertest.New(t, 16) // on a busy machine sound holders are slow too, and use up others
	w.Add("data", 100_000)
	w.How.Stall = time.Hour // as if it made some progress all the time
	var first atomic.Pointer[mesh.ProviderID]
	w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		first.CompareAndSwap(nil, &p)
		slow := p == *first.Load()
		if slow {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}
		return slow
	})
	w.Place(packertest.Coded())
	w.WantCoded(0)
}

// The shard is damaged after its upload, in a place that only reading the stripe back meets.
func TestAStripeThatCannotBeReadBackIsNotListed(t *testing.T) {
	t.Parallel()
	for _, providers := range []int{4, 5} {
		w := packertest.New(t, providers)
		w.Add("data", 150_000)
		var damaged sync.Mutex
		w.Intercept(func(p mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
			damaged.Lock()
			defer damaged.Unlock()
			if id, notID := mesh.ParseItemID(path.Base(r.URL.Path)); notID == nil && p == 3 && packertest.IsRead(r) {
				file := w.CopyPath(p, id)
				if data, err := os.ReadFile(file); err == nil && os.Chmod(file, 0o644) == nil {
					clear(data[20_000:90_000])
					data[20_000] = 1
					_ = os.WriteFile(file, data, 0o644)
				}
			}
			return false
		})
		got, err := w.TryPlace(t.Context(), packertest.Coded())
		w.Check(err)
		if providers == 5 {
			w.WantCoded(0)
		} else if got.Failed.Count != 1 || len(w.Stripes()) > 0 {
			t.Errorf("place reports %+v", got)
		}
	}
}

// meanwhile runs another command in the archive's folder, once the first shard is being uploaded.
func meanwhile(w *packertest.World, command func(other *archive.Archive) error) {
	var began atomic.Bool
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && began.CompareAndSwap(false, true) {
			other, err := archive.Open(w.Dir, "")
			if err == nil {
				err = errors.Join(command(other), other.Close())
			}
			if err != nil {
				w.T.Error(err)
			}
		}
		return false
	})
}

func TestAnItemThatIsTakenDownDuringItsUploadIsInNoListedShard(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	ids := w.Add("data", 30_000, 30_000, 30_000)
	meanwhile(w, func(other *archive.Archive) error {
		_, err := names.Drop(t.Context(), other, ids[1].String())
		return err
	})
	w.Place(packertest.Coded())
	secret := w.Bytes[ids[1]]
	delete(w.Bytes, ids[1])
	w.WantCoded(0)
	w.WantNoStrays()
	w.WantInNoShard(secret)
}

func TestHoldersAreTestedAgainAtSigning(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(first, second *catalog.Provider){
		"one is retired": func(first, _ *catalog.Provider) { first.Retired = true },
		"two turn out to share a home": func(first, second *catalog.Provider) {
			first.SetHome(1)
			second.SetHome(1)
		},
	} {
		w := packertest.New(t, 5)
		w.Add("data", 30_000)
		meanwhile(w, func(other *archive.Archive) error {
			providers := slices.Clone(other.Version.Providers())
			edit(&providers[0], &providers[1])
			return errors.Join(other.Begin(), other.Commit(catalog.Draft{Providers: providers}))
		})
		w.Place(packertest.Coded())
		w.WantCoded(0)
		for _, s := range w.Stripes() {
			holds := map[mesh.ProviderID]bool{}
			for _, shard := range s.Shards {
				holds[w.Item(shard).Holders[0].Provider] = true
			}
			if holds[0] && holds[1] {
				t.Errorf("%s, and both have a shard", name)
			}
		}
	}
}

func TestTwoRunsInOneFolderListEachItemOnce(t *testing.T) {
	t.Parallel()
	for _, second := range []*settings.Coding{coding(2, 4), coding(2, 5)} { // the same stripes, and others
		w := packertest.New(t, 6)
		w.Add("data", 150_000, 150_000)
		meanwhile(w, func(other *archive.Archive) error {
			how := w.How
			how.Random = nil
			p, err := packer.New(other, how)
			if p.Capacity = packertest.Capacity; err == nil {
				_, err = p.Place(t.Context(), 2, packer.Request{Coding: second})
			}
			return err
		})
		w.Place(packertest.Coded())
		w.WantCoded(0)
		w.WantNoStrays()
	}
}

// The user was told that the files are stored, and has deleted them. Then another folder's change takes the place of the one that listed them.
func TestStripesAreListedAgainAfterAnotherFolderHasWon(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	_, records := archivetest.NewKeepers(t, 4)
	w.Check(w.Update(records...))
	archivetest.FoundMesh(t, w.Archive)
	_, err := deliver.Submit(t.Context(), w.Archive)
	w.Check(err)
	rival := archivetest.BackUp(t, w.Archive)

	w.Add("data", packertest.Sizes(seeded(5))...)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	w.Check(archivetest.Touch(rival, 5))
	_, err = deliver.Submit(t.Context(), rival)
	w.Check(err)

	w.Later()
	w.Guard = recovery.Following(t.Context(), w.Archive)
	if w.Check(w.Ready()); len(w.Stripes()) > 0 {
		t.Fatal("the stripes were not set aside")
	}
	w.Check(w.Packer().Convert(t.Context(), "/")) // which sweeps the notes, while not even the items are listed
	if got := w.Place(packer.Request{}); got.Stripes.Uploaded > 0 {
		t.Errorf("%d bytes were uploaded again", got.Stripes.Uploaded)
	}
	w.WantCoded(0)
	w.WantNoStrays()
}

func TestARecordOfAStrayDropsNothingThatIsWanted(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	coded := w.Add("data", 1, 5000)
	w.Place(packertest.Coded())
	unplaced := w.Add("data", 1)
	w.Check(os.Remove(w.Paths[unplaced[0]]))
	strays := settings.Edits{}
	for _, id := range append(coded, unplaced...) {
		strays.PutStray(id)
	}
	for _, s := range w.Stripes() {
		strays.PutStray(s.Shards[0])
	}
	w.SignEdits(strays)
	_, err := w.TryPlace(t.Context(), packer.Request{})
	w.Check(err)
	w.Item(unplaced[0])
	delete(w.Bytes, unplaced[0])
	w.WantCoded(0)
	if _, left, _ := settings.Strays(w.Version); len(left) > 0 {
		t.Errorf("%d records are left", len(left))
	}
}

// A command catches up with another folder's import at any moment, and fetches its names only for the next pass.
func TestAnItemWhoseNameComesLaterIsNotCopiedWhole(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 4)
	w.Place(packertest.Coded())
	data := stripetest.Bytes(0, 5000)
	w.Check(errors.Join(w.Begin(), w.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: content.ID(data), Size: 5000})}), w.Close()))
	p := w.Packer()
	_, err := p.Pack(t.Context(), func(visit func(catalog.Item) error) error { return w.Version.Items(visit) })
	w.Check(err)
	w.Add("data", 5000)
	_, err = p.Place(t.Context(), 2, packer.Request{})
	w.Check(err)
	w.WantCoded(0)
}

// The other command's user is told that the file is stored, and deletes it.
func TestAFileThatAnotherRunHasStoredMeanwhileIsNoFailure(t *testing.T) {
	t.Parallel()
	w := packertest.New(t, 5)
	w.Add("data", slices.Repeat([]int{150_000}, 10)...) // more stripes than are begun at once
	var once sync.Once
	var otherRan atomic.Bool
	w.Progress = func(_, _ uint64) {
		once.Do(func() {
			other, err := archive.Open(w.Dir, "")
			if err != nil {
				panic(err)
			}
			second := packertest.World{Fixture: &archivetest.Fixture{T: t, Archive: other, How: w.How}, Paths: w.Paths}
			second.Place(packer.Request{})
			second.RemoveFiles()
			otherRan.Store(true)
		})
	}
	if w.Place(packertest.Coded()); !otherRan.Load() {
		t.Fatal("the other command did not run")
	}
	w.WantCoded(0)
}
