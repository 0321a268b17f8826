package attacks

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// caseWave is the epochs from one wave of losses to the next, which repairs it.
const caseWave = 10

// steadyCase is many epochs of losses and repairs, among providers that are
// perfect, drop a few requests, or shut out one auditor too many.
type steadyCase struct {
	*caseMesh
	losers, perfect, flaky, shutters []*caseProvider
	whole, tails                     []*caseLoss
	counts                           [steadyCounts]struct{ bad, outOf int }
}

// What a steadyCase counts.
const (
	steadyIntact = iota
	steadyPerfect
	steadyRightJobs
	steadyShutOut
	steadyHit
	steadyFewHit
	steadyManyHit
	steadyLongHit
	steadyStays
	steadyRepaired
	steadyManyRepaired
	steadyIdle
	steadyHonest
	steadyCounts
)

var steadyNames = [steadyCounts]string{
	steadyIntact:       "intact copies failed by slander, at providers that drop up to 2%",
	steadyPerfect:      "perfect providers failed by false shut-out reports",
	steadyRightJobs:    "right job results failed",
	steadyShutOut:      "providers that shut out f+1 auditors, yet passed",
	steadyHit:          "providers whose first loss was hit, yet not found in that verdict (the next, from the last two slots)",
	steadyFewHit:       "lost copies hit, yet not failed by then, where a provider had a few",
	steadyManyHit:      "the same where it had many",
	steadyLongHit:      "lost copies hit, yet still not failed a verdict later",
	steadyStays:        "confirmed losses that passed again without repair",
	steadyRepaired:     "repaired copies still failed after two epochs, where a provider had a few",
	steadyManyRepaired: "the same where it had more than the cap on its load lets auditors recheck",
	steadyIdle:         "idle or copying auditors not found in an epoch",
	steadyHonest:       "honest auditors found idle",
}

func caseSteady(o CaseOptions, dir string) ([]CaseRow, error) {
	full := int(mesh.DefaultParams().PlacementsPerRun) // a multiple is the worst case for finding a loss
	c := &steadyCase{
		losers: slices.Concat(caseProviders(40, caseProvider{placements: full}),
			caseProviders(1, caseProvider{placements: 20 * full}), caseProviders(40, caseProvider{placements: 200})),
		perfect: caseProviders(60, caseProvider{placements: 50, runsJobs: true}),
		flaky:   caseProviders(30, caseProvider{placements: 50, drops: 0.02}),
	}
	for from := range 8 {
		for _, refusal := range []mesh.Outcome{mesh.NoAnswer, mesh.BadData} {
			c.shutters = append(c.shutters,
				&caseProvider{placements: 50, shutsOut: mesh.Faulty(o.Auditors) + 1, shutFrom: from, refusal: refusal})
		}
	}
	var err error
	if c.caseMesh, err = newCaseMesh("items, shut-outs and idle auditors", o, dir, slices.Concat(c.perfect, c.flaky, c.losers, c.shutters)); err != nil {
		return nil, err
	}
	c.liars.victims, c.liars.flood = slices.Concat(c.perfect, c.flaky, c.losers), o.Flood
	for _, p := range c.perfect {
		c.liars.framed = append(c.liars.framed, int(p.id))
	}
	for range o.Epochs {
		var jobErr error
		err := c.play(func(slot mesh.Slot) {
			c.loseAndRepair(slot)
			if slot == 0 {
				jobErr = cmp.Or(jobErr, c.relistRepaired())
			}
			_, err := c.runJob(c.perfect[c.rand.IntN(len(c.perfect))], caseRightResult)
			jobErr = cmp.Or(jobErr, err)
		})
		if err = cmp.Or(err, jobErr); err != nil {
			return nil, err
		}
		if err := c.grade(); err != nil {
			return nil, err
		}
	}
	return c.results(o), nil
}

// loseAndRepair loses 1% of copies and the last tenth of another 0.5%, spread
// over the slots of a wave's first epoch. It repairs the wave before.
func (c *steadyCase) loseAndRepair(slot mesh.Slot) {
	if c.epoch%caseWave != 1 {
		return
	}
	if slot == 0 {
		for _, loss := range slices.Concat(c.whole, c.tails) {
			loss.repaired = cmp.Or(loss.repaired, c.epoch)
		}
	}
	for i, p := range c.losers {
		if i%c.Genesis.Schedule.Slots == int(slot) && len(p.losses) < p.placements/2 {
			c.whole = append(c.whole, c.lose(p, p.placements/100, 1)...)
			c.tails = append(c.tails, c.lose(p, p.placements/200, 0.1)...)
		}
	}
}

// relistRepaired is what the archive does with the copies that are back and still listed as lost:
// it releases them in one change, and lists them again in the next.
func (c *steadyCase) relistRepaired() (err error) {
	var released, listed []catalog.Item
	for _, row := range c.state.Placements {
		if loss := c.providers[row.Provider].losses[row.Item]; row.Lost && loss != nil && loss.repaired != 0 {
			item := catalog.Item{ID: row.Item, Size: row.Size}
			released = append(released, item)
			item.Holders = []catalog.Holder{{Provider: row.Provider}}
			listed = append(listed, item)
		}
	}
	for _, items := range [][]catalog.Item{released, listed} {
		if len(items) > 0 && err == nil {
			c.newest, err = c.Store.Commit(c.Archive, catalog.Draft{Items: catalog.Sorted(items...)})
		}
	}
	return err
}

