package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	witnesses = job.Witnesses
	// leadSlots is the time that they get to carry a record, before its epoch ends.
	leadSlots = 5
	// fullAuditors is how many must say that an epoch's batches are full for the
	// client to believe it, and ask no others.
	fullAuditors = 3 * witnesses
	// jobRounds is how often a holder is tried that is busy or out of reach. The pause between rounds doubles.
	jobRounds     = 4
	firstJobPause = 250 * time.Millisecond
	// verdictPause is the time between two looks for a verdict that jobs wait for.
	verdictPause = 2 * time.Second
	// callsAtOnce is for how many calls connections are kept: those of 16 jobs that reach their witnesses together.
	callsAtOnce = 16 * witnesses
	// uploadRate, in bytes a second, is the least at which a module goes to no further auditor.
	uploadRate = 100 << 10
)

// handOverPace leaves a distant auditor time for a new connection and its answer.
var handOverPace = remote.Pace{Hedge: 600 * time.Millisecond, Width: remote.Small.Width}

// ErrUnaudited means that a job ran, but that too few auditors took its record. It may
// never be re-run, nor its provider paid.
var ErrUnaudited = errors.New("too few auditors took the job's record")

// ErrFull means that auditors take no more records until the next verdict: the epochs whose
// charters are fixed are full, or over. It comes with ErrUnaudited if the job has run.
var ErrFull = errors.New("auditors have no room for job records until the next verdict")

// ErrUnrunnable means that the module is invalid, or needs too much time, stack or memory.
var ErrUnrunnable = job.ErrUnrunnable

// JobStderr returns the ends of the module's standard error from an ErrUnrunnable, if the module had begun to run.
func JobStderr(err error) []byte { return job.StderrOf(err) }

// ErrBusy means that a holder's places were all taken by other jobs.
var ErrBusy = job.ErrBusy

// ErrJobRefused means that the key may not submit jobs, or that the job is over a limit or holds a secret key.
var ErrJobRefused = errors.New("job refused")

// ErrInputTooLarge comes with ErrJobRefused if it is the item that is over the limit.
var ErrInputTooLarge = errors.New("the item is too large for a job")

// Job is a WASI module to run on a stored item, which it reads as standard input.
type Job struct {
	Module []byte
	Input  ItemID
	// NoInput runs the module on no item, at any provider. Its standard input is empty.
	NoInput bool
	Args    []string
	// InputFile gives the module the item as the read-only file /input too. It needs rules 5.
	InputFile bool
	// MemoryBytes and OutputBytes are the job's limits, at most the mesh's. Zero means 64 MiB of
	// memory and 1 MiB of output, or 256 MiB with an Output; or the mesh's limit if that is lower.
	MemoryBytes, OutputBytes uint64
	// Files are mounted read-only under /in. They, NoInput, arguments of over 256 bytes and the four fields
	// below need rules 7. With any of those the job has /in, /input, /tmp and /out, and JobRun.Files has what it left in /out.
	Files *JobFiles
	Env   []string // each NAME=VALUE
	// Seed changes the job's random bytes, which otherwise depend only on its module, files, input and arguments.
	Seed string
	// TimeLimit, unless zero, gives the job less time than the mesh would.
	TimeLimit time.Duration
	// DiskBytes is the quota of /tmp and /out together. Zero means 64 MiB. The default of OutputBytes, which counts /out too, grows by it.
	DiskBytes uint64
	// Dated gives the job's files times of their own, without which programs take any two of one size for equal, and shows it the empty
	// folders among its Files. It also keeps TimeLimit and DiskBytes from changing its random bytes. Set it if Client.DatesJobs allows.
	// It is off by default so that a job of an earlier release gives the result that it gave.
	Dated bool
	// Output, if not nil, gets the job's output in place of JobResult.Output. It is written
	// once, after the provider's signature is verified. Until then a large output is in a temporary file.
	Output io.Writer
	// Avoid lists providers that must not run the job, such as those whose results it is to replace.
	Avoid []ProviderID
}

// JobRun says how a job was run.
type JobRun struct {
	Epoch     Epoch     `json:"epoch"` // of the verdict that routed it
	Result    JobResult `json:"result"`
	Files     []JobFile `json:"files,omitempty"` // those in /out, by name
	Record    JobRecord `json:"record"`
	Attempts  []Attempt `json:"attempts"`  // the last one ran it
	Witnesses int       `json:"witnesses"` // auditors that took the record
	// ProviderHasRecord says that the provider took the record too, and will repeat it until it is counted. That needs rules 7.
	ProviderHasRecord bool `json:"provider_has_record"`
	Routing

	manifest *job.Manifest
}

