package auditor

import (
	"cmp"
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

// A revoked key is stopped in three places. Its new changes and words are refused, as is a change that builds on one of its
// pending ones. No seal names a change of it. And after each verdict those changes are set aside, which makes room for the root's.
//
// But a change of another key may have followed them before the revocation came, and may have been confirmed. Seals still
// name that one, so a verdict adopts the revoked key's changes along with it. The root can then undo those.
//
// A revocation counts only while its signer is the root. An auditor with an empty folder knows only the root
// of the genesis, which may have been replaced since, and stolen.

const revocationsFile = "revocations.json"

// roots has the root keys of the adopted charter and of the newest, which are mostly the same.
type roots [2]keys.SignKey

// haveSigned reports whether one of the roots has signed a revocation of a key that is neither.
func (r roots) haveSigned(one revocation.Revocation, meshID mesh.Hash) bool {
	return !slices.Contains(r[:], one.Key) && (one.SignedBy(r[0], meshID) || r[1] != r[0] && one.SignedBy(r[1], meshID))
}

// revocations has those that this auditor was given. It is safe for concurrent use.
type revocations struct {
	writing sync.Mutex // held while the file is written, so that a slow disk delays no reader
	mu      sync.Mutex
	all     []revocation.Revocation
	// signed are those of all that signers have signed. signers is zero until that has been worked out.
	signed  []revocation.Revocation
	signers roots
}

func (r *revocations) list() []revocation.Revocation {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all
}

func (r *revocations) set(all []revocation.Revocation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all, r.signed, r.signers = all, nil, roots{}
}

// signedBy returns the revocations that count under some roots. The caller must not edit them.
func (r *revocations) signedBy(signers roots, meshID mesh.Hash) []revocation.Revocation {
	r.mu.Lock()
	defer r.mu.Unlock()
	if signers != r.signers {
		r.signed = slices.DeleteFunc(slices.Clone(r.all), func(one revocation.Revocation) bool { return !signers.haveSigned(one, meshID) })
		r.signers = signers
	}
	return r.signed
}

// add returns once the revocations are on disk. It reports whether any was new.
// It drops none, since an auditor that is still fetching the catalog cannot tell which count.
func (r *revocations) add(dir string, offered []revocation.Revocation) (news bool, err error) {
	r.writing.Lock()
	defer r.writing.Unlock()
	all := slices.Clip(r.list())
	for _, one := range offered {
		if !slices.Contains(all, one) {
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

// revocationsInForce returns those that count now. It reads no disk.
func (n *node) revocationsInForce() []revocation.Revocation {
	if len(n.revoked.list()) == 0 {
		return nil
	}
	adopted := n.latest.Load().after
	return n.revoked.signedBy(roots{adopted.Root(), cmp.Or(n.pending.Charter(), adopted).Root()}, n.mesh)
}

// revokedKeys returns the keys that revocationsInForce name.
func (n *node) revokedKeys() map[keys.SignKey]bool {
	revoked := map[keys.SignKey]bool{}
	for _, one := range n.revocationsInForce() {
		revoked[one.Key] = true
	}
	return revoked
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
	signers, count := roots{n.latest.Load().after.Root(), charter.Root()}, len(offered)
	offered = slices.DeleteFunc(offered, func(one revocation.Revocation) bool { return !signers.haveSigned(one, n.mesh) })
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
	if len(offered) < count {
		answer(w, http.StatusForbidden, "a revocation is not signed by the archive's root key")
		return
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
		open := slices.DeleteFunc(slices.Clone(n.revocationsInForce()), func(r revocation.Revocation) bool { return !adopted.MaySign(r.Key) })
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

// lastUnrevoked returns the newest change after the adopted one that no revoked key has signed, or else the adopted one.
// sparing is the first such change that follows a revoked key's, or 0.
func (n *node) lastUnrevoked(adopted uint64) (last, sparing uint64, err error) {
	revoked, head := n.revokedKeys(), n.catalog.Head().Seq
	if len(revoked) == 0 {
		return max(head, adopted), 0, nil
	}
	last = adopted
	for seq := adopted + 1; seq <= head; seq++ {
		h, err := n.catalog.Header(seq)
		if err != nil {
			return 0, 0, err
		}
		if revoked[h.Signer] {
			continue
		}
		if seq > last+1 && sparing == 0 {
			sparing = seq
		}
		last = seq
	}
	return last, sparing, nil
}

// voidRevoked sets aside the pending changes of revoked keys that no other key's change follows. If verdicts keep passing
// over a change that does follow one, it goes too, or the root's would never have a place.
// It must take its turn among the computations, which read changes by number.
func (n *node) voidRevoked(base *held) (voided bool, err error) {
	adopted := base.table.After.Catalog.Seq
	last, sparing, err := n.lastUnrevoked(adopted)
	if err == nil && sparing > 0 && n.pending.PassedOver(sparing, base.table.Epoch) {
		last, err = n.lastBeforeRevoked(adopted)
	}
	if err != nil || last >= n.catalog.Head().Seq {
		return false, err
	}
	if h, err := n.catalog.Header(last + 1); err != nil || !n.revokedKeys()[h.Signer] { // it has only just arrived
		return false, err
	}
	n.log.Warn("setting aside the changes of a revoked key, which no verdict has adopted", "from", last+1)
	defer wait.Signal(n.catalogDue)
	return true, n.catalog.GoBack(last)
}

// lastBeforeRevoked returns the change before the first, after the adopted one, that a revoked key has signed.
func (n *node) lastBeforeRevoked(adopted uint64) (last uint64, err error) {
	revoked := n.revokedKeys()
	for last = adopted; last < n.catalog.Head().Seq; last++ {
		if h, err := n.catalog.Header(last + 1); err != nil || revoked[h.Signer] {
			return last, err
		}
	}
	return last, nil
}
