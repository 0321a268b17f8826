package transfer

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// How many items are copied at once, unless Copying says. One of up to
	// smallItem bytes spends its time waiting for round trips and syncs.
	LargeAtOnce = 8
	smallAtOnce = 64
	smallItem   = 1 << 20
)

// Copying says how new copies are made.
type Copying struct {
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
	// Targets admits providers for new copies. Nil admits all.
	Targets func(mesh.ProviderID) bool
	// Verdict, unless it is nil or returns nil, says which copies are gone and which
	// providers fail. Those get no copies, except a few spare ones once they hold nothing.
	Verdict func() *health.Health
	// EvenFailing lets providers that fail have any number of spare copies.
	EvenFailing bool
	// MaxBytes caps the bytes uploaded, unless it is 0. An item that does not fit
	// is left for later, and smaller ones after it still go.
	MaxBytes uint64
	// DryRun chooses providers, but sends and signs nothing.
	DryRun bool
	// Made, unless nil, hears of each copy, from one goroutine at a time.
	Made func(Copy)
	// Listed, unless nil, is called after each change that is signed midway, and may submit it.
	Listed func()
	// Parallel is how many items are copied at once. The default goes by their size.
	Parallel int
	// Stall is how long an upload may make no progress before the provider is
	// given up on. The default is two minutes.
	Stall time.Duration
}

// Copy is one upload.
type Copy struct {
	Item     mesh.ItemID `json:"item"`
	Size     uint64      `json:"size"`
	Provider string      `json:"provider"`
}

// AtOnce returns the room for items under way, given what the user asked for, if
// anything, and weigh how much of it an item takes.
func AtOnce(parallel int) int64 { return int64(cmp.Or(max(parallel, 0), smallAtOnce)) }

func Weigh(parallel int, size uint64) int64 {
	if parallel <= 0 && size > smallItem {
		return smallAtOnce / LargeAtOnce
	}
	return 1
}

// OnWrite is a writer that only reports how much is written to it.
type OnWrite func(n int)

func (f OnWrite) Write(b []byte) (int, error) {
	f(len(b))
	return len(b), nil
}
