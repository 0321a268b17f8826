package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// leastRate is how many bytes a second a new holder must take, after a time to begin. It is half a Mbit/s.
	leastRate = 62_500
	// triesEach is how many providers a shard is offered to in one job.
	triesEach = 8
	// probeBytes is how much of a new shard is read to see that its holder serves it.
	probeBytes = 1 << 10
)

var errBudget = errors.New("the limit on bytes is reached")

// A job is the work on one stripe. It holds facts, and no decision: those are made at signing.
type job struct {
	*round
	*health.Stripe
	worker string
	err    error

	mu sync.Mutex
	// targets has the provider that each wanted shard is being sent to, or has been. barred have failed at one.
	targets map[int]mesh.ProviderID
	barred  []mesh.ProviderID
	// made are the shards that were uploaded, and whole the listed copies that did not count and have been read whole.
	made, whole []plan.ShardCopy
}

func (j *job) run(ctx context.Context) error {
	if j.findWhole(ctx); j.Missing() == nil {
		return ctx.Err()
	}
	wanted, short := j.chooseAll()
	defer func() {
		for shard, p := range j.targets {
			if !slices.Contains(j.made, plan.ShardCopy{Shard: shard, Provider: p}) {
				j.giveBack(shard, p, nil)
			}
		}
		j.budget.GiveBack(uint64(len(wanted)-len(j.made)) * j.ID.ShardSize())
	}()
	if len(wanted) == 0 || j.how.DryRun {
		for _, shard := range wanted {
			j.made = append(j.made, plan.ShardCopy{Shard: shard, Provider: j.targets[shard]})
		}
		return short
	}
	if j.worker != "" {
		err := j.rebuildBy(ctx, remote{j.worker, j.sender.Secret()}, wanted)
		if !errors.Is(err, place.ErrCarrier) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err, short)
		}
		j.warn(fmt.Sprintf("rebuilding stripe %s on this machine: %v", j.ID, err))
	}
	left := slices.DeleteFunc(slices.Clone(wanted), func(shard int) bool {
		p, chosen := j.targets[shard]
		return !chosen || slices.Contains(j.made, plan.ShardCopy{Shard: shard, Provider: p})
	})
	err := j.rebuildBy(ctx, local{j.sender.Reader().Shards, j.dir}, left)
	return cmp.Or(ctx.Err(), err, short)
}

// mayServe reports whether a copy that does not count is at a provider that may be up, and has nothing against it as a whole.
// One that is replaced because nobody audits it would be no better for being read or written again.
func (j *job) mayServe(shard int, c plan.Copy) bool {
	h := j.stripes.Judge.Health
	if holder, _ := j.Items[shard].Holder(c.Provider); j.stripes.Judge.Copy(&j.Items[shard].ID, holder).State == plan.Lapsed {
		return false
	}
	return !c.Leaving && (h.Usable(c.Provider) || h.Untested(c.Provider))
}

// findWhole reads the missing shards at holders that are up. One may have been mended, or written anew by a round
// that no verdict shows yet, or be in doubt only because a stolen key listed it. A daemon that lacks it refuses at once.
func (j *job) findWhole(ctx context.Context) {
	if j.how.DryRun {
		return
	}
	var reads sync.WaitGroup
	for _, shard := range j.Missing() {
		reads.Go(func() {
			for i, c := range j.Shards[shard] {
				if j.mayServe(shard, c) && j.sender.ReadWhole(ctx, j.Items[shard], c.Provider) == nil {
					j.mu.Lock()
					defer j.mu.Unlock()
					j.Shards[shard][i].State, j.whole = plan.Unverified, append(j.whole, plan.ShardCopy{Shard: shard, Provider: c.Provider})
					return
				}
			}
		})
	}
	reads.Wait()
}

