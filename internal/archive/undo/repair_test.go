package undo

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A robbed archive has a stolen main key, and another working key that is not stolen.
type robbed struct {
	*archivetest.Fixture
	thief, honest *keys.Secret
	after         uint64
}

func newRobbed(t *testing.T, daemons int) *robbed {
	r := &robbed{Fixture: archivetest.NewFixture(t, daemons), honest: meshtest.Key("honest")}
	r.thief = r.Secret
	key := must(archive.NewWorkingKey("honest", r.honest.Public().Sign, archive.Operator))
	must(0, r.ChangeKeys(func(e *archive.KeyEdit) error { return e.Add(key) }))
	return r
}

func (r *robbed) by(signer *keys.Secret, d catalog.Draft) {
	r.Version = must(r.Store.Commit(signer, d))
}

func (r *robbed) beginTheft() { r.after = r.Store.Head().Seq }

// undo signs the root's change, as Run does once the auditors have the revocation.
func (r *robbed) undo() *Restored { return r.undoOf("archive") }

func (r *robbed) undoOf(name string) *Restored {
	must(0, r.Close())
	undoing := &run{Request: Request{After: r.after, Names: []string{name}, Fetcher: r.How.Fetcher}, archive: r.Archive}
	must(0, undoing.findKeys())
	must(0, undoing.sign(r.T.Context()))
	must(0, undoing.readNames(r.T.Context()))
	must(0, r.LoadKey())
	return undoing.Restored
}

func (r *robbed) items() map[mesh.ItemID]catalog.Item {
	all := map[mesh.ItemID]catalog.Item{}
	must(0, r.Version.Items(func(it catalog.Item) error {
		it.Holders = slices.Clone(it.Holders)
		all[it.ID] = it
		return nil
	}))
	return all
}

func (r *robbed) unproved() map[health.Placed]bool {
	return place.WithOwnKnowledge(r.Archive, new(health.Health)).Damaged
}

// randomEdit drops an item, or lists it with some holders. Only a thief gives a wrong size.
func randomEdit(random *rand.Rand, now map[mesh.ItemID]catalog.Item, lies bool) (id mesh.ItemID, d catalog.Draft) {
	id = mesh.ItemID{byte(1 + random.IntN(6))}
	old, listed := now[id]
	if listed && random.IntN(3) == 0 {
		return id, catalog.Draft{Drop: []mesh.ItemID{id}}
	}
	it := catalog.Item{ID: id, Size: cmp.Or(old.Size, 100)}
	if !listed && lies && random.IntN(2) == 0 {
		it.Size = 7
	}
	for p := range mesh.ProviderID(6) {
		if random.IntN(3) == 0 {
			it.Holders = append(it.Holders, catalog.Holder{Provider: p})
		}
	}
	return id, catalog.Draft{Items: catalog.Sorted(it)}
}

func TestAnUndoAddsBackAllThatTheThiefTookAndLeavesWhatOthersDid(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRobbed(t, 0), rand.New(rand.NewPCG(seed, 0))
			r.by(r.honest, catalog.Draft{Providers: catalogtest.Providers(6)})
			// owed has the copies that another key than the thief's has listed, and has not taken away.
			owed, sizes, gone := map[health.Placed]bool{}, map[mesh.ItemID]uint64{}, map[mesh.ItemID]bool{}
			for step := range 24 {
				if step == 8 {
					r.beginTheft()
				}
				stolen, before := step >= 8 && random.IntN(3) > 0, r.items()
				id, d := randomEdit(random, before, stolen)
				if stolen {
					r.by(r.thief, d)
					delete(gone, id)
					continue
				}
				r.by(r.honest, d)
				now, listed := r.items()[id]
				for p := range mesh.ProviderID(6) {
					if was, is := holds(before[id].Holders, p), holds(now.Holders, p); was != is || !listed {
						owed[health.Placed{Item: id, Provider: p}] = is
					}
				}
				if _, was := before[id]; !was || !listed {
					sizes[id] = now.Size
				}
				gone[id] = !listed
			}
			before := r.items()
			r.undo()
			after, unproved := r.items(), r.unproved()
			for id, it := range after {
				if gone[id] || sizes[id] != 0 && it.Size != sizes[id] {
					t.Errorf("item %d is listed with %d bytes; another key has dropped it: %v", id[0], it.Size, gone[id])
				}
				for _, h := range it.Holders {
					if c := (health.Placed{Item: id, Provider: h.Provider}); owed[c] == unproved[c] {
						t.Errorf("item %d at %d: listed by another key: %v, unproved: %v", id[0], h.Provider, owed[c], unproved[c])
					}
				}
			}
			for c, listed := range owed {
				if listed && !holds(after[c.Item].Holders, c.Provider) {
					t.Errorf("item %d at %d is not back", c.Item[0], c.Provider)
				}
			}
			for id, it := range before {
				if _, listed := after[id]; !listed || len(without(it.Holders, after[id].Holders)) > 0 {
					t.Errorf("the undo takes something of item %d away", id[0])
				}
			}
		})
	}
}

