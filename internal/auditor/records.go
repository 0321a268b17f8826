package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/carry"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// recordsDir holds the job records that were accepted, until no verdict can count them.
const recordsDir = "jobs"

// A jobIntake checks the job records that clients and providers send, and holds them for auditing.
type jobIntake struct {
	mesh         mesh.Hash
	schedule     mesh.Schedule
	log          *slog.Logger
	diskFailures prometheus.Counter
	latest       func() *held
	now          func() time.Time
	isSelf       func(mesh.Auditor) bool
	modules      *jobfiles.Modules

	records  *carry.Book
	files    jobfiles.Records
	disputes rerun.Disputes
}

// openJobs needs the network.
func (n *node) openJobs() {
	n.openJobInputs()
	n.openModules()
	n.jobs = &jobIntake{
		mesh: n.mesh, schedule: n.schedule, log: n.log, diskFailures: n.metrics.diskFailures,
		latest: n.latest.Load, now: n.steadyTime, isSelf: n.isSelf, modules: &n.modules.Modules,
		records: carry.New(n.schedule), files: jobfiles.Records{Dir: filepath.Join(n.cfg.DataDir, recordsDir)},
	}
}

// takeRecord accepts the record of a job. Its rank is this auditor's place
// among those that the client tells: 0 carries it at once, the rest as a fallback.
// The client hears yes only once the record has room in a batch and is on disk.
func (j *jobIntake) takeRecord(w http.ResponseWriter, r *http.Request) {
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
	latest := j.latest()
	// A later charter could lack the record's client or this auditor, and the record would never be paid.
	if record.Due > latest.charters().LastFixed() {
		busy(w, fmt.Sprint("no verdict here has fixed the charter of epoch ", record.Due))
		return
	}
	charter := latest.charterFor(record.Due)
	if !record.VerifyClient(j.mesh, job.ClientsOf(charter)) {
		answer(w, http.StatusUnprocessableEntity, "no authorized client has countersigned the job record")
		return
	}
	seat := slices.IndexFunc(charter.Roster, j.isSelf)
	if seat < 0 {
		busy(w, fmt.Sprint("this auditor is not on the roster of epoch ", record.Due))
		return
	}
	if !(job.Witness{Auditor: charter.Roster[seat].ID, Rank: int(rank)}).Verify(j.mesh, job.ClientsOf(charter), &record, signature) {
		answer(w, http.StatusUnprocessableEntity, "the client has not chosen this auditor for the job record, at this rank")
		return
	}
	switch err := j.records.Accept(record, int(rank), charter, j.now()); {
	case errors.Is(err, carry.ErrFull):
		answer(w, http.StatusTooManyRequests, err.Error())
	case err != nil:
		answer(w, http.StatusUnprocessableEntity, err.Error())
	case j.files.Add(record, latest.table.Epoch) != nil:
		j.diskFailures.Inc()
		busy(w, "this auditor cannot store the job record")
	case j.modules.Touch(record.Module):
		w.WriteHeader(http.StatusNoContent)
	default: // the client is to send the module
		j.modules.Invite(record.Module)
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
func (j *jobIntake) restoreRecords() {
	latest := j.latest()
	var former docket.FormerClients
	if state, err := docket.LoadShared(latest.table); err == nil { // otherwise auditing reports it
		former = state.Former
	}
	err := j.files.Read(latest.table.Epoch, func(record job.Record) {
		charter := latest.charterFor(record.Due)
		// A forged record, which a torn write could make, would void the later ones.
		if batch.LastEpoch(charter, &record) > latest.table.Epoch && record.VerifyClient(j.mesh, former.ClientsFor(&record, job.ClientsOf(charter))) {
			j.records.Restore(record, charter, j.now())
		}
	})
	if err != nil {
		j.log.Warn("job records that were accepted before this start rest on their other witnesses", "error", err)
	}
}
