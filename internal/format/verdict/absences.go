package verdict

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// AbsencesSection has a verdict's Absences by PlacementKey, from rules 7 on.
const AbsencesSection SectionName = "absences"

// An Absence is the record of a copy that is unavailable, or lately was. It stays until the copy has been audited
// anew for as long as a new one must be. So a copy that comes and goes uses up the archive's patience all the same.
type Absence struct {
	Item     mesh.ItemID     `json:"item"`
	Provider mesh.ProviderID `json:"provider"`
	// Epochs counts the verdicts that have listed the copy as unavailable.
	Epochs uint32 `json:"epochs"`
	// Stated is the last epoch in which its daemon said that it does not serve it, or in which that was taken to stand. It is 0 if there is none.
	Stated mesh.Epoch `json:"stated"`
	// Passed is the count of its provider's passed epochs from which the new audits are counted.
	Passed uint64 `json:"passed"`
}

// Skips reports whether a statement that counts in one epoch lets auditors skip its copies in another. That holds for
// the next epoch too, or they would ask for the copies at the start of each, until its own statement is carried.
// Rules that keep skips add a third, at whose start an auditor cannot yet tell that verdicts are late.
func Skips(r rules.Copies, stated, epoch mesh.Epoch) bool {
	return stated != 0 && (epoch <= stated+1 || r.KeepsSkips && epoch == stated+2)
}

// Each absence takes about a kilobyte of every auditor's memory, and a statement names one with a bit.
const (
	// MaxCarried is how many copies the statements may name that an honest auditor carries in one epoch.
	MaxCarried = 40_000
	// MaxAbsences bounds a verdict's absences, under rules that bound them. It leaves room for copies that are back.
	MaxAbsences = 60_000
)

// UnlistedSection holds a verdict's Unlisted as a NumberSection, from rules 8 on.
const UnlistedSection SectionName = "unlisted absences"

// Unlisted has the providers whose skipped copies were too many to list, each with an epoch that works as Absence.Stated does.
// They earn nothing for storage, and have a large loss.
type Unlisted map[mesh.ProviderID]mesh.Epoch

// FindUnlisted returns a verdict's, or nil if it has none.
func FindUnlisted(r Reader) (Unlisted, error) { return findEpochs(r, Prefix(UnlistedSection, nil)) }

// Section returns the section UnlistedSection.
func (u Unlisted) Section() *merkle.Map {
	var epochs []uint64
	for _, p := range slices.Sorted(maps.Keys(u)) {
		epochs = append(append(epochs, make([]uint64, int(p)-len(epochs))...), uint64(u[p]))
	}
	return NumberSection(epochs)
}

// Absences are in the order of their keys.
type Absences []Absence

// Section returns the section AbsencesSection. It saves work by another one as merkle.Builder.MapLike does.
func (absences Absences) Section(like *merkle.Map) *merkle.Map {
	const usualRowBytes = 47
	var b merkle.Builder
	b.Grow(len(absences), len(absences)*usualRowBytes)
	var value []byte
	for i := range absences {
		a := &absences[i]
		value = appendRow(value[:0], uint64(a.Epochs), uint64(a.Stated), a.Passed)
		b.Add(PlacementKey(a.Item, a.Provider), value)
	}
	return b.MapLike(like)
}

// FindAbsences returns all of a verdict's.
func FindAbsences(r Reader) (absences Absences, _ error) {
	rows, err := r.Find(Prefix(AbsencesSection, nil))
	absences = slices.Grow(absences, len(rows))
	for _, row := range rows {
		var a Absence
		if len(row.Key) != len(a.Item)+4 {
			return nil, fmt.Errorf("%w absence: its key has %d bytes", wire.ErrMalformed, len(row.Key))
		}
		a.Item, a.Provider = mesh.ItemID(row.Key), mesh.ProviderID(binary.BigEndian.Uint32(row.Key[len(a.Item):]))
		value := wire.NewReader("absence", row.Value)
		value.Version(rowVersion)
		a.Epochs, a.Stated, a.Passed = value.Uint32(), mesh.Epoch(value.Uint()), value.Uint()
		if err := value.Close(); err != nil {
			return nil, err
		}
		absences = append(absences, a)
	}
	return absences, err
}
