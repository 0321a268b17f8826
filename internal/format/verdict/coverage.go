package verdict

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Two sections of one row each, whose key is the section's name. Verdicts under
// rules 1 and 2 have neither.
const (
	// CoverageSection holds the Coverage.
	CoverageSection SectionName = "coverage"
	// ThinSection is there only if the Coverage is thin, and its value is empty.
	// A header lists its sections, so a client learns that from the head alone.
	ThinSection SectionName = "thin"
)

// Coverage says how much of its epoch's plan a verdict rests on.
type Coverage struct {
	Providers uint64 `json:"providers"` // that had runs; under rules 4, and something to draw
	Verified  uint64 `json:"verified"`  // of those, the ones that are neither unverified nor disputed
	// Planned is one challenge for each auditor, run and slot. Made counts those
	// that were made, or that a run's earlier failure made needless.
	Planned uint64 `json:"planned"`
	Made    uint64 `json:"made"`
	// Held is the part of Whole that waits for later verdicts. The header's
	// Unallocated includes it. From rules 7 on it is 0.
	Held uint64 `json:"held"`
	// CutOff lists the auditors that kept or regained their peers, and not the
	// providers. They are not counted as accusers.
	CutOff []mesh.AuditorID `json:"cut_off"`
}

// Thin reports whether under half of the audited providers are verified. Such a
// verdict says little that the one before did not, and is treated as a late one.
func (c *Coverage) Thin() bool { return 2*c.Verified < c.Providers }

// Thin reports whether the verdict's Coverage is thin.
func (h *Header) Thin() bool { return h.sectionIndex(ThinSection) >= 0 }

// Encode returns the row's canonical bytes.
func (c *Coverage) Encode() []byte {
	var w wire.Writer
	for _, v := range [...]uint64{rowVersion, c.Providers, c.Verified, c.Planned, c.Made, c.Held} {
		w.Uint(v)
	}
	w.Count(len(c.CutOff))
	for _, id := range c.CutOff {
		w.Uint(uint64(id))
	}
	return w.Buf
}

// DecodeCoverage is the inverse of Coverage.Encode.
func DecodeCoverage(value []byte) (c Coverage, err error) {
	r := wire.NewReader("coverage", value)
	r.Version(rowVersion)
	c.Providers, c.Verified, c.Planned, c.Made, c.Held = r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.UintUpTo(Whole)
	c.CutOff = make([]mesh.AuditorID, r.Count(mesh.MaxAuditors))
	for i := range c.CutOff {
		c.CutOff[i] = mesh.AuditorID(r.Uint32())
	}
	return c, r.Close()
}

// AddTo enters the sections that state c among a table's.
func (c *Coverage) AddTo(sections map[SectionName]*merkle.Map) {
	sections[CoverageSection] = CoverageSection.only(c.Encode())
	if c.Thin() {
		sections[ThinSection] = ThinSection.only(nil)
	}
}

// CoverageQuery returns the query for a verdict's coverage.
func CoverageQuery() Query { return Exact(CoverageSection, []byte(CoverageSection)) }

// FindCoverage returns a verdict's coverage, or nil under rules 1 and 2.
func FindCoverage(r Reader) (*Coverage, error) { return findOne(r, CoverageQuery(), DecodeCoverage) }
