package undo

import (
	"errors"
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
