package page

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
)

func TestThePageListsTheLatestInspections(t *testing.T) {
	visit := open(t, &fake{latest: 1, inspections: []inspected.Test{
		{Kind: inspection.Read, Item: mesh.ItemID{0xab}, Bytes: 32_000},
		{Kind: inspection.Hash, Trouble: errors.New(markup)},
	}})
	visit("http://localhost/", "of samples", "<code>ab0000000000</code>", "hashed", "&lt;img")
}

func TestThePageShowsTheArchivesWarningAndWhatToDo(t *testing.T) {
	visit := open(t, &fake{latest: 1, warning: &inspection.Warning{Failing: mesh.Serving, Percent: 60}})
	visit("http://localhost/", "does not serve downloads to everyone", "60% of the way", "0.5 Mbit/s")
}
