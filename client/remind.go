package client

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// ErrUncounted means that records have grown too old to be handed over, and no verdict has counted them.
var ErrUncounted = errors.New("no verdict has counted some job records, and it is too late to hand them to other auditors")

// Remind hands to other auditors those of a module's records that two verdicts could have
// counted, and have not. Their first auditors may be cut off for longer than a record lasts.
// It returns the records that are still to be counted. Call it with those after each verdict.
//
// It downloads the verdict's lists of paid jobs if any record is that old. Under rules 1 to 3 it does
// nothing and returns no records, since a job that is handed over twice could be paid twice.
func (v *Verdict) Remind(ctx context.Context, key *Key, module []byte, records []JobRecord) (uncounted []JobRecord, err error) {
	if !v.charter.Rules().PaysEachJobOnce {
		return nil, nil
	}
	late := func(rec JobRecord) bool { return rec.Due < v.Epoch }
	if !slices.ContainsFunc(records, late) {
		return records, nil
	}
	c := v.client
	table, err := c.sections(ctx, &v.head.Header, verdict.PaidSection)
	if err != nil {
		return records, err
	}
	state, err := docket.Load(table)
	if err != nil {
		return records, err
	}
	charters, err := v.Charters(ctx)
	if err != nil {
		return records, err
	}
	var givenUp error
	for _, rec := range records {
		if state.Paid.Has(rec.ID()) {
			continue
		}
		if charters.LastFixed() > rec.Epoch+job.MaxDelay {
			if state.Paid.First() <= rec.Due { // otherwise a verdict that is no longer listed may have counted it
				givenUp = ErrUncounted
			}
			continue
		}
		// After one failure the rest wait for the next verdict, since each could take as long.
		if again := rec; late(rec) && err == nil && c.hasRoom(charters) {
			if _, err = c.handOver(ctx, key, &again, module, charters); err == nil {
				rec = again
			}
		}
		uncounted = append(uncounted, rec)
	}
	return uncounted, errors.Join(err, givenUp)
}
