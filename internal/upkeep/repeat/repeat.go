// Package repeat sees that a provider's jobs are counted. The client has handed each record to three auditors,
// and those may lie or be cut off. So the daemon repeats it to three others in each epoch, until a verdict counts it.
package repeat

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// sendsAtOnce is how many records are on their way at a time.
	sendsAtOnce = 8
	// triesInAnEpoch is how often a record is sent in one epoch, if some of its auditors do not take it.
	triesInAnEpoch = 3
)

// A Repeater looks after what one daemon keeps of its jobs. It is not safe for concurrent use.
type Repeater struct {
	Client *client.Client
	Kept   *provider.KeptJobs
	// Latest returns the newest verdict with the provider's row, or nil for one that there is not.
	Latest func() (*client.Verdict, *client.Provider)
	Log    *slog.Logger

	jobs map[mesh.Hash]*progress
}

// progress is what is known of one record. After a restart the verdicts are read again.
type progress struct {
	record job.Record
	next   mesh.Epoch // no verdict before this one has counted it
	sentIn mesh.Epoch // the epoch of the last try
	tries  int        // left in that epoch
}

// Run takes a step about once a slot, until ctx ends.
func (r *Repeater) Run(ctx context.Context) {
	schedule := r.Client.Genesis().Schedule
	for wait.For(ctx, schedule.SlotLength()/2+rand.N(schedule.SlotLength())) {
		running, _, _ := schedule.At(time.Now())
		if err := r.Step(ctx, running); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot see to all job records and modules now", "error", err)
		}
	}
}

// Step forgets the records that are counted or too old, repeats those that are overdue, and deletes old modules.
func (r *Repeater) Step(ctx context.Context, running mesh.Epoch) error {
	v, row := r.Latest()
	if v == nil {
		return nil
	}
	unread := r.load()
	if err := r.forgetSettled(ctx, v); err != nil {
		return errors.Join(unread, err)
	}
	return errors.Join(unread, r.repeat(ctx, v, max(running, v.Epoch+1)), r.expireModules(ctx, v, row))
}

// load makes r.jobs have the records that are on disk.
func (r *Repeater) load() error {
	records, err := r.Kept.Records.All()
	jobs := make(map[mesh.Hash]*progress, len(records))
	for _, rec := range records {
		id := rec.ID()
		jobs[id] = r.jobs[id]
		if jobs[id] == nil {
			jobs[id] = &progress{record: rec, next: rec.Due}
		}
	}
	r.jobs = jobs
	return err
}

func lastEpoch(rec job.Record) mesh.Epoch { return rec.Epoch + job.CountedWithin }

// forgetSettled compares each record with the verdicts up to v that could have counted it.
func (r *Repeater) forgetSettled(ctx context.Context, v *client.Verdict) error {
	proofs := countedJobs{client: r.Client, latest: v, known: map[question]func(mesh.Hash) bool{}}
	for id, j := range r.jobs {
		counted, err := proofs.search(ctx, j)
		if err != nil {
			return err
		}
		if !counted && j.next <= lastEpoch(j.record) {
			continue
		}
		if !counted {
			r.Log.Warn("no verdict that servers keep has counted a job, and it is too late to repeat its record", "job", id.Short(), "epoch", j.record.Epoch)
		}
		if err := r.Kept.Records.Forget(id); err != nil {
			return err
		}
		delete(r.jobs, id)
	}
	return nil
}

// repeat sends the records that v or an earlier verdict should have counted.
func (r *Repeater) repeat(ctx context.Context, v *client.Verdict, epoch mesh.Epoch) error {
	if epoch > v.Epoch+2 {
		return nil // No verdict has fixed that epoch's roster yet.
	}
	ctx, cancel := context.WithTimeout(ctx, r.Client.Genesis().Schedule.EpochLength()/2)
	defer cancel()
	var sends errgroup.Group
	sends.SetLimit(sendsAtOnce)
	for _, j := range r.jobs {
		if j.sentIn != epoch {
			j.sentIn, j.tries = epoch, triesInAnEpoch
		}
		if j.record.Due > v.Epoch || epoch > lastEpoch(j.record) || j.tries == 0 || ctx.Err() != nil {
			continue
		}
		j.tries--
		sends.Go(func() error {
			err := v.Repeat(ctx, j.record, epoch)
			if err == nil {
				j.tries = 0
			}
			return err
		})
	}
	return sends.Wait()
}

// expireModules keeps all modules while verdicts are thin, since jobs do not age then.
func (r *Repeater) expireModules(ctx context.Context, v *client.Verdict, row *client.Provider) error {
	if v.Thin || row == nil {
		return nil
	}
	return r.Kept.Modules.Expire(v.Epoch, func() (held bool, err error) {
		account, err := v.Account(ctx, row.ID)
		return account != nil && account.JobPay != nil, err
	})
}
