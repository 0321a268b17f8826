package verdict

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Doubt is the main reason why an auditor's agreement is below Unit.
type Doubt uint8

// The doubts. Only Forked and Idle are proof of misbehaviour: an honest auditor
// that providers shut out, or that has a poor link, also OverAccuses.
const (
	NoDoubt     Doubt = iota
	OverAccuses       // accused far more than the median auditor, or in step with a herd
	Covers            // accused far less than the median auditor
	Absent            // reported fewer slots or challenges than the median auditor
	Idle              // more than f peers found that it reported reads it had not made
	Forked            // signed two versions of a slot
	doubtsCount = iota
)

var doubtNames = []string{"none", "over-accuses", "covers", "absent", "idle", "forked"}

// String returns the doubt's name in JSON and exports.
func (d Doubt) String() string { return enumName(doubtNames, d) }

// MarshalText returns String.
func (d Doubt) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (d *Doubt) UnmarshalText(text []byte) error { return parseEnum(doubtNames, d, text) }

// AuditorRow is one auditor's standing. It affects scores and rewards, never
// who passes or how votes are counted.
type AuditorRow struct {
	ID        mesh.AuditorID `json:"id"`
	Name      string         `json:"name"`
	Trust     uint32         `json:"trust"`     // of Unit, relative to the median auditor
	Weight    uint32         `json:"weight"`    // of Unit; Trust for the f least trusted, else Unit
	Agreement uint32         `json:"agreement"` // of Unit, in this epoch alone
	Doubt     Doubt          `json:"doubt"`
	Slots     uint32         `json:"slots"`   // that scoring read a batch for
	Accused   uint32         `json:"accused"` // providers it reported a failure of
	// ForkedAt is the latest epoch in which it signed two versions of a slot, or
	// 0. That epoch's input set holds the proof.
	ForkedAt mesh.Epoch `json:"forked_at"`
}

// Encode returns the row's canonical bytes.
func (a *AuditorRow) Encode() []byte {
	var w wire.Writer
	w.Uint(rowVersion)
	w.Uint(uint64(a.ID))
	w.Text(a.Name)
	for _, v := range [...]uint32{a.Trust, a.Weight, a.Agreement, uint32(a.Doubt), a.Slots, a.Accused} {
		w.Uint(uint64(v))
	}
	w.Uint(uint64(a.ForkedAt))
	return w.Buf
}

// DecodeAuditorRow is the inverse of AuditorRow.Encode.
func DecodeAuditorRow(value []byte) (a AuditorRow, err error) {
	r := wire.NewReader("auditor row", value)
	r.Version(rowVersion)
	a.ID, a.Name = mesh.AuditorID(r.Uint32()), r.Text(mesh.MaxName)
	a.Trust, a.Weight, a.Agreement = readUnits(r), readUnits(r), readUnits(r)
	a.Doubt, a.Slots, a.Accused = Doubt(r.UintUpTo(doubtsCount-1)), r.Uint32(), r.Uint32()
	a.ForkedAt = mesh.Epoch(r.Uint())
	if err := r.Close(); err != nil {
		return AuditorRow{}, err
	}
	return a, nil
}
