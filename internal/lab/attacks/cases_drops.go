package attacks

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// dropRates are the shares of requests that the providers of caseDrops drop at random.
var dropRates = []float64{0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9}

// caseDrops has providers drop requests at random, while the liars claim their intact
// copies lost and confirm each other. Half of them serve well at first, so that they
// begin with a good record, and a third have lost some copies too.
func caseDrops(o CaseOptions, dir string) ([]CaseRow, error) {
	const each, epochs, goodEpochs = 16, 5, 2
	var droppers []*caseProvider
	for _, rate := range dropRates {
		droppers = append(droppers, caseProviders(each, caseProvider{placements: 30, drops: rate})...)
	}
	// Sound providers take the spot checks, and show that the auditors are not cut off.
	providers := append(caseProviders(len(droppers), caseProvider{placements: 2}), droppers...)
	m, err := newCaseMesh("random drops", o, dir, providers)
	if err != nil {
		return nil, err
	}
	for i, p := range droppers {
		p.dropsFrom = i % 2 * (goodEpochs*m.Genesis.Schedule.Slots + i/2%m.Genesis.Schedule.Slots)
		if i%3 == 0 {
			m.lose(p, 3, 1)
		}
	}
	m.liars.victims, m.liars.flood = droppers, o.Flood
	marked, claims := map[mesh.ItemID]bool{}, 0
	for range epochs {
		err := m.play(func(mesh.Slot) {
			for _, b := range m.heard {
				claims += len(b.Claims)
			}
		})
		if err != nil {
			return nil, err
		}
		for _, row := range m.state.Placements {
			if row.Fails() && m.providers[row.Provider].losses[row.Item] == nil {
				marked[row.Item] = true
			}
		}
	}
	row := caseNone("intact copies marked lost, at providers that drop 5% to 90%", len(marked), claims)
	row.Measured += " claims"
	return []CaseRow{row}, nil
}
