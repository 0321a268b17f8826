package judge

import (
	"math"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

// Grade decides who passes, then trust, scores and reward shares, in that
// order: trust depends on who passed, and never the other way round. There is
// one finding for each provider's row.
func (r Rules) Grade(s *tally.Hearing, rows *epoch.Rows, findings []epoch.Finding, jobPercent uint64) {
	conduct, reach, lapses := trust.NewConduct(r.Trust, s), newReach(s, rows), lapses{seats: s.Seats}
	all, asPlanned := s.Scan(nil), s.ScanPlanned()
	carriesScore, surpluses := make([]bool, len(rows.Providers)), make([]tally.Surplus, len(rows.Providers))
	hadFailed, held := make([]bool, len(rows.Providers)), make([]heldPay, len(rows.Providers))
	emptied := map[int]verdict.ProviderRow{} // with their last standing
	for p := range rows.Providers {
		row, id := &rows.Providers[p], mesh.ProviderID(p)
		lastBand := r.Trust.Band(row)
		held[p] = heldPayAfter(row, mesh.Faulty(s.Seats))
		surpluses[p] = all.Count(row, id)
		if r.ForgetsOutages {
			resume(row, findings[p])
			hadFailed[p] = row.FailedEpochs > 0
		}
		lapses.add(row)
		if r.TakesStatements && findings[p].Emptied {
			emptied[p] = *row
		}
		judge(row, findings[p], s.Seats, s.Attended(id))
		// A failure has cost its epoch's pay. One that passes again starts anew, as a newcomer does.
		carriesScore[p] = hasScore(row) && (row.FailedEpochs == 0 || !row.Standing.Passes())
		reach.add(p, row, all.Accusers())
		if row.Standing.Failed() && !row.Unverified {
			reach.addFailure(p, row, provers(row, id, findings[p], all, asPlanned))
		}
		conduct.Add(row, lastBand, all.Marks(), all.Accusers())
	}
	cutOff := reach.dispute(r.Challenges)
	if r.DisputesByCutOffReads {
		disputeByCutOffReads(s, rows.Providers, findings, cutOff)
	}
	if r.ConfirmsStillDead {
		reach.confirmStillDead()
	}
	for p, last := range emptied {
		excuseSilence(&rows.Providers[p], &last, findings[p], s.Seats)
	}
	for p := range rows.Providers {
		if !r.PaysForSeenSlots {
			showStanding(&rows.Providers[p], &findings[p], held[p], mesh.Faulty(s.Seats))
		}
		conclude(&rows.Providers[p], findings[p])
		if hadFailed[p] {
			forgetOutage(&rows.Providers[p], mesh.Faulty(s.Seats))
		}
	}
	rows.Coverage = coverage(s, rows, findings, cutOff)
	lapses.apply(&rows.Coverage)

	conduct.Update(rows.Auditors, rows.Coverage.Thin())
	r.moveScores(s, rows, carriesScore, surpluses)
	if r.PaysForSeenSlots {
		payForSeen(s, rows, findings, cutOff, jobPercent)
	} else {
		payOrHold(rows, findings, jobPercent)
	}
	retireLeavers(rows.Providers, findings)
}

// moveScores moves the score of each verified provider towards its rate in this epoch.
func (r Rules) moveScores(s *tally.Hearing, rows *epoch.Rows, carriesScore []bool, surpluses []tally.Surplus) {
	demoted := s.Scan(func(seat int) bool { return rows.Auditors[seat].Weight < unit })
	var discounts []uint64
	for _, seat := range demoted.Seated() {
		discounts = append(discounts, unit-uint64(rows.Auditors[seat].Weight))
	}
	for p := range rows.Providers {
		row := &rows.Providers[p]
		if !row.Verified() || row.Standing == verdict.Retired {
			continue
		}
		now := uint64(unit)
		if row.Accusers > 0 || row.Challenges == 0 {
			now = passRate(row, surpluses[p], demoted, discounts)
		}
		if carriesScore[p] {
			now = arith.Approach(uint64(row.Score), now, r.ScoreMemory)
		}
		row.Score = uint32(now)
	}
}

// hasScore reports whether any epoch has given the provider a score.
func hasScore(row *verdict.ProviderRow) bool { return row.Score > 0 || row.FailedEpochs > 0 }

// passRate returns weighted passes over weighted challenges, of unit. Passes
// beyond the planned number count only if more than f auditors claim some,
// because otherwise no honest auditor need have held a contest, and liars could
// pad a friend's score with passes that they made up.
//
// All but f auditors weigh the same, so it starts from the row's totals, and
// takes each demoted auditor's discount off them.
func passRate(row *verdict.ProviderRow, over tally.Surplus, demoted *tally.Scanner, discounts []uint64) uint64 {
	failures := unit * (row.Silences + row.BadData)
	passes, most := unit*row.Challenges-failures, int64(math.MaxInt64)
	if over.Auditors <= mesh.Faulty(demoted.Seats) {
		passes, most = passes-unit*uint64(over.Passes), int64(demoted.Slots)*int64(row.Runs)
	}
	for i, m := range demoted.Read(int(row.FirstRun), int(row.Runs))[:len(discounts)] {
		passes -= discounts[i] * uint64(min(m.Passes(), most))
		failures -= discounts[i] * uint64(m.Failures())
	}
	if passes == 0 {
		return 0
	}
	return arith.MulDiv(passes, unit, passes+failures)
}
