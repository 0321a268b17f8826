//go:build e2e

package explorer

import (
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// convictingMesh has eight epochs, of which the third is unseen. Providers 0 and 1 are convicted in the fourth,
// and provider 1 is pardoned in the seventh.
func convictingMesh(t *testing.T) *publishtest.Mesh {
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(4, 8), catalogtest.Providers(4), catalogtest.Items(40, 4, 3)))
	sentence := func(c catalog.Conviction, ids ...mesh.ProviderID) {
		var draft catalog.Draft
		for _, id := range ids {
			p := m.Version.Providers()[id]
			p.SetConviction(c)
			draft.Providers = append(draft.Providers, p)
		}
		m.Change(t, draft)
	}
	for e := 1; e <= 8; e++ {
		var epoch publishtest.Epoch
		switch e {
		case 3:
			epoch.Silent = []mesh.AuditorID{1, 2, 3}
		case 4:
			sentence(catalog.Conviction{Failed: mesh.Keeping, LastPassed: 1}, 0, 1)
		case 7:
			sentence(catalog.Conviction{}, 1)
		}
		m.Close(epoch)
	}
	return m
}

// emptiedMesh has one verdict. It confirms the loss of some copies of provider 0, and suspects all its others.
// Provider 1 fails with one confirmed loss.
func emptiedMesh(t *testing.T) *publishtest.Mesh {
	const confirmed = 9
	items := catalogtest.Items(40, 4, 3)
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(4, 1), catalogtest.Providers(4), items))
	var claims [2][]batch.Claim
	for _, it := range items {
		for p := range mesh.ProviderID(len(claims)) {
			if _, holds := it.Holder(p); holds {
				claims[p] = append(claims[p], batch.Claim{Kind: batch.Lost, Provider: p, Item: it.ID, Chunks: 1})
			}
		}
	}
	m.Close(publishtest.Epoch{
		Confirmed: append(claims[1][:1], claims[0][:confirmed]...), Open: claims[0][confirmed:][:1],
		Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider == 1 {
				return mesh.NoAnswer
			}
			return mesh.Pass
		},
	})
	return m
}

func TestThePageAgreesWithTheCommandsThatItPrints(t *testing.T) {
	m := convictingMesh(t)
	convicting := serve(t, withPage(m.Handler()))
	browse(t, "commands", "CONVICTING="+convicting, "EMPTIED="+serve(t, withPage(emptiedMesh(t).Handler())),
		"PROGRAM="+stage.Build(t, "auditmesh"), "FOLDER="+t.TempDir(), "GENESIS="+filepath.Join(m.Root, layout.Genesis),
		// The auditors in this mesh's genesis do not exist.
		"AUDITMESH_SERVER="+convicting, "AUDITMESH_ONLY=true", "AUDITMESH_STATE="+t.TempDir())
}
