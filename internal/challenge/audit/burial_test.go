package audit

import (
	"context"
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Rechecks of a provider are capped and go oldest first, so a claim that no
// recheck decides could keep its place at the head of the queue.
func TestClaimsThatCannotBeDecidedBuryNoTrueOne(t *testing.T) {
	const endless = 99 // the job that gives auditors no result
	for name, decoy := range map[string]func(*rig, mesh.Epoch) job.Record{
		"forged": func(r *rig, due mesh.Epoch) job.Record {
			rec := r.record(0, 0, job.Digest{1}, due)
			rec.Result[0]++
			return rec
		},
		"no result":   func(r *rig, due mesh.Epoch) job.Record { return r.record(0, 0, job.Digest{endless}, due) },
		"discredited": func(r *rig, due mesh.Epoch) job.Record { return r.record(0, 0, job.Digest{1}, due) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 2, 5, 1, func(r *rig) {
				r.adjust = func(seat int, c *Config) {
					c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
						if rec.Result[0] == endless {
							return job.Digest{}, errors.New("ran out of time")
						}
						return job.Digest{1}, nil
					}
					if seat > 4 {
						c.Edit = func(at batch.Origin, _ *challenge.Plan, body *batch.Body) {
							*body = batch.Body{}
							if at.Slot == 0 {
								body.Claims = []batch.Claim{{Kind: batch.WrongJob, Job: new(decoy(r, at.Epoch))}}
							}
						}
					}
				}
				r.startAll()
				for range 6 {
					r.verdict()
				}
				for n := range 5 {
					r.carry(r.record(0, n+1, job.Digest{2}, 7), 1)
				}
				if r.verdict(); r.rows[0].BarredUntil == 0 {
					r.t.Error("the cheat was not barred in the epoch of its wrong results")
				}
			})
		})
	}
}
