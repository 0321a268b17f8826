package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// Dispute asks seven auditors to run again a job that key has ordered, and whose result the caller has found wrong.
// If they find the same, a verdict soon convicts the provider. It succeeds if any of them takes the dispute.
//
// Call it again after each verdict until the provider is barred, since other auditors then get it. It fails once the job
// is over 32 epochs old. An auditor refuses a client for an epoch once two of its disputes were unfounded.
func (v *Verdict) Dispute(ctx context.Context, key *Key, rec JobRecord) error {
	charters, err := v.Charters(ctx)
	if err != nil {
		return err
	}
	epoch := min(v.client.epochIn(0), charters.LastFixed())
	// A job can be claimed for four verdicts from its due epoch, so an old record is signed anew. It is still paid only once.
	if rec.Due < epoch && charters.For(epoch).Rules().PaysEachJobOnce {
		if err := rec.Countersign(key, v.client.pool.Origin().Mesh, epoch); err != nil {
			return fmt.Errorf("it is too late for a dispute: %w", err)
		}
	}
	roster := charters.For(epoch).Roster
	signature := rec.SignDispute(key, v.client.pool.Origin().Mesh, epoch)
	path := fmt.Sprintf("%s?epoch=%d&signature=%x", job.DisputePath[1:], epoch, signature[:])
	failures := v.client.postToSeats(ctx, roster, job.DisputeSeats(rec.ID(), epoch, len(roster)), path, rec.Encode())
	if slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("no auditor took the dispute: %w", errors.Join(failures...))
}
