package client

import (
	"context"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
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
		for _, hash := range announced(found.Head) {
			if _, err := c.state.charter(hash); err != nil {
				_ = c.keepCharter(ctx, hash) // the next verdict brings another try
			}
		}
	}
	return c.record(found)
}

func (c *Client) keepCharter(ctx context.Context, hash Hash) error {
	ctx, cancel := context.WithTimeout(ctx, successorPatience)
	defer cancel()
	charter, err := c.pool.Charter(ctx, hash)
	if err != nil {
		return err
	}
	return durable.WriteFile(c.state.charterPath(hash), charter.Encode())
}

// servers returns the auditors of a mark, and those of the kept charters that it announces.
func (s *state) servers(m *mark) mesh.Roster {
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
	return roster
}