func TestAnUndoPutsProvidersBackFieldByField(t *testing.T) {
	r := newRobbed(t, 0)
	want := catalogtest.Providers(3)
	r.by(r.honest, catalog.Draft{Providers: want[:2]})
	r.beginTheft()
	stolen := slices.Clone(want)
	stolen[0].Name, stolen[0].Payee, stolen[0].URL = "out of the way", "thief", "http://thief.example"
	stolen[1].Retired = true
	stolen[2].Name = want[0].Name
	r.by(r.thief, catalog.Draft{Providers: stolen})
	stolen[0].Capacity, want[0].Capacity = 5, 5 // the service grants a request, and repeats the thief's payee
	r.by(r.honest, catalog.Draft{Providers: stolen[:1]})

	got := r.undo()
	if now := r.Version.Providers(); !slices.Equal(now[:2], want[:2]) || !slices.Equal(got.Listed, []mesh.ProviderID{2}) {
		t.Errorf("the providers are %+v, and the thief has listed %v", now, got.Listed)
	}
}

func TestAnUndoTakesBackAThiefsConvictionsAndPardons(t *testing.T) {
	r := newRobbed(t, 0)
	want := catalogtest.Providers(2)
	want[1].SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: r.Store.Head().Seq + 1})
	r.by(r.honest, catalog.Draft{Providers: want})
	r.beginTheft()
	stolen := catalogtest.Providers(2)
	stolen[0].SetConviction(catalog.Conviction{Failed: mesh.Serving, Change: r.Store.Head().Seq + 1})
	r.by(r.thief, catalog.Draft{Providers: stolen})
	stolen[0].SetHome(7) // the service edits another field, and repeats the conviction
	want[0].SetHome(7)
	r.by(r.honest, catalog.Draft{Providers: stolen[:1]})

	r.undo()
	if now := r.Version.Providers(); !slices.Equal(now, want) {
		t.Errorf("the providers are %+v", now)
	}
}

func TestAThiefsSettingsAndGarbageNeitherOutlastNorBlockAnUndo(t *testing.T) {
	r := newRobbed(t, 1)
	write := func(signer *keys.Secret, edit func(settings.Edits), garbage ...uint8) {
		edits, d := settings.Edits{}, catalog.Draft{}
		edit(edits)
		must(0, edits.AddTo(&d, r.Version))
		for _, kind := range garbage {
			d.SetRecord(catalog.RecordKey{Kind: kind, ID: catalog.NumberID(uint32(77))}, []byte{0xff})
		}
		r.by(signer, d)
	}
	network, open := netip.MustParsePrefix("192.0.2.0/24"), settings.Invitation{Uses: 1, Expires: time.Unix(2e9, 0)}
	write(r.honest, func(e settings.Edits) {
		e.Put(&settings.Settings{Copies: 4})
		e.PutInvitation(1, open)
		e.PutNetwork(0, network, must(r.NetworksKey()))
	})
	r.beginTheft()
	harmful := r.Version.Charter().Params
	harmful.JobRewardPercent = 100
	const networks, owedItems = 19, 23
	write(r.thief, func(e settings.Edits) {
		e.Put(&settings.Settings{Copies: 1, Moves: map[settings.Move]bool{{From: 0}: true}})
		e.PutInvitation(2, open)
		e.PutMember(0, settings.Member{Leaving: true, LastRequest: 1 << 60})
		e.ReplacePolicy(settings.Policy{}, settings.Policy{Reception: "http://thief.example"})
		e.ReplaceOwed(settings.Owed{}, settings.Owed{Params: []settings.Scheduled{{Params: harmful}}})
	}, networks, owedItems)

	r.undo()
	must(0, r.Ready())
	wanted, invitations := must(settings.Read(r.Version)), must(settings.Invitations(r.Version))
	if wanted.Copies != 4 || len(wanted.Moves) > 0 || invitations[1].Revoked || !invitations[2].Revoked {
		t.Errorf("the settings are %+v, and the invitations %+v", wanted, invitations)
	}
	if member := must(settings.Members(r.Version))[0]; member != (settings.Member{}) || must(settings.ReadPolicy(r.Version)).Reception != "" {
		t.Errorf("the member is %+v, or the policy is the thief's", member)
	}
	if r.Version.Charter().Params == harmful || !maps.Equal(must(r.Networks()), map[mesh.ProviderID]netip.Prefix{0: network}) {
		t.Error("the thief's parameters are signed, or the networks are lost")
	}
}

