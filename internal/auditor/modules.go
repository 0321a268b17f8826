package auditor

import (
	"context"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/jobfiles"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// modulePace has short turns, since re-runs wait for a module one at a time. Turns grow
// until the module fits into one.
var modulePace = remote.Pace{Hedge: 200 * time.Millisecond, Width: 8, Turn: time.Second}

func modulePath(hash mesh.Hash) string { return "v1/modules/" + hash.String() }

// module returns a module from this auditor's disk or from any other's. The limit is its job's, which may have been lowered since.
func (n *node) module(ctx context.Context, hash mesh.Hash, limit uint64) ([]byte, error) {
	if data, err := n.modules.Get(hash); err == nil {
		return data, nil
	}
	data, err := remote.Seek(ctx, n.pool, modulePace, func(ctx context.Context, s remote.Server) ([]byte, error) {
		data, err := s.Get(ctx, modulePath(hash), int64(limit))
		if err == nil && job.ModuleHash(data) != hash {
			return nil, jobfiles.ErrWrongModule
		}
		return data, err
	})
	if err != nil {
		return nil, fmt.Errorf("module %s: %w", hash.Short(), err)
	}
	if err := n.modules.Put(hash, data); err != nil {
		n.log.Warn("cannot keep a module", "module", hash.Short(), "error", err)
	}
	return data, nil
}

func (h *held) largestModule() int64 {
	return int64(max(h.next.Params.JobModuleBytes, h.after.Params.JobModuleBytes))
}
