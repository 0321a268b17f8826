package mesh

import (
	"fmt"
	"slices"
)

// InspectionKind says what an inspection tests. Zero is no kind.
type InspectionKind uint8

// The kinds of inspection. docs/concepts/inspections.md describes them.
const (
	Keeping InspectionKind = iota + 1 // the provider has the bytes itself, and does not borrow them
	Serving                           // it serves downloads to anyone
	Whole                             // its copies have no holes

	// LastInspectionKind is the highest that the formats allow.
	LastInspectionKind = Whole
)

var inspectionKindNames = []string{"", "keeping", "serving", "whole"}

// String returns the kind's name in JSON and on the command line.
func (k InspectionKind) String() string {
	if k > LastInspectionKind {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return inspectionKindNames[k]
}

// MarshalText returns String.
func (k InspectionKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *InspectionKind) UnmarshalText(text []byte) error {
	i := slices.Index(inspectionKindNames, string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is no kind of inspection; those are keeping, serving and whole", text)
	}
	*k = InspectionKind(i)
	return nil
}

// Fault says what a provider that fails this kind of inspection does wrong, to follow "it".
func (k InspectionKind) Fault() string {
	switch k {
	case Keeping:
		return "does not show that it keeps its copies itself"
	case Serving:
		return "does not serve downloads to everyone"
	}
	return "lacks parts of its copies"
}

// Remedy is a sentence that tells an honest operator what to do about failing this kind of inspection.
func (k InspectionKind) Remedy() string {
	switch k {
	case Keeping:
		return "Check that the newest daemon runs, that its disk is local and sound, and that no proxy or firewall stands in its way."
	case Serving:
		return "Check that the line has 0.5 Mbit/s free for downloads, and that no firewall or proxy refuses strangers or long answers."
	}
	return "Run 'auditmesh provider check --full', and replace the disk if it is failing."
}
