package auditor

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/handover"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// startJoining follows a verdict that adopted nothing. It moves to the chain of the favoured change, if our pending
// changes are rivals of it. With auditors down, no change might otherwise ever have a quorum. If the
// seals favour none, it goes by what the other auditors hold.
//
// After any verdict it first sets aside the changes of revoked keys.
//
// It takes its turn among the computations, since they read changes by number. The next one
// ends it, and takes back from the rivals' folder whatever the mesh adopts after all.
func (s *session) startJoining(base *held, favoured mesh.CatalogRef) {
	adopted := base.table.After.Catalog.Seq
	stuck := base.table.Next.Catalog.Seq == adopted
	if s.catalog.Head().Seq <= adopted || !stuck && len(s.revoked.list()) == 0 {
		return
	}
	s.takeTurn(func(ctx context.Context) {
		if voided, err := s.voidRevoked(adopted); err != nil {
			s.log.Warn("cannot set aside the changes of a revoked key", "error", err)
		} else if voided || !stuck {
			return
		}
		if favoured.Seq == 0 {
			favoured = s.findRival(ctx, base.next.Roster, adopted)
		}
		if favoured.Seq == 0 {
			return
		}
		defer wait.Signal(s.catalogDue)
		err := s.requireCatalog(ctx, catalog.Goal{Ref: favoured, Displace: true, Fixed: adopted})
		if err != nil && ctx.Err() == nil {
			s.log.Warn("cannot get the change that other auditors would adopt", "seq", favoured.Seq, "error", err)
		}
	})
}

// findRival asks the roster for the headers that handover.Rival needs. An auditor that fails is not asked again.
func (n *node) findRival(ctx context.Context, roster mesh.Roster, adopted uint64) mesh.CatalogRef {
	peers := slices.DeleteFunc(slices.Clone(roster), n.isSelf)
	own := len(roster) - len(peers)
	return handover.Rival(roster, adopted, n.catalog.Head().Seq, func(seq uint64) handover.Tally {
		ours, err := n.catalog.Header(seq)
		if err != nil {
			return handover.Tally{} // keepCatalog reports it
		}
		charter, _, err := n.catalog.Charter(seq - 1)
		if err != nil {
			return handover.Tally{}
		}
		tally := handover.Tally{Ours: ours.Ref().Root, Holders: map[mesh.Hash]int{ours.Ref().Root: own}}
		var mu sync.Mutex
		var asking sync.WaitGroup
		var answered mesh.Roster
		for _, a := range peers {
			asking.Go(func() {
				theirs, err := n.changeHeaderAt(ctx, a, seq)
				mu.Lock()
				defer mu.Unlock()
				if err == nil || errors.Is(err, fs.ErrNotExist) {
					answered = append(answered, a)
				}
				if err == nil && theirs.Seq == seq && theirs.Prev == ours.Prev && charter.MaySign(theirs.Signer) && !n.revoked.has(theirs.Signer) {
					tally.Holders[theirs.Ref().Root]++
				}
			})
		}
		asking.Wait()
		peers, tally.Answers = answered, own+len(answered)
		return tally
	})
}

// changeHeaderAt returns the header of another auditor's change, with its signature checked.
func (n *node) changeHeaderAt(ctx context.Context, a mesh.Auditor, seq uint64) (*catalog.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, min(probeTimeout, n.schedule.EpochLength()/4))
	defer cancel()
	body, err := remote.NewServer(a.URL, n.rosterHTTP).Stream(ctx, layout.Change(seq))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return catalog.ReadHeader(body)
}
