package verdict_test

import (
	"encoding/hex"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The tests of web/verifier and history/format decode the same bytes.
const convictsRow = "01070170000000000000000000000000000000000000000000000000000000000000000000001006000000050000000000000000000000000000000002ac02ee050919fa010100018020"

func TestARowWithAnInspectionHasItsKnownBytes(t *testing.T) {
	row := verdict.ProviderRow{ID: 7, Name: "p", Standing: verdict.FailedInspection, Share: 5, Inspection: verdict.Inspection{
		Failed: mesh.Serving, LastPassed: 300, Forfeit: 750, LimitedSince: 9, CutPercent: 25, Cut: 250,
		AuditStanding: verdict.Passing, AuditUnverified: true, AuditPassingBytes: 4096,
	}}
	data := row.Encode()
	if got, err := verdict.DecodeProviderRow(data); err != nil || got != row || hex.EncodeToString(data) != convictsRow {
		t.Errorf("%x decodes as %+v: %v", data, got, err)
	}
	row.Inspection = verdict.Inspection{}
	if _, err := verdict.DecodeProviderRow(row.Encode()); err == nil {
		t.Error("the standing needs no inspection")
	}
}
