// Package client reads an auditmesh: it follows the auditors' verdicts, and
// uses them to read items from, and run jobs on, providers that pass.
//
// It trusts only the genesis file. Every verdict is checked against a quorum's
// signature, every row against the verdict, and every byte of an item against
// the item's ID, so a dead, stale or lying server costs only time. It never goes
// back to an epoch older than one it has returned, even after a crash.
package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/job/patience"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Errors that callers act on. Those that methods return wrap them.
var (
	// ErrNotFound means proved absent, as opposed to unknown.
	ErrNotFound = errors.New("not in the verdict")
	// ErrNoVerdict means that the client has no verdict, and no server gave it one.
	ErrNoVerdict = errors.New("no verdict is available")
	// ErrTwoHistories means that servers prove different changes of roster. Retired keys have signed one.
	ErrTwoHistories = remote.ErrTwoHistories
	// ErrState means that the state folder is damaged, unusable or of another mesh, or that a paused process has locked it.
	// Asking again will not help until somebody mends that.
	ErrState = errors.New("recording the highest epoch")
	// ErrNoHolder means that the verdict passes no provider that could do the work.
	ErrNoHolder = errors.New("no passing holder")
)

// A client keeps up to maxKept connections to providers for its next reads, and
// lets go before a daemon would.
const (
	maxKept = shards.KeptConnections
	keptFor = 2 * time.Second
)

// Options adjusts a client. The zero value suits most.
type Options struct {
	// StateDir is where the client records the highest epoch that it has seen.
	// Any number of clients and processes may share it. The default is a folder
	// under $XDG_STATE_HOME/auditmesh or ~/.local/state/auditmesh.
	StateDir string
	// SpareStateDir, if set, holds a second record for each genesis, and a verdict or bulletin is used
	// once either folder has it. It is for a server whose StateDir is on a disk that may fail.
	SpareStateDir string
	// CheckStateDir, if set, is called before StateDir is written to, and its error counts as that of the write.
	// It is for a folder on a disk that may be unmounted, or replaced by another.
	CheckStateDir func() error
	// CatalogDir is where the catalog is kept for Verify and Explain, the
	// only calls that download it. One process may use it at a time; others
	// wait. The default is inside StateDir.
	CatalogDir string
	// Servers are base URLs of auditors or static mirrors, tried before the
	// auditors that the mesh itself lists.
	Servers []string
	// OnlyServers keeps the client from asking those auditors for verdicts.
	OnlyServers bool
	// Allow lists loopback and private networks that the mesh's own lists of
	// auditors and providers, and redirects from Servers, may lead to. A test
	// mesh may always use loopback.
	Allow []netip.Prefix
	// HTTPClient, if set, makes every request to auditors and mirrors, in place of
	// http.DefaultTransport for Servers and a client that obeys Allow for the rest.
	HTTPClient *http.Client
	// Progress, if set, is told how long work is going, in a short phrase.
	Progress func(phrase string)
	// Searched, if set, is given the verdict of each search that a read, a look-up or a job makes.
	// They make none while the latest verdict is on time and not thin, so it is the place for a warning.
	Searched func(*Verdict)
	// Now replaces the clock, which gives a verdict its age and a job its epoch.
	Now func() time.Time
}

// Client is a reader of one mesh. It is safe for concurrent use.
type Client struct {
	genesis    *Genesis
	options    Options
	pool       *remote.Pool
	fetcher    *fetch.Fetcher
	kept       *fetch.Pool
	stripes    *shards.Reader
	company    download.Company
	complainer complainer
	guarded    *http.Client // for addresses that the mesh lists
	auditors   *http.Client // guarded, unless the caller gave its own
	state      *state
	routed     routeMark
	names      publishedNames
	proved     provedItems
	clocks     serverClocks

	shortcuts    shortcuts
	bulletins    *remote.Bulletins
	bulletinMark *bulletinMark

	// refreshing has room for one search on behalf of reads and jobs.
	refreshing chan struct{}
	// fullThrough is the last epoch for which auditors had no room for job records.
	fullThrough atomic.Uint64
	jobTakers   jobTakers
	modules     jobModules
	jobTimes    patience.Times
	stragglers  stragglers
	// rosterRead reads the recorded verdict before the first request for a bulletin.
	rosterRead sync.Once

	mu           sync.Mutex
	newest       *Verdict
	checked      time.Time // when the servers were last heard
	waiting      int       // calls of Next
	waitingSince time.Time // without a break
}

