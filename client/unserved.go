package client

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// noticesAtOnce bounds the connections of NotifyUnserved, which must not fill a thin line.
const noticesAtOnce = 32

// NotifyUnserved asks every auditor to fetch a daemon's statement of the copies that it does not serve, from the
// provider's listed address. It fails if too few take the notice for the statement to count. It does nothing
// under rules that take no statements. Latest is the newest verdict, or nil before the first.
func (c *Client) NotifyUnserved(ctx context.Context, latest *Verdict, key *Key, provider ProviderID) error {
	charter, seen := c.genesis.Charter, c.genesis.Schedule.First-1
	if latest != nil {
		charters, err := latest.Charters(ctx)
		if err != nil {
			return err
		}
		charter, seen = charters.For(c.epochIn(0)), latest.Epoch
	}
	if !charter.Rules().TakesStatements {
		return nil
	}
	notice := statement.NewNotice(key, c.pool.Origin().Mesh, provider, seen).Encode()
	var calls errgroup.Group
	var taken atomic.Int32
	calls.SetLimit(noticesAtOnce)
	for _, auditor := range c.shuffled(charter.Roster) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, charter.Params.AnswerTime())
			defer cancel()
			_, err := auditor.Send(ctx, http.MethodPost, statement.Path, notice)
			if err == nil {
				taken.Add(1)
			}
			return err
		})
	}
	if err := calls.Wait(); int(taken.Load()) <= mesh.Faulty(len(charter.Roster)) {
		return fmt.Errorf("only %d of %d auditors took the notice: %w", taken.Load(), len(charter.Roster), err)
	}
	return nil
}
