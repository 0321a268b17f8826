package docket

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// State is what one verdict hands to the next. The zero value stands before
// the first. It is immutable once made.
type State struct {
	Catalog    uint64                 // the version that the rows were last checked against
	Placements []verdict.PlacementRow // in key order
	Trials     []verdict.PlacementRow // withdrawn losses, which pass and are not yet paid for; likewise
	Skipped    []verdict.PlacementRow // unavailable by their daemons' statements, and not marked by votes; likewise
	Absences   verdict.Absences
	Unlisted   verdict.Unlisted
	WrongJobs  []verdict.WrongJobRow // in key order
	Filings    []Filing              // with open claims, oldest first
	Jobs       []uint8               // by provider: its jobs on record, up to NewcomerJobs
	Postponed  verdict.Postponed
	Paid       Paid
	Holds      []Hold                     // by provider, then job
	HeldJobs   map[mesh.ProviderID]uint32 // counted, and not yet paid
	Undrawn    Undrawn
	JobTerms
	// PaidApart says that Paid has its own section. Under rules 3 it is in verdict.Cases,
	// where clients of the first release refuse it.
	PaidApart bool
}

// The first byte of a key in verdict.Cases says what its row holds.
const (
	catalogRow  = iota
	filingRow   // then the origin
	jobsRow     // then the first of jobsPerRow providers
	paidRow     // then the epoch, and the place of the row's first job
	holdRow     // then the provider, and the job's ID
	heldJobsRow // then the provider
	undrawnRow  // then the provider, and the place of the row's first record
)

const jobsPerRow = 4096

// usualPlacementBytes covers a row of verdict.Placements, with its key.
const usualPlacementBytes = 56

// unavailableBytes is the size of a row of verdict.UnavailableSection.
const unavailableBytes = 38

// usualCaseBytes returns about how long the rows of verdict.Cases are, or a little more.
func (s *State) usualCaseBytes() int {
	const perRow, perClaim = 64, 40
	size := len(s.Jobs) + perRow*(len(s.Jobs)/jobsPerRow+2)
	for i := range s.Filings {
		size += perRow + perClaim*bits.OnesCount32(s.Filings[i].Open)
	}
	return size
}

// Loss returns the row of a copy that is confirmed lost or unavailable, or nil.
func (s *State) Loss(p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	return findFailing(s.Placements, p, item)
}

// Trial returns the row of a copy that is on trial, or nil.
func (s *State) Trial(p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	return findFailing(s.Trials, p, item)
}

// AwaitingVotes returns the row of a copy that votes alone can restore under rules that need
// whole reads, or nil. It is unavailable, on trial, or so small that voters read it whole.
func (s *State) AwaitingVotes(p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	if loss := s.Loss(p, item); loss != nil && (loss.Unavailable || loss.Size <= ReadWhole) {
		return loss
	}
	return s.Trial(p, item)
}

func findFailing(rows []verdict.PlacementRow, p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	want := batch.Target{Provider: p, Item: item}
	i, found := sort.Find(len(rows), func(i int) int { return ComparePlacements(&want, &rows[i].Target) })
	if !found || !rows[i].Fails() {
		return nil
	}
	return &rows[i]
}

// Barred reports whether a wrong result keeps the provider from jobs in an epoch.
func (s *State) Barred(p mesh.ProviderID, epoch mesh.Epoch) bool {
	i := sort.Search(len(s.WrongJobs), func(i int) bool { return s.WrongJobs[i].Record.Provider >= p })
	for ; i < len(s.WrongJobs) && s.WrongJobs[i].Record.Provider == p; i++ {
		if s.WrongJobs[i].OutUntil >= epoch {
			return true
		}
	}
	return false
}

// JobsOnRecord returns the provider's jobs since it joined or last cheated,
// counting no further than NewcomerJobs.
func (s *State) JobsOnRecord(p mesh.ProviderID) int {
	if int(p) >= len(s.Jobs) {
		return 0
	}
	return int(s.Jobs[p])
}

// Sections returns the state as sections of a verdict.
func (s *State) Sections() map[verdict.SectionName]*merkle.Map {
	return s.SectionsLike(new(verdict.Table))
}

