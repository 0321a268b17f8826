// Package auditor is the daemon: it gives the pure protocol its sockets, disks
// and clock.
//
// A node lives as long as the process. It audits, serves clients and follows
// the archive's changes. Inside it runs one session at a time, which hosts a
// replica.Machine on one goroutine. When the disk fails the session ends, and
// the next begins exactly as after a crash, so there is one way to recover.
package auditor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/brake"
	"github.com/auditmesh/auditmesh/internal/auditor/certificates"
	"github.com/auditmesh/auditmesh/internal/auditor/gcpace"
	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/auditor/stamp"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/route"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// newestRules is the version of the scoring rules that a new mesh gets.
var newestRules = mesh.DefaultParams().Rules

// Run is an auditor, until ctx ends. It returns nil after a clean shutdown.
// Everything that it has acknowledged or signed is on disk at all times, so
// killing it is as safe as stopping it.
func Run(ctx context.Context, cfg Config, seams Seams) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		pacing, stop := context.WithCancel(ctx)
		defer stop()
		go gcpace.Run(pacing)
	}
	if err := durable.MkdirAll(cfg.DataDir); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(cfg.DataDir, "lock"))
	defer lock.Close()
	if locked, err := lock.TryLock(); err != nil {
		return fmt.Errorf("locking %s: %w", cfg.DataDir, err)
	} else if !locked {
		return fmt.Errorf("another auditor is using %s", cfg.DataDir)
	}
	metrics := newMetrics()
	n := newNode(cfg, seams, metrics)
	for n.loadSteady(); ; n = n.successor() {
		err := n.run(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, catalog.ErrDamaged) {
			return err
		}
		// Everything holds versions of the catalog, so the node starts over.
		cfg.Log.Error("setting the damaged catalog aside, to fetch it again", "error", err)
		metrics.diskFailures.Inc()
		dir := filepath.Join(cfg.DataDir, CatalogDir)
		if err := errors.Join(os.RemoveAll(dir+asideSuffix), os.Rename(dir, dir+asideSuffix)); err != nil {
			return err
		}
	}
}

// node is what all parts of the daemon share.
type node struct {
	cfg      Config
	seams    Seams
	log      *slog.Logger
	mesh     mesh.Hash
	schedule mesh.Schedule
	began    time.Time
	fail     context.CancelCauseFunc
	// vouched passes replica.Config.Vouched from one session to the next. Only keepSession's goroutine touches it.
	vouched replica.Vouched
	words   chan offeredWord

	stamp        stamp.File
	certificates certificates.Store
	// stamped says that this process has seen its stamp on disk, so that a folder without one was emptied under it.
	stamped atomic.Bool

	// latest is the newest final verdict, which is on the shelf.
	latest  atomic.Pointer[held]
	shelf   *shelf
	history *history
	decided atomic.Pointer[mesh.Hash] // the root of the last input set agreed

	catalog    *catalog.Store
	pending    handover.Pending
	spending   spending
	probed     probedAuditors
	notices    atomic.Pointer[notices]
	moves      moves
	catalogDue chan struct{}
	pullDue    chan struct{}       // the close waits for a change that peers have
	download   *semaphore.Weighted // one at a time: a catalog can be a gigabyte
	prunedTo   uint64              // only keepCatalog touches these two
	pooled     mesh.Roster

	// waversUntil is the epoch of the next verdict, if the auditor is about to move to a rival or has done so since the last.
	// Its seal may then name another chain than the one that it holds.
	waversUntil atomic.Uint64

	revoked        revocations
	revocationsDue chan struct{}

	network    *peer.Network
	pool       *remote.Pool
	heads      *headInbox
	proofs     atomic.Value // the machine's Proofs, or the stored ones before the first session
	rosterHTTP *http.Client
	auditors   [2]*fetch.Fetcher // under the pool: the roster's URLs, the operator's
	providers  *route.Network
	router     *route.Router

	runner     *audit.Runner
	replayed   chan struct{} // closed once the runner has the stored batches
	own        chan *batch.Batch
	deferred   *batch.Batch // taken from own by a session, and not yet submitted
	clock      clockGuard   // only the runner's goroutine touches it
	vouchers   docket.Vouchers
	tips       exam.Tips
	admissions admissionTests
	fetches    statementFetches
	receipts   receiptFolder

	jobs      *jobIntake
	modules   *moduleStore
	jobInputs *cache.Cache

	bulletins bulletins

	served   meter
	brake    *brake.Brake
	snapshot atomic.Pointer[snapshot] // nil between sessions
	// overloaded says that a verdict is late, and the processor too short to audit as well.
	overloaded atomic.Bool
	troubles   troubles
	// writeBegan is the start of the session's write, or nil if none is in progress.
	writeBegan atomic.Pointer[time.Time]
	metrics    *metrics
}