func TestACopyThatTheThiefListedCountsOnlyOnceItIsReadWhole(t *testing.T) {
	r := newRobbed(t, 3)
	id := r.ImportFiles(1)[0]
	r.beginTheft()
	must(place.Place(t.Context(), r.Archive, 1, r.How)) // honest work with the stolen key
	must(0, r.Reload())
	it := r.Item(id)
	real := health.Placed{Item: id, Provider: it.Holders[0].Provider}
	it.Holders = append(it.Holders, catalog.Holder{Provider: 2})
	r.by(r.thief, catalog.Draft{Items: catalog.Sorted(it)})
	r.undo()
	if unproved := r.unproved(); len(unproved) != 2 {
		t.Fatalf("the unproved copies are %v", unproved)
	}

	for _, h := range r.Hosts {
		h.Authority.Update(r.Version.Charter())
	}
	must(place.Place(t.Context(), r.Archive, 2, r.How))
	must(0, place.RecordProofs(r.Archive))
	if copies := r.Item(id).Holders; r.unproved()[real] || !holds(copies, 1) {
		t.Errorf("the holders are %v, and the unproved ones %v", copies, r.unproved())
	}
	must(0, settings.EachUnproved(r.Version, func(u settings.Unproved) error {
		if slices.Contains(u.Holders, real.Provider) {
			t.Error("the catalog does not record the proof")
		}
		return nil
	}))
}

func TestANameStandsForEveryKeyThatHasHadItSinceTheTheftBegan(t *testing.T) {
	rotate := func(r *robbed) {
		next := keys.Generate()
		must(0, r.ReplaceKeyFile(next))
		must(0, r.ChangeKeys(func(e *archive.KeyEdit) error { e.ReplaceMain(next); return nil }))
		must(0, r.LoadKey())
	}
	steal := func(r *robbed) keys.SignKey {
		p := r.Version.Providers()[0]
		p.Payee = "thief"
		r.by(r.Secret, catalog.Draft{Providers: []catalog.Provider{p}})
		return r.Secret.Public().Sign
	}
	for name, theft := range map[string]func(*robbed) keys.SignKey{
		"the key that the same undo has made": func(r *robbed) keys.SignKey { steal(r); r.undo(); return steal(r) },
		"a key between two rotations":         func(r *robbed) keys.SignKey { rotate(r); defer rotate(r); return steal(r) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRobbed(t, 0)
			r.by(r.honest, catalog.Draft{Providers: catalogtest.Providers(1)})
			r.beginTheft()
			want, stolen := r.Version.Providers()[0].Payee, theft(r)
			present := r.Version.Charter().Archive
			r.undo()
			if got := r.Version.Providers()[0].Payee; got != want {
				t.Errorf("the payee is %q", got)
			}
			if charter := r.Version.Charter(); charter.MaySign(stolen) || charter.MaySign(present) {
				t.Error("a key of that name may still sign")
			}
		})
	}
}
