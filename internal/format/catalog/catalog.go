// Package catalog keeps the archive's signed chain of changes and the catalog
// that it builds: providers, items, which providers hold which items, and typed
// records for all else that the archive states.
//
// A Store imports changes and hands out an immutable Version for each. A
// version is two packs (see package pack): the tree pack holds the
// authenticated tries, one of items and one of providers and records, and is what mirrors publish; the
// index pack holds each provider's placements in order, for drawing challenges.
// A small change writes only the paths it touches. Now and then a version is
// written out whole, which starts a new generation and lets Prune delete the
// ones before. docs/reference/catalog-format.md gives the formats.
package catalog

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog/holdings"
	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
)

// Limits on a catalog.
const (
	MaxProviders   = 1 << 19
	MaxHolders     = 64
	MaxItemSize    = 1 << 46 // 64 TiB
	MaxTotalBytes  = 1 << 62 // over all placements
	MaxPayee       = 256
	MaxChangeBytes = 1 << 34 // in the body of one change

	maxEpoch = 1 << 48
)

var (
	// ErrRefused is wrapped, with the reason, when a change is invalid. Every
	// store with the same history refuses the same changes.
	ErrRefused = errors.New("change refused")
	// ErrGap means that earlier changes must be imported first.
	ErrGap = errors.New("earlier changes are missing")
	// ErrConflict means that the store holds a different chain.
	ErrConflict = errors.New("conflicting chain of changes")
	// ErrUnknown means that a change has not been imported yet.
	ErrUnknown = errors.New("no such change")
	// ErrPruned means that a version is gone. Its change is still there.
	ErrPruned = errors.New("catalog version was pruned")
	// ErrDisplaced means that another process has set a change aside while it was being read.
	ErrDisplaced = errors.New("another command has just set this change aside for a rival; try again")
	// ErrDamaged means that stored data is not what was written.
	ErrDamaged = pack.ErrDamaged
	// ErrPastEnd means that a provider has no such placement or byte due.
	ErrPastEnd = holdings.ErrPastEnd
)

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}