// chooseAll reserves a first target for each missing shard, as far as there are any and the budget goes. The error says why some have none.
func (j *job) chooseAll() (wanted []int, short error) {
	j.targets = map[int]mesh.ProviderID{}
	if j.how.MaxBytes > 0 && j.ID.ShardSize() > j.how.MaxBytes { // no later round would have room for one either
		return nil, errors.New("each of its shards is larger than --max-bytes")
	}
	for _, shard := range j.Missing() {
		if j.how.MaxBytes > 0 && !j.budget.Take(j.ID.ShardSize()) {
			return wanted, errBudget
		}
		if _, err := j.choose(shard); err != nil {
			j.budget.GiveBack(j.ID.ShardSize())
			short = err
		} else {
			wanted = append(wanted, shard)
		}
	}
	return wanted, short
}

// request asks for the next target of a shard, in a home that has no other shard of the stripe. The caller holds the lock.
func (j *job) request(shard int) plan.ShardRequest {
	r := plan.ShardRequest{Code: j.Code, Size: j.ID.ShardSize(), Count: 1, Barred: slices.Clone(j.barred)}
	for i, copies := range j.Shards {
		if p, chosen := j.targets[i]; chosen && i != shard {
			r.Holders = append(r.Holders, p)
		}
		for _, c := range copies {
			switch {
			case i == shard:
				r.Barred = append(r.Barred, c.Provider)
			case c.Present():
				r.Holders = append(r.Holders, c.Provider)
			default:
				r.Absent = append(r.Absent, c.Provider)
			}
		}
	}
	return r
}

// choose reserves the next target of a shard. If there is none, the shard is written again at a daemon that has lost it.
func (j *job) choose(shard int) (mesh.ProviderID, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.targets, shard)
	r := j.request(shard)
	var chosen []mesh.ProviderID
	var err error
	j.sender.WithChooser(func(c *plan.Chooser) { chosen, err = c.ChooseShards(r) })
	for _, c := range j.Shards[shard] {
		rewritable := j.mayServe(shard, c) && j.provider(c.Provider).Kind == catalog.Daemon && !slices.Contains(j.barred, c.Provider)
		if err != nil && rewritable && !j.stripes.Homes.Shares(c.Provider, r.Holders) {
			chosen, err = []mesh.ProviderID{c.Provider}, nil
		}
	}
	if err != nil {
		return 0, err
	}
	j.targets[shard] = chosen[0]
	return chosen[0], nil
}

func (j *job) provider(id mesh.ProviderID) *catalog.Provider {
	return &j.stripes.Version.Providers()[id]
}

func (j *job) isListed(shard int, p mesh.ProviderID) bool {
	_, listed := j.Items[shard].Holder(p)
	return listed
}

func (j *job) giveBack(shard int, p mesh.ProviderID, why error) {
	if !j.isListed(shard, p) {
		j.sender.GiveBack(p, j.ID.ShardSize(), why)
	}
}

func (j *job) copyOf(c plan.ShardCopy) transfer.Copy {
	return transfer.Copy{Item: j.Record.Shards[c.Shard], Size: j.ID.ShardSize(), Provider: j.provider(c.Provider).Name, Uploaded: j.worker == ""}
}

// state returns that of a listed copy of a shard.
func (j *job) state(shard int, p mesh.ProviderID) (_ plan.State, listed bool) {
	if shard < 0 || shard >= len(j.Shards) { // a worker may say anything
		return 0, false
	}
	i := slices.IndexFunc(j.Shards[shard], func(c plan.Copy) bool { return c.Provider == p })
	if i < 0 {
		return 0, false
	}
	return j.Shards[shard][i].State, true
}

