package parts

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// FewKeepers is how many auditors get a part, until a runner says that none serves it.
	FewKeepers = 3
	// atOnce is how many parts of a job are on their way at a time.
	atOnce = 4
)

// A Sender leaves parts with auditors, in one epoch.
type Sender struct {
	Auditors
	Key   *keys.Secret
	Mesh  mesh.Hash
	Epoch mesh.Epoch
}

// Permit returns the client's permit for a hash.
func (s Sender) Permit(hash mesh.Hash) string {
	return job.NewPermit(s.Key, s.Mesh, s.Epoch, hash).Encode()
}

// Give sees that one auditor has a part. It uploads it only if the auditor lacks it and, unless local is set, its keepers do too.
func (s Sender) Give(ctx context.Context, to remote.Copy, hash mesh.Hash, data []byte, local bool) error {
	offer := Path(hash) + "?" + PermitQuery + "=" + s.Permit(hash)
	if local {
		offer += "&" + LocalQuery
	}
	if status, err := to.SendOften(ctx, http.MethodPost, offer, nil); status != http.StatusAccepted {
		return err
	}
	to.Extend(atOnce * transferTime(uint64(len(data))))
	_, err := to.Send(ctx, http.MethodPut, Path(hash), data)
	return err
}

// deposit uploads a part to one keeper, and has the others get it from there.
func (s Sender) deposit(ctx context.Context, hash mesh.Hash, data []byte, copies int) error {
	keepers := s.Keepers(hash)
	spread := func(count int, pace remote.Pace, local bool) error {
		_, err := remote.Spread(ctx, keepers, min(count, len(keepers)), pace, func(ctx context.Context, to remote.Copy) error {
			return s.Give(ctx, to, hash, data, local)
		})
		return err
	}
	if err := spread(1, pace, true); err != nil {
		return err
	}
	return spread(copies, pace, false)
}

// Deposits remembers what a client has left with auditors in the running epoch. The zero value is ready. It is safe for concurrent use.
type Deposits struct {
	flights singleflight.Group

	mu     sync.Mutex
	epoch  mesh.Epoch
	copies map[mesh.Hash]int
}

// Leave returns once parts have been offered to so many keepers each, and at least one has each. data returns a part's bytes.
func (d *Deposits) Leave(ctx context.Context, s Sender, parts []job.Part, data func(job.Part) []byte, copies int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, part := range parts {
		if d.note(s.Epoch, part.Hash, 0) >= copies {
			continue
		}
		group.Go(func() error {
			return Shared(ctx, &d.flights, fmt.Sprint(part.Hash, copies), func() error {
				if d.note(s.Epoch, part.Hash, 0) >= copies {
					return nil
				}
				err := s.deposit(ctx, part.Hash, data(part), copies)
				if err == nil {
					d.note(s.Epoch, part.Hash, copies)
				}
				return err
			})
		})
	}
	return group.Wait()
}

// note raises the number of keepers that a part has been offered to, and returns it. Each epoch begins anew, so that keepers see the part in use.
func (d *Deposits) note(epoch mesh.Epoch, hash mesh.Hash, copies int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.copies == nil || epoch > d.epoch {
		d.epoch, d.copies = epoch, map[mesh.Hash]int{}
	}
	d.copies[hash] = max(d.copies[hash], copies)
	return d.copies[hash]
}

// Shared calls do, unless another caller's call with the same key succeeds meanwhile. That one may
// fail only because its caller gave up, so its failure is not shared.
func Shared(ctx context.Context, flights *singleflight.Group, key string, do func() error) error {
	for {
		own := false
		flight := flights.DoChan(key, func() (any, error) {
			own = true
			return nil, do()
		})
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case done := <-flight:
			if done.Err == nil || own {
				return done.Err
			}
		}
	}
}
