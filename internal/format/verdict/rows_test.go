package verdict

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Every field differs from the others, so a codec that swaps two is caught.
var (
	fullProviderRow = ProviderRow{
		ID: 1, Name: "näme", URL: "https://p.example", Payee: "payee", Key: [32]byte{2}, Stock: true, Disputed: true, Contested: true,
		Standing: FailedRuns, FailedEpochs: 4, BarredUntil: 5, Score: 6, Share: Whole, PassingBytes: 1 << 50, Jobs: 7,
		Reporters: 8, Accusers: 9, Challenges: 10, Silences: 11, BadData: 12, HarshChallenges: 13, HarshFailures: 14,
		EndedRuns: 15, PlannedRuns: 16, FirstRun: 17, Runs: 18, Lost: 19, Suspect: 20, ShutOutBy: 21,
	}
	fullAuditorRow = AuditorRow{ID: 1, Name: "a", Trust: 2, Weight: Unit, Agreement: 3, Doubt: Forked, Slots: 6, Accused: 7, ForkedAt: 8}
)

func TestRowsSurviveTheirEncodings(t *testing.T) {
	for _, want := range []ProviderRow{fullProviderRow, {RunsJobs: true, Unverified: true, Standing: Retired}} {
		if got, err := DecodeProviderRow(want.Encode()); err != nil || got != want {
			t.Errorf("provider row came back as %+v, %v", got, err)
		}
		checkRowJSON(t, want)
	}
	if got, err := DecodeAuditorRow(fullAuditorRow.Encode()); err != nil || got != fullAuditorRow {
		t.Errorf("auditor row came back as %+v, %v", got, err)
	}
	checkRowJSON(t, fullAuditorRow)
}

func checkRowJSON[R comparable](t *testing.T, want R) {
	t.Helper()
	text, err := json.Marshal(want)
	if err != nil {
		t.Fatal(err)
	}
	var got R
	if err := json.Unmarshal(text, &got); err != nil || got != want {
		t.Errorf("%s came back as %+v, %v", text, got, err)
	}
}

func FuzzRowsHaveOneEncoding(f *testing.F) {
	f.Add(fullProviderRow.Encode())
	f.Add(fullAuditorRow.Encode())
	f.Add((&Totals{Disputed: 1, JobShare: 2}).Encode())
	f.Add((&Coverage{Providers: 1, Verified: 2, Planned: 3, Made: 4, Held: 5, CutOff: []mesh.AuditorID{6, 7}}).Encode())
	f.Add(NumberSection([]uint64{8}).At(0).Value)
	f.Fuzz(func(t *testing.T, data []byte) {
		if row, err := DecodeCoverage(data); err == nil && !bytes.Equal(row.Encode(), data) {
			t.Errorf("the coverage %+v has a second encoding", row)
		}
		if n, err := decodeNumber(data); err == nil && n > 0 && !bytes.Equal(NumberSection([]uint64{n}).At(0).Value, data) {
			t.Errorf("the number %d has a second encoding", n)
		}
		if row, err := DecodeTotals(data); err == nil && !bytes.Equal(row.Encode(), data) {
			t.Errorf("totals %+v have a second encoding", row)
		}
		if row, err := DecodeProviderRow(data); err == nil && !bytes.Equal(row.Encode(), data) {
			t.Errorf("provider row %+v has a second encoding", row)
		}
		var numbers ProviderRow
		whole, err := DecodeProviderRow(data)
		numbers.Name, numbers.URL, numbers.Payee, numbers.Key = whole.Name, whole.URL, whole.Payee, whole.Key
		if refused := numbers.DecodeNumbers(data); err == nil && (refused != nil || !bytes.Equal(numbers.Encode(), data)) {
			t.Errorf("the numbers of %+v decode as %+v, %v", whole, numbers, refused)
		}
		if row, err := DecodeAuditorRow(data); err == nil && !bytes.Equal(row.Encode(), data) {
			t.Errorf("auditor row %+v has a second encoding", row)
		}
	})
}
