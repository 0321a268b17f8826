package verdict

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// SectionName names one map of a table. Readers ignore sections that they do
// not know, so new rules can add their own.
type SectionName string

// The sections, and their keys. Numbers in keys are big-endian, so that key
// order is numeric order.
const (
	Providers  SectionName = "providers"  // ProviderKey
	Names      SectionName = "names"      // a provider's name; the value is its ProviderKey
	Auditors   SectionName = "auditors"   // AuditorKey
	Placements SectionName = "placements" // PlacementKey; only those that are suspect or lost
	Cases      SectionName = "cases"      // open suspicions
	WrongJobs  SectionName = "wrong jobs" // starts with ProviderKey
	// AwaySection has an empty row, by AuditorKey, for each auditor that had a break
	// and has not been seen to reach providers since. Only the next verdict reads it.
	AwaySection SectionName = "away"
	// Verdicts have these from rules 4 on, and only the next one reads them.
	PaidSection    SectionName = "paid"            // the jobs that recent verdicts counted
	JobHolds       SectionName = "job holds"       // jobs whose inputs are not served, and how many jobs wait for them
	TrialsSection  SectionName = "on trial"        // PlacementKey; copies whose admission is withdrawn, and that are not yet paid for
	ReleasedLosses SectionName = "released losses" // PlacementKey; lost copies that are released, and still audited
)

// maxRow bounds the average size of a section's rows, with their share of its index.
func (name SectionName) maxRow() int64 {
	switch name {
	case Names, Placements, UnavailableSection, HeldSection, EarnedSection, JobPaySection, CopiesSection, LargeLossSection, AwaySection, ReleasedLosses, PostponedSection, TrialsSection, AbsencesSection, UnlistedSection:
		return 256
	case Providers, Auditors:
		return 1536
	}
	return 16 << 10
}

// only returns a section of one row, whose key is the section's name.
func (name SectionName) only(value []byte) *merkle.Map {
	var b merkle.Builder
	b.Add([]byte(name), value)
	return b.Map()
}

// ProviderKey returns the key of a provider's row.
func ProviderKey(id mesh.ProviderID) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(id))
}

// AuditorKey returns the key of an auditor's row.
func AuditorKey(id mesh.AuditorID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(id)) }

// PlacementKey returns the key of a placement. The item comes first, so that
// one proof covers all of an item's holders.
func PlacementKey(item mesh.ItemID, provider mesh.ProviderID) []byte {
	key := make([]byte, 0, len(item)+4) // of a fixed size, so that it can stay on the caller's stack
	return binary.BigEndian.AppendUint32(append(key, item[:]...), uint32(provider))
}
