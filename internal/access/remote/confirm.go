package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ConfirmLatest returns nil once a quorum of the next epoch's roster has said that it has no verdict after trusted.
//
// Latest settles for the servers that it can reach, and those may be cut off too. A quorum shares an
// honest auditor with the signers of the next verdict. Mirrors sign nothing, so their word does not count.
func (p *Pool) ConfirmLatest(ctx context.Context, trusted *verdict.Header, roster mesh.Roster) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	servers, answers := p.Servers(), make(chan bool, len(roster))
	for _, auditor := range roster {
		url := NewServer(auditor.URL, nil).URL
		i := slices.IndexFunc(servers, func(s Server) bool { return s.URL == url })
		go func() { answers <- i >= 0 && servers[i].hasNothingAfter(ctx, trusted) }()
	}
	confirmed := 0
	for range roster {
		if <-answers {
			confirmed++
		}
		if confirmed == roster.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("only %d of %d auditors say that there is none, and %d must", confirmed, len(roster), roster.Quorum())
}

func (s Server) hasNothingAfter(ctx context.Context, trusted *verdict.Header) bool {
	_, err := s.offer(ctx, layout.Latest, trusted, patience)
	return errors.Is(err, ErrNothingNewer) || errors.Is(err, ErrStale)
}