// rebuildBy has a worker compute some shards, and sends each to a holder. Its sources are in a random order, so no holder can count on being left out.
func (j *job) rebuildBy(ctx context.Context, w worker, wanted []int) error {
	sources, err := shards.StripeIn(j.stripes.Version, j.Record, func(shard mesh.ItemID, h catalog.Holder) download.Tier {
		if state, _ := j.state(slices.Index(j.Record.Shards, shard), h.Provider); state > plan.Unverified {
			return download.LastResort
		}
		return download.Preferred
	})
	if err != nil || len(wanted) == 0 {
		return err
	}
	result, failures, err := w.build(ctx, order{sources, wanted})
	j.followUp(ctx, failures, err == nil)
	if err != nil {
		return err
	}
	defer result.Close()
	errs := make([]error, len(wanted))
	var uploads sync.WaitGroup
	for i, shard := range wanted {
		uploads.Go(func() { errs[i] = j.place(ctx, result, shard) })
	}
	uploads.Wait()
	if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, place.ErrCarrier) }); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}

// followUp looks into the holders that failed a read. Unless others gave the whole stripe, the fault may be the reader's.
func (j *job) followUp(ctx context.Context, failures []failure, othersSent bool) {
	var rechecks sync.WaitGroup
	for _, f := range failures[:min(len(failures), 2*j.Code.N)] {
		state, listed := j.state(f.Shard, f.Provider)
		if !listed || state > plan.Unverified || ctx.Err() != nil {
			continue
		}
		if f.Damaged {
			rechecks.Go(func() { _ = j.sender.Recheck(ctx, j.Items[f.Shard], f.Provider, f.At) }) // it notes and reports what it finds
		}
		if othersSent && state == plan.Good && j.Suspect != nil {
			j.Suspect(f.Provider)
		}
	}
	rechecks.Wait()
}

// place gives a shard to its target, or else to others in turn.
func (j *job) place(ctx context.Context, result built, shard int) error {
	j.mu.Lock()
	to := j.targets[shard]
	j.mu.Unlock()
	other := func() plan.ShardRequest {
		j.mu.Lock()
		defer j.mu.Unlock()
		return j.request(shard)
	}
	for tries := 1; ; tries++ {
		err := j.sender.UnlessSilent(ctx, to, other, func(ctx context.Context) error { return j.upload(ctx, result, shard, to) })
		if err == nil || ctx.Err() != nil || errors.Is(err, place.ErrCarrier) || tries == triesEach {
			return err
		}
		j.giveBack(shard, to, err)
		j.mu.Lock()
		j.barred = append(j.barred, to)
		j.mu.Unlock()
		var none error
		if to, none = j.choose(shard); none != nil {
			return fmt.Errorf("%w; %w", err, none)
		}
	}
}

// upload sends a shard, and sees that it is served. A daemon checks the ID before it stores an upload, so it serves no part of a wrong one.
func (j *job) upload(ctx context.Context, result built, shard int, to mesh.ProviderID) error {
	size, p := j.ID.ShardSize(), j.provider(to)
	brief, cancel := context.WithTimeout(ctx, 2*cmp.Or(j.how.Stall, place.DefaultStall)+time.Duration(size/leastRate)*time.Second)
	defer cancel()
	if err := result.send(brief, j.sender, shard, to); err != nil && brief.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", place.ErrSlow, err)
	} else if err != nil {
		return err
	}
	var err error
	if j.isListed(shard, to) {
		err = j.sender.ReadWhole(ctx, j.Items[shard], to) // only that clears a loss
	} else {
		_, err = j.sender.Reader().Verify(ctx, p, j.Record.Shards[shard], size, size-probeBytes, probeBytes)
	}
	if err != nil {
		err = fmt.Errorf("provider %q does not serve the shard that it took: %w", p.Name, err)
		if _, own := result.(*spool); !own { // the worker may not have sent it
			err = fmt.Errorf("%w: %w", place.ErrCarrier, err)
		}
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.made = append(j.made, plan.ShardCopy{Shard: shard, Provider: to}); j.isListed(shard, to) {
		j.whole = append(j.whole, plan.ShardCopy{Shard: shard, Provider: to})
	}
	return nil
}
