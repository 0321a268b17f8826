package auditor

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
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
func (m *moduleStore) permitOf(w http.ResponseWriter, r *http.Request) (permit job.Permit, ok bool) {
	permit, err := job.DecodePermit(r.URL.Query().Get(parts.PermitQuery))
	if err != nil || !permit.Valid(m.mesh, m.latest().charters()) {
		answer(w, http.StatusForbidden, "the permit has expired, or no authorized client has signed it")
		return permit, false
	}
	return permit, true
}

// takeOffer answers a client that offers a part: with 204 once this auditor has it, or with 202 if the client is to send it.
func (m *moduleStore) takeOffer(w http.ResponseWriter, r *http.Request, hash mesh.Hash) {
	permit, ok := m.permitOf(w, r)
	switch {
	case !ok:
	case permit.Hash != hash:
		answer(w, http.StatusForbidden, "the permit is for other bytes")
	case m.Touch(hash) || !r.URL.Query().Has(parts.LocalQuery) && m.pull(r.Context(), hash):
		w.WriteHeader(http.StatusNoContent)
	default:
		m.Invite(hash)
		w.WriteHeader(http.StatusAccepted)
	}
}

// serve sends a module or a part to anyone. For a runner with a permit, it first gets one that it lacks.
func (m *moduleStore) serve(w http.ResponseWriter, r *http.Request, hash mesh.Hash) {
	if r.URL.Query().Has(parts.PermitQuery) {
		if !m.Has(hash) {
			permit, ok := m.permitOf(w, r)
			if !ok {
				return
			}
			if m.covers(r.Context(), permit, hash) {
				m.pull(r.Context(), hash)
			}
		}
		w = m.inputs.Paced(w, r) // thousands of runners may come at once
	}
	serveFile(w, r, m.Path(hash))
}

// covers reports whether a permit is for a part, or for a manifest that lists it.
func (m *moduleStore) covers(ctx context.Context, permit job.Permit, hash mesh.Hash) bool {
	if permit.Hash == hash {
		return true
	}
	if !m.Has(permit.Hash) && !m.pull(ctx, permit.Hash) {
		return false
	}
	data, err := m.Get(permit.Hash)
	if err != nil {
		return false
	}
	manifest, err := job.DecodeManifest(data)
	return err == nil && slices.ContainsFunc(manifest.AllParts(), func(p job.Part) bool { return p.Hash == hash })
}

// pull gets a part from its keepers, and reports whether that has succeeded within pullWait.
func (m *moduleStore) pull(ctx context.Context, hash mesh.Hash) bool {
	done := m.pulls.DoChan(hash.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pullTime)
		defer cancel()
		if !m.pulling.TryAcquire(1) {
			return nil, errors.New("too many parts are arriving at once")
		}
		defer m.pulling.Release(1)
		latest := m.latest()
		data, err := parts.Auditors{Roster: latest.next.Roster, HTTP: m.rosterHTTP}.Fetch(ctx, hash, uint64(latest.largestModule()), "")
		if err != nil {
			return nil, err
		}
		return nil, m.Put(hash, data)
	})
	select {
	case pulled := <-done:
		return pulled.Err == nil
	case <-time.After(pullWait):
	case <-ctx.Done():
	}
	return false
}

func (m *moduleStore) take(w http.ResponseWriter, r *http.Request, hash mesh.Hash) {
	if m.Touch(hash) {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if !m.IsInvited(hash) {
		answer(w, http.StatusForbidden, "no job record or permit names this module; send one first")
		return
	}
	limit := m.latest().largestModule()
	if r.ContentLength >= 0 {
		limit = min(limit, r.ContentLength)
	}
	weight := min(limit, maxModuleUploads)
	if !m.uploads.TryAcquire(weight) {
		busy(w, "too many modules are arriving at once")
		return
	}
	defer m.uploads.Release(weight)
	data, ok := readUpload(w, r, limit)
	if !ok {
		return
	}
	switch err := m.Put(hash, data); {
	case err == nil:
		w.WriteHeader(http.StatusNoContent)
	case errors.Is(err, jobfiles.ErrWrongModule):
		answer(w, http.StatusUnprocessableEntity, err.Error())
	case errors.Is(err, jobfiles.ErrNoRoom):
		answer(w, http.StatusInsufficientStorage, err.Error())
	default:
		m.log.Warn("cannot keep a module", "module", hash.Short(), "error", err)
		answer(w, http.StatusInternalServerError, "this auditor could not store the module")
	}
}
