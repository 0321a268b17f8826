package verdict

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Inspection is what the archive's inspections have done to a provider's row. It comes from the provider's record in the
// catalog, and auditors have no say in it. It is zero for a provider with no conviction and no limit on downloads.
type Inspection struct {
	// Failed is the kind that the provider is convicted of failing, or 0. LastPassed is the last epoch in which it passed that.
	Failed     mesh.InspectionKind `json:"failed,omitzero"`
	LastPassed mesh.Epoch          `json:"last_passed"`
	// Forfeit is what the conviction has taken from the row's share. A pardon repays it.
	Forfeit uint64 `json:"forfeit"`

	// LimitedSince is the epoch since which a limit on downloads has lowered its pay, and CutPercent says by how much.
	LimitedSince mesh.Epoch `json:"limited_since"`
	CutPercent   uint8      `json:"cut_percent"`
	// Cut is what that has taken from the row's share, for good.
	Cut uint64 `json:"cut"`

	// These are the row's values by the auditors' reports alone.
	AuditStanding     Standing `json:"audit_standing"`
	AuditDisputed     bool     `json:"audit_disputed"`
	AuditUnverified   bool     `json:"audit_unverified"`
	AuditPassingBytes uint64   `json:"audit_passing_bytes"`
}

// Convicted reports whether the archive has convicted the provider. Unlike the standing, that also shows for a retired one.
func (p *ProviderRow) Convicted() bool { return p.Inspection.Failed != 0 }

// Audited returns the row as it would be without inspections.
func (p *ProviderRow) Audited() ProviderRow {
	row := *p
	row.ForgetInspection()
	return row
}

// ForgetInspection makes the row what Audited returns.
func (p *ProviderRow) ForgetInspection() {
	if i := p.Inspection; i != (Inspection{}) {
		p.Standing, p.Disputed, p.Contested, p.Unverified = i.AuditStanding, i.AuditDisputed, i.AuditDisputed, i.AuditUnverified
		p.PassingBytes, p.Share, p.Inspection = i.AuditPassingBytes, p.Share+i.Forfeit+i.Cut, Inspection{}
	}
}

func (i *Inspection) write(w *wire.Writer) {
	for _, v := range [...]uint64{
		uint64(i.Failed), uint64(i.LastPassed), i.Forfeit, uint64(i.LimitedSince), uint64(i.CutPercent), i.Cut, uint64(i.AuditStanding),
	} {
		w.Uint(v)
	}
	w.Bool(i.AuditDisputed)
	w.Bool(i.AuditUnverified)
	w.Uint(i.AuditPassingBytes)
}

func (i *Inspection) read(r *wire.Reader) {
	i.Failed, i.LastPassed, i.Forfeit = mesh.InspectionKind(r.UintUpTo(uint64(mesh.LastInspectionKind))), mesh.Epoch(r.Uint()), r.UintUpTo(Whole)
	i.LimitedSince, i.CutPercent, i.Cut = mesh.Epoch(r.Uint()), uint8(r.UintUpTo(100)), r.UintUpTo(Whole)
	i.AuditStanding, i.AuditDisputed, i.AuditUnverified = Standing(r.UintUpTo(uint64(Retired))), r.Bool(), r.Bool()
	i.AuditPassingBytes = r.Uint()
	if i.Failed == 0 && i.CutPercent == 0 {
		r.Failf("an inspection with no penalty must be left out")
	}
}
