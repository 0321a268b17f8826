package undo

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// withSettings signs a draft with some edits of the settings.
func (r *robbed) withSettings(signer *keys.Secret, d catalog.Draft, edit func(settings.Edits)) {
	edits := settings.Edits{}
	edit(edits)
	must(0, edits.AddTo(&d, r.Version))
	r.by(signer, d)
}

func (r *robbed) retireStripe(c stripetest.Coded) {
	d := catalog.Draft{Drop: c.Shards}
	stripe.Delete(&d, c.Stripe)
	stripe.DeleteLayout(&d, c.Entries[0].Item, c.Layout(0))
	r.by(r.honest, d)
}

func (r *robbed) wantToRead(want []byte) {
	r.T.Helper()
	if got, err := must(transfer.NewReader(r.Archive, r.How.Fetcher, nil)).Whole(r.T.Context(), content.ID(want)); !bytes.Equal(got, want) {
		r.T.Errorf("the item cannot be read: %v", err)
	}
}

func TestAnUndoPutsSettingsBackFieldByField(t *testing.T) {
	t.Parallel()
	r, policy := newRobbed(t, 1), settings.DefaultPolicy()
	write := func(signer *keys.Secret, wanted settings.Settings, p settings.Policy, m settings.Member) {
		r.withSettings(signer, catalog.Draft{}, func(e settings.Edits) {
			e.Put(&wanted)
			e.ReplacePolicy(policy, p)
			e.PutMember(0, m)
		})
	}
	policy.ApprovePayees = true
	write(r.honest, settings.Settings{Copies: 3}, policy, settings.Member{Invitation: 1})
	r.beginTheft()
	stolen := settings.DefaultPolicy()
	stolen.Reception = "http://thief.example"
	write(r.thief, settings.Settings{Copies: 1}, stolen, settings.Member{Leaving: true})
	stolen.PerPayee, policy.PerPayee = 5, 5
	write(r.honest, settings.Settings{Copies: 1, Patience: 12}, stolen, settings.Member{Leaving: true, LastRequest: 7})

	r.undo()
	if got := must(settings.Read(r.Version)); got.Copies != 3 || got.Patience != 12 {
		t.Errorf("the settings are %+v", got)
	}
	if got := must(settings.ReadPolicy(r.Version)); got.Reception != "" || !got.ApprovePayees || got.PerPayee != 5 {
		t.Errorf("the policy is %+v", got)
	}
	if got := must(settings.Members(r.Version))[0]; got != (settings.Member{Invitation: 1, LastRequest: 7}) {
		t.Errorf("the member is %+v", got)
	}
}

func TestRequestsWithAKeyThatTheThiefListedCountAsTheThiefs(t *testing.T) {
	t.Parallel()
	r, want := newRobbed(t, 0), catalogtest.Providers(1)
	r.by(r.honest, catalog.Draft{Providers: want})
	r.beginTheft()
	stolen := slices.Clone(want)
	stolen[0].Key = meshtest.Key("thief's daemon").Public().Sign
	r.by(r.thief, catalog.Draft{Providers: stolen})
	stolen[0].Payee = "thief"
	r.withSettings(r.honest, catalog.Draft{Providers: stolen}, func(e settings.Edits) { e.PutMember(0, settings.Member{Leaving: true}) })

	r.undo()
	if now, member := r.Version.Providers(), must(settings.Members(r.Version))[0]; !slices.Equal(now, want) || member.Leaving {
		t.Errorf("the providers are %+v, and the member is %+v", now, member)
	}
}

