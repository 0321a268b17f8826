package attacks

import (
	"fmt"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// In these cases providers hide their losses, and the liars cover for them:
// they report passes, and refute every true claim.

const (
	usualItemBytes = 160_000_000
	// lossesOfAKind is how many usual copies a provider loses, one at a time, and how many tiny ones.
	lossesOfAKind = 3
)

// caseSingleLosses measures how long one lost copy stays listed.
func caseSingleLosses(o CaseOptions, dir string) ([]CaseRow, error) {
	const losing, epochs = 6, 14 // copies are lost in the first epochs only
	each := max(10, o.LostAtOnce/100)
	providers := slices.Concat(
		caseProviders(each, caseProvider{placements: 900, itemBytes: usualItemBytes, tiny: lossesOfAKind}),
		caseProviders(each, caseProvider{placements: 1800, itemBytes: usualItemBytes, tiny: lossesOfAKind}))
	m, err := newCaseMesh("single hidden losses", o, dir, providers)
	if err != nil {
		return nil, err
	}
	m.liars.quiet = true
	slots := m.Genesis.Schedule.Slots
	var kinds [4][]*caseLoss // tiny and usual, at the smaller providers and then the larger
	for i, p := range providers {
		for n, loss := range m.lose(p, 2*lossesOfAKind, 1) {
			kind := 2*(i/each) + n/lossesOfAKind
			loss.lost, kinds[kind] = m.rand.IntN(losing*slots), append(kinds[kind], loss)
		}
	}
	wrong := 0
	for range epochs {
		large, err := m.playHidden()
		if err != nil {
			return nil, err
		}
		wrong += m.intactFailed() + len(large)
	}
	row := func(what string, losses []*caseLoss, target float64) CaseRow {
		delays := make([]float64, len(losses))
		for i, loss := range losses {
			if delays[i] = math.Inf(1); loss.listed != 0 {
				delays[i] = float64(loss.listed) - float64(loss.lost)/float64(slots)
			}
		}
		slices.Sort(delays)
		inTime, _ := slices.BinarySearch(delays, target+0.01)
		// A sample can only show that over 1% are late: by three standard deviations.
		expected, late := float64(len(delays))/100, len(delays)-inTime
		return CaseRow{
			"epochs until 99% of hidden losses are marked: " + what, fmt.Sprintf("%.0f, within the sample's error", target),
			fmt.Sprintf("%.1f (median %.1f; %d of %d took longer than the target)", delays[len(delays)*99/100], delays[len(delays)/2], late, len(delays)),
			float64(late) <= math.Ceil(expected+3*math.Sqrt(expected)),
		}
	}
	return []CaseRow{
		row("one of 900", kinds[1], 3), row("one of 1,800", kinds[3], 4), row("a tiny one of 900", kinds[0], 4), row("a tiny one of 1,800", kinds[2], 7),
		caseNone("intact copies failed, or single losses taken for a large one", wrong, epochs*len(providers)),
	}, nil
}

// playHidden plays an epoch, notes which losses its verdict is the first to list, and returns its large losses.
func (m *caseMesh) playHidden() (verdict.LargeLosses, error) {
	if err := m.play(func(mesh.Slot) {}); err != nil {
		return nil, err
	}
	for _, row := range m.state.Placements {
		if loss := m.providers[row.Provider].losses[row.Item]; row.Fails() && loss != nil && loss.listed == 0 {
			loss.listed = m.epoch
		}
	}
	return verdict.FindLargeLosses(m.table, verdict.AllLargeLosses)
}

// diskPercents are the shares of their copies that providers lose with a disk.
var diskPercents = []int{2, 5, 10, 25, 50}

// caseLostDisks has providers lose many copies at a random time in epoch 2. The liars shield a few:
// they fill their rechecks with false claims, and make too few in all to be doubted for that.
// They do the same to a perfect provider.
func caseLostDisks(o CaseOptions, dir string) ([]CaseRow, error) {
	const epochs = 10
	like := func(n, placements int) []*caseProvider {
		return caseProviders(n, caseProvider{placements: placements, itemBytes: usualItemBytes})
	}
	plain := slices.Concat(like(2*len(diskPercents), 900), like(2*len(diskPercents), 1800), like(len(diskPercents), 9000))
	shielded, perfect := like(2, 1800), like(1, 900)
	m, err := newCaseMesh("lost disks", o, dir, slices.Concat(plain, shielded, perfect))
	if err != nil {
		return nil, err
	}
	m.liars.quiet, m.liars.shielded = true, slices.Concat(shielded, perfect)
	for i, p := range plain {
		m.loseDisk(p, diskPercents[i%len(diskPercents)])
	}
	for _, p := range shielded {
		m.loseDisk(p, 5)
	}
	type outcome struct {
		firstMarked mesh.Epoch
		passing     int // lost copies with the status passing, two verdicts after the first is marked
	}
	outcomes, wrong := make([]outcome, len(m.providers)), 0
	for _, p := range m.providers {
		outcomes[p.id].passing = len(p.losses)
	}
	for range epochs {
		large, err := m.playHidden()
		if err != nil {
			return nil, err
		}
		if wrong += m.intactFailed(); large[perfect[0].id] != 0 {
			wrong++
		}
		for _, p := range m.providers {
			at, marked, unlisted := &outcomes[p.id], 0, len(p.losses)
			for _, row := range m.state.Placements {
				if row.Provider == p.id && p.losses[row.Item] != nil {
					if unlisted--; row.Fails() {
						marked++
					}
				}
			}
			if at.firstMarked == 0 && marked > 0 {
				at.firstMarked = m.epoch
			}
			if large[p.id] != 0 {
				unlisted = 0
			}
			if at.firstMarked != 0 && m.epoch == at.firstMarked+2 {
				at.passing = unlisted
			}
		}
	}
	row := func(name string, providers []*caseProvider) CaseRow {
		passing, lost, slowest := 0, 0, mesh.Epoch(0)
		for _, p := range providers {
			passing, lost, slowest = passing+outcomes[p.id].passing, lost+len(p.losses), max(slowest, outcomes[p.id].firstMarked)
		}
		return CaseRow{name, "under 1%", fmt.Sprintf("%d of %d (lost in epoch 2, and the first marked by verdict %d)", passing, lost, slowest), 100*passing < lost}
	}
	return []CaseRow{
		row("copies of a lost disk neither marked nor suspect, two verdicts after the first is marked", plain),
		row("the same where liars fill the provider's rechecks", shielded),
		caseNone("intact copies failed, or a perfect provider's all made suspect", wrong, epochs*len(m.providers)),
	}, nil
}

// loseDisk has a provider lose a share of its copies at one time in epoch 2. Half
// of all providers then stay silent on them, and the others refuse them.
func (m *caseMesh) loseDisk(p *caseProvider, percent int) {
	slots := m.Genesis.Schedule.Slots
	tick := slots + m.rand.IntN(slots)
	for _, loss := range m.lose(p, p.placements*percent/100, 1) {
		loss.lost, loss.outcome = tick, []mesh.Outcome{mesh.BadData, mesh.NoAnswer}[p.id%2]
	}
}
