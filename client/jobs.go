package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// witnesses is how many auditors get a job's record. The first puts it in a
	// batch, and each other does if those before it have not.
	witnesses = 3
	// leadSlots is the time that they get for that, before the record's epoch ends.
	leadSlots = 5
	// jobOverhead is allowed on top of a job's own time limit, for the provider
	// to receive and compile the module and to read the input.
	jobOverhead = time.Minute
	// uploadRate, in bytes a second, is the least at which a module goes to no further auditor.
	uploadRate = 100 << 10
)

// handOverPace leaves a distant auditor time for a new connection and its answer.
var handOverPace = remote.Pace{Hedge: 600 * time.Millisecond, Width: remote.Small.Width}

// ErrUnaudited means that a job ran, but no auditor took its record. Nobody
// will re-run it, and its provider will not be paid.
var ErrUnaudited = errors.New("no auditor took the job's record")

// Job is a WASI module to run on a stored item, which it reads as standard input.
type Job struct {
	Module []byte
	Input  ItemID
	Args   []string
}

// JobRun says how a job was run.
type JobRun struct {
	Epoch     Epoch     `json:"epoch"` // of the verdict that routed it
	Result    JobResult `json:"result"`
	Record    JobRecord `json:"record"`
	Attempts  []Attempt `json:"attempts"`  // the last one ran it
	Witnesses int       `json:"witnesses"` // auditors that took the record
}

// Run sends a job to the best passing holder of its input that takes jobs,
// moving on if one fails, and hands the signed record to auditors, who re-run
// a secret sample. The archive must have authorized key.
//
// The result is signed, not verified: if its provider is later caught cheating,
// Results lists what to redo. With ErrUnaudited the JobRun is still complete.
func (c *Client) Run(ctx context.Context, key *Key, j Job) (*JobRun, error) {
	v, item, err := c.route(ctx, j.Input)
	if err != nil {
		return nil, err
	}
	if !v.charter.Authorizes(key.Public().Sign) {
		return nil, fmt.Errorf("the archive has not authorized this key to submit jobs, as of epoch %d", v.Epoch)
	}
	params := v.charter.Params
	order := job.NewProgram(key.Public().Sign, j.Module, params).On(c.epochIn(0), 0, item.ID, item.Size, j.Args...)
	if err := errors.Join(order.Check(params), order.CheckModule(j.Module, params)); err != nil {
		return nil, err
	}
	run := &JobRun{Epoch: v.Epoch}
	var failures []error
	for _, h := range c.ranked(item.Passing()) {
		p := &h.Provider
		if !p.TakesJobs() {
			continue
		}
		order.Provider, order.Epoch = p.ID, c.epochIn(0)
		run.Result, run.Record, err = c.submit(ctx, key, p, order, j.Module, params)
		if run.Attempts = append(run.Attempts, attempt(p, uint64(len(run.Result.Output)), err)); err == nil {
			return run, c.handOver(ctx, key, run, j.Module, v.charter.Roster)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		failures = append(failures, fmt.Errorf("%s: %w", p.Name, err))
	}
	if failures == nil {
		return nil, fmt.Errorf("item %s has %w that takes jobs in verdict %d%s", j.Input, ErrNoHolder, v.Epoch, statuses(item))
	}
	return nil, fmt.Errorf("no passing holder ran the job:\n%w", errors.Join(failures...))
}

// epochIn returns the epoch that will be running so many slots from now.
func (c *Client) epochIn(slots time.Duration) Epoch {
	s := c.genesis.Schedule
	e, _, _ := s.At(c.options.Now().Add(slots * s.SlotLength()))
	return max(e, s.First)
}

func (c *Client) submit(ctx context.Context, key *Key, p *Provider, order job.Job, module []byte, params mesh.Params) (JobResult, JobRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(params.JobMillis)*time.Millisecond+jobOverhead)
	defer cancel()
	return job.Caller{HTTP: c.guarded, Mesh: c.pool.Origin().Mesh, Secret: key}.Submit(ctx, p.URL, p.Key, order, module)
}

// handOver countersigns the record and gives it to auditors chosen at random.
// One that refuses is replaced, and one that is silent is joined by others.
func (c *Client) handOver(ctx context.Context, key *Key, run *JobRun, module []byte, roster mesh.Roster) error {
	if err := run.Record.Countersign(key, c.pool.Origin().Mesh, c.epochIn(leadSlots)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnaudited, err)
	}
	auditors := make([]remote.Server, len(roster))
	for i, seat := range rand.Perm(len(roster)) {
		auditors[i] = remote.Server{URL: strings.TrimRight(roster[seat].URL, "/"), HTTP: c.auditors}
	}
	record, moduleName := run.Record.Encode(), "v1/modules/"+run.Record.Module.String()
	var err error
	run.Witnesses, err = remote.Spread(ctx, auditors, witnesses, handOverPace, func(ctx context.Context, to remote.Copy) error {
		status, err := to.Send(ctx, http.MethodPost, fmt.Sprint("v1/jobs?rank=", to.Rank), record)
		if status == http.StatusAccepted { // it lacks the module
			to.Extend(remote.Large.Hedge + time.Duration(len(module))*time.Second/uploadRate)
			_, err = to.Send(ctx, http.MethodPut, moduleName, module)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnaudited, err)
	}
	return nil
}
