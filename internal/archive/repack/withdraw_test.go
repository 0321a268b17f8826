package repack_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func (w *world) tryWithdraw(ctx context.Context, path string) error {
	plan, err := takedown.Find(w.Archive, false, path)
	if err == nil {
		err = takedown.Withdraw(ctx, w.Archive, plan.Items, "a court's order")
	}
	return errors.Join(err, w.Close())
}

// withdraw takes an item down by its path, and returns its bytes.
func (w *world) withdraw(id mesh.ItemID) []byte {
	w.T.Helper()
	defer delete(w.Bytes, id)
	w.Check(w.tryWithdraw(w.T.Context(), w.Paths[id]))
	return w.Bytes[id]
}

func (w *world) withdrawn() withdrawal.Log {
	w.Check(w.Reload())
	log, err := withdrawal.ReadLog(w.Version)
	w.Check(err)
	return log
}

// useKeyOf has the folder sign with a new working key.
func (w *world) useKeyOf(duty archive.Duty) {
	secret := meshtest.Key(string(duty))
	key, err := archive.NewWorkingKey(string(duty), secret.Public().Sign, duty)
	w.Check(errors.Join(err, w.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(key) }), w.Close()))
	w.Secret = secret
	for _, host := range w.Hosts {
		host.Authority.Update(w.Version.Charter())
	}
}

func TestAWithdrawalTakesEveryVersionTwinAndFormerStripeAndNeedsNoAudit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.Add("data", 5000, 6000)
	var versions [][]byte
	var ids []mesh.ItemID
	shards := map[mesh.ItemID]bool{}
	noteShards := func(ids ...mesh.ItemID) {
		stripes := w.Stripes()
		for _, id := range ids {
			for _, e := range slices.Concat(w.Layouts(id)...) {
				for _, shard := range stripes[e.Stripe].Shards {
					shards[shard] = true
				}
			}
		}
	}
	for n := range 3 {
		versions = append(versions, stripetest.Bytes(uint64(100+n), 7000))
		ids = append(ids, w.Write("data/secret", versions[n]))
		w.Reimport()
		w.Place(packertest.Coded())
		if noteShards(ids[n]); n == 0 {
			_, err := names.Drop(t.Context(), w.Archive, w.DataPath("data/secret"))
			w.Check(errors.Join(err, w.Close()))
		}
	}
	w.Write("elsewhere/twin", versions[1])
	w.Reimport()
	for range 3 { // the stripes are joined, and the first ones retired
		w.audit()
		w.tidy()
		noteShards(ids[1:]...)
	}
	w.Check(w.tryWithdraw(t.Context(), w.DataPath("data/secret")))
	log := w.withdrawn()
	if len(log.Items) != 3 || slices.ContainsFunc(ids, func(id mesh.ItemID) bool { return !log.Items[id] }) || len(log.Shards) < 16 || !maps.Equal(log.Shards, shards) {
		t.Errorf("the notices have %d items and %d shards, want 3 and %d", len(log.Items), len(log.Shards), len(shards))
	}
	if got := w.tidy(); got.Stripes.Count != 1 || got.Stripes.Retired != 1 {
		t.Errorf("the report is %+v", got.Stripes)
	}
	w.WantInNoShard(versions...)
	w.WantCoded(0)
	w.wantEveryChangeSafe()

	w.Check(w.tryWithdraw(t.Context(), w.DataPath("elsewhere/twin")))
	if again := w.withdrawn(); again.Last != log.Last {
		t.Errorf("repeating it has added %d notices", again.Last-log.Last)
	}
	w.Write("data/renamed", versions[0])
	got, err := files.Import(t.Context(), w.Archive, w.Data, files.Importing{BringBack: true})
	if w.Check(err); got.Withdrawn.Count != 3 {
		t.Errorf("import has refused %v", got.Withdrawn)
	}
	w.Check(names.FilesOf(w.Archive, ids, func(f names.File) error { return errors.New(f.Path + " is still a name") }))
}

