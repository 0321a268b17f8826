package auditor

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// No record is handed in, so nothing but the dispute can lead to a re-run.
func TestOneDisputeConvictsOnlyIfTheResultIsWrong(t *testing.T) {
	if err := sandbox.Available(); err != nil {
		t.Skip(err)
	}
	for right, convictions := range map[job.Digest]int{{1}: 0, {2}: 1} {
		virtual(t, func(t *testing.T) {
			var reruns atomic.Int32
			c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
				generate := seams.Audit
				seams.Audit = func(cfg *audit.Config) {
					generate(cfg)
					cfg.FetchInput = nil
					cfg.Rerun = func(context.Context, audit.View, *job.Record) (job.Digest, error) {
						reruns.Add(1)
						return right, nil
					}
				}
			})
			c.await(0, ReceiptObtained, 1)
			epoch, stranger := c.current(), meshtest.Key("stranger")
			record := c.jobRecord(c.Archive, epoch)
			dispute := func(want int, rec job.Record, signer *keys.Secret, signed, sent mesh.Epoch) {
				t.Helper()
				signature := rec.SignDispute(signer, c.Genesis.ID(), signed)
				c.expect(want, http.MethodPost, 0, fmt.Sprintf("%s?epoch=%d&signature=%x", job.DisputePath[1:], sent, signature[:]), rec.Encode())
			}
			dispute(http.StatusUnprocessableEntity, record, stranger, epoch, epoch)
			dispute(http.StatusUnprocessableEntity, c.jobRecord(stranger, epoch), stranger, epoch, epoch)
			dispute(http.StatusUnprocessableEntity, record, c.Archive, epoch-1, epoch)
			dispute(http.StatusUnprocessableEntity, record, c.Archive, 0, 0)
			dispute(http.StatusServiceUnavailable, record, c.Archive, epoch+9, epoch+9)
			c.expect(http.StatusBadRequest, http.MethodPost, 0, job.DisputePath[1:], record.Encode())
			dispute(http.StatusNoContent, record, c.Archive, epoch, epoch)
			c.eventually("the next epoch has a verdict", func() bool { return c.head(0).Epoch > epoch })
			table, err := verdict.DecodeTable(c.served(0, layout.Table(epoch+1)))
			if err != nil {
				t.Fatal(err)
			}
			state, err := docket.Load(table)
			if err != nil || len(state.WrongJobs) != convictions || convictions == 0 && reruns.Load() != 1 {
				t.Errorf("after %d re-runs the verdict has %d convictions, want %d: %v", reruns.Load(), len(state.WrongJobs), convictions, err)
			}
		})
	}
}
