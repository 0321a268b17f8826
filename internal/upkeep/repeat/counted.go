package repeat

import (
	"context"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// countedJobs finds out from proofs which jobs verdicts have counted. It asks each question once.
type countedJobs struct {
	client *client.Client
	latest *client.Verdict
	known  map[question]func(id mesh.Hash) bool
}

type question struct {
	epoch    mesh.Epoch
	provider mesh.ProviderID
}

// search reports whether a verdict from j.next on has counted a job. It moves j.next past those that have not.
func (c countedJobs) search(ctx context.Context, j *progress) (bool, error) {
	for ; j.next <= min(c.latest.Epoch, lastEpoch(j.record)); j.next++ {
		q := question{j.next, j.record.Provider}
		if c.known[q] == nil {
			counts, err := c.ask(ctx, q)
			if remote.Absent(err) {
				counts = func(mesh.Hash) bool { return false } // Repeating a job that was counted does no harm.
			} else if err != nil {
				return false, err
			}
			c.known[q] = counts
		}
		if c.known[q](j.record.ID()) {
			return true, nil
		}
	}
	return false, nil
}

func (c countedJobs) ask(ctx context.Context, q question) (counts func(mesh.Hash) bool, err error) {
	v := c.latest
	if q.epoch != v.Epoch {
		if v, err = c.client.At(ctx, q.epoch); err != nil {
			return nil, err
		}
	}
	return v.CountedJobs(ctx, q.provider)
}