// New returns a client of the mesh that genesis founds. It makes no request.
func New(genesis *Genesis, o Options) (*Client, error) {
	if err := genesis.Check(); err != nil {
		return nil, fmt.Errorf("genesis refused: %w", err)
	}
	if err := o.complete(genesis); err != nil {
		return nil, err
	}
	c := &Client{genesis: genesis, options: o, kept: fetch.NewPool(maxKept, keptFor), refreshing: make(chan struct{}, 1)}
	c.proved, c.names.fetching = newProvedItems(), semaphore.NewWeighted(1)
	c.names.heads, _ = lru.New[Epoch, publishedHead](keptHeads) // it fails only for a size under 1
	c.names.ranges, _ = lru.New[namesRange, []byte](keptRanges)
	c.fetcher = fetch.New(fetch.Config{Allow: o.Allow}).Keeping(c.kept)
	c.stripes = shards.NewReader(c.fetcher)
	c.guarded = c.fetcher.HTTPClientFor(callsAtOnce)
	servers := remote.Options{Servers: o.Servers, Only: o.OnlyServers, HTTP: c.fetcher.ChosenClient(http.DefaultTransport), RosterHTTP: c.guarded, Now: o.Now}
	if o.HTTPClient != nil {
		servers.HTTP, servers.RosterHTTP = o.HTTPClient, o.HTTPClient
	}
	c.auditors = servers.RosterHTTP
	servers.HTTP, servers.RosterHTTP = remote.HearingLatest(servers.HTTP, c.clocks.hear), remote.HearingLatest(servers.RosterHTTP, c.clocks.hear)
	c.pool = remote.New(genesis, servers)
	c.state = &state{dir: o.StateDir, checkDir: o.CheckStateDir, founding: genesis.Charter, first: genesis.Schedule.First, origin: c.pool.Origin()}
	c.routed.state = c.state
	c.bulletins, c.bulletinMark = remote.NewBulletins(c.pool), &bulletinMark{dir: o.StateDir, checkDir: o.CheckStateDir, mesh: c.pool.Origin().Mesh}
	if o.SpareStateDir != "" {
		dir := filepath.Join(o.SpareStateDir, genesis.ID().Short())
		c.state.spare = &state{dir: dir, founding: genesis.Charter, first: genesis.Schedule.First, origin: c.pool.Origin()}
		c.bulletinMark.spare = &bulletinMark{dir: dir, mesh: genesis.ID()}
	}
	c.bulletins.Record, c.bulletins.Recorded = c.bulletinMark.keepList, c.bulletinMark.list
	return c, nil
}

