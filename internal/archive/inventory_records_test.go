package archive_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	_ "github.com/auditmesh/auditmesh/internal/cli" // so that every kind of record is declared
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestStartingAgainKnowsEveryKindOfRecord(t *testing.T) {
	for kind, name := range catalog.DeclaredKinds() {
		if !archive.HasFate(kind) {
			t.Errorf("say in inventory_records.go what becomes of kind %d, %s, when an archive starts again", kind, name)
		}
	}
}

// startAgain returns a new archive that has read the export of another, and has its providers in reverse order.
func startAgain(t *testing.T, old *archivetest.Fixture, asJSON bool) (again *archivetest.Fixture, export string) {
	again = archivetest.NewFixture(t, 0)
	for _, p := range slices.Backward(old.Version.Providers()) {
		check(t, again.Add(archive.Record{Role: archive.RoleProvider, Name: p.Name, URL: p.URL, Keys: meshtest.Key(p.Name).Public()}))
	}
	var rows bytes.Buffer
	check(t, old.ExportInventory(&rows, asJSON))
	must(again.ImportInventory(t.Context(), bytes.NewReader(rows.Bytes()), archive.Inventory{}))
	return again, rows.String()
}

func TestStartingAgainKeepsTakedownsSettingsAndPenalties(t *testing.T) {
	t.Parallel()
	old := archivetest.NewFixture(t, 3)
	kept, gone, code := mesh.ItemID{1}, mesh.ItemID{2}, settings.Coding{Stated: true, Code: stripe.Code{K: 2, N: 3}}
	must(old.ImportInventory(t.Context(), strings.NewReader(kept.String()+",5,p0\n"+gone.String()+",5,p1\n"), archive.Inventory{}))
	check(t, errors.Join(old.Close(), takedown.Withdraw(t.Context(), old.Archive, []mesh.ItemID{gone}, "a court's order"), old.Begin()))
	convict, edits := old.Version.Providers()[0], settings.Edits{}
	convict.SetConviction(catalog.Conviction{Failed: 1, LastPassed: 7, Change: old.Version.Ref().Seq + 1})
	d := catalog.Draft{Providers: []catalog.Provider{convict}}
	edits.PutCoding(code)
	edits.PutTrialRate(0, settings.SetByArchive, 9)
	settings.PutUnproved(&d, settings.Unproved{Item: kept, Since: 3, Holders: []mesh.ProviderID{0}})
	check(t, errors.Join(edits.AddTo(&d, old.Version), old.Commit(d)))

	for _, asJSON := range []bool{false, true} {
		again, export := startAgain(t, old, asJSON)
		if err := withdrawal.Check(again.Version, gone); err == nil || !strings.Contains(err.Error(), "a court's order") {
			t.Errorf("the takedown gives %v", err)
		}
		p0 := must(again.Provider("p0"))
		if c, _ := p0.Conviction(); p0.ID != 2 || c.LastPassed != 7 || c.Change != again.Version.Ref().Seq {
			t.Errorf("provider %d has the conviction %+v", p0.ID, c)
		}
		rates, unproved := must(settings.TrialRates(again.Version)), must(settings.FindUnproved(again.Version, new(catalog.Draft), kept))
		if !maps.Equal(rates, map[mesh.ProviderID]uint32{2: 9}) || !slices.Equal(unproved.Holders, []mesh.ProviderID{2}) || must(settings.WantedCoding(again.Version)) != code {
			t.Errorf("the rates are %v, the unproved copies %+v, and the code %v", rates, unproved, must(settings.WantedCoding(again.Version)))
		}
		must(again.ImportInventory(t.Context(), strings.NewReader(export), archive.Inventory{}))
		if log := must(withdrawal.ReadLog(again.Version)); log.Last != 1 {
			t.Errorf("after a second inventory there are %d notices", log.Last)
		}
		_, err := again.ImportInventory(t.Context(), strings.NewReader(strings.Replace(export, "record:", "record:AAAA", 1)), archive.Inventory{})
		wantError(t, err, "as 'archive export' writes them")
	}
}

func TestAnExportWithALongLayoutIsReadBack(t *testing.T) {
	t.Parallel()
	old, huge := archivetest.NewFixture(t, 2), catalog.Item{ID: mesh.ItemID{1}, Size: 1 << 30}
	s := old.StoreStripe(stripe.Code{K: 1, N: 2}, 0, []byte("any")).Stripe
	layout := slices.Repeat(stripe.Layout{{Stripe: s.ID(), Length: 1}}, 2000)
	layout[0].Length += stripe.StoredSize(huge.Size) - layout.Length()
	for i := range 63 { // no extent is longer than a stripe can be
		layout[0].Length, layout[i+1].Length = layout[0].Length-1<<24, layout[i+1].Length+1<<24
	}
	d := catalog.Draft{Items: catalog.Sorted(huge)}
	stripe.PutLayout(&d, huge.ID, layout)
	check(t, errors.Join(old.Begin(), old.Commit(d)))
	again, _ := startAgain(t, old, false)
	if got := must(stripe.Layouts(again.Version, huge.ID, again.Item(huge.ID).Size)); len(got) != 1 || !slices.Equal(got[0], layout) {
		t.Errorf("the item has %d layouts", len(got))
	}
}
