package packer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// readBacks is how often a stripe is read back, with other holders in the place of those that failed.
	readBacks = 4
	// An upload that takes slowFactor times as long as the stripe's median goes to another provider, if there is one.
	slowFactor = 4
	// probeBytes is how much of each shard is read to see that its holder serves it.
	probeBytes = 1 << 10
)

// leastSlow is how long an upload takes before it can count as slow.
var leastSlow = 30 * time.Second

// An upload gives each shard of one stripe a holder.
type upload struct {
	*writer
	note   *note
	shards shardFiles
	size   uint64
	// begun has the holders of an earlier run, who may have their shards already.
	begun []mesh.ProviderID

	mu     sync.Mutex // guards note.Holders too
	barred []mesh.ProviderID
	took   []time.Duration // by each finished upload, sorted
}

// run returns nil once all shards are served, and the stripe has been read back.
func (u *upload) run(ctx context.Context, digest mesh.ItemID) (err error) {
	defer func() {
		for i := 0; err != nil && i < len(u.note.Holders); i++ {
			u.sender.GiveBack(u.note.Holders[i], u.size, nil)
		}
	}()
	if err := u.choose(); err != nil {
		return err
	}
	todo := make([]int, len(u.note.Holders))
	for i := range todo {
		todo[i] = i
	}
	for tries := 1; ; tries++ {
		if err := u.sendAll(ctx, todo); err != nil {
			return err
		}
		shares, unread := u.readBack(ctx, u.note, digest)
		todo, u.begun = nil, nil
		for _, s := range shares {
			if s.Err == nil || unread == nil && fetch.OutcomeOf(s.Err) != mesh.BadData || ctx.Err() != nil {
				continue
			}
			failure := fmt.Errorf("provider %q does not serve the shard that it took: %w", s.Name, s.Err)
			u.sender.Blame(ctx, s.Provider, failure)
			if tries == readBacks {
				return u.noOther(failure)
			}
			u.replace(s.Shard, failure) // if there is no other, the same one gets it again
			todo = append(todo, s.Shard)
		}
		if todo == nil && unread != nil {
			return fmt.Errorf("the stripe could not be read back: %w", unread)
		} else if todo == nil {
			return nil
		}
	}
}

// choose reserves a first holder for each shard. Those of an earlier run keep their shards, if they still may.
func (u *upload) choose() error {
	code := u.note.Stripe.Code
	holders, taken := make([]mesh.ProviderID, code.N), make([]bool, code.N)
	for i, p := range u.begun {
		if taken[i] = u.sender.ReserveShardAt(p, u.size, u.note.Holders); taken[i] {
			holders[i], u.note.Holders = p, append(u.note.Holders, p)
		}
	}
	chosen, err := u.reserve(plan.ShardRequest{Code: code, Size: u.size, Count: code.N - len(u.note.Holders), Holders: u.note.Holders})
	if u.note.Holders = append(u.note.Holders, chosen...); err != nil {
		return err
	}
	for i := range holders {
		if !taken[i] {
			holders[i], chosen = chosen[0], chosen[1:]
		}
	}
	u.note.Holders = holders
	return nil
}

func (u *upload) reserve(r plan.ShardRequest) (chosen []mesh.ProviderID, err error) {
	u.sender.WithChooser(func(c *plan.Chooser) { chosen, err = c.ChooseShards(r) })
	return chosen, err
}

// successor asks for another holder of a shard. The caller holds the lock.
func (u *upload) successor(shard int) plan.ShardRequest {
	others := slices.Delete(slices.Clone(u.note.Holders), shard, shard+1)
	return plan.ShardRequest{Code: u.note.Stripe.Code, Size: u.size, Count: 1, Holders: others, Barred: append(slices.Clone(u.barred), u.note.Holders[shard])}
}

// sendAll uploads some shards. The note has their holders before, and again afterwards if any was replaced.
// One that finds no holder does not stop the others, since the next run can use them.
func (u *upload) sendAll(ctx context.Context, todo []int) error {
	if err := u.note.save(u.archive); err != nil {
		return err
	}
	first := slices.Clone(u.note.Holders)
	var uploads errgroup.Group
	for _, shard := range todo {
		uploads.Go(func() error { return u.place(ctx, shard) })
	}
	err := uploads.Wait()
	if !slices.Equal(first, u.note.Holders) {
		err = cmp.Or(err, u.note.save(u.archive))
	}
	return err
}

