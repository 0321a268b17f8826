package auditor

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file is the auditor's side of package parts.

const (
	// pullWait is how long a request waits for a part to come from its keepers. It is less than its sender waits.
	pullWait = 5 * time.Second
	// pullTime is how long that download may go on, for later requests.
	pullTime = time.Minute
	// maxPulls bounds such downloads, each of which is in memory.
	maxPulls = 16
)

// permitOf returns a request's permit, or answers the request with the reason why it is not valid.
func (n *node) permitOf(w http.ResponseWriter, r *http.Request) (permit job.Permit, ok bool) {
	permit, err := job.DecodePermit(r.URL.Query().Get(parts.PermitQuery))
	if err != nil || !permit.Valid(n.mesh, n.latest.Load().charters()) {
		answer(w, http.StatusForbidden, "the permit has expired, or no authorized client has signed it")
		return permit, false
	}
	return permit, true
}

// takeOffer answers a client that offers a part: with 204 once this auditor has it, or with 202 if the client is to send it.
func (n *node) takeOffer(w http.ResponseWriter, r *http.Request, hash mesh.Hash) {
	permit, ok := n.permitOf(w, r)
	switch {
	case !ok:
	case permit.Hash != hash:
		answer(w, http.StatusForbidden, "the permit is for other bytes")
	case n.modules.Touch(hash) || !r.URL.Query().Has(parts.LocalQuery) && n.pull(r.Context(), hash):
		w.WriteHeader(http.StatusNoContent)
	default:
		n.modules.Invite(hash)
		w.WriteHeader(http.StatusAccepted)
	}
}

// serveModule sends a module or a part to anyone. For a runner with a permit, it first gets one that it lacks.
func (n *node) serveModule(w http.ResponseWriter, r *http.Request, hash mesh.Hash) {
	if r.URL.Query().Has(parts.PermitQuery) {
		if !n.modules.Has(hash) {
			permit, ok := n.permitOf(w, r)
			if !ok {
				return
			}
			if n.covers(r.Context(), permit, hash) {
				n.pull(r.Context(), hash)
			}
		}
		w = n.jobInputs.Paced(w, r) // thousands of runners may come at once
	}
	serveFile(w, r, n.modules.Path(hash))
}

// covers reports whether a permit is for a part, or for a manifest that lists it.
func (n *node) covers(ctx context.Context, permit job.Permit, hash mesh.Hash) bool {
	if permit.Hash == hash {
		return true
	}
	if !n.modules.Has(permit.Hash) && !n.pull(ctx, permit.Hash) {
		return false
	}
	data, err := n.modules.Get(permit.Hash)
	if err != nil {
		return false
	}
	manifest, err := job.DecodeManifest(data)
	return err == nil && slices.ContainsFunc(manifest.AllParts(), func(p job.Part) bool { return p.Hash == hash })
}

// pull gets a part from its keepers, and reports whether that has succeeded within pullWait.
func (n *node) pull(ctx context.Context, hash mesh.Hash) bool {
	done := n.pulls.DoChan(hash.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pullTime)
		defer cancel()
		if !n.pulling.TryAcquire(1) {
			return nil, errors.New("too many parts are arriving at once")
		}
		defer n.pulling.Release(1)
		latest := n.latest.Load()
		data, err := parts.Auditors{Roster: latest.next.Roster, HTTP: n.rosterHTTP}.Fetch(ctx, hash, uint64(latest.largestModule()), "")
		if err != nil {
			return nil, err
		}
		return nil, n.modules.Put(hash, data)
	})
	select {
	case pulled := <-done:
		return pulled.Err == nil
	case <-time.After(pullWait):
	case <-ctx.Done():
	}
	return false
}
