package deliver

import (
	"context"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// show sends a certificate, unless it is nil, to the auditors that know of no verdict as late. A liar may have
// shown it only to the archive, and auditors get no word until they have caught up with it.
func (r *round) show(ctx context.Context, c *verdict.Certificate) {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	var posts sync.WaitGroup
	for url, answer := range r.Answers {
		if c != nil && max(answer.Final, answer.Shown) < c.Epoch {
			// One that does not take it is reported as lacking the verdict.
			posts.Go(func() { _ = remote.NewServer(url, AuditorClient).ShowCertificate(ctx, c) })
		}
	}
	posts.Wait()
}
