package jobbatch

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/localjob"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// thisMachine runs jobs here, one for each core. It is safe for concurrent use.
type thisMachine struct {
	*localjob.Runner
	client *client.Client
	cores  *semaphore.Weighted
}

func newThisMachine(c *client.Client) *thisMachine {
	return &thisMachine{localjob.New(localjob.From(c), c.StateDir()), c, semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
}

// run runs j with the limits of an order. It allows the time that an auditor would, since this machine may be slower than a provider's.
func (m *thisMachine) run(ctx context.Context, j client.Job, order job.Job) (*client.JobRun, error) {
	if err := m.cores.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.cores.Release(1)
	v, err := m.client.Recent(ctx)
	if err != nil {
		return nil, err
	}
	limits := job.Widest(localjob.Params(j), mesh.Params{JobMillis: v.Charter().Params.JobMillis, JobOutputBytes: order.OutputBytes})
	limits.JobMillis = localjob.Narrow(limits, j).JobMillis * job.RerunFactor
	return m.Run(ctx, limits, j, order)
}
