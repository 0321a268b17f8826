package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// returnTime bounds the wait for a provider to take its job's record.
const returnTime = 5 * time.Second

// returnRecord gives a provider the countersigned record of its job, so that it can see to its own pay.
// The job's result stands whether or not the provider takes it.
func (c *Client) returnRecord(ctx context.Context, p *Provider, rec JobRecord, charters *Charters) bool {
	if !charters.For(rec.Due).Rules().ListsCountedJobs {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, returnTime)
	defer cancel()
	provider := remote.Server{URL: strings.TrimRight(p.URL, "/"), HTTP: c.guarded}
	_, err := provider.SendOften(ctx, http.MethodPost, job.RecordPath[1:], rec.Encode())
	return err == nil
}

// CountedJobs returns a test of whether this very verdict counts a job of a provider. Under rules 1 to 6 it finds none.
func (v *Verdict) CountedJobs(ctx context.Context, provider ProviderID) (counts func(job Hash) bool, err error) {
	answer, err := v.Ask(ctx, Question{Kind: proof.CountedJobs, Provider: provider})
	if err != nil {
		return nil, err
	}
	return func(id Hash) bool {
		_, found := slices.BinarySearch(answer.CountedJobs, docket.ShortID(id))
		return found
	}, nil
}

// Repeat hands a record that is overdue to the three auditors that take it in an epoch, which must be one of the
// two after this verdict. It is for the job's provider, and needs rules 7. It fails unless all three take it.
func (v *Verdict) Repeat(ctx context.Context, rec JobRecord, epoch Epoch) error {
	charters, err := v.Charters(ctx)
	if err != nil {
		return err
	}
	if epoch <= v.Epoch || epoch > charters.LastFixed() {
		return fmt.Errorf("verdict %d does not say who takes job records in epoch %d", v.Epoch, epoch)
	}
	roster := charters.For(epoch).Roster
	seats := job.RepeatSeats(rec.ID(), epoch, len(roster))
	return errors.Join(v.client.postToSeats(ctx, roster, seats, fmt.Sprint(job.RepeatPath[1:], "?epoch=", epoch), rec.Encode())...)
}

// postToSeats sends a body to some auditors at once, and returns the error of each.
func (c *Client) postToSeats(ctx context.Context, roster mesh.Roster, seats []int, path string, body []byte) []error {
	failures := make([]error, len(seats))
	var sends sync.WaitGroup
	for i, seat := range seats {
		auditor := remote.Server{URL: baseURL(roster[seat]), HTTP: c.auditors}
		sends.Go(func() { _, failures[i] = auditor.Send(ctx, http.MethodPost, path, body) })
	}
	sends.Wait()
	return failures
}