// Run sends a job to the best passing holder of its input that takes jobs, or for an input
// in stripes to another provider, which fetches it. It moves on if one fails by no fault of the module, and comes back to those that were
// busy or out of reach. If one is silent or takes far longer than is usual, the job goes to the next as well. It hands the signed record to auditors, who re-run a secret
// sample. The archive must have authorized key.
//
// The result is signed, not verified, and its provider may be caught cheating later. Verdict.Convictions
// says whether it has been; the job should then run again, with that provider in Job.Avoid. With ErrUnaudited the JobRun is still complete.
func (c *Client) Run(ctx context.Context, key *Key, j Job) (*JobRun, error) {
	var output jobOutput
	defer output.discard()
	for {
		// A refused record is not signed again for a later epoch: a lying auditor
		// could carry the first too, and have one job paid twice.
		run, err := c.run(ctx, key, j, &output)
		if errors.Is(err, ErrFull) && !c.JobsResume().After(c.options.Now()) {
			continue
		}
		if run != nil {
			if err := output.deliver(j.Output, run); err != nil {
				return nil, fmt.Errorf("writing the job's output: %w", err)
			}
		}
		return run, err
	}
}

// JobsResume returns when to try Run again. That is in the past, unless Run would give ErrFull.
func (c *Client) JobsResume() time.Time {
	c.mu.Lock()
	newest := c.newest
	c.mu.Unlock()
	if newest == nil || c.hasRoom(&Charters{Epoch: newest.Epoch}) {
		return time.Time{}
	}
	s := c.genesis.Schedule
	if cutoff := s.Cutoff(newest.Epoch + 1); cutoff.After(c.options.Now()) {
		return cutoff
	}
	return c.options.Now().Add(min(s.SlotLength(), verdictPause))
}

// hasRoom reports whether auditors would take the record of a job that begins now.
func (c *Client) hasRoom(charters *Charters) bool {
	return max(c.epochIn(1), Epoch(c.fullThrough.Load())+1) <= charters.LastFixed()
}

// A preparedJob is a job that the mesh allows, with all that is needed to send it to any provider.
type preparedJob struct {
	Job
	packedJob
	key      *Key
	verdict  *Verdict
	item     *Item
	routing  Routing
	charters *Charters
	params   mesh.Params
	order    job.Job // send gives it a provider, an epoch and a nonce
}

// prepareJob looks up a job's input, checks that auditors would take its record, and leaves its files with them.
func (c *Client) prepareJob(ctx context.Context, key *Key, j Job) (*preparedJob, error) {
	v, item, routing, err := c.routeJob(ctx, j)
	if err != nil {
		return nil, err
	}
	charters, err := v.Charters(ctx)
	if err != nil {
		return nil, err
	}
	// Providers go by the running epoch, and auditors by the one in which the record is due.
	for _, epoch := range [...]Epoch{c.epochIn(0), c.dueEpoch(charters)} {
		if !job.MaySubmit(charters.For(epoch), key.Public().Sign) {
			return nil, fmt.Errorf("%w: the archive has not authorized this key to submit jobs, as of epoch %d", ErrJobRefused, epoch)
		}
	}
	params := charters.For(c.epochIn(0)).Params
	module, err := c.modules.check(j.Module)
	if errors.Is(err, ErrUnrunnable) {
		return nil, err
	} else if err = cmp.Or(err, j.Files.CheckSendable(slices.Concat(j.Args, j.Env)...)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrJobRefused, err)
	}
	packed := j.pack(module)
	order, err := j.order(packed, params, item.Size)
	if err != nil {
		if item.Size > params.JobInputBytes {
			err = fmt.Errorf("%w: %w", ErrInputTooLarge, err)
		}
		return nil, fmt.Errorf("%w: %w", ErrJobRefused, err)
	}
	if err := c.checkNotPrivate(ctx, j, item); err != nil {
		return nil, err
	}
	if !c.hasRoom(charters) {
		return nil, ErrFull
	}
	order.Client = job.Tag(key.Public().Sign)
	prepared := &preparedJob{
		Job: j, packedJob: packed, key: key, verdict: v, item: item, routing: routing, charters: charters, params: packed.manifest.Narrow(params), order: order,
	}
	return prepared, c.deposit(ctx, prepared, parts.FewKeepers)
}

// routeJob is route for a job's input. For a job with none it makes up an item that has no holders, and whose ID draws its runners.
func (c *Client) routeJob(ctx context.Context, j Job) (*Verdict, *Item, Routing, error) {
	if !j.NoInput {
		return c.route(ctx, j.Input)
	}
	item := new(Item)
	_, _ = rand.Read(item.ID[:]) // documented never to fail
	c.prefetchForJob()
	v, err := c.recent(ctx)
	if err != nil {
		return nil, nil, Routing{}, err
	}
	return v, item, c.routing(ctx, v, nil), nil
}

// send runs a job at one provider, and waits as long as ctx allows. If it fails, what it wrote to output must not be used.
func (c *Client) send(ctx context.Context, j *preparedJob, p *Provider, output io.Writer) (JobResult, JobRecord, error) {
	order := j.order.Program.On(c.epochIn(0), p.ID, j.Input, j.order.InputSize, j.args...) // A provider takes an order once.
	caller := job.Caller{HTTP: c.guarded, Mesh: c.pool.Origin().Mesh, Secret: j.key}
	if j.viaAuditors() {
		caller.Permit = c.partSender(j.key, j.charters).Permit(j.hash)
	}
	result, record, err := caller.Submit(ctx, p.URL, p.Key, order, j.sent, output)
	if errors.Is(err, job.ErrNoPart) { // Its keepers may have lied, or dropped it.
		err = errors.Join(err, c.deposit(ctx, j, parts.MaxKeepers))
	}
	if errors.Is(err, fetch.ErrWayFailed) && !errors.Is(err, job.ErrTryAgain) { // a relay may have used up the time
		err = fmt.Errorf("%w: %w", job.ErrTryAgain, err)
	}
	return result, record, err
}