func TestAWithdrawnStripeStaysUntilItsOtherItemsAreSafe(t *testing.T) {
	t.Parallel()
	troubles := map[string]func(w *world, shards []mesh.ItemID){
		"the verdict is late": func(w *world, _ []mesh.ItemID) { w.late.Store(true) },
		"the new holders fail": func(w *world, shards []mesh.ItemID) {
			w.kill(1, w.Item(shards[0]).Holders[0].Provider, w.Item(shards[1]).Holders[0].Provider)
		},
		"they have kept nothing": func(w *world, shards []mesh.ItemID) {
			for _, id := range shards[:3] {
				w.Check(os.Remove(w.CopyPath(w.Item(id).Holders[0].Provider, id)))
			}
			w.Intercept(func(_ mesh.ProviderID, answer http.ResponseWriter, r *http.Request) bool { // or the item would get a sound stripe
				if r.Method == http.MethodPut {
					answer.WriteHeader(http.StatusInsufficientStorage)
				}
				return r.Method == http.MethodPut
			})
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ids := w.Add("data", 5000, 6000)
			w.Place(packertest.Coded())
			w.withdraw(ids[0])
			trouble(w, w.StoreStripe(packertest.Code, 0, w.Bytes[ids[1]]).Shards)
			if got, err := w.tryTidy(t.Context()); err != nil || got.Stripes.Retired > 0 {
				t.Errorf("the report is %+v, %v", got.Stripes, err)
			}
		})
	}
}

func TestWhatCannotBeWithdrawn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 5000)[0]
	w.Write("data/empty", nil)
	w.Reimport()
	w.Place(packertest.Coded())
	targets := []string{w.DataPath("data"), w.DataPath("data/empty"), w.DataPath("data/absent"), mesh.ItemID{1}.String()}
	for _, s := range w.Stripes() {
		targets = append(targets, s.Shards[0].String())
	}
	for _, target := range targets {
		if w.tryWithdraw(t.Context(), target) == nil {
			t.Errorf("%s was withdrawn", target)
		}
	}
	if plan, err := takedown.Find(w.Archive, true, w.DataPath("data")); err != nil || !slices.Equal(plan.Items, []mesh.ItemID{id}) {
		t.Errorf("the plan for the folder is %+v, %v", plan, err)
	}
	w.WantCoded(0)
}

func TestACrashAtAnyStepOfAWithdrawalLosesNothing(t *testing.T) {
	t.Parallel()
	packertest.EachStep(t, func(t *testing.T, step int) bool {
		w := newWorld(t)
		ids := w.Add("data", 2000, 3000, 4000)
		w.Place(packertest.Coded())
		w.RemoveFiles()
		crashed := w.CrashAt(step, func(ctx context.Context) {
			if w.tryWithdraw(ctx, w.Paths[ids[1]]) == nil {
				_, _ = w.tryTidy(ctx)
			}
		})
		secret := w.withdraw(ids[1])
		w.WantSound()
		w.tidy()
		w.WantCoded(0)
		w.WantInNoShard(secret)
		w.wantEveryChangeSafe()
		return crashed
	})
}

func TestTheServicesKeyRepacksAndRetires(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 5000, 6000)
	w.Place(packertest.Coded())
	w.Add("data", 7000)
	w.Place(packertest.Coded())
	takenDown := w.drop(true, ids[0])
	w.useKeyOf(archive.Service)
	if w.settle(); len(w.Stripes()) != 1 {
		t.Errorf("%d stripes are left", len(w.Stripes()))
	}
	w.WantInNoShard(takenDown...)
	w.WantCoded(0)
	w.WantNoStrays()
}

func TestAWithdrawalNamesTheShardsOfAStripeThatWasOnlyBegun(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 5000, 6000)[0]
	w.SetDown(true, 0, 1)
	_, err := w.TryPlace(t.Context(), packertest.Coded())
	w.Check(err)
	w.SetDown(false, 0, 1)
	strays := w.Strays()
	w.withdraw(id)
	if named := w.withdrawn().Shards; len(strays) == 0 || slices.ContainsFunc(strays, func(id mesh.ItemID) bool { return !named[id] }) {
		t.Errorf("providers have %v, and the notice has %v", strays, named)
	}
}

func TestThePlanTellsOfFilesThatAreOnlyTwinsOfAnEarlierVersion(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.Write("data/named", []byte("old"))
	w.Write("data/bystander", []byte("old"))
	w.Reimport()
	w.Write("data/named", []byte("present"))
	w.Write("data/twin", []byte("present"))
	w.Reimport()
	plan, err := takedown.Find(w.Archive, false, w.DataPath("data/named"))
	if w.Check(err); !slices.Equal(plan.Bystanders.First, []string{w.DataPath("data/bystander")}) {
		t.Errorf("they are %v", plan.Bystanders)
	}
	if plan, err = takedown.Find(w.Archive, false, w.DataPath("data/named"), old.String()); err != nil || plan.Bystanders.Count > 0 {
		t.Errorf("with that version's ID: %+v, %v", plan, err)
	}
}
