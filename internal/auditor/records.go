package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/carry"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// recordsDir holds the job records that were accepted, until no verdict can count them.
const recordsDir = "jobs"

// takeRecord accepts the record of a job. Its rank is this auditor's place
// among those that the client tells: 0 carries it at once, the rest as a fallback.
// The client hears yes only once the record has room in a batch and is on disk.
func (n *node) takeRecord(w http.ResponseWriter, r *http.Request) {
	rank, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("rank"), "0"), 10, 8)
	if err != nil || rank > maxRank {
		answer(w, http.StatusBadRequest, fmt.Sprintf("rank must be a number from 0 to %d", maxRank))
		return
	}
	record, ok := readRecord(w, r)
	if !ok {
		return
	}
	var signature keys.Signature
	if signature.UnmarshalText([]byte(r.URL.Query().Get("signature"))) != nil {
		answer(w, http.StatusBadRequest, "signature must be the client's signature on its choice of this auditor and rank, in hex")
		return
	}
	latest := n.latest.Load()
	// A later charter could lack the record's client or this auditor, and the record would never be paid.
	if record.Due > latest.charters().LastFixed() {
		busy(w, fmt.Sprint("no verdict here has fixed the charter of epoch ", record.Due))
		return
	}
	charter := latest.charterFor(record.Due)
	if !record.VerifyClient(n.mesh, job.ClientsOf(charter)) {
		answer(w, http.StatusUnprocessableEntity, "no authorized client has countersigned the job record")
		return
	}
	seat := slices.IndexFunc(charter.Roster, n.isSelf)
	if seat < 0 {
		busy(w, fmt.Sprint("this auditor is not on the roster of epoch ", record.Due))
		return
	}
	if !(job.Witness{Auditor: charter.Roster[seat].ID, Rank: int(rank)}).Verify(n.mesh, job.ClientsOf(charter), &record, signature) {
		answer(w, http.StatusUnprocessableEntity, "the client has not chosen this auditor for the job record, at this rank")
		return
	}
	switch err := n.records.Accept(record, int(rank), charter, n.steadyTime()); {
	case errors.Is(err, carry.ErrFull):
		answer(w, http.StatusTooManyRequests, err.Error())
	case err != nil:
		answer(w, http.StatusUnprocessableEntity, err.Error())
	case n.recordFiles.Add(record, latest.table.Epoch) != nil:
		n.metrics.diskFailures.Inc()
		busy(w, "this auditor cannot store the job record")
	case n.modules.Touch(record.Module):
		w.WriteHeader(http.StatusNoContent)
	default: // the client is to send the module
		n.modules.Invite(record.Module)
		w.WriteHeader(http.StatusAccepted)
	}
}

// readRecord returns the job record in a request's body, or answers the request with the reason why not.
func readRecord(w http.ResponseWriter, r *http.Request) (record job.Record, ok bool) {
	data, ok := readUpload(w, r, job.MaxRecordBytes)
	if !ok {
		return record, false
	}
	record, err := job.DecodeRecord(data)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
	}
	return record, err == nil
}

// charterFor returns the charter of an epoch after h's, or the newest known.
func (h *held) charterFor(e mesh.Epoch) *mesh.Charter { return h.charters().For(e) }

func (h *held) charters() *mesh.Charters {
	return &mesh.Charters{Epoch: h.table.Epoch, Next: h.next, After: h.after}
}

// restoreRecords takes up the records that were accepted before this start. Those that
// a verdict has counted go again when auditing learns of it, which is before its first batch.
func (n *node) restoreRecords() {
	latest := n.latest.Load()
	var former docket.FormerClients
	if state, err := docket.LoadShared(latest.table); err == nil { // otherwise auditing reports it
		former = state.Former
	}
	err := n.recordFiles.Read(latest.table.Epoch, func(record job.Record) {
		charter := latest.charterFor(record.Due)
		// A forged record, which a torn write could make, would void the later ones.
		if batch.LastEpoch(charter, &record) > latest.table.Epoch && record.VerifyClient(n.mesh, former.ClientsFor(&record, job.ClientsOf(charter))) {
			n.records.Restore(record, charter, n.steadyTime())
		}
	})
	if err != nil {
		n.log.Warn("job records that were accepted before this start rest on their other witnesses", "error", err)
	}
}