// epochIn returns the epoch that will be running so many slots from now. However slow the
// clock is, an epoch that has a verdict is over.
func (c *Client) epochIn(slots time.Duration) Epoch {
	s := c.genesis.Schedule
	e, _, _ := s.At(c.options.Now().Add(slots * s.SlotLength()))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest != nil {
		e = max(e, c.newest.Epoch+1)
	}
	return max(e, s.First)
}

// dueEpoch returns the epoch that is to count a record that is handed over now. Its charter is
// fixed, so no change can remove the record's client or auditors before then.
func (c *Client) dueEpoch(charters *Charters) Epoch {
	return min(max(c.epochIn(leadSlots), Epoch(c.fullThrough.Load())+1), charters.LastFixed())
}

// renewed returns the newest verdict's charters, since a job can outlast those that it began with.
// If there are none to be had, it returns the old ones.
func (c *Client) renewed(ctx context.Context, old *Charters) *Charters {
	if c.epochIn(0) <= old.Epoch+1 { // no newer verdict can exist
		return old
	}
	if v, err := c.recent(ctx); err == nil && v.Epoch > old.Epoch {
		if charters, err := v.Charters(ctx); err == nil {
			return charters
		}
	}
	return old
}

// recordRun hands a job's record to auditors, and then to its provider. If the auditors are full the
// job will run again, so the provider does not get the record.
func (c *Client) recordRun(ctx context.Context, key *Key, p *Provider, run *JobRun, module []byte, charters *Charters) (err error) {
	run.Witnesses, err = c.handOver(ctx, key, &run.Record, module, charters)
	if !errors.Is(err, ErrFull) {
		run.ProviderHasRecord = c.returnRecord(ctx, p, run.Record, charters)
	}
	return err
}

// handOver countersigns a record and gives it to auditors of its due epoch, chosen at random. One that
// refuses is replaced, and one that is silent is joined by others. It returns how many took it.
func (c *Client) handOver(ctx context.Context, key *Key, rec *JobRecord, module []byte, charters *Charters) (int, error) {
	due := c.dueEpoch(charters)
	roster := charters.For(due).Roster
	if err := rec.Countersign(key, c.pool.Origin().Mesh, due); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnaudited, err)
	}
	auditors, ids := c.shuffled(roster), map[string]AuditorID{}
	for _, a := range roster {
		ids[baseURL(a)] = a.ID
	}
	signed := *rec // attempts may outlast this call
	record := rec.Encode()
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var full atomic.Int32
	offer := func(ctx context.Context, to remote.Copy) error {
		signature := job.Witness{Auditor: ids[to.URL], Rank: to.Rank}.Sign(key, c.pool.Origin().Mesh, &signed)
		status, err := to.SendOften(ctx, http.MethodPost, fmt.Sprintf("v1/jobs?rank=%d&signature=%x", to.Rank, signature[:]), record)
		if refusal, ok := errors.AsType[*remote.StatusError](err); ok && refusal.Code == http.StatusTooManyRequests && full.Add(1) == fullAuditors {
			enough()
		}
		if status == http.StatusAccepted { // it lacks the module
			to.Extend(remote.Large.Hedge + time.Duration(len(module))*time.Second/uploadRate)
			err = c.giveModule(ctx, key, to, &signed, module, charters)
		}
		return err
	}
	isFull := func() bool { return int(full.Load()) >= min(fullAuditors, roster.Faulty()+1) }
	needed := min(witnesses, roster.Faulty()+1) // fewer could all be liars, though honest ones are there to be had
	taken, err := remote.Spread(ctx, auditors, witnesses, handOverPace, offer)
	for round := 0; err == nil && taken < needed && !isFull() && round < jobRounds-1 && wait.For(ctx, firstJobPause<<round); round++ {
		full.Store(0) // so that no auditor's word counts twice
		taken, err = remote.Spread(ctx, auditors, witnesses, handOverPace, offer)
	}
	// Backups are refused first, so most records move on before any is refused altogether.
	if taken < witnesses && isFull() {
		for old := c.fullThrough.Load(); old < uint64(due) && !c.fullThrough.CompareAndSwap(old, uint64(due)); old = c.fullThrough.Load() {
		}
		if taken < needed {
			err = ErrFull
		}
	} else if err == nil && taken < needed {
		err = fmt.Errorf("%d did, and %d must", taken, needed)
	}
	if err != nil {
		return taken, fmt.Errorf("%w: %w", ErrUnaudited, err)
	}
	return taken, nil
}
