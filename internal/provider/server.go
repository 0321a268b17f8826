// Package provider is the daemon: it serves items from a store, takes uploads, runs jobs, and tells the
// auditors which copies it does not serve.
package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inplace"
	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/job/modulecache"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/fetched"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/provider/jobqueue"
	"github.com/auditmesh/auditmesh/internal/provider/pull"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/provider/scrub"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// Defaults for Config, and fixed limits.
const (
	DefaultConnections = 2048
	DefaultMinFree     = 1 << 30

	maxHeader     = 8 << 10            // bytes in a request's header
	stallLimit    = storage.StallLimit // for a request or answer that makes no progress
	headerLimit   = 5 * time.Second    // for a request's header, or an idle connection
	shutdownLimit = 15 * time.Second   // for requests in flight
)

// Config sets up a Server.
type Config struct {
	Store storage.Store
	// Secret is the provider's key, as the catalog lists it. It is needed only
	// with an Authority.
	Secret *keys.Secret
	// Authority admits uploads and jobs. With none, the server is read-only.
	Authority *Authority
	// Jobs is how many jobs may run at once. Zero refuses all.
	Jobs int
	// MinFree is the local disk space that uploads must leave.
	MinFree uint64
	// Capacity bounds the bytes of the store's own files, beside any bound that an upload names. Zero means none.
	Capacity uint64
	// Offered, if not nil, returns the capacity that the archive has granted, or 0. It bounds uploads that name none.
	Offered func() uint64
	// Connections caps open connections. Zero means DefaultConnections.
	Connections int
	// DownloadRate caps all downloads together, in bytes a second, and
	// MonthlyDownloads their bytes in a calendar month. Zero means no limit.
	DownloadRate, MonthlyDownloads uint64
	// ReceiveRate caps uploads and assigned copies together, in bytes a second. Zero means no limit.
	ReceiveRate uint64
	// Fetch says how to reach other providers. With it and an Authority, the daemon takes assignments.
	Fetch *fetch.Config
	// Locate returns an item with its stripes, by a verified verdict, or nil if that does not list it.
	// With it, Fetch and Notes, the daemon runs jobs on items that it lacks, which it fetches.
	Locate func(context.Context, mesh.ItemID) (*proof.ItemVerdict, error)
	// ScrubEvery is the time within which Serve reads every byte of the store. Zero means never.
	ScrubEvery time.Duration
	// Notes is a folder outside the store for what the daemon must remember
	// about it. With none, a restart forgets.
	Notes string
	// Users are those for whom a folder is served. The daemon records them in it, so that nobody else prunes it.
	Users []folderstore.User
	Log   *slog.Logger
}

// Server answers reads, uploads and jobs. It is an http.Handler.
type Server struct {
	config    Config
	publicKey string // in hex, or empty
	routes    *http.ServeMux
	handler   http.Handler // routes, also under a relayed URL
	metrics   *metrics
	logRate   *rate.Limiter
	uploads   uploads
	pulls     *pull.Queue     // nil if it takes no assignments
	scrubber  *scrub.Scrubber // nil if it does not scrub
	sweeps    rate.Sometimes  // of scratch files, which are too new to go at a prompt restart
	turns     *jobqueue.Queue
	sandbox   sandbox.Pool
	modules   modulecache.Cache
	sending   *semaphore.Weighted // large outputs of jobs whose turns have ended

	inspections  *inspected.Desk // nil if it takes no orders
	placedCopies atomic.Int64    // as CheckCopies last listed them

	line           *pace.Line
	traffic        *traffic
	jobInputs      jobInputs
	fetched        *fetched.Inputs // nil if it fetches no inputs
	keptJobs       *KeptJobs       // nil if it keeps nothing of its jobs
	suspects       *suspects
	unproved       unproved
	withdrawn      withdrawn.List
	unlisted       withdrawn.Uploads
	searchedFor    atomic.Pointer[mesh.Hash] // see unlistedState
	savingUnlisted sync.Mutex
	stated         atomic.Pointer[stated]
	rebuilds       *rebuilds
	checking       singleflight.Group // of health
	readiness      readiness
	own            ownStore
}

