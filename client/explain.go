package client

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

// Subject says what to explain.
type Subject struct {
	Provider ProviderID
	// Item, if not nil, adds the provider's copy of it.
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

func (v *Verdict) questionsOn(s Subject) []Question {
	questions := []Question{{Kind: AskProvider, Provider: s.Provider}, {Kind: AskWrongJobs, Provider: s.Provider}}
	if v.head.HoldsJobPay() {
		questions = append(questions, Question{Kind: AskAccount, Provider: s.Provider})
	}
	if s.Item != nil {
		questions = append(questions, Question{Kind: AskItem, Item: *s.Item})
	}
	return questions
}

// Explain says what auditors saw of a provider, and how near it is to failing.
// It downloads the epoch's inputs.
func (v *Verdict) Explain(ctx context.Context, s Subject) (*Explanation, error) {
	var answers []*Answer
	for _, q := range v.questionsOn(s) {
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
	if x.Copy == nil || x.Copy.Holder == nil || s.SearchEpochs <= 0 {
		return x, nil
	}
	if !s.FetchCatalog && !v.client.hasCatalog() {
		totals, err := v.Totals(ctx)
		if err != nil {
			return nil, err
		}
		if x.Copy.NeedsCatalog = totals.Copies > smallCatalog; x.Copy.NeedsCatalog {
			return x, nil
		}
	}
	return x, v.client.withCatalog(ctx, v.head.Next.Catalog, func(store *catalog.Store) error {
		return v.client.searchChecks(ctx, x.Copy, epoch, s.SearchEpochs, store)
	})
}

// ProveExplanation returns an evidence file with every auditor's signed
// reports, from which CheckEvidence gives the same explanation offline, apart
// from the copy's last check.
func (v *Verdict) ProveExplanation(ctx context.Context, s Subject) ([]byte, error) {
	evidence, err := v.gather(ctx, v.questionsOn(s))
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

// searchChecks goes back from epoch until it finds a check of the copy, or the
// end of the history that servers keep.
func (c *Client) searchChecks(ctx context.Context, held *explain.Copy, epoch explain.Epoch, limit int, store *catalog.Store) error {
	catalogAt := func(seq uint64) (challenge.Catalog, error) { return store.At(seq) }
	for {
		if err := held.Search(epoch, catalogAt); err != nil {
			return err
		}
		e := epoch.Header.Epoch
		if limit--; limit == 0 || len(held.Checks) > 0 || e == c.genesis.Schedule.First {
			return nil
		}
		if f := held.Holder.Finding; f != nil && f.Fails() && batch.VersionUnder(epoch.Charter) >= batch.V2 {
			e = min(e, f.Since+2) // it has not been drawn since auditors learnt of that verdict
		}
		c.options.Progress(fmt.Sprint("searching epoch ", e-1))
		earlier, err := c.At(ctx, e-1)
		if err == nil {
			epoch, err = earlier.withInputs(ctx)
		}
		if remote.Absent(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
