package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

// Subject says what to explain.
type Subject struct {
	Provider ProviderID
	// Item, if not nil, adds the provider's copy of it, or else its shard of the item's stripes.
	Item *ItemID
	// SearchEpochs is how many epochs to search for the copy's last check. Each
	// costs a download of its inputs, and any at all needs the catalog.
	SearchEpochs int
	// FetchCatalog allows a first download of a catalog with over a million
	// copies. Without it that search is left out, and the explanation says so.
	FetchCatalog bool
}

// smallCatalog is the most copies in a catalog that Explain fetches unasked: about 16 MB.
var smallCatalog uint64 = 1_000_000

func (v *Verdict) questionsOn(ctx context.Context, s Subject) ([]Question, error) {
	questions := []Question{{Kind: AskProvider, Provider: s.Provider}, {Kind: AskWrongJobs, Provider: s.Provider}}
	if v.head.HoldsJobPay() || v.charter.Rules().PaysForSeenSlots {
		questions = append(questions, Question{Kind: AskAccount, Provider: s.Provider})
	}
	if s.Item == nil {
		return questions, nil
	}
	held, err := v.heldOf(ctx, s.Provider, *s.Item)
	return append(questions, Question{Kind: AskItem, Item: held}), err
}

// heldOf returns what a provider holds of an item: the item, or else a shard, one that does not pass if there is one. If it holds neither, that is the item too.
func (v *Verdict) heldOf(ctx context.Context, p ProviderID, id ItemID) (ItemID, error) {
	item, err := v.Item(ctx, id)
	if errors.Is(err, ErrNotFound) {
		return id, nil
	} else if err != nil {
		return id, err
	}
	isOwn := func(h Holder) bool { return h.Provider.ID == p }
	if slices.ContainsFunc(item.Holders, isOwn) {
		return id, nil
	}
	held := id
	for _, s := range item.Stripes {
		for _, shard := range s.Shards {
			if i := slices.IndexFunc(shard.Holders, isOwn); i >= 0 && (held == id || shard.Holders[i].Status != CopyPassing) {
				held = shard.ID
			}
		}
	}
	return held, nil
}

// Explain says what auditors saw of a provider, and how near it is to failing.
// It downloads the epoch's inputs.
func (v *Verdict) Explain(ctx context.Context, s Subject) (*Explanation, error) {
	questions, err := v.questionsOn(ctx, s)
	if err != nil {
		return nil, err
	}
	var answers []*Answer
	for _, q := range questions {
		answer, err := v.Ask(ctx, q)
		if err != nil {
			return nil, err
		}
		if q.Kind == AskProvider && answer.Provider == nil {
			return nil, v.notFound(fmt.Sprint("provider ", s.Provider))
		}
		answers = append(answers, answer)
	}
	epoch, err := v.withInputs(ctx)
	if err != nil {
		return nil, err
	}
	x := explain.New(epoch, answers)
	if x.Provider.Inspection != (verdict.Inspection{}) {
		record, err := v.Records(ctx).Record(grounds.Key(s.Provider))
		x.Tests, x.TestsUnknown = grounds.Decode(record), err != nil // servers keep old catalogs for less long than verdicts
	}
	if x.Copy == nil || x.Copy.Holder == nil {
		return x, nil
	}
	if x.Copy.Item != *s.Item {
		x.Copy.ShardOf = s.Item
	}
	return x, v.findChecks(ctx, []*CheckedCopy{x.Copy}, epoch, s.SearchEpochs, s.FetchCatalog)
}

// ProveExplanation returns an evidence file with every auditor's signed
// reports, from which CheckEvidence gives the same explanation offline, apart
// from the copy's last check and the archive's tests.
func (v *Verdict) ProveExplanation(ctx context.Context, s Subject) ([]byte, error) {
	questions, err := v.questionsOn(ctx, s)
	if err != nil {
		return nil, err
	}
	evidence, err := v.gather(ctx, questions)
	if err != nil {
		return nil, err
	}
	epoch, err := v.withInputs(ctx)
	if err != nil {
		return nil, err
	}
	evidence.Inputs = epoch.Inputs.Encode()
	return evidence.Encode(), nil
}

func (v *Verdict) withInputs(ctx context.Context) (explain.Epoch, error) {
	set, err := v.client.pool.Inputs(ctx, &v.head.Header, v.charter)
	return explain.Epoch{Schedule: v.client.genesis.Schedule, Header: &v.head.Header, Charter: v.charter, Inputs: set}, err
}
