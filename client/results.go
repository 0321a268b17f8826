package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Results are one provider's jobs over a range of epochs.
type Results struct {
	Provider ProviderID `json:"provider"`
	From     Epoch      `json:"from"`
	To       Epoch      `json:"to"`
	// Wrong are those that any verdict of the range lists as confirmed wrong.
	Wrong []WrongJob `json:"wrong"`
	// Records are all on record, newest epoch first. If the provider has been
	// caught once, these are the ones to redo elsewhere.
	Records []JobRecord `json:"records"`
	// Missing lists epochs that were not searched: no server gave their inputs, and
	// over two thirds said that they lack them, as did each of Options.Servers.
	Missing []Epoch `json:"missing"`
	// MoreUntil is the epoch of the last verdict in which the record of a job that has run by now is due.
	// It is 0 if the provider has been barred for so long that all were due by epoch To.
	MoreUntil Epoch `json:"more_until"`
}

// Results lists a provider's jobs in the given number of epochs, up to this
// verdict's. It downloads the inputs of each.
func (v *Verdict) Results(ctx context.Context, provider ProviderID, epochs int) (*Results, error) {
	c, last := v.client, v.head.Epoch
	r := &Results{
		Provider: provider, From: last + 1 - min(Epoch(max(epochs, 1)), last+1-c.genesis.Schedule.First), To: last,
		Records: []JobRecord{}, Missing: []Epoch{},
	}
	convictions, err := v.Convictions(ctx, r.From)
	if err != nil {
		return nil, err
	}
	r.Wrong = slices.DeleteFunc(convictions.Wrong, func(wrong WrongJob) bool { return wrong.Record.Provider != provider })
	r.MoreUntil = c.moreUntil(ctx, last, provider)
	seen := map[Hash]bool{}
	for e := r.To; e >= r.From; e-- {
		c.options.Progress(fmt.Sprint("searching epoch ", e))
		records, err := c.recordsIn(ctx, e, provider, seen)
		if err != nil && !remote.Absent(err) {
			return nil, err
		}
		if err != nil || slices.Contains(convictions.Missing, e) {
			r.Missing = append(r.Missing, e)
		}
		r.Records = append(r.Records, records...)
	}
	return r, nil
}

// dueAhead is how many epochs after its client's latest verdict a record can be due.
const dueAhead = 2

// moreUntil returns Results.MoreUntil, as of the verdict of an epoch.
func (c *Client) moreUntil(ctx context.Context, last Epoch, provider ProviderID) Epoch {
	until := last + dueAhead
	for e := last; e >= c.genesis.Schedule.First && c.barredIn(ctx, e, provider); e-- {
		if until = e + dueAhead; until <= last {
			return 0
		}
	}
	return until
}

// barredIn reports whether an epoch's verdict is known to give a provider no jobs.
func (c *Client) barredIn(ctx context.Context, e Epoch, provider ProviderID) bool {
	v, err := c.At(ctx, e)
	if err != nil {
		return false
	}
	row, err := v.Provider(ctx, provider)
	return err == nil && row.BarredUntil != 0
}

// recordsIn returns the provider's records in an epoch, apart from those seen. A batch may
// carry anything, so only those that an authorized client signed are believed.
func (c *Client) recordsIn(ctx context.Context, e Epoch, provider ProviderID, seen map[Hash]bool) (records []JobRecord, err error) {
	v, err := c.At(ctx, e)
	if err != nil {
		return nil, c.orInputsAbsent(ctx, e, err)
	}
	set, err := c.pool.Inputs(ctx, &v.head.Header, v.charter)
	if err != nil {
		return nil, err
	}
	clients, carriers := job.ClientsOf(v.charter), docket.Carriers{}
	formerClients := sync.OnceValues(func() (docket.FormerClients, error) { return v.formerClients(ctx) })
	var former docket.FormerClients
	for _, b := range set.Batches {
		for _, record := range b.Jobs.Records() {
			if record.Provider != provider || !b.MayCount(v.charter, &record) || seen[record.ID()] {
				continue
			}
			_, known := clients[record.Client]
			if !known && v.charter.Rules().KeepsFormerClients {
				if former, err = formerClients(); err != nil {
					return nil, err
				}
			}
			if record.VerifyClient(v.head.Mesh, former.ClientsFor(&record, clients)) && (known || v.charter.Rules().EndsFormerClients || carriers.Add(record.ID(), b.Author, len(v.charter.Roster))) {
				seen[record.ID()], records = true, append(records, record)
			}
		}
	}
	return records, nil
}

func (v *Verdict) formerClients(ctx context.Context) (docket.FormerClients, error) {
	table, err := v.client.sections(ctx, &v.head.Header, verdict.JobTermsSection)
	if err != nil {
		return nil, err
	}
	state, err := docket.Load(table)
	if err != nil {
		return nil, err
	}
	return state.Former, nil
}

// orInputsAbsent returns why an epoch's verdict was refused, unless its inputs are gone anyway.
// A handover's head outlives them, and the verdicts that could tie it to a later one.
func (c *Client) orInputsAbsent(ctx context.Context, e Epoch, refused error) error {
	if !errors.Is(refused, remote.ErrUntied) {
		return refused
	}
	found, err := c.pool.Head(ctx, c.pool.Origin(), e)
	if err != nil {
		return refused
	}
	if _, err := c.pool.Inputs(ctx, &found.Head.Header, found.Charter()); remote.Absent(err) {
		return err
	}
	return refused
}