// SectionsLike is Sections, and saves work by another verdict's as merkle.Builder.MapLike does.
func (s *State) SectionsLike(like *verdict.Table) map[verdict.SectionName]*merkle.Map {
	var placements, unavailable, trials, wrongJobs, cases, paid, holds merkle.Builder
	findings, unserved := len(s.Placements)+len(s.Skipped), len(s.Skipped)
	for i := range s.Placements {
		if s.Placements[i].Unavailable {
			unserved++
		}
	}
	placements.Grow(findings, usualPlacementBytes*findings)
	unavailable.Grow(unserved, unavailableBytes*unserved)
	var value []byte
	for row := range s.eachFinding {
		value = row.Append(value[:0])
		placements.Add(row.Key(), value)
		if row.Unavailable {
			unavailable.Add(row.Key(), nil)
		}
	}
	for i := range s.Trials {
		trials.Add(s.Trials[i].Key(), s.Trials[i].Encode())
	}
	for i := range s.WrongJobs {
		wrongJobs.Add(s.WrongJobs[i].Key(), s.WrongJobs[i].Encode())
	}
	cases.Grow(len(s.Filings), s.usualCaseBytes())
	cases.Add([]byte{catalogRow}, binary.AppendUvarint([]byte{rowVersion}, s.Catalog))
	for i := range s.Filings {
		f := &s.Filings[i]
		key := append(binary.BigEndian.AppendUint64([]byte{filingRow}, uint64(f.Epoch)), byte(f.Slot))
		section := &cases
		if f.concernsHolds() { // earlier releases refuse such a row
			section = &holds
		}
		value = f.appendTo(value[:0])
		section.Add(binary.BigEndian.AppendUint32(key, uint32(f.Author)), value)
	}
	s.addHoldsTo(&holds)
	for first := 0; first < len(s.Jobs); first += jobsPerRow {
		counts := s.Jobs[first:min(first+jobsPerRow, len(s.Jobs))]
		cases.Add(binary.BigEndian.AppendUint32([]byte{jobsRow}, uint32(first)), slices.Concat([]byte{rowVersion}, counts))
	}
	if s.PaidApart {
		s.Paid.addTo(&paid)
	} else {
		s.Paid.addTo(&cases)
	}
	sections := map[verdict.SectionName]*merkle.Map{
		verdict.PostponedSection: s.Postponed.Section(), verdict.UnlistedSection: s.Unlisted.Section(),
		verdict.AbsencesSection: s.Absences.Section(like.Section(verdict.AbsencesSection)),
	}
	for name, rows := range map[verdict.SectionName]*merkle.Builder{
		verdict.Placements: &placements, verdict.UnavailableSection: &unavailable, verdict.TrialsSection: &trials, verdict.WrongJobs: &wrongJobs,
		verdict.Cases: &cases, verdict.PaidSection: &paid, verdict.JobHolds: &holds, verdict.JobTermsSection: s.JobTerms.rows(),
	} {
		sections[name] = rows.MapLike(like.Section(name))
	}
	return sections
}

// Load returns the state that a verdict carries.
func Load(t *verdict.Table) (*State, error) {
	s := &State{PaidApart: t.Section(verdict.PaidSection).Len() > 0}
	err := s.loadFindings(t)
	if err != nil {
		return nil, fmt.Errorf("verdict %d, its findings: %w", t.Epoch, err)
	}
	if s.Postponed, err = verdict.FindPostponed(t, verdict.AllPostponed); err != nil {
		return nil, err
	}
	for _, section := range []struct {
		name verdict.SectionName
		add  func(key, value []byte) error
	}{
		{verdict.TrialsSection, s.addTrial}, {verdict.WrongJobs, s.addWrongJob}, {verdict.Cases, s.addCase},
		{verdict.PaidSection, s.addCase}, {verdict.JobHolds, s.addCase}, {verdict.JobTermsSection, s.addRow},
	} {
		for key, value := range t.Section(section.name).All() {
			if err := section.add(key, value); err != nil {
				return nil, fmt.Errorf("verdict %d, section %q: %w", t.Epoch, section.name, err)
			}
		}
	}
	slices.SortStableFunc(s.Filings, func(a, b Filing) int { return a.Compare(b.Origin) })
	return s, nil
}

func (s *State) addTrial(key, value []byte) error {
	row, err := verdict.DecodePlacementRow(key, value)
	s.Trials = append(s.Trials, row)
	return err
}

func (s *State) addWrongJob(_, value []byte) error {
	row, err := verdict.DecodeWrongJobRow(value)
	s.WrongJobs = append(s.WrongJobs, row)
	return err
}

func (s *State) addCase(key, value []byte) error {
	if len(key) > 0 && key[0] == filingRow {
		f, err := decodeFiling(value)
		s.Filings = append(s.Filings, f)
		return err
	}
	r := wire.NewReader("docket row", value)
	r.Version(rowVersion)
	switch {
	case len(key) == 1 && key[0] == catalogRow:
		s.Catalog = r.Uint()
	case len(key) == 5 && key[0] == jobsRow && int(binary.BigEndian.Uint32(key[1:])) == len(s.Jobs):
		s.Jobs = append(s.Jobs, r.Take(min(r.Left(), jobsPerRow))...)
	case len(key) == 13 && key[0] == paidRow:
		s.Paid.read(mesh.Epoch(binary.BigEndian.Uint64(key[1:])), r)
	case len(key) > 0 && key[0] == holdRow:
		s.readHold(r)
	case len(key) == 5 && key[0] == heldJobsRow:
		s.SetHeldJobs(mesh.ProviderID(binary.BigEndian.Uint32(key[1:])), r.Uint32())
	case len(key) == 9 && key[0] == undrawnRow:
		s.Undrawn.read(mesh.ProviderID(binary.BigEndian.Uint32(key[1:])), r)
	default:
		r.Failf("key %x is unknown or out of place", key)
	}
	return r.Close()
}

// Unpaid returns the rows of the copies that earn nothing: those lost, unavailable or skipped, and those on trial.
func (s *State) Unpaid() []verdict.PlacementRow {
	return slices.DeleteFunc(slices.Concat(s.Placements, s.Trials, s.Skipped), func(row verdict.PlacementRow) bool { return !row.Fails() })
}
