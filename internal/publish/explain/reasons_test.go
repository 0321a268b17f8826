package explain

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// The explorer's tests read the same file.
func TestEachStandingHasTheReasonThatTheExplorerGives(t *testing.T) {
	var cases []struct {
		Says string
		Row  verdict.ProviderRow
	}
	data, err := os.ReadFile("../../../testdata/reasons.json")
	if err == nil {
		err = json.Unmarshal(data, &cases)
	}
	if err != nil || len(cases) == 0 {
		t.Fatalf("read %d cases: %v", len(cases), err)
	}
	for _, c := range cases {
		var text strings.Builder
		(&Explanation{Provider: c.Row, Auditors: make([]Witness, 7)}).writeReason(&text)
		for _, other := range cases {
			if other.Says != "" && strings.Contains(text.String(), other.Says) != (other.Says == c.Says) {
				t.Errorf("want %q alone, got %q", c.Says, &text)
			}
		}
		if strings.Contains(text.String(), "The failure is disputed") != c.Row.Disputed {
			t.Errorf("disputed is %v, and it says %q", c.Row.Disputed, &text)
		}
	}
}

func TestADisputeIsPutDownToFewAccusersOnlyIfTheyAreFew(t *testing.T) {
	for _, accusers := range []uint32{2, 7} {
		var text strings.Builder
		row := verdict.ProviderRow{Standing: verdict.FailedRate, Runs: 1, Challenges: 7, Disputed: true, Accusers: accusers}
		(&Explanation{Provider: row, Auditors: make([]Witness, 7)}).writeReason(&text)
		if strings.Contains(text.String(), "no more than that accuse it") != (accusers == 2) {
			t.Errorf("with %d accusers: %s", accusers, &text)
		}
	}
}
