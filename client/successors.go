package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// successorPatience bounds how long a new verdict waits for the charters that it announces.
const successorPatience = 2 * time.Second

// announced returns the charters that will follow a head's own.
func announced(head *verdict.Head) []Hash {
	return slices.Compact([]Hash{head.Terms.Charter, head.Next.Charter, head.After.Charter})[1:]
}

// accept is record, and also keeps the charters that found announces. Their auditors may
// be the only ones left when the client next asks. The verdict is good without them.
func (c *Client) accept(ctx context.Context, found *remote.Found) (*Verdict, error) {
	if found != nil {
		c.keepAnnounced(ctx, found.Head)
	}
	return c.record(found)
}

// keepAnnounced reports whether it added a charter. After a failure, the next search brings another try.
func (c *Client) keepAnnounced(ctx context.Context, head *verdict.Head) (added bool) {
	for _, hash := range announced(head) {
		if _, err := c.state.charter(hash); err != nil {
			ctx, cancel := context.WithTimeout(ctx, successorPatience)
			added = c.keepCharter(ctx, hash) == nil || added
			cancel()
		}
	}
	return added
}

// retryAnnounced fetches the charters that a recorded verdict announces and that are
// not kept. Their auditors join the pool, unless a newer verdict has seen to that.
func (c *Client) retryAnnounced(ctx context.Context, v *Verdict) {
	if !c.keepAnnounced(ctx, v.head) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest.head == v.head {
		c.pool.SetRoster(v.charter.Roster, c.state.newcomers(&mark{head: v.head, charter: v.charter})...)
	}
}

// askFiledAuditors turns a client that has no roster yet to all auditors that its folder knows of.
func (c *Client) askFiledAuditors() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == nil {
		c.pool.SetRoster(c.state.filedAuditors())
	}
}

func (c *Client) keepCharter(ctx context.Context, hash Hash) error {
	charter, err := c.pool.Charter(ctx, hash)
	if err == nil {
		c.state.keep(charter)
	}
	return err
}

// Charters are those of a verdict's epoch and of the two after it.
type Charters = mesh.Charters

// Charters returns the charters that the verdict names, and fetches those that
// the client has not kept. They must not be changed.
func (v *Verdict) Charters(ctx context.Context) (*Charters, error) {
	next, err := v.announcedCharter(ctx, v.head.Next.Charter)
	if err != nil {
		return nil, err
	}
	after, err := v.announcedCharter(ctx, v.head.After.Charter)
	if err != nil {
		return nil, err
	}
	return &Charters{Epoch: v.Epoch, Own: v.charter, Next: next, After: after}, nil
}

func (v *Verdict) announcedCharter(ctx context.Context, hash Hash) (*mesh.Charter, error) {
	if hash == v.head.Terms.Charter {
		return v.charter, nil
	}
	if kept, err := v.client.state.charter(hash); err == nil {
		return kept, nil
	}
	charter, err := v.client.pool.Charter(ctx, hash)
	if err != nil {
		return nil, fmt.Errorf("the charter that verdict %d announces: %w", v.Epoch, err)
	}
	return charter, nil
}

// runningRoster returns the auditors of the running epoch.
func (v *Verdict) runningRoster(ctx context.Context) (mesh.Roster, error) {
	charters, err := v.Charters(ctx)
	if err != nil {
		return nil, err
	}
	return charters.For(v.client.epochIn(0)).Roster, nil
}

// newcomers returns the auditors of the kept charters that a mark announces, apart from its own.
func (s *state) newcomers(m *mark) mesh.Roster {
	roster := slices.Clone(m.charter.Roster)
	for _, hash := range announced(m.head) {
		if charter, err := s.charter(hash); err == nil {
			for _, a := range charter.Roster {
				if !slices.ContainsFunc(roster, func(listed mesh.Auditor) bool { return listed.URL == a.URL }) {
					roster = append(roster, a)
				}
			}
		}
	}
	return roster[len(m.charter.Roster):]
}