// NewServer returns a Server, which must be closed.
func NewServer(config Config) *Server {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Connections = cmp.Or(config.Connections, DefaultConnections)
	s := &Server{
		config:  config,
		routes:  http.NewServeMux(),
		logRate: rate.NewLimiter(1, 20),
		sweeps:  rate.Sometimes{Interval: time.Minute},
		turns:   jobqueue.New(config.Jobs),
		sandbox: sandbox.Pool{AtOnce: config.Jobs},
		sending: semaphore.NewWeighted(int64(config.Jobs)),

		line:     newLine(config),
		traffic:  &traffic{limit: config.MonthlyDownloads},
		suspects: newSuspects(),
		rebuilds: newRebuilds(),
	}
	s.metrics = newMetrics(config.Authority, s.traffic)
	_, remote := config.Store.(*bucketstore.Bucket)
	s.readiness.doubtsWrites.Store(remote) // only a write shows whether its keys allow one
	s.handler = s.routes
	if config.Secret != nil {
		s.handler = reach.Handler(config.Secret, s.routes)
		s.publicKey = fmt.Sprintf("%x", config.Secret.Public().Sign)
	}
	s.recallStore()
	s.recallTraffic()
	s.recallJobInputs()
	s.recallRequests()
	s.recallDamage()
	s.recallUnproved()
	s.recallWithdrawals()
	s.stated.Store(new(stated))
	s.metrics.gauge("unserved_copies", "Copies that the daemon should serve and does not.", func() float64 { return float64(s.stated.Load().Total()) })
	s.route("read", "GET "+content.SlicePrefix+"{id}", s.read)
	s.route("upload", "PUT /v1/items/{fan}/{id}", s.upload)
	s.routes.HandleFunc("GET "+storeid.Path, s.giveStoreID)
	s.route("in-place", "POST "+inplace.Path, s.sayInPlace)
	s.route("job", "POST "+job.Path, s.runJob)
	s.keepJobs()
	s.openFetched()
	if config.Secret != nil && config.Authority != nil {
		s.route("statement", "GET /"+statement.Path, s.giveStatement)
	}
	if config.ScrubEvery > 0 {
		s.scrubber = s.newScrubber()
	}
	if config.Fetch != nil && config.Authority != nil {
		s.startAssignments()
	}
	s.startInspections()
	if config.Secret != nil {
		s.routes.Handle("GET "+reception.ProofPath, reception.ProveKey(config.Secret))
	}
	s.routes.HandleFunc("GET "+content.HealthPath, knownrules.Answer)
	return s
}

// Close ends the processes that were kept for further jobs, and waits for the work that can still write to the store.
func (s *Server) Close() {
	s.sandbox.Close()
	s.stopAssignments()
	if s.inspections != nil {
		s.inspections.Close()
	}
	s.awaitHealthCheck()
	s.rebuilds.close()
	s.line.Close()
}

// Serve answers on public, and on admin if that is not nil, until ctx ends.
// Then it lets requests in flight finish, for a while.
func (s *Server) Serve(ctx context.Context, public, admin net.Listener) error {
	stopped := make(chan error, 3)
	var servers []*http.Server
	start := func(l net.Listener, handler http.Handler) {
		server := &http.Server{
			Handler:           handler,
			ConnContext:       pace.WithConnection,
			ConnState:         crowd.ConnState,
			MaxHeaderBytes:    maxHeader,
			ReadHeaderTimeout: headerLimit,
			IdleTimeout:       headerLimit,
			ReadTimeout:       stallLimit,
			WriteTimeout:      stallLimit,
			ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelWarn),
		}
		servers = append(servers, server)
		go func() { stopped <- server.Serve(l) }()
	}
	start(crowd.Listen(growingListener{public}, s.config.Connections), s)
	if admin != nil {
		start(admin, s.adminRoutes())
	}
	watching, stopWatching := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { s.watch(watching) })
	if folder, ok := s.config.Store.(*folderstore.Folder); ok {
		watcher.Go(func() { stopped <- s.watchUsers(watching, folder) })
	}
	if s.scrubber != nil {
		watcher.Go(func() { s.scrubber.Run(watching) })
	}
	defer func() { stopWatching(); watcher.Wait(); s.saveNotes() }()
	var err error
	select {
	case err = <-stopped:
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownLimit)
	defer cancel()
	for _, server := range servers {
		if server.Shutdown(drain) != nil {
			s.config.Log.Warn("cutting off requests that did not finish in time")
			_ = server.Close()
		}
	}
	return err
}

// noCaching is on every answer. An error must not outlive its cause, and a slice's
// status goes out before the daemon knows whether the slice ends in damage.
var noCaching = []string{"no-store"}

// route adds a handler, and counts, logs and answers its errors.
func (s *Server) route(kind, pattern string, handle func(http.ResponseWriter, *http.Request) error) {
	succeeded, seconds := s.metrics.requests.WithLabelValues(kind, "ok"), s.metrics.seconds.WithLabelValues(kind)
	s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		w.Header()["Cache-Control"] = noCaching
		err := handle(w, r)
		seconds.Observe(time.Since(start).Seconds())
		if err == nil {
			succeeded.Inc()
			return
		}
		status, message := s.failed(r.Context(), kind, err, "path", r.URL.Path, "from", r.RemoteAddr)
		if errors.Is(err, fault.ErrCutOff) {
			panic(http.ErrAbortHandler)
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallLimit))
		if errors.Is(err, content.ErrNoStore) {
			w.Header().Set(content.NoStoreHeader, "1")
		}
		http.Error(w, message, status)
	})
}

// failed counts and logs a request's error, and returns what the caller is told.
func (s *Server) failed(ctx context.Context, kind string, err error, details ...any) (status int, message string) {
	status, result, message := fault.Explain(err)
	if ctx.Err() != nil {
		result = "abandoned"
	} else if status != job.StatusNoModule && s.logRate.Allow() {
		s.config.Log.Warn(kind+" failed", append([]any{"result", result, "error", err}, details...)...)
	}
	s.metrics.requests.WithLabelValues(kind, result).Inc()
	return status, message
}
