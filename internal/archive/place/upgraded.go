package place

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Such a daemon goes on serving. But it cannot read the charter, so it would trust revoked keys and never prune.
var errOldDaemon = errors.New("its daemon is of an earlier release, and gets no copies until its operator upgrades it")

// checkUpgraded gives up on a target whose daemon says that it does not know the rules of the mesh.
// One that gives no clear answer is left to the transfer, which judges outages and busy lines.
func (c *copier) checkUpgraded(ctx context.Context, id mesh.ProviderID) error {
	if c.DryRun || c.pool.wasAsked(id) || c.pool.struckOut(id) {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, c.stall())
	defer cancel()
	known, err := knownrules.Ask(asking, c.uploader.HTTP, c.provider(id).URL)
	switch {
	case line.TimedOut(err):
		return c.pool.noteAsked(id, false) // it would cost each transfer that time again
	case err == nil:
		return c.pool.noteAsked(id, known < mesh.FirstTaggedRules)
	}
	return nil
}

func (p *pool) wasAsked(id mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.recordOf(id).asked
}

func (p *pool) noteAsked(id mesh.ProviderID, old bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old {
		p.strikeOut(id, errOldDaemon)
		return errOldDaemon
	}
	p.recordOf(id).asked = true
	return nil
}
