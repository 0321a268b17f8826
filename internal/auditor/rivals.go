package auditor

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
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
		if voided, err := s.voidRevoked(base); err != nil {
			s.log.Warn("cannot set aside the changes of a revoked key", "error", err)
		} else if voided || !stuck {
			return
		}
		if favoured.Seq == 0 {
			favoured = s.chooseRival(ctx, base)
		}
		if favoured.Seq == 0 {
			return
		}
		if errors.Is(s.catalog.Expect(favoured), catalog.ErrConflict) {
			s.waversUntil.Store(uint64(base.table.Epoch) + 1)
		}
		defer wait.Signal(s.catalogDue)
		err := s.requireCatalog(ctx, catalog.Goal{Ref: favoured, Displace: true, Fixed: adopted})
		if err != nil && ctx.Err() == nil {
			s.log.Warn("cannot get the change that other auditors would adopt", "seq", favoured.Seq, "error", err)
		}
	})
}

// chooseRival returns the change for which this auditor is to give up its own, or zero. That change is admitted and on disk.
//
// The count that decides is made after the download, during which our own change may have reached a quorum.
// A rival that is refused, or that nobody serves, leaves the count. A liar could otherwise keep a split open with one.
func (n *node) chooseRival(ctx context.Context, base *held) (rival mesh.CatalogRef) {
	roster, usable := base.next.Roster, map[mesh.CatalogRef]bool{}
	for range len(roster) + 1 {
		var holders mesh.Roster
		if rival, holders = n.findRival(ctx, base, usable); rival.Seq == 0 || ctx.Err() != nil {
			break
		} else if usable[rival] {
			return rival
		}
		n.waversUntil.Store(0)
		if err := n.downloadRival(ctx, rival, holders); err != nil {
			n.log.Warn("passing over a rival change", "seq", rival.Seq, "root", rival.Root.Short(), "error", err)
			usable[rival] = false
			continue
		}
		usable[rival] = true
		n.waversUntil.Store(uint64(base.table.Epoch) + 1)
	}
	n.waversUntil.Store(0)
	return mesh.CatalogRef{}
}

// downloadRival puts a change in the rivals' folder, if it would be admitted in the place of ours.
func (n *node) downloadRival(ctx context.Context, ref mesh.CatalogRef, holders mesh.Roster) (err error) {
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	for _, a := range holders {
		open := func(ctx context.Context, seq uint64) (io.ReadCloser, error) {
			return remote.NewServer(a.URL, n.rosterHTTP).Stream(ctx, layout.Change(seq))
		}
		limited, cancel := context.WithTimeout(ctx, n.schedule.EpochLength()/2)
		err = n.catalog.KeepRival(limited, ref, open, n.admitAfterChain)
		if cancel(); err == nil {
			break
		}
	}
	return err
}

// findRival asks the roster for the headers that handover.Rival needs, and returns its choice with the auditors that hold that.
// It does not count the changes that usable marks as false. An auditor that fails is not asked again.
func (n *node) findRival(ctx context.Context, base *held, usable map[mesh.CatalogRef]bool) (mesh.CatalogRef, mesh.Roster) {
	roster, revoked := base.next.Roster, n.revokedKeys()
	peers := slices.DeleteFunc(slices.Clone(roster), n.isSelf)
	own, holders := len(roster)-len(peers), map[mesh.CatalogRef]mesh.Roster{}
	rival := handover.Rival(roster, base.table.After.Catalog.Seq, n.catalog.Head().Seq, func(seq uint64) handover.Tally {
		ours, err := n.catalog.Header(seq)
		if err != nil {
			return handover.Tally{} // keepCatalog reports it
		}
		charter, _, err := n.catalog.Charter(seq - 1)
		if err != nil {
			return handover.Tally{}
		}
		counts := func(h *catalog.Header) bool {
			isUsable, tried := usable[h.Ref()]
			return h.Ref() == ours.Ref() || h.Seq == seq && h.Prev == ours.Prev && charter.MaySign(h.Signer) && !revoked[h.Signer] && (isUsable || !tried)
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
				if err == nil && counts(theirs) {
					tally.Holders[theirs.Ref().Root]++
					holders[theirs.Ref()] = append(holders[theirs.Ref()], a)
				}
			})
		}
		asking.Wait()
		peers, tally.Answers = answered, own+len(answered)
		return tally
	})
	return rival, holders[rival]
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

// serveKept answers with the root of a change that this auditor holds, and has no reason to give up.
// If every auditor says so of a change that all had taken before, no rival can win: no honest one holds a rival, or will move to one.
func (n *node) serveKept(w http.ResponseWriter, r *http.Request) {
	latest := n.latest.Load().table
	seq, _ := strconv.ParseUint(r.PathValue("seq"), 10, 64) // there is no change 0
	if seq > latest.After.Catalog.Seq {
		if last, _, err := n.lastUnrevoked(latest.After.Catalog.Seq); err != nil || seq > last || uint64(latest.Epoch) < n.waversUntil.Load() {
			answer(w, http.StatusNotFound, "this auditor lacks that change, or may give it up")
			return
		}
	}
	if h, err := n.catalog.Header(seq); err != nil {
		answer(w, http.StatusNotFound, "this auditor lacks that change")
	} else {
		answer(w, http.StatusOK, h.Ref().Root.String())
	}
}
