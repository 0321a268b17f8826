// Package service keeps an archive's copies as it wants them, with no command typed.
//
// Five loops run side by side. The watcher follows verdicts, bulletins and the catalog, and keeps
// a census of the copies (watch.go). One lane copies the items that are down to their last copy, as
// soon as the census has any. The other does all the rest, after each verdict (lanes.go).
// They share one set of the tasks that are under way, and neither waits for a transfer.
// The fourth answers the requests of providers (requests.go), and the fifth gives the archive's word after a long outage (vouch.go, clock.go).
// Further ones rebuild stripes (stripes.go), and pack and repack them (packing.go).
//
// Another inspects providers (inspections.go). Apart from its notes, the service keeps no state that matters.
// What the archive wants is in the signed catalog, and
// package place decides every change anew when it signs. So a service may be killed at any moment,
// and may run beside commands or beside a service in another folder (others.go, standby.go).
package service

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Verdicts says what the newest verdict and bulletin show about an archive's copies. It must be safe for concurrent use.
type Verdicts interface {
	// Latest returns nil if the mesh has had no verdict, and none is due.
	// It fails with deliver.ErrStale if the verdict has adopted a change that a lacks.
	Latest(a *archive.Archive) (*health.Health, error)
	// LatestOrLate is as transfer.Copying.Verdict asks.
	LatestOrLate(a *archive.Archive) *health.Health
}

// Config is what a service works with.
type Config struct {
	// Open opens the archive's folder. Each loop has its own handle.
	Open     func() (*archive.Archive, error)
	Verdicts Verdicts
	// Asked is what the command line asks for. Zero values leave the archive's settings as they are.
	Asked health.Policy
	// How says how to copy. With DryRun the service only watches, and needs no key. MaxBytes is for each verdict.
	How transfer.Copying
	// Workers has the URLs of machines that rebuild stripes for it.
	Workers []string
	// DialBack reaches the addresses that providers ask for. It must have the address guard, and use only IPv4.
	DialBack *http.Client
	// Inspections is nil if providers are not to be inspected.
	Inspections *Inspections
	// RereadEvery is the cycle in which copies that nobody scrubs are read whole, or 0 for never.
	RereadEvery time.Duration
	// Offline means that changes are signed and not sent.
	Offline bool
	// Servers are auditors or mirrors to ask for changes, before the mesh's own list.
	Servers []string
	Log     *slog.Logger
}

// A Service keeps one archive.
type Service struct {
	Config
	dir      string // the archive's folder
	schedule mesh.Schedule
	metrics  *metrics
	standby  standby
	tasks    place.Tasks
	// needless is the set of shards that it drops itself, until the lookout has seen each go.
	needless sync.Map
	// unreadable reports whether the last survey found a stripe with too few shards.
	unreadable atomic.Bool
	// inspector is nil if the service inspects nobody.
	inspector *inspector.Inspector

	mu          sync.Mutex
	census      health.Census
	budget      *place.Budget
	budgetEpoch uint64
}

// New brings the folder up to date, stores what the command line asks for, and returns a service that is ready to run.
func New(ctx context.Context, config Config) (*Service, error) {
	a, err := config.Open()
	if err != nil {
		return nil, err
	}
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet, so there is no verdict")
	}
	s := &Service{Config: config, schedule: a.Genesis.Schedule, dir: a.Dir}
	s.metrics = newMetrics(s.schedule)
	s.How.MayRead, s.How.SignEvery, s.How.Lookup = place.ReadAllowance(), s.within(2, signEvery), cachedLookup(s.How.Lookup)
	s.How.Unattended = true
	if s.How.DryRun {
		return s, nil
	}
	if !s.Offline {
		s.Open = s.following(ctx, config.Open)
	}
	if s.Inspections != nil && !s.Offline {
		own, err := config.Open()
		if err != nil {
			return nil, err
		}
		s.inspector = s.newInspector(own)
	}
	for tries := 0; ; tries++ {
		if _, err = place.AdoptPolicy(a, s.Asked, false); !errors.Is(err, deliver.ErrStale) || tries == maxCatchUps {
			return s, err
		}
		if _, err := s.catchUp(ctx, a); err != nil {
			return nil, err
		}
	}
}

// maxCatchUps is how often the service catches up before one piece of work with a folder that keeps signing.
const maxCatchUps = 5

// Run works until ctx ends. Trouble is logged and shown in the metrics, and the work is tried again.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	lanes := []*lane{{name: "last copies", next: s.lastCopies()}, {name: "upkeep", next: s.afterVerdicts()}}
	if s.How.DryRun {
		lanes = nil
	} else if !s.Offline {
		loops.Go(func() { s.newRequestLoop().run(ctx) })
		loops.Go(func() { s.keepVouching(ctx) })
		loops.Go(func() { s.keepRereading(ctx) })
	}
	loops.Go(func() { s.keepStripes(ctx) })
	if !s.How.DryRun {
		defer announce(ctx, s.dir)()
		loops.Go(func() { s.keepSweeping(ctx) })
		loops.Go(func() { s.keepDoing(ctx, s.packing()) })
		loops.Go(func() { s.keepDoing(ctx, s.repacking()) })
	}
	if s.inspector != nil {
		loops.Go(func() { s.inspector.Run(ctx) })
	}
	for _, l := range lanes {
		l.wake = make(chan struct{}, 1)
		loops.Go(func() { s.runLane(ctx, l) })
	}
	s.watch(ctx, lanes)
}

// Metrics serves the metrics in Prometheus's format.
func (s *Service) Metrics() http.Handler { return s.metrics.handler }

// Epoch returns that of the newest verdict that the service has seen.
func (s *Service) Epoch() uint64 { return s.metrics.epoch.Load() }

// within returns limit, or so many epochs if that is shorter.
func (s *Service) within(epochs float64, limit time.Duration) time.Duration {
	return min(time.Duration(epochs*float64(s.schedule.EpochLength())), limit)
}
