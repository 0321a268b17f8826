package auditor

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// takeDispute takes the record of a job whose client has found the result wrong, to run it again.
// It is kept only in memory, since six other auditors get it too and the client repeats it.
func (j *jobIntake) takeDispute(w http.ResponseWriter, r *http.Request) {
	var signature keys.Signature
	number, err := strconv.ParseUint(r.URL.Query().Get("epoch"), 10, 62)
	if err != nil || signature.UnmarshalText([]byte(r.URL.Query().Get("signature"))) != nil {
		answer(w, http.StatusBadRequest, "give the dispute's epoch, and the client's signature in hex")
		return
	}
	record, ok := readRecord(w, r)
	if !ok {
		return
	}
	epoch, latest := mesh.Epoch(number), j.latest()
	charter := latest.charterFor(epoch)
	switch {
	case max(epoch, record.Due) > latest.charters().LastFixed():
		busy(w, fmt.Sprint("this auditor's latest verdict is of epoch ", latest.table.Epoch))
	case epoch <= latest.table.Epoch:
		answer(w, http.StatusUnprocessableEntity, fmt.Sprintf("epoch %d is over", epoch))
	case !slices.Contains(job.DisputeSeats(record.ID(), epoch, len(charter.Roster)), slices.IndexFunc(charter.Roster, j.isSelf)):
		answer(w, http.StatusUnprocessableEntity, fmt.Sprint("other auditors take this dispute in epoch ", epoch))
	case !record.VerifyDispute(j.mesh, job.ClientsOf(charter), epoch, signature):
		answer(w, http.StatusUnprocessableEntity, "no authorized client has signed the job record and this dispute")
	case sandbox.Available() != nil:
		busy(w, "this auditor runs no jobs")
	default:
		if err := j.disputes.Add(record); err != nil {
			answer(w, http.StatusTooManyRequests, err.Error())
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}