// The thief says that provider 0 is leaving, and provider 1 truly leaves. The service moves their copies to the thief's, and retires both.
func TestAnUndoEndsTheRetirementOfAProviderWhoseCopiesItNeeds(t *testing.T) {
	t.Parallel()
	r, providers := newRobbed(t, 0), catalogtest.Providers(4)
	at := func(id byte, holders ...mesh.ProviderID) catalog.Item {
		it := catalog.Item{ID: mesh.ItemID{id}, Size: 100}
		for _, p := range holders {
			it.Holders = append(it.Holders, catalog.Holder{Provider: p})
		}
		return it
	}
	r.by(r.honest, catalog.Draft{Providers: providers[:3], Items: catalog.Sorted(at(1, 0, 2), at(2, 1))})
	r.beginTheft()
	r.withSettings(r.thief, catalog.Draft{Providers: providers[3:]}, func(e settings.Edits) { e.PutMember(0, settings.Member{Leaving: true}) })
	r.by(r.honest, catalog.Draft{Items: catalog.Sorted(at(1, 3), at(2, 3))})
	for p := range 3 {
		providers[p].Retired = true
	}
	r.withSettings(r.honest, catalog.Draft{Providers: providers[:2]}, func(e settings.Edits) {
		e.PutMember(0, settings.Member{Left: true})
		e.PutMember(1, settings.Member{Left: true})
	})

	for range 2 { // a repeat finds the same
		r.undo()
		if items := r.items(); len(items[mesh.ItemID{1}].Holders) != 3 || !holds(items[mesh.ItemID{2}].Holders, 1) {
			t.Errorf("the items are %+v", items)
		}
		if unproved := r.unproved(); !unproved[health.Placed{Item: mesh.ItemID{2}, Provider: 1}] || !unproved[health.Placed{Item: mesh.ItemID{2}, Provider: 3}] {
			t.Errorf("the unproved copies are %v", unproved)
		}
		if members := must(settings.Members(r.Version)); members[0] != (settings.Member{}) || members[1] != (settings.Member{Leaving: true}) {
			t.Errorf("the members are %+v", members)
		}
	}
}

func TestAnUndoBringsBackTheStripesThatWereRepackedAfterAThiefsOrder(t *testing.T) {
	t.Parallel()
	r, want := newRobbed(t, 5), stripetest.Bytes(1, 50_000)
	old, unwanted := r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, want), r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, stripetest.Bytes(2, 50_000))
	r.beginTheft()
	r.withSettings(r.thief, catalog.Draft{}, func(e settings.Edits) { e.PutCoding(settings.Coding{Stated: true, Code: stripe.Code{K: 1, N: 3}}) })
	r.Secret = r.honest
	for _, h := range r.Hosts {
		h.Authority.Update(r.Version.Charter())
	}
	r.StoreStripe(stripe.Code{K: 1, N: 3}, 2, want)
	r.retireStripe(old)
	r.by(r.honest, catalog.Draft{Drop: []mesh.ItemID{unwanted.Entries[0].Item}})
	r.retireStripe(unwanted)
	r.SetDown(true, 2, 3, 4)

	r.undo()
	r.wantToRead(want)
	if _, listed, _ := stripe.Get(r.Version, unwanted.ID()); listed {
		t.Error("a stripe is back that no item needs")
	}
}

func TestANameComesBackWithTheStripeThatWentWithItsTwin(t *testing.T) {
	t.Parallel()
	r, want := newRobbed(t, 2), stripetest.Bytes(1, 50_000)
	r.Write("file", want)
	r.Write("twin", want)
	r.Reimport()
	c := r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, want)
	r.beginTheft()
	must(names.Drop(t.Context(), r.Archive, r.DataPath("file")))
	r.Secret = r.honest
	must(names.Drop(t.Context(), r.Archive, r.DataPath("twin")))
	r.retireStripe(c)

	if got := r.undo(); got.NeedsPerson() || got.Items != 3 {
		t.Errorf("the report is %+v", got)
	}
	r.WantNames("file")
	r.wantToRead(want)
}