func newNode(cfg Config, seams Seams, metrics *metrics) *node {
	if seams.Now == nil {
		seams.Now = time.Now
	}
	if seams.Uptime == nil {
		seams.Uptime = uptime.Read
	}
	return &node{
		cfg: cfg, seams: seams, log: cfg.Log, mesh: cfg.Genesis.ID(), schedule: cfg.Genesis.Schedule, began: time.Now(),
		catalogDue: make(chan struct{}, 1), pullDue: make(chan struct{}, 1), revocationsDue: make(chan struct{}, 1), replayed: make(chan struct{}),
		own:      make(chan *batch.Batch, maxUnsavedBatches),
		receipts: receiptFolder{dir: filepath.Join(cfg.DataDir, ReceiptsDir), log: cfg.Log, unwritten: make(chan *exchange.Receipt, maxUnwrittenReceipts)},
		stamp: stamp.File{
			Mesh: cfg.Genesis.ID(), Path: filepath.Join(cfg.DataDir, stampFile),
			Trace: filepath.Join(cfg.DataDir, stampTrace), Canary: filepath.Join(cfg.DataDir, stampCanary),
		},
		certificates: certificates.Store{Dir: filepath.Join(cfg.DataDir, certificatesDir)},
		heads:        newHeadInbox(),
		words:        make(chan offeredWord),
		bulletins:    bulletins{due: make(chan struct{}, 1)},
		download:     semaphore.NewWeighted(1),
		brake:        brake.New(closingRate), metrics: metrics,
	}
}

// successor returns the node that starts over in the same process. The process has forgotten no verdict.
func (n *node) successor() *node {
	next := newNode(n.cfg, n.seams, n.metrics)
	next.began, next.vouched = n.began, n.vouched
	next.clock.steady.Store(n.clock.steady.Load())
	next.stamped.Store(n.stamped.Load())
	return next
}

// run returns when ctx ends, or with the reason why the node cannot go on.
func (n *node) run(ctx context.Context) error {
	ctx, n.fail = context.WithCancelCause(ctx)
	defer n.fail(nil)
	base, err := n.openDisk()
	if err != nil {
		return err
	}
	n.loadProofs(base)
	n.loadRevocations()
	if err := n.openNetwork(ctx); err != nil {
		return err
	}
	defer n.network.Close()
	n.openJobs()
	n.openRunner()
	n.report("some providers cannot be read from this machine", fetch.Config{Sources: n.cfg.Sources}.Check())
	n.advance(base)
	n.jobs.restoreRecords()
	n.refreshPool()

	var tasks sync.WaitGroup
	start := func(task func(context.Context)) { tasks.Go(func() { task(ctx) }) }
	if err := n.startServers(ctx, start); err != nil {
		n.fail(err)
		tasks.Wait()
		return err
	}
	n.log.Info("started", "mesh", n.cfg.Genesis.Name, "genesis", n.mesh.String(), "final_epoch", base.table.Epoch,
		"peer", n.cfg.PeerListen, "http", n.cfg.HTTPListen)
	if rules := base.after.Params.Rules; rules < newestRules {
		n.log.Warn("the mesh scores by older rules, which have known faults; the archive can raise them once its auditors have upgraded",
			"rules", rules, "command", "auditmesh archive upgrade")
	}
	if n.seams.Started != nil {
		n.seams.Started(n)
	}
	wait.Signal(n.history.gaps)
	for _, task := range []func(context.Context){
		n.keepSession, n.keepAuditing, n.keepCatalog, n.pullChanges, n.history.keepHistory, n.history.scrubHistory, n.keepRetention, n.keepShrinking,
		n.keepReceipts, n.expireJobInputs, n.removeWithdrawnInputs, n.probeAuditors, n.keepBulletins, n.keepSavingBulletins, n.keepHearingAlarms, n.keepSteady,
		n.spreadRevocations,
	} {
		start(task)
	}
	tasks.Wait()
	n.log.Info("stopped")
	return context.Cause(ctx)
}

// openDisk returns the verdict to resume after.
func (n *node) openDisk() (*held, error) {
	var err error
	if n.shelf, err = n.openShelf(); err != nil {
		return nil, err
	}
	if n.catalog, err = catalog.Open(filepath.Join(n.cfg.DataDir, CatalogDir)); err != nil {
		return nil, err
	}
	if err := n.catalog.Bind(n.cfg.Genesis); err != nil {
		return nil, err
	}
	if err := n.freeDisk(); err != nil {
		n.log.Warn("cannot drop what is older than --keep", "error", err)
	}
	return n.newestReadable(), nil
}

// freeDisk drops the receipts and catalog versions that no kept verdict needs.
// It writes nothing, so it works on a full disk.
func (n *node) freeDisk() error {
	latest := n.shelf.Latest()
	if latest == nil {
		return nil
	}
	horizon := n.shelf.Horizon(latest.Epoch)
	err := n.receipts.prune(horizon)
	if head, missing := n.shelf.Head(horizon); missing == nil {
		err = errors.Join(err, n.catalog.Prune(head.Readable[0].Seq))
	}
	return err
}

// advance makes a published verdict the one that everything works from. Auditing
// reads all its rows, so it gets it only when clients have had their turn.
func (n *node) advance(h *held) {
	n.noteMoves(h)
	n.heads.dropShownUpTo(h.table.Epoch)
	n.vouchers.Forget(h.table.Epoch)
	if n.latest.Swap(h) == nil {
		n.runner.Learn(h.table)
	} else {
		time.AfterFunc(min(quietAfterFinal, n.schedule.SlotLength()/4), func() { n.runner.Learn(h.table) })
	}
	wait.Signal(n.catalogDue)
	wait.Signal(n.bulletins.due)
	if !n.history.tried.Load() {
		wait.Signal(n.history.gaps)
	}
}

func (n *node) now() replica.Now {
	return replica.Now{Wall: n.seams.Now().Round(0), Mono: time.Since(n.began)}
}

func (n *node) observe(e Event) {
	if n.seams.Observe != nil {
		e.Time = time.Now()
		n.seams.Observe(e)
	}
}
