package auditor

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A revoked key is stopped in three places. Its new changes and words are refused. No seal names
// a change of it, or one that follows such a change. And after each verdict those changes are set
// aside, which makes room for the root's. What a verdict adopts all the same is still followed.

const revocationsFile = "revocations.json"

// revocations has those that this auditor was given. It is safe for concurrent use.
type revocations struct {
	writing sync.Mutex // held while the file is written, so that a slow disk delays no reader
	mu      sync.Mutex
	all     []revocation.Revocation
}

func (r *revocations) list() []revocation.Revocation {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all
}

func (r *revocations) set(all []revocation.Revocation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = all
}

func (r *revocations) has(key keys.SignKey) bool { return revokes(r.list(), key) }

func revokes(list []revocation.Revocation, key keys.SignKey) bool {
	return slices.ContainsFunc(list, func(r revocation.Revocation) bool { return r.Key == key })
}

// add returns once the revocations are on disk. It reports whether any was new.
func (r *revocations) add(dir string, offered []revocation.Revocation) (news bool, err error) {
	r.writing.Lock()
	defer r.writing.Unlock()
	all := slices.Clip(r.list())
	for _, one := range offered {
		if !revokes(all, one.Key) {
			all, news = append(all, one), true
		}
	}
	if !news {
		return false, nil
	}
	data, _ := json.Marshal(all) // it is plain data
	if err := durable.WriteFile(filepath.Join(dir, revocationsFile), data); err != nil {
		return false, err
	}
	r.set(all)
	return true, nil
}

// loadRevocations reads the stored ones. Peers send again any that are lost and still matter.
func (n *node) loadRevocations() {
	var all []revocation.Revocation
	data, err := osfile.ReadFile(filepath.Join(n.cfg.DataDir, revocationsFile))
	if err == nil {
		err = json.Unmarshal(data, &all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read the revocations of working keys", "error", err)
	}
	n.revoked.set(all)
}

// takeRevocations accepts revocations from the archive or a peer.
func (n *node) takeRevocations(w http.ResponseWriter, r *http.Request) {
	data, ok := readUpload(w, r, revocation.MaxBytes)
	if !ok {
		return
	}
	var offered []revocation.Revocation
	if err := json.Unmarshal(data, &offered); err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	charter, err := n.newestCharter()
	if err != nil {
		busy(w, "this auditor cannot read its folder yet")
		return
	}
	root := charter.Root()
	offered = slices.DeleteFunc(offered, func(one revocation.Revocation) bool { return n.revoked.has(one.Key) })
	if slices.ContainsFunc(offered, func(one revocation.Revocation) bool { return !one.SignedBy(root, n.mesh) }) {
		answer(w, http.StatusForbidden, "a revocation is not signed by the archive's root key")
		return
	}
	news, err := n.revoked.add(n.cfg.DataDir, offered)
	if err != nil {
		n.log.Warn("cannot store a revocation", "error", err)
		answer(w, http.StatusInternalServerError, "this auditor could not store the revocation")
		return
	}
	if news {
		n.log.Warn("the archive has revoked working keys", "keys", len(offered))
		wait.Signal(n.revocationsDue)
	}
	w.WriteHeader(http.StatusNoContent)
}

// spreadRevocations sends the other auditors the revocations of keys that the adopted charter still lists.
// It does so when one is new, and twice an epoch for those that were down or have lost their folders.
func (n *node) spreadRevocations(ctx context.Context) {
	again := time.NewTicker(n.schedule.EpochLength() / 2)
	defer again.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.revocationsDue:
		case <-again.C:
		}
		adopted := n.latest.Load().after
		open := slices.DeleteFunc(slices.Clone(n.revoked.list()), func(r revocation.Revocation) bool { return !adopted.MaySign(r.Key) })
		if len(open) > 0 {
			n.sendRevocations(ctx, adopted.Roster, open)
		}
	}
}

func (n *node) sendRevocations(ctx context.Context, roster mesh.Roster, list []revocation.Revocation) {
	body, _ := json.Marshal(list) // it is plain data
	var posts errgroup.Group
	posts.SetLimit(parallelProbes)
	for _, a := range slices.DeleteFunc(slices.Clone(roster), n.isSelf) {
		posts.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			_, err := remote.NewServer(a.URL, n.rosterHTTP).Send(ctx, http.MethodPost, revocation.Path, body)
			return err
		})
	}
	_ = posts.Wait() // the next round tries again
}

// voidRevoked sets aside the first change after the adopted one that a revoked key has signed, and
// all that follow it. It must take its turn among the computations, which read changes by number.
func (n *node) voidRevoked(adopted uint64) (voided bool, err error) {
	if len(n.revoked.list()) == 0 {
		return false, nil
	}
	for seq := adopted + 1; seq <= n.catalog.Head().Seq; seq++ {
		h, err := n.catalog.Header(seq)
		if err != nil {
			return false, err
		}
		if n.revoked.has(h.Signer) {
			n.log.Warn("setting aside the changes of a revoked key, which no verdict has adopted", "from", seq)
			defer wait.Signal(n.catalogDue)
			return true, n.catalog.GoBack(seq - 1)
		}
	}
	return false, nil
}
