package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// Earnings is one provider's part in the reward of a range of epochs. Each epoch has Whole.
type Earnings = reward.Earnings

// Seen says which slots of its epoch a verdict pays storage for, and how much of the reward is for the others.
type Seen = verdict.Seen

// Earned says how a provider's share in one verdict came about.
type Earned = verdict.Earned

// settlingEpochs is how many verdicts after a range are read at a time. The first usually settles all.
const settlingEpochs = 16

// Earnings returns what a provider earned in a range of epochs, exactly as `auditmesh rewards`
// counts it. It reads later verdicts for as long as any of that is held, and fails if one is missing.
// It leaves out what the latest verdict withholds from a convicted provider.
// It downloads only proofs, of about 1 kB an epoch.
func (c *Client) Earnings(ctx context.Context, id ProviderID, from, to Epoch) (*Earnings, error) {
	if first := c.genesis.Schedule.First; from < first || from > to || to-from >= reward.MaxEpochs {
		return nil, fmt.Errorf("%d to %d is no range of this mesh's epochs, which begin at %d", from, to, first)
	}
	// A range that reaches into the future is refused before any download.
	if _, err := c.At(ctx, to); err != nil {
		return nil, err
	}
	payees, err := c.Payees(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := c.Latest(ctx)
	if err != nil {
		return nil, err
	}
	book := reward.NewBook(id, from, to)
	if row, err := latest.Provider(ctx, id); err == nil {
		book.SetConvictions(reward.ConvictionsIn(*row))
	} else if !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	for next := from; next <= to; next += proof.MaxStatementEpochs {
		if err := c.enter(ctx, book, payees, id, next, min(next+proof.MaxStatementEpochs-1, to)); err != nil {
			return nil, err
		}
	}
	for next := to + 1; next <= latest.Epoch && book.Waiting(); next += settlingEpochs {
		if err := c.enter(ctx, book, payees, id, next, min(next+settlingEpochs-1, latest.Epoch)); err != nil {
			return nil, err
		}
	}
	return book.Earnings(), nil
}

// enter gives a book the entries of one statement.
func (c *Client) enter(ctx context.Context, book *reward.Book, payees *Payees, id ProviderID, from, to Epoch) error {
	last, err := c.At(ctx, to)
	if err != nil {
		return err
	}
	entries, err := c.pool.Statement(ctx, id, from, &last.head.Header)
	if err != nil {
		return err
	}
	charter, hash := last.charter, last.head.Terms.Charter
	for i := range entries {
		h := &entries[i].Header
		if row := entries[i].Provider; row != nil {
			if row.Payee, err = payees.of(ctx, h.Epoch, h.After.Catalog.Seq, id, row.Payee); err != nil {
				return err
			}
		}
		if err := payees.correctFormer(ctx, entries[i].FormerPayees); err != nil {
			return err
		}
		// A charter can be as large as the whole statement, and matters only to pay that is held.
		if h.Terms.Charter != hash && (book.Waiting() || entries[i].Held > 0 || entries[i].JobPay != nil) {
			hash = h.Terms.Charter
			if charter, err = c.pool.Charter(ctx, hash); err != nil {
				return err
			}
		}
		if err := book.Enter(&entries[i], charter, func() (bool, error) { return c.planUnknown(ctx, h, charter) }); err != nil {
			return err
		}
	}
	return nil
}

// planUnknown is reward.PlanUnknown for a verdict. One verified provider refutes it, so it seldom needs the rows.
func (c *Client) planUnknown(ctx context.Context, h *verdict.Header, charter *mesh.Charter) (bool, error) {
	answer, err := c.pool.Ask(ctx, h, charter, Question{Kind: AskCoverage})
	if err != nil || answer.Coverage != nil && answer.Coverage.Verified > 0 {
		return false, err
	}
	table, err := c.sections(ctx, h, verdict.Providers)
	if err != nil {
		return false, err
	}
	rows, err := table.ProviderRows()
	return reward.PlanUnknown(charter, rows), err
}
