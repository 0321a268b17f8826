package auditor

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// modulePace has short turns, since re-runs wait for a module one at a time. Turns grow
// until the module fits into one.
var modulePace = remote.Pace{Hedge: 200 * time.Millisecond, Width: 8, Turn: time.Second}

// A moduleStore has the modules and parts that jobs name. It takes them from clients,
// fetches them from other auditors, and serves them.
type moduleStore struct {
	jobfiles.Modules
	mesh       mesh.Hash
	log        *slog.Logger
	latest     func() *held
	pool       *remote.Pool
	rosterHTTP *http.Client
	inputs     *cache.Cache // which paces what is sent to runners

	uploads *semaphore.Weighted // of bytes in memory
	pulls   singleflight.Group  // of modules and parts, from their keepers
	pulling *semaphore.Weighted
}

// openModules needs the network and the cache of inputs.
func (n *node) openModules() {
	n.modules = &moduleStore{
		Modules: jobfiles.Modules{Dir: filepath.Join(n.cfg.DataDir, ModulesDir)},
		mesh:    n.mesh, log: n.log, latest: n.latest.Load, pool: n.pool, rosterHTTP: n.rosterHTTP, inputs: n.jobInputs,
		uploads: semaphore.NewWeighted(maxModuleUploads), pulling: semaphore.NewWeighted(maxPulls),
	}
}

// fetch returns a module from this auditor's disk or from any other's. The limit is its job's, which may have been lowered since.
func (m *moduleStore) fetch(ctx context.Context, hash mesh.Hash, limit uint64) ([]byte, error) {
	if data, err := m.Get(hash); err == nil {
		return data, nil
	}
	data, err := m.seek(ctx, func(ctx context.Context, s remote.Server) ([]byte, error) {
		data, err := s.Get(ctx, parts.Path(hash), int64(limit))
		if err == nil && job.ModuleHash(data) != hash {
			return nil, jobfiles.ErrWrongModule
		}
		return data, err
	})
	if err != nil {
		return nil, fmt.Errorf("module %s: %w", hash.Short(), err)
	}
	m.keep(hash, data)
	return data, nil
}

func (m *moduleStore) keep(hash mesh.Hash, data []byte) {
	if err := m.Put(hash, data); err != nil {
		m.log.Warn("cannot keep a module", "module", hash.Short(), "error", err)
	}
}

// sweepAfter is how long a module may take before a second search joins the first.
const sweepAfter = 5 * time.Second

// seek runs two searches, since a turn that runs out may mean a slow link or a liar that drips.
// The first lengthens its turns quickly, for the link. The second gives every server a short turn before any gets a longer one.
func (m *moduleStore) seek(ctx context.Context, get func(context.Context, remote.Server) ([]byte, error)) ([]byte, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var sweeper sync.WaitGroup
	var swept []byte
	sweeper.Go(func() {
		for turn := modulePace.Turn; wait.For(ctx, sweepAfter); turn *= 2 {
			data, err := remote.Seek(ctx, m.pool, remote.Pace{Hedge: modulePace.Hedge, Width: modulePace.Width}, func(ctx context.Context, s remote.Server) ([]byte, error) {
				ctx, end := context.WithTimeout(ctx, turn)
				defer end()
				return get(ctx, s)
			})
			if err == nil {
				swept = data
				stop()
			}
		}
	})
	data, err := remote.Seek(ctx, m.pool, modulePace, get)
	stop()
	if sweeper.Wait(); swept != nil {
		return swept, nil
	}
	return data, err
}

// keepHeld fetches the modules of the jobs whose pay the latest verdict holds, and spares them
// when room is short. A hold can outlast the auditors that were handed its module.
func (m *moduleStore) keepHeld(ctx context.Context) {
	latest := m.latest()
	state, err := docket.LoadShared(latest.table)
	if err != nil {
		return // auditing reports it
	}
	hashes := state.HeldModules()
	m.Need(hashes)
	for _, hash := range hashes {
		if !m.Touch(hash) && ctx.Err() == nil {
			_, _ = m.fetch(ctx, hash, uint64(latest.largestModule())) // the job's re-run reports a failure
		}
	}
}

func (h *held) largestModule() int64 {
	return int64(max(h.next.Params.JobModuleBytes, h.after.Params.JobModuleBytes, job.PartBytes))
}