func TestAnUndoKeepsAndNamesButDoesNotPublishWhatADropCouldNotSee(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 1)
	r.deposit(r.honest, "films", "hidden", "hidden")
	r.deposit(r.honest, "films", "seen", "seen")
	must(names.Publish(t.Context(), r.Archive, publication.Request{Folder: r.DataPath("films")}))
	r.placeAll()
	r.beginTheft()
	r.Secret = r.thief
	must(names.Drop(t.Context(), r.Archive, r.DataPath("films/hidden")))
	r.Secret = r.honest
	must(names.DropFolders(t.Context(), r.Archive, r.DataPath("films")))

	if got := r.undo(); !got.NeedsPerson() || got.Doubts.Count != 1 || got.Doubts.First[0].What != r.DataPath("films/hidden") {
		t.Errorf("the report is %+v", got)
	}
	r.WantNames("films/hidden")
	r.placeAll()
	if public, _ := r.ReadPublic(); len(public) > 0 {
		t.Errorf("readers see %q", public)
	}
}

func TestAPrivateFolderIsWholeAfterAnImportBetweenTheTheftAndItsUndo(t *testing.T) {
	for _, entry := range []string{"/encrypted-file-", "/encrypted-index-"} {
		t.Run(entry, func(t *testing.T) {
			t.Parallel()
			r, ada := newRobbed(t, 1), meshtest.Key("ada")
			r.Fetcher, r.Secret = r.How.Fetcher, r.honest
			must(0, r.CreateGroup(must(group.New("trial")), group.NewMember("ada", ada)))
			groups, hidesIndex := must(r.GroupKeys(ada)), entry == "/encrypted-index-"
			deposit := func(name string) {
				how := files.Importing{Private: "trial", Member: ada}
				r.Write("ward/"+name, []byte(name))
				if hidesIndex { // so that only the lost index knows the first file
					defer os.Remove(r.DataPath("ward/" + name))
					how.As = "/deposits"
				}
				must(files.Import(t.Context(), r.Archive, r.DataPath("ward"), how))
				r.placeAll()
			}
			deposit("before")
			r.beginTheft()
			var victim names.File
			must(0, names.Files(r.Archive, func(f names.File) error {
				if strings.Contains(f.Path, entry) {
					victim = f
				}
				return nil
			}))
			r.Secret = r.thief
			must(names.Drop(t.Context(), r.Archive, victim.ID.String()))
			r.Secret = r.honest
			deposit("that night")

			want := 2
			if got := r.undo(); got.NeedsPerson() != hidesIndex {
				t.Errorf("the report is %+v", got)
			} else if hidesIndex { // as it advises
				deposit("after")
				want++
			}
			folder, _, _ := strings.Cut(victim.Path, entry)
			opener := names.NewOpener(t.Context(), r.Archive, func() ([]group.Keys, error) { return groups, nil })
			got := must(files.Restore(t.Context(), r.Archive, folder, t.TempDir(), files.Restoring{Fetcher: r.Fetcher, Private: opener}))
			if int(got.Files) != want || got.Failed.Count > 0 {
				t.Errorf("the restore says %+v", got)
			}
		})
	}
}

func TestATheftFromBeforeAFoundingCanBeUndone(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 0)
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 100}
	r.by(r.honest, catalog.Draft{Items: catalog.Sorted(it)})
	must(founding.Found(r.Archive, founding.Founding{Name: "m"}))
	r.beginTheft()
	r.by(r.thief, catalog.Draft{Drop: []mesh.ItemID{it.ID}})
	must(founding.Found(r.Archive, founding.Founding{Name: "m", Anew: true}))

	ended, cancel := context.WithCancel(t.Context()) // so that it asks no auditor
	cancel()
	if _, err := Run(ended, r.Archive, Request{After: r.after, Say: func(string) {}}); !errors.Is(err, context.Canceled) {
		t.Errorf("it does not get as far as the auditors: %v", err)
	}
	if r.undo(); r.items()[it.ID].Size != it.Size {
		t.Error("the item is not back")
	}
}