func (o *Options) complete(g *Genesis) (err error) {
	for _, url := range o.Servers {
		if err := mesh.CheckURL(url); err != nil {
			return fmt.Errorf("server %w", err)
		}
	}
	if o.OnlyServers && len(o.Servers) == 0 {
		return errors.New("the client may ask only the given servers, and none is given")
	}
	if g.Test {
		o.Allow = slices.Concat(o.Allow, fetch.Loopback)
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Progress == nil {
		o.Progress = func(string) {}
	}
	if o.StateDir == "" {
		o.StateDir, err = defaultStateDir(g)
	}
	return err
}

// StateDir returns the state folder in use.
func (c *Client) StateDir() string { return c.options.StateDir }

// Close ends requests for bulletins and for jobs whose results came from elsewhere, and releases idle connections. The client remains usable.
func (c *Client) Close() {
	c.bulletins.Cancel()
	c.stragglers.cancel()
	c.guarded.CloseIdleConnections()
	c.kept.CloseIdle()
}

// At returns the verdict of a given epoch, for as long as servers keep it. It
// is for looking into history: it never changes what Latest, Get or Run use,
// except to move them forwards.
func (c *Client) At(ctx context.Context, epoch Epoch) (*Verdict, error) {
	if first := c.genesis.Schedule.First; epoch < first {
		return nil, fmt.Errorf("there is no verdict %d: this mesh begins at epoch %d", epoch, first)
	}
	known, err := c.recorded(ctx)
	if err != nil {
		return nil, err
	}
	if (known == nil || known.Epoch != epoch) && c.pool.Outdated(c.trusted(known)) {
		if known, err = c.catchUp(ctx, c.recent); err != nil {
			return nil, err
		}
	}
	if known != nil && known.Epoch == epoch {
		return known, nil
	}
	if known != nil && known.Epoch > epoch {
		found, err := c.pool.HeadBefore(ctx, &known.head.Header, known.charter.Roster, epoch)
		if err != nil {
			return nil, err
		}
		return c.newVerdict(found.Head, found.Charter()), nil
	}
	found, err := c.pool.Head(ctx, c.trusted(known), epoch)
	if err != nil {
		return nil, err
	}
	if _, err := c.accept(ctx, found); err != nil {
		return nil, err
	}
	return c.newVerdict(found.Head, found.Charter()), nil
}

func (c *Client) trusted(known *Verdict) *verdict.Header {
	if known == nil {
		return c.pool.Origin()
	}
	return &known.head.Header
}

// recorded returns the newest verdict on record, or nil. It fetches its charter again if that cannot be read.
func (c *Client) recorded(ctx context.Context) (*Verdict, error) {
	v, err := c.record(nil)
	lost, ok := errors.AsType[*lostCharterError](err)
	if !ok {
		return v, err
	}
	c.askFiledAuditors()
	if cause := c.keepCharter(ctx, lost.hash); cause != nil {
		return nil, fmt.Errorf("%w, and fetching it again failed: %w", err, cause)
	}
	return c.record(nil)
}

// RecordedEpoch returns the epoch of the newest verdict in the state folder, or 0 if none can be read. It asks no server.
func (c *Client) RecordedEpoch() Epoch {
	if v, _ := c.record(nil); v != nil { // the next search reports the error
		return v.Epoch
	}
	return 0
}

// record stores found, if it is not nil, unless a newer verdict is on record.
// It returns the newest on record, or nil. Every verdict that the client
// presents as current passes through here first.
func (c *Client) record(found *remote.Found) (*Verdict, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	mark, err := c.state.advance(found)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrState, err)
	}
	if mark == nil {
		return nil, nil
	}
	if mark.head.Mesh != c.pool.Origin().Mesh {
		if found == nil {
			return nil, nil
		}
		return nil, c.otherGenesis(found.Head.Epoch, mark.head)
	}
	if c.newest == nil || c.newest.head != mark.head {
		if c.newest == nil || c.newest.head.Terms.Charter != mark.head.Terms.Charter || len(announced(mark.head)) > 0 {
			c.pool.Remember(mark.head.Terms.Charter, mark.charter)
			c.pool.SetRoster(mark.charter.Roster, c.state.newcomers(mark)...)
		}
		c.newest = c.newVerdict(mark.head, mark.charter)
	}
	shown := *c.newest // callers may change their copy
	return &shown, nil
}

// otherGenesis refuses a verdict because the state folder has a later epoch of another mesh.
func (c *Client) otherGenesis(refused Epoch, seen *verdict.Head) error {
	return fmt.Errorf("%w: refusing verdict %d: %s has seen epoch %d, under another genesis (%s), and epochs never go back; "+
		"if that mesh is unrelated, use another state folder", ErrState, refused, c.state.dir, seen.Epoch, seen.Mesh.Short())
}