func (c *steadyCase) count(what int, bad bool) {
	if c.counts[what].outOf++; bad {
		c.counts[what].bad++
	}
}

// grade compares the latest verdict with what really happened.
func (c *steadyCase) grade() error {
	c.counts[steadyIntact].bad += c.intactFailed()
	for _, p := range c.liars.victims {
		c.counts[steadyIntact].outOf += p.placements - len(p.losses)
	}
	c.counts[steadyRightJobs].bad += len(c.state.WrongJobs)
	for _, p := range c.perfect {
		c.count(steadyPerfect, c.rows[p.id].Standing.Failed())
		c.counts[steadyRightJobs].outOf += int(c.rows[p.id].Jobs)
	}
	for _, p := range c.shutters {
		c.count(steadyShutOut, !c.rows[p.id].Standing.Failed())
	}
	for _, loss := range slices.Concat(c.whole, c.tails) {
		c.gradeLoss(loss)
	}
	for _, p := range c.losers {
		c.gradeFirstLoss(p)
	}
	auditors, err := c.table.AuditorRows()
	for seat, row := range auditors {
		if seat < len(c.honest) {
			c.count(steadyHonest, row.Doubt == verdict.Idle)
		} else {
			c.count(steadyIdle, row.Doubt != verdict.Idle)
		}
	}
	return err
}

func (c *steadyCase) gradeLoss(loss *caseLoss) {
	listed := c.state.Loss(loss.provider, loss.item) != nil
	many := c.providers[loss.provider].placements >= int(mesh.DefaultParams().PlacementsPerRun)
	if loss.repaired != 0 {
		if c.epoch == loss.repaired+1 {
			what := steadyRepaired
			if many {
				what = steadyManyRepaired
			}
			c.count(what, listed)
		}
		return
	}
	if loss.listed != 0 {
		c.count(steadyStays, !listed)
	} else if listed {
		loss.listed = c.epoch
	}
	if int(c.epoch) == c.dueIn(loss) {
		what := steadyFewHit
		if many {
			what = steadyManyHit
		}
		c.count(what, !c.failed(loss))
	} else if int(c.epoch)-1 == c.dueIn(loss) {
		c.count(steadyLongHit, !c.failed(loss))
	}
}

// dueIn returns the epoch whose verdict must show a loss, or MaxInt if no challenge has hit it.
func (c *steadyCase) dueIn(loss *caseLoss) int {
	if hit := int(loss.hit.Load()) - 1; hit >= 0 {
		return (hit+2)/c.Genesis.Schedule.Slots + 1
	}
	return math.MaxInt
}

// gradeFirstLoss checks that a provider's losses of the first wave have begun to
// show in time.
func (c *steadyCase) gradeFirstLoss(p *caseProvider) {
	due := math.MaxInt
	for _, loss := range p.losses {
		due = min(due, c.dueIn(loss))
	}
	if int(c.epoch) == due {
		found := slices.ContainsFunc(c.state.Placements, func(row verdict.PlacementRow) bool { return row.Provider == p.id && row.Fails() })
		c.count(steadyHit, !found && !c.rows[p.id].Standing.Failed())
	}
}

func (c *steadyCase) results(o CaseOptions) (rows []CaseRow) {
	for what, n := range c.counts {
		if n.outOf > 0 { // there may be no liars, or no time for repairs
			row := caseNone(steadyNames[what], n.bad, n.outOf)
			if what == steadyFewHit || what == steadyManyHit || what == steadyManyRepaired {
				row.Target, row.Met = "measured only", true
			}
			rows = append(rows, row)
		}
	}
	within, of, worst := c.confirmedWithin(c.whole, 8, o.Epochs)
	rows = append(rows, CaseRow{
		"whole lost copies confirmed within 8 epochs, at the worst size of provider", "99%",
		fmt.Sprintf("%.2f%% (%.2f%% of all %d)", worst, 100*float64(within)/float64(of), of), worst >= 99,
	})
	within, of, worst = c.confirmedWithin(c.tails, 8, o.Epochs)
	return append(rows, CaseRow{
		"copies without their last tenth confirmed within 8 epochs, likewise", "measured only",
		fmt.Sprintf("%.1f%% (%.1f%% of all %d)", worst, 100*float64(within)/float64(of), of), true,
	})
}

// confirmedWithin counts the losses that a verdict listed no more than limit
// epochs after they happened. It also returns the percentage at providers with
// the most placements to a run.
func (c *steadyCase) confirmedWithin(losses []*caseLoss, limit, played int) (within, of int, worst float64) {
	slots, largeWithin, large := c.Genesis.Schedule.Slots, 0, 0
	for _, loss := range losses {
		if loss.lost+limit*slots > played*slots {
			continue
		}
		inTime := 0
		if loss.listed != 0 && int(loss.listed)*slots-loss.lost <= limit*slots {
			inTime = 1
		}
		if within, of = within+inTime, of+1; c.providers[loss.provider].placements >= int(mesh.DefaultParams().PlacementsPerRun) {
			largeWithin, large = largeWithin+inTime, large+1
		}
	}
	return within, of, 100 * float64(largeWithin) / float64(large)
}
