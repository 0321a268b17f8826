package auditor

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// takeRepeat takes the record of a job that its due epoch's verdict did not count. The sender need sign
// nothing, since the record fixes which auditors take it in each epoch, and only while it is unpaid.
func (j *jobIntake) takeRepeat(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.ParseUint(r.URL.Query().Get("epoch"), 10, 62)
	if err != nil {
		answer(w, http.StatusBadRequest, "epoch must be the number of the epoch that is to count the record")
		return
	}
	record, ok := readRecord(w, r)
	if !ok {
		return
	}
	epoch, latest := mesh.Epoch(number), j.latest()
	if record.Due > latest.table.Epoch || epoch > latest.charters().LastFixed() {
		busy(w, fmt.Sprint("this auditor's latest verdict is of epoch ", latest.table.Epoch))
		return
	}
	state, err := docket.LoadShared(latest.table)
	if err != nil {
		busy(w, "this auditor cannot read its latest verdict")
		return
	}
	charter, id := latest.charterFor(epoch), record.ID()
	running, _, _ := j.schedule.At(j.now())
	switch {
	case !charter.Rules().ListsCountedJobs:
		answer(w, http.StatusUnprocessableEntity, "under this mesh's rules, providers repeat no records")
	case epoch < max(running, latest.table.Epoch+1) || epoch > batch.LastEpoch(charter, &record):
		answer(w, http.StatusUnprocessableEntity, fmt.Sprint("it is too late to count the record in epoch ", epoch))
	case !slices.Contains(job.RepeatSeats(id, epoch, len(charter.Roster)), slices.IndexFunc(charter.Roster, j.isSelf)):
		answer(w, http.StatusUnprocessableEntity, fmt.Sprint("other auditors take this record in epoch ", epoch))
	case !state.Paid.Owes(id, record.Due):
		answer(w, http.StatusConflict, "a verdict has counted the job")
	case !record.VerifyClient(j.mesh, state.Former.In(epoch, charter).ClientsFor(&record, job.ClientsOf(charter))):
		answer(w, http.StatusUnprocessableEntity, "no authorized client has countersigned the job record")
	default:
		if err := j.records.Repeat(record, epoch, charter); err != nil {
			answer(w, http.StatusTooManyRequests, err.Error())
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}
