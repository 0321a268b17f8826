package judge

import (
	"maps"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A provider's first bar from jobs lasts cheat_epochs. See journal/decisions/repeated-bars.md.
const (
	// barGrowth is how many times as long each further one is.
	barGrowth = 4
	// countedBars is the bar from which on they grow no longer.
	countedBars = 5
	// barMemory is for how many times cheat_epochs after its end a bar is remembered.
	barMemory = 365
)

// lengthenBars sets the bars of this epoch's convictions by their providers' earlier ones.
//
// Only a job that was sent after the last bar had ended makes a new offence. So one bad day counts
// once, however many of its results are found, and in whichever verdicts.
func (d *decider) lengthenBars() error {
	epoch, first := d.Plan.Epoch, mesh.Epoch(d.Charter.Params.CheatEpochs)
	earlier := maps.Clone(d.Prev.Bars)
	maps.DeleteFunc(earlier, func(_ mesh.ProviderID, bar docket.Bar) bool { return epoch > bar.Until+barMemory*first })
	bars := map[mesh.ProviderID]docket.Bar{}
	maps.Copy(bars, earlier)
	for _, row := range d.next.WrongJobs {
		if row.Caught != epoch {
			continue
		}
		p := row.Record.Provider
		bar := bars[p]
		if last, known := earlier[p]; !known || row.Record.Epoch > last.Until {
			bar.Count = min(last.Count+1, countedBars)
		}
		bar.Until = max(bar.Until, epoch+barLength(first, bar.Count))
		bars[p] = bar
	}
	for i := range d.next.WrongJobs {
		if row := &d.next.WrongJobs[i]; row.Caught == epoch {
			row.OutUntil = bars[row.Record.Provider].Until
		}
	}
	if len(bars) > 0 {
		d.next.Bars = bars
	}
	return nil
}

// barLength returns the epochs of a provider's bar with the given number, counted from 1.
func barLength(first mesh.Epoch, number uint64) mesh.Epoch {
	for range number - 1 {
		first *= barGrowth
	}
	return first
}