// place gives one shard to its holder, or else to others in turn. Each try bars one provider or uses up another, so it ends.
func (u *upload) place(ctx context.Context, shard int) error {
	if err := u.sending.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.sending.Release(1)
	if to := u.holder(shard); len(u.begun) > 0 && u.begun[shard] == to && u.probe(ctx, shard, to) == nil {
		u.progress(1, u.size)
		return nil
	}
	for {
		to := u.holder(shard)
		other := func() plan.ShardRequest {
			u.mu.Lock()
			defer u.mu.Unlock()
			return u.successor(shard)
		}
		err := u.sender.UnlessSilent(ctx, to, other, func(ctx context.Context) error { return u.send(ctx, shard, to) })
		switch {
		case ctx.Err() != nil || errors.Is(err, errSpool):
			return cmp.Or(ctx.Err(), err)
		case u.holder(shard) != to: // it was too slow
		case err == nil:
			return nil
		case !u.replace(shard, err) && !errors.Is(err, place.ErrSilent): // another shard may have taken the last other provider
			return u.noOther(err)
		}
	}
}

func (u *upload) noOther(failure error) error {
	return fmt.Errorf("%w; no other home takes its shard of a stripe of %s", failure, u.note.Stripe.Code)
}

// send uploads a shard, and sees that it is served. It gives the shard to another provider if this one is too slow.
func (u *upload) send(ctx context.Context, shard int, to mesh.ProviderID) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	began := time.Now()
	watcher.Go(func() {
		for wait.For(ctx, leastSlow/8) {
			if took := time.Since(began); took > leastSlow && u.isSlow(took) && u.replace(shard, place.ErrSlow) {
				cancel()
				return
			}
		}
	})
	var counted uint64 // a try may begin again
	var counting sync.Mutex
	err := u.sender.Send(ctx, to, u.note.Stripe.Shards[shard], u.size, func() io.Reader {
		return &counter{from: u.shards[shard].section(0, u.size), reached: func(at uint64) {
			counting.Lock()
			defer counting.Unlock()
			u.progress(0, at-min(at, counted))
			counted = max(counted, at)
		}}
	})
	if err != nil {
		return err
	}
	u.noteSent(time.Since(began))
	if err = u.probe(ctx, shard, to); err != nil {
		u.sender.Blame(ctx, to, err)
	}
	return err
}

// probe reads the end of a shard. A daemon checks a shard's ID before it stores it, so a part of one is never served.
func (u *upload) probe(ctx context.Context, shard int, from mesh.ProviderID) error {
	r := u.sender.Reader()
	p := &r.Version.Providers()[from]
	if _, err := r.Verify(ctx, p, u.note.Stripe.Shards[shard], u.size, u.size-probeBytes, probeBytes); err != nil {
		return fmt.Errorf("provider %q does not serve the shard that it took: %w", p.Name, err)
	}
	return nil
}

func (u *upload) holder(shard int) mesh.ProviderID {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.note.Holders[shard]
}

// replace gives a shard another holder, and reports whether there is one.
func (u *upload) replace(shard int, why error) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	old := u.note.Holders[shard]
	next, err := u.reserve(u.successor(shard))
	if err == nil {
		u.sender.GiveBack(old, u.size, why)
		u.note.Holders[shard], u.barred = next[0], append(u.barred, old)
	}
	return err == nil
}

func (u *upload) noteSent(took time.Duration) {
	u.edit(func(r *Report) { r.Uploaded += u.size })
	u.progress(1, 0)
	u.mu.Lock()
	defer u.mu.Unlock()
	at, _ := slices.BinarySearch(u.took, took)
	u.took = slices.Insert(u.took, at, took)
}

// isSlow reports whether an upload has taken far longer than half of the stripe's did.
func (u *upload) isSlow(took time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	half := len(u.note.Holders) / 2
	return len(u.took) >= half && took > slowFactor*u.took[half-1]
}

// A counter tells how far its reader has come.
type counter struct {
	from    io.Reader
	at      uint64
	reached func(uint64)
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.at += uint64(n)
	c.reached(c.at)
	return n, err
}
