package attacks

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// caseAuditors is the size of a full-scale roster.
const caseAuditors = 300

// CaseOptions sizes the simulations of items, jobs and idle auditors.
type CaseOptions struct {
	Auditors   int // 0 means 300
	Liars      int
	Epochs     int // of the steady simulation; at least 10, to see 8 after a loss
	LostAtOnce int // 0 means 30,000
	// Flood is how many claims each liar makes a slot in the steady simulation,
	// whose time goes into rechecking them. 0 means all that a batch may hold,
	// as in the other simulations.
	Flood int
	// OneRun gives a small mesh the parameters of a large one, so that most providers
	// get one run from each auditor, and the cap on their load is at its tightest.
	OneRun bool
	// Defaults leaves a small mesh the default parameters. Otherwise placements_per_run is lowered with the roster.
	Defaults bool
	// Rules is their version, or 0 for the newest. It is part of the mesh's ID, so it changes every draw as another Seed does.
	Rules uint64
	Seed  uint64
	// Progress, if not nil, is told as each epoch of a simulation starts.
	Progress func(simulation string, epoch mesh.Epoch)
}

// CaseRow is one line of the results.
type CaseRow struct {
	Name     string `json:"name"`
	Target   string `json:"target"`
	Measured string `json:"measured"`
	Met      bool   `json:"met"`
}

// Cases plays lost copies, wrong jobs and shut-outs against the product's
// auditing and scoring code, while the liars flood, slander, idle and copy.
func Cases(o CaseOptions) (rows []CaseRow, err error) {
	o.Auditors, o.LostAtOnce, o.Epochs = cmp.Or(o.Auditors, caseAuditors), cmp.Or(o.LostAtOnce, 30_000), max(o.Epochs, 10)
	if o.Liars < 0 || o.Liars > mesh.Faulty(o.Auditors) {
		return nil, fmt.Errorf("%d auditors tolerate 0 to %d liars, not %d", o.Auditors, mesh.Faulty(o.Auditors), o.Liars)
	}
	for _, simulate := range []func(CaseOptions, string) ([]CaseRow, error){caseSteady, caseMassLoss, caseDrops, caseAdmissions, caseCheats, caseSingleLosses, caseLostDisks} {
		dir, err := os.MkdirTemp("", "auditmesh-cases-")
		if err != nil {
			return nil, err
		}
		more, err := simulate(o, dir)
		if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
			return nil, err
		}
		rows = append(rows, more...)
	}
	return rows, nil
}

// caseNone is a row whose target is that nothing of the kind happens.
func caseNone(name string, count, outOf int) CaseRow {
	return CaseRow{name, "none", fmt.Sprintf("%d of %d", count, outOf), count == 0 && outOf > 0}
}

// caseMassLoss has providers of median size lose a twentieth of their copies
// each, just after an epoch has begun, while the liars flood those providers.
func caseMassLoss(o CaseOptions, dir string) ([]CaseRow, error) {
	providers := caseProviders(o.LostAtOnce/10, caseProvider{placements: 200})
	m, err := newCaseMesh("copies lost at once", o, dir, providers)
	if err != nil {
		return nil, err
	}
	m.liars.victims = providers
	var losses []*caseLoss
	for _, p := range providers {
		losses = append(losses, m.lose(p, 10, 1)...)
	}
	var listed [2]int
	for i := range listed {
		if err := m.play(func(mesh.Slot) {}); err != nil {
			return nil, err
		}
		for _, loss := range losses {
			if m.state.Loss(loss.provider, loss.item) != nil {
				listed[i]++
			}
		}
	}
	hit, passed, slots := 0, 0, int64(m.Genesis.Schedule.Slots)
	for _, loss := range losses {
		if at := loss.hit.Load(); at > 0 && at <= slots {
			if hit++; !m.failed(loss) {
				passed++
			}
		}
	}
	name := fmt.Sprintf("%d copies lost at once under a flood: hit, yet passing after two epochs", len(losses))
	row := caseNone(name, passed+m.intactFailed(), hit)
	row.Measured += fmt.Sprintf(" (%d confirmed in the first verdict, %d by the second; batches %.1f MB, verdict %v)",
		listed[0], listed[1], float64(m.bytes)/1e6, m.slowed.Round(time.Millisecond))
	return []CaseRow{row}, nil
}

// failed reports whether the latest verdict fails the copy.
func (m *caseMesh) failed(loss *caseLoss) bool {
	return m.state.Loss(loss.provider, loss.item) != nil || m.rows[loss.provider].Standing.Failed()
}

// intactFailed counts the copies that the latest verdict lists as lost, and that never were.
func (m *caseMesh) intactFailed() (count int) {
	for _, row := range m.state.Placements {
		if row.Fails() && m.providers[row.Provider].losses[row.Item] == nil {
			count++
		}
	}
	return count
}

// caseCheats has a cartel get every job wrong, at one job a slot each: half of
// it from its first job, and half after a good record.
func caseCheats(o CaseOptions, dir string) ([]CaseRow, error) {
	const each, epochs = 300, 4
	providers := caseProviders(2*each, caseProvider{placements: 1, runsJobs: true})
	m, err := newCaseMesh("wrong jobs", o, dir, providers)
	if err != nil {
		return nil, err
	}
	nth := map[mesh.Hash]int{} // which of its provider's wrong jobs each was
	wrong := make([]int, len(providers))
	for range epochs {
		var jobErr error
		err := m.play(func(mesh.Slot) {
			for id, p := range providers {
				result := caseWrongResult
				if id >= each && m.tick < m.Genesis.Schedule.Slots*3/2 {
					result = caseRightResult
				}
				if !m.state.Barred(p.id, m.epoch) {
					rec, err := m.runJob(p, result)
					if jobErr = cmp.Or(jobErr, err); result == caseWrongResult {
						wrong[id]++
						nth[rec.ID()] = wrong[id]
					}
				}
			}
		})
		if err = cmp.Or(err, jobErr); err != nil {
			return nil, err
		}
	}
	caught, rightFailed := slices.Repeat([]int{math.MaxInt}, len(providers)), 0
	for _, row := range m.state.WrongJobs {
		if n, ok := nth[row.Record.ID()]; ok {
			caught[row.Record.Provider] = min(caught[row.Record.Provider], n)
		} else {
			rightFailed++
		}
	}
	row := func(who string, caught []int, limit int) CaseRow {
		slices.Sort(caught)
		within, _ := slices.BinarySearch(caught, limit+1)
		return CaseRow{
			"wrong jobs until " + who + " cheat is caught, median", fmt.Sprintf("at most %d", limit),
			fmt.Sprintf("%d (%d of %d within %d)", caught[each/2], within, each, limit), caught[each/2] <= limit && rightFailed == 0,
		}
	}
	return []CaseRow{row("a new", caught[:each], 3), row("an established", caught[each:], 10)}, nil
}
