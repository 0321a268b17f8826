package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Convictions are the results that auditors confirmed wrong in a range of verdicts.
type Convictions struct {
	From Epoch `json:"from"`
	To   Epoch `json:"to"`
	// Wrong is in order of epoch. It also has any earlier ones that those verdicts still list.
	Wrong []WrongJob `json:"wrong"`
	// Missing lists the epochs whose convictions are unknown, since servers no longer keep their verdicts.
	Missing []Epoch `json:"missing"`
}

// Against returns the first conviction of a provider after the verdict that sent it a job, or nil.
// Auditors re-run only a sample, so after one conviction any result of that provider may be wrong.
func (c *Convictions) Against(provider ProviderID, routed Epoch) *WrongJob {
	for i := range c.Wrong {
		if wrong := &c.Wrong[i]; wrong.Record.Provider == provider && wrong.Caught > routed {
			return wrong
		}
	}
	return nil
}

// Convictions returns those of the verdicts from an epoch up to this one. A verdict lists a conviction only for
// a while, so this reads earlier verdicts too: about one in eight.
//
// To learn whether a JobRun still stands, pass its Epoch + 1, and then call Against.
func (v *Verdict) Convictions(ctx context.Context, from Epoch) (*Convictions, error) {
	c := v.client
	found := &Convictions{From: max(from, c.genesis.Schedule.First), To: v.Epoch, Wrong: []WrongJob{}, Missing: []Epoch{}}
	for e := found.To; e >= found.From; {
		wrong, since, err := v.wrongJobsAt(ctx, e)
		if remote.Absent(err) {
			found.Missing, since = append(found.Missing, e), e
		} else if err != nil {
			return nil, fmt.Errorf("reading the convictions of verdict %d: %w", e, err)
		}
		found.Wrong, e = append(found.Wrong, wrong...), since-1
	}
	byEpoch := func(a, b WrongJob) int {
		return cmp.Or(cmp.Compare(a.Caught, b.Caught), bytes.Compare(a.Key(), b.Key()))
	}
	slices.SortFunc(found.Wrong, byEpoch)
	found.Wrong = slices.CompactFunc(found.Wrong, func(a, b WrongJob) bool { return byEpoch(a, b) == 0 })
	return found, nil
}

// wrongJobsAt returns the wrong results that this verdict or an earlier one lists. They include all that were caught from epoch since on.
func (v *Verdict) wrongJobsAt(ctx context.Context, e Epoch) (wrong []WrongJob, since Epoch, err error) {
	c := v.client
	if e != v.Epoch {
		if v, err = c.At(ctx, e); err != nil {
			return nil, 0, c.orInputsAbsent(ctx, e, err)
		}
	}
	since = e
	if v.charter.Rules().PaysEachJobOnce {
		since = max(e+1-min(e, docket.ConvictionEpochs), v.head.Terms.CharterSince)
	}
	if v.head.Commitment(verdict.WrongJobs).Count == 0 {
		return nil, since, nil
	}
	table, err := c.sections(ctx, &v.head.Header, verdict.WrongJobs)
	if err != nil {
		return nil, 0, err
	}
	state, err := docket.Load(table)
	if err != nil {
		return nil, 0, err
	}
	return state.WrongJobs, since, nil
}
