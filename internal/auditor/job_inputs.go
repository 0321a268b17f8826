package auditor

import (
	"context"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// jobInputsDir holds the inputs of the jobs that are being re-run, or lately were.
	jobInputsDir = "job-inputs"
	// jobCodeDir holds the compiled code of large modules.
	jobCodeDir = "job-code"
	// cachedInputs is how many inputs of the largest size fit there.
	cachedInputs = 4
	// leastCacheBytes leaves room for jobs that were ordered before job_input_bytes was lowered.
	leastCacheBytes = 4 << 30
	// freeBesideOutput is the disk space that a re-run's output must leave for the auditor's other work.
	freeBesideOutput = 1 << 30
	// inputEpochs is how long an unused input is kept: until a claim about its job is made and decided.
	inputEpochs = 2 * docket.Lifetime
)

func (n *node) openJobInputs() {
	n.jobInputs = cache.Open(filepath.Join(n.cfg.DataDir, jobInputsDir), func() uint64 {
		latest := n.latest.Load()
		return max(leastCacheBytes, cachedInputs*max(latest.next.Params.JobInputBytes, latest.after.Params.JobInputBytes))
	})
}

// removeWithdrawnInputs deletes, once in each slot, the inputs that the archive has taken down. Anyone can read them from here.
func (n *node) removeWithdrawnInputs(ctx context.Context) {
	for wait.For(ctx, n.schedule.SlotLength()) {
		var newest *catalog.Version
		n.jobInputs.RemoveWhere(func(id mesh.ItemID) (withdrawn bool) {
			if newest == nil {
				newest, _ = n.catalog.Latest() // auditing reports a catalog that cannot be read
			}
			if newest != nil {
				withdrawn, _ = withdrawal.Has(newest, id)
			}
			return withdrawn
		})
	}
}

// expireJobInputs deletes old inputs once in each epoch, so that an auditor does not keep what the archive has dropped.
// It then sees to the modules that must not expire.
func (n *node) expireJobInputs(ctx context.Context) {
	for epoch := n.schedule.EpochLength(); wait.For(ctx, epoch); {
		n.jobInputs.Expire(time.Now().Add(-inputEpochs * epoch))
		turn, end := context.WithTimeout(ctx, epoch)
		n.modules.keepHeld(turn)
		end()
	}
}
