package auditor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAnOverdueRecordIsTakenOnlyByItsThreeAuditorsAndOnlyUntilItCounts(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
			generate := seams.Audit
			seams.Audit = func(cfg *audit.Config) {
				generate(cfg)
				cfg.Rerun = func(context.Context, audit.View, *job.Record) (job.Digest, error) {
					return job.Digest{}, errors.New("skipped")
				}
			}
		})
		c.await(0, ReceiptObtained, 1)
		record, strangers := c.jobRecord(c.Archive, c.current()+1), c.jobRecord(meshtest.Key("stranger"), c.current()+1)
		// repeat sends a record to all, and wants one status from the three and another from the fourth.
		repeat := func(rec job.Record, epoch mesh.Epoch, fromThree, fromOther int) {
			t.Helper()
			for seat := range 4 {
				want := map[bool]int{true: fromThree, false: fromOther}[slices.Contains(job.RepeatSeats(rec.ID(), epoch, 4), seat)]
				c.expect(want, http.MethodPost, mesh.AuditorID(seat), fmt.Sprint(job.RepeatPath[1:], "?epoch=", epoch), rec.Encode())
			}
		}
		awaitVerdict := func(e mesh.Epoch) {
			for id := range mesh.AuditorID(4) {
				c.inputs(id, e)
				c.eventually("the verdict is the latest", func() bool { return c.head(id).Epoch >= e })
			}
		}
		const busy, refused = http.StatusServiceUnavailable, http.StatusUnprocessableEntity
		repeat(record, record.Due, busy, busy)
		awaitVerdict(record.Due)
		epoch := record.Due + 2
		repeat(record, record.Due, refused, refused)
		repeat(strangers, epoch, refused, refused)
		repeat(record, epoch, http.StatusNoContent, refused)
		awaitVerdict(epoch)
		if !slices.ContainsFunc(c.inputs(0, epoch).Batches, func(b *batch.Batch) bool { return len(b.Jobs.Records()) > 0 }) {
			t.Fatal("the record is not in the input set")
		}
		repeat(record, epoch+2, http.StatusConflict, refused)
		c.expect(http.StatusBadRequest, http.MethodPost, 0, job.RepeatPath[1:], record.Encode())
	})
}
