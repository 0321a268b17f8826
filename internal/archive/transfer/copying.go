package transfer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// How many items are copied at once, unless Copying says. One of up to
	// SmallItem bytes spends its time waiting for round trips and syncs.
	LargeAtOnce = 8
	smallAtOnce = 64
	SmallItem   = 1 << 20
	// maxFetches bounds the fetches that the archive follows at once. Each costs it a request every few seconds.
	maxFetches = 1024
)

// Copying says how new copies are made.
type Copying struct {
	// Deposit leaves the first copy of a file to the folder of the archive that imported it, unless this one can read it.
	Deposit bool
	// Unattended does the same even in a folder that has imported nothing, since a depositor may take days to place its files.
	Unattended bool
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
	// Targets admits providers for new copies. Nil admits all.
	Targets func(mesh.ProviderID) bool
	// Insist means that the user has named the Targets. A moved item then ends with a copy
	// at one of them, and they get copies even while they fail.
	Insist bool
	// Verdict, unless it is nil or returns nil, returns what the newest verdict says of copies.
	// It is asked again whenever a change is signed.
	Verdict func() *health.Health
	// AwaitVerdict, unless nil, lets a move wait while only unverified holders keep it from releasing so many
	// items. It returns once there is a newer verdict, or false to leave the rest to another run.
	AwaitVerdict func(items int) bool
	// Lookup finds the addresses of a provider's host, and so its network. If it is nil
	// or fails, each name counts as a network of its own.
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)
	// Random, unless nil, drives the choice of providers. By default the catalog's
	// totals seed it, so that a dry run makes the same choices each time.
	Random rand.Source
	// MaxBytes caps the bytes copied, unless it is 0. An item that does not fit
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
	// Stall is how long an upload or a fetch may make no progress before the provider is
	// given up on. The default is two minutes.
	Stall time.Duration
	// MayRead, unless nil, is asked before so many bytes are read only to permit a release. If it
	// refuses, the release waits for audits of the other copies. It is not asked for a read that nothing can replace.
	MayRead func(bytes uint64) bool
	// ReportDamage, unless nil, tells auditors that a copy is missing, or wrong at an offset. It must be safe for concurrent use.
	ReportDamage func(ctx context.Context, damaged health.Placed, offset uint64)
	// Unstated means that the number of copies is only the default. An empty catalog does not store it.
	Unstated bool
	// Pack, unless nil, stores items in stripes. Place calls it once the names are listed, and before each look at what needs copies.
	// It returns how much it has used of MaxBytes.
	Pack func(ctx context.Context, maybeShort EachItem) (spent uint64, err error)
	// Coded, unless nil, reports whether a new item with some paths belongs in a stripe, in a mesh with so many homes.
	// It then gets no whole copy before it has a stripe.
	Coded func(id mesh.ItemID, homes int, paths []string) bool
	// Dropping, unless nil, hears of shards that no item needs, just before the change that drops them.
	Dropping func([]mesh.ItemID)
	// TrimAll makes a repair release every surplus copy, even where there is room for it.
	TrimAll bool
	// SignEvery is how often the copies made so far are signed. The default is ten minutes.
	SignEvery time.Duration
	// Busy is how long a provider may say that it is busy before it is given up on. The default is 30 seconds.
	Busy time.Duration
	// Call is how long a provider whose uploads stand still has to answer a call. The default, and the most, is AskTimeout.
	Call time.Duration
	// Silent, unless nil, is shared by the steps of one command.
	Silent *SilentProviders
}

// Commit signs a change whose drops are all shards that no item needs. The caller holds the folder.
func (how Copying) Commit(a *archive.Archive, d catalog.Draft) error {
	if how.Dropping != nil && len(d.Drop) > 0 {
		how.Dropping(d.Drop)
	}
	return a.Commit(d)
}

// EachItem visits some items of the archive's newest version, until visit returns an error.
type EachItem = func(visit func(catalog.Item) error) error

// Copy is one new copy.
type Copy struct {
	Item     mesh.ItemID `json:"item"`
	Size     uint64      `json:"size"`
	Provider string      `json:"provider"`
	// Uploaded tells Copying.Made that the archive sent the bytes itself.
	Uploaded bool `json:"-"`
}

// AtOnce returns the room for items under way, given what the user asked for, if
// anything, and weigh how much of it an item takes.
func AtOnce(parallel int) int64 { return int64(cmp.Or(max(parallel, 0), smallAtOnce)) }

// TasksAtOnce returns how many items may be under way, including those that providers fetch from each other.
func TasksAtOnce(parallel, providers int) int64 {
	if parallel > 0 {
		return int64(parallel)
	}
	return int64(min(smallAtOnce+providers, maxFetches))
}

func Weigh(parallel int, size uint64) int64 {
	if parallel <= 0 && size > SmallItem {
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
