package undo

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// setPayee returns the number of its change.
func (r *robbed) setPayee(signer *keys.Secret, id mesh.ProviderID, payee string) uint64 {
	p := r.Version.Providers()[id]
	p.Payee = payee
	r.by(signer, catalog.Draft{Providers: []catalog.Provider{p}})
	return r.Store.Head().Seq
}

func TestAnUndoListsTheChangesInWhichAPayeeWasTheThiefs(t *testing.T) {
	t.Parallel()
	r, providers := newRobbed(t, 0), catalogtest.Providers(3)
	r.by(r.honest, catalog.Draft{Providers: providers})
	r.setPayee(r.honest, 0, "ann")
	r.beginTheft()
	r.setPayee(r.honest, 2, "carl")
	stolen, bob := r.setPayee(r.thief, 0, "thief"), r.setPayee(r.honest, 0, "bob")
	putBack := r.setPayee(r.thief, 1, "thief")
	r.setPayee(r.thief, 1, providers[1].Payee)

	r.undo()
	want := []mesh.Stretch{{Provider: 0, From: stolen, Until: bob, Payee: "ann"}, {Provider: 1, From: putBack, Payee: providers[1].Name}}
	authority, _ := r.Version.Charter().Authority()
	if got := r.Version.Charter().StolenPayees(); len(got) != 1 || got[0].Undo != authority.Undone[0].Change || !slices.Equal(got[0].Stretches, want) {
		t.Errorf("the charter has %+v, want %+v", got, want)
	}
}

func TestASecondUndoBringsBackNothingOfTheFirstThiefs(t *testing.T) {
	t.Parallel()
	r, first := newRobbed(t, 1), meshtest.Key("first")
	must(0, r.ChangeKeys(func(e *archive.KeyEdit) error {
		return e.Add(must(archive.NewWorkingKey("first", first.Public().Sign, archive.Operator)))
	}))
	r.beginTheft()
	r.deposit(first, "junk", "a", "so that its undo has a first part")
	r.setPayee(first, 0, "first thief")
	r.withSettings(first, catalog.Draft{}, func(e settings.Edits) { e.PutCoding(settings.WholeCopies) })
	r.undoOf("first")
	r.undoOf("archive")
	if payee, coding := r.Version.Providers()[0].Payee, must(settings.WantedCoding(r.Version)); payee != "" || coding.Stated {
		t.Errorf("the payee is %q, and the code %v", payee, coding)
	}
}

func TestASecondUndoTakesBackWhatTheFirstPutBackOfAThiefs(t *testing.T) {
	for _, how := range []string{"the first began too late", "each has its own key", "the second key was stolen later"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r, one, two := newRobbed(t, 2), meshtest.Key("one"), meshtest.Key("two")
			for name, key := range map[string]*keys.Secret{"one": one, "two": two} {
				must(0, r.ChangeKeys(func(e *archive.KeyEdit) error {
					return e.Add(must(archive.NewWorkingKey(name, key.Public().Sign, archive.Operator)))
				}))
			}
			r.deposit(r.honest, "data", "file", "right")
			r.deposit(r.honest, "data", "other", "right too")
			r.setPayee(r.honest, 1, "ann")
			item := catalog.Item{ID: mesh.ItemID{1}, Size: 9, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
			r.by(r.honest, catalog.Draft{Items: catalog.Sorted(item)})
			own, policy := r.Version.Providers()[1], must(settings.ReadPolicy(r.Version))
			steal := func(key *keys.Secret, n int) (before uint64) {
				before = r.Store.Head().Seq
				r.deposit(key, "data", "file", fmt.Sprint("forged ", n))
				p, forged, d := own, policy, catalog.Draft{Drop: []mesh.ItemID{item.ID}}
				p.Payee, p.URL, p.Key = fmt.Sprint("thief", n), fmt.Sprintf("%s/%d", own.URL, n), meshtest.Key(fmt.Sprint(n)).Public().Sign
				if forged.Reception = p.URL; n == 1 {
					d = catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: item.ID, Size: item.Size, Holders: item.Holders[:1]})}
				}
				d.Providers = []catalog.Provider{p}
				r.withSettings(key, d, func(e settings.Edits) { e.ReplacePolicy(policy, forged) })
				return before
			}
			undo := func(name string, after uint64) { r.after = after; r.undoOf(name) }
			switch first := steal(one, 1); how {
			case "the first began too late":
				undo("one", steal(one, 2))
				undo("one", first)
			case "each has its own key":
				steal(two, 2)
				undo("two", first)
				undo("one", first)
			default:
				second := steal(two, 2)
				undo("one", first)
				undo("two", second)
			}
			if p, now := r.Version.Providers()[1], must(settings.ReadPolicy(r.Version)); p != own || now.Reception != policy.Reception {
				t.Errorf("the provider is %+v, and the policy %+v", p, now)
			}
			if holders := r.items()[item.ID].Holders; len(holders) != 2 {
				t.Errorf("the item has the holders %v", holders)
			}
			r.wantFiles(map[string]string{"data/file": "right", "data/other": "right too"})
		})
	}
}

func TestParametersThatTheRootHasScheduledOutlastAnUndo(t *testing.T) {
	for name, from := range map[string]mesh.Epoch{"owed": 900, "moved": 90_000, "left out": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRobbed(t, 0)
			must(founding.Found(r.Archive, founding.Founding{Name: "m"}))
			must(0, errors.Join(r.SetParams(map[string]uint64{"cheat_epochs": 48}, 900), r.Close()))
			before := must(r.Outlook())
			r.beginTheft()
			r.withSettings(r.thief, catalog.Draft{Charter: archive.WithPlan(before.Charter, []archive.Scheduled{*before.Scheduled})}, func(e settings.Edits) {
				if from > 0 { // the revocation has voided the change that follows
					e.ReplaceOwed(settings.Owed{}, settings.Owed{Params: []settings.Scheduled{{From: from, Params: before.Scheduled.Params}}})
				}
			})
			r.undo()
			if now := must(r.SignedOutlook()); now.Scheduled == nil || *now.Scheduled != *before.Scheduled || now.Charter.Params != before.Charter.Params {
				t.Errorf("the outlook is %+v", now)
			}
		})
	}
}
