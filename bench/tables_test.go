//go:build e2e

package bench

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/score"
)

// A tableMaker makes up the tables of a mesh of 300, without scoring any batches. In each epoch 2% of
// providers are dead, 5% flaky and 1% unverified, and 6% get a copy. A twentieth more join each month.
// There are 21 jobs an epoch for every 40 providers.
type tableMaker struct {
	rand           *rand.Rand
	rows           []verdict.ProviderRow
	copies, passed []uint64
	paid           []merkle.Row
	joiners        float64 // that are due
	last           *verdict.Table
}

const (
	paidEpochs    = 35
	epochsInMonth = 720
)

func newTableMaker(r *rand.Rand, g *mesh.Genesis, providers int) *tableMaker {
	m := &tableMaker{rand: r, joiners: float64(providers), last: verdict.Origin(g)}
	for number := range paidEpochs {
		m.payJobs(number, providers)
	}
	return m
}

func (m *tableMaker) join() map[string]mesh.ProviderID {
	names := map[string]mesh.ProviderID{}
	for m.joiners += float64(len(m.rows)) / 20 / epochsInMonth; m.joiners >= 1; m.joiners-- {
		p := verdict.ProviderRow{ID: mesh.ProviderID(len(m.rows)), Name: fmt.Sprintf("%x", m.rand.Uint64()), Score: verdict.Unit, RunsJobs: true}
		p.URL, p.Payee, p.Key = "http://"+p.Name+".invalid:7420", p.Name+"@example.org", [32]byte(mesh.Sum("key", []byte(p.Name)))
		m.rows, names[p.Name] = append(m.rows, p), p.ID
		m.copies, m.passed = append(m.copies, uint64(1+550*math.Exp(m.rand.NormFloat64()))), append(m.passed, m.rand.Uint64N(10_000))
	}
	return names
}

func (m *tableMaker) payJobs(number, providers int) (jobs int) {
	ids := make([]uint64, providers*21/40)
	for i := range ids {
		ids[i] = m.rand.Uint64()
	}
	slices.Sort(ids)
	m.paid = slices.DeleteFunc(m.paid, func(r merkle.Row) bool { return int(binary.BigEndian.Uint64(r.Key[1:]))+paidEpochs <= number })
	for first := 0; first < len(ids); first += 1024 {
		key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{3}, uint64(number)), uint32(first))
		m.paid = append(m.paid, merkle.Row{Key: key, Value: must(binary.Append([]byte{1}, binary.BigEndian, ids[first:min(first+1024, len(ids))]))})
	}
	return len(ids)
}

func (m *tableMaker) audit(p *verdict.ProviderRow, firstRun uint32) {
	if m.rand.IntN(100) < 6 {
		m.copies[p.ID]++
	}
	runs, luck := (m.copies[p.ID]+1799)/1800, m.rand.IntN(100)
	p.FirstRun, p.Runs, p.PlannedRuns, p.Reporters, p.Jobs = firstRun, uint32(runs), 300*runs, 300, 0
	p.Standing, p.Unverified, p.Silences, p.PassingBytes = verdict.Passing, luck == 99, 0, m.copies[p.ID]*160_000_007
	p.Challenges = 3000*runs - m.rand.Uint64N(4) // A few reads are void.
	switch {
	case luck < 2:
		p.Standing, p.Challenges, p.Silences, p.PassingBytes = verdict.FailedRate, 300*runs, 300*runs, 0
	case luck < 7:
		p.Silences = 1 + m.rand.Uint64N(40*runs)
		p.Challenges -= m.rand.Uint64N(9 * p.Silences)
		fallthrough
	default:
		m.passed[p.ID]++
	}
	p.Accusers, p.EndedRuns, p.HarshFailures = uint32(min(p.Silences, 300)), p.Silences, p.Silences
	p.HarshChallenges = p.Challenges - min(990*runs, p.Challenges-p.Silences)
	p.Score = uint32((3*uint64(p.Score) + verdict.Unit*(p.Challenges-p.Silences)/p.Challenges + 3) / 4)
}

func (m *tableMaker) next() *verdict.Table {
	h := m.last.Successor(mesh.Sum("inputs", m.last.Header.Encode()), m.last.After.Catalog, m.last.After.Charter)
	names, runs := m.join(), uint32(0)
	for i := range m.rows {
		m.audit(&m.rows[i], runs)
		runs += m.rows[i].Runs
	}
	for range m.payJobs(paidEpochs+int(h.Epoch), len(m.rows)) {
		m.rows[m.rand.IntN(len(m.rows))].Jobs++
	}
	claims, held, jobPay := make([]uint64, len(m.rows)), make([]uint64, len(m.rows)), verdict.JobPays{}
	for i := range m.rows {
		claims[i] = (m.rows[i].PassingBytes/verdict.Unit + 70_000*uint64(m.rows[i].Jobs)) * uint64(m.rows[i].Score)
	}
	for i, share := range score.Apportion(verdict.Whole, claims) {
		if m.rows[i].Share = share; m.rows[i].Unverified {
			m.rows[i].Share, held[i], h.Unallocated = 0, share, h.Unallocated+share
		}
	}
	for range len(m.rows) / 4000 {
		jobPay[mesh.ProviderID(m.rand.IntN(len(m.rows)))] = verdict.JobPay{Jobs: 1}
	}
	var paid merkle.Builder
	paid.Grow(len(m.paid), len(m.paid)*8300)
	for _, r := range m.paid {
		paid.Add(r.Key, r.Value)
	}
	sections := map[verdict.SectionName]*merkle.Map{
		verdict.Providers: verdict.ProviderSection(m.rows), verdict.Names: verdict.NameSection(m.last.Section(verdict.Names), names),
		verdict.CopiesSection: verdict.NumberSection(m.copies), verdict.PassedSection: verdict.PassedEpochsSection(m.passed),
		verdict.HeldSection: verdict.NumberSection(held), verdict.JobPaySection: jobPay.Section(), verdict.PaidSection: paid.Map(),
	}
	for i := range 8 { // A real header has about so many more new hashes, of small sections and of the catalog.
		sections[verdict.SectionName(fmt.Sprint("small ", i))] = verdict.NumberSection([]uint64{1 + m.rand.Uint64()>>1})
	}
	m.last = verdict.NewTable(h, sections)
	return m.last
}
