//go:build e2e

package explorer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// The troubled mesh's cast. The browser scripts know them by these numbers.
const (
	epochs    = 12
	colluders = 6 // the lowest auditor IDs, from collusion on
	collusion = 8
	forker    = 30

	marked    = 0 // a provider whose name is markup
	shy       = 1 // answers only the colluders
	outage    = 2
	emptied   = 3
	slandered = 4
	firstBad  = 360 // from here on providers are flaky, ever more so

	markup = `<img src=x onerror="alert(1)"><b>&amp;</b>`
)

// onSchedule returns a mesh whose last epoch closed a few minutes ago.
func onSchedule(auditors, epochs int) *meshtest.Mesh {
	m := meshtest.New(auditors)
	m.Genesis.Schedule = mesh.NewSchedule(time.Now().Add(-time.Duration(epochs)*time.Hour-4*time.Minute), time.Hour)
	return m
}

// troubledMesh has one of each thing that the page must tell apart, and a
// change of roster. It also returns an item with a lost copy.
func troubledMesh(t *testing.T) (*publishtest.Mesh, mesh.ItemID) {
	founders, providers, items := onSchedule(31, epochs), catalogtest.Providers(400), catalogtest.Items(4000, 400, 3)
	founders.Genesis.Charter.Params.MinRuns = 31
	founders.Genesis.Charter.Roster[forker].Name = markup
	providers[marked].Name, providers[marked].Payee = markup, markup
	m := publishtest.New(t, catalogtest.Found(t, founders, providers, items))

	lost := items[slices.IndexFunc(items, func(it catalog.Item) bool { return it.Holders[0].Provider == marked })]
	random := rand.New(rand.NewPCG(1, 1))
	for e := 1; e <= epochs; e++ {
		epoch := publishtest.Epoch{Outcome: func(a mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
			return troubles(e, a, slot, target.Provider, random)
		}}
		switch e {
		case 3:
			charter := *m.Genesis.Charter
			newcomer, _ := meshtest.Auditor(31)
			charter.Roster = append(slices.Clone(charter.Roster), newcomer)
			m.Change(t, catalog.Draft{Charter: &charter})
		case epochs - 1:
			epoch.Forkers = []mesh.AuditorID{forker}
			epoch.Confirmed = []batch.Claim{{Kind: batch.Lost, Provider: marked, Item: lost.ID, Chunks: 1}}
		}
		m.Close(epoch)
	}
	m.Published.Bulletins.Post(m.Bulletin(time.Now(), bulletin.Entry{Provider: 7, Reason: bulletin.Down}))
	return m, lost.ID
}

func troubles(epoch int, a mesh.AuditorID, slot mesh.Slot, p mesh.ProviderID, random *rand.Rand) mesh.Outcome {
	colluding := epoch >= collusion && a < colluders
	switch {
	case colluding && p == slandered:
		return mesh.NoAnswer
	case colluding:
		return mesh.Pass
	case epoch >= collusion && (p == shy || p >= 100 && p < 115), epoch == epochs && p == outage && slot == 6:
		return mesh.NoAnswer
	case epoch >= 3 && p == emptied:
		return mesh.BadData
	case p >= firstBad && random.IntN(60_000) < int((p-firstBad)*(p-firstBad))*10:
		return mesh.NoAnswer
	}
	return mesh.Pass
}

// laggingMesh has one epoch, in which auditor 0 reports nothing, and auditor 1 every slot but few challenges.
func laggingMesh(t *testing.T) *publishtest.Mesh {
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(7, 1), catalogtest.Providers(10), catalogtest.Items(100, 10, 3)))
	m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{0}, Outcome: func(a mesh.AuditorID, slot mesh.Slot, _ batch.Target) mesh.Outcome {
		if a == 1 && slot < 5 {
			return mesh.NotAsked
		}
		return mesh.Pass
	}})
	return m
}

// settlingMesh has seven epochs. Too few report in the second, so its pay is held.
// Provider 0 is dead from the third on, and is emptied.
func settlingMesh(t *testing.T, rules uint64) *publishtest.Mesh {
	items := catalogtest.Items(100, 10, 3)
	founders := onSchedule(7, 7)
	founders.Genesis.Charter.Params.Rules = rules
	m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(10), items))
	for e := 1; e <= 7; e++ {
		epoch := publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if e >= 3 && target.Provider == 0 {
				return mesh.NoAnswer
			}
			return mesh.Pass
		}}
		switch e {
		case 2:
			epoch.Silent = []mesh.AuditorID{0, 1, 2, 3, 4}
		case 4:
			var drop []mesh.ItemID
			for _, it := range items {
				if _, holds := it.Holder(0); holds {
					drop = append(drop, it.ID)
				}
			}
			m.Change(t, catalog.Draft{Drop: drop})
		}
		m.Close(epoch)
	}
	return m
}

// fullMesh has 300 auditors and 40,000 providers, with one run each. 60
// auditors cover for the first 200 providers, and the rest drop 1% of challenges.
// The page downloads the first epoch's input set unasked. The second's is too large.
func fullMesh(t *testing.T) *publishtest.Mesh {
	const providers, shy, colluders = 40_000, 200, 60
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(300, 2), catalogtest.Providers(providers), catalogtest.Items(providers, providers, 3)))
	random := rand.New(rand.NewPCG(1, 1))
	var ended []bool
	results := func(a mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		if slot == 0 {
			ended = make([]bool, runs)
		}
		all, each := slices.Repeat([]batch.Result{batch.Passed}, runs), runs/providers
		for run := 0; a >= colluders && run < runs; run++ {
			if ended[run] {
				all[run] = batch.Result{}
			} else if ended[run] = run < shy*each || random.IntN(100) == 0; ended[run] {
				all[run] = batch.Result{End: mesh.NoAnswer}
			}
		}
		return all
	}
	m.Close(publishtest.Epoch{Results: results})
	m.Close(publishtest.Epoch{Results: results, NoReceipts: true})
	return m
}

// holdingRules is the last version of the rules that holds pay for storage.
const holdingRules = 6
