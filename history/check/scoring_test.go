package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

func TestAReturningProvidersScoreCannotExceedItsRate(t *testing.T) {
	trusted, demoted := []format.Trust{{Weight: one}}, []format.Trust{{Weight: one}, {Weight: 0}}
	for _, tc := range []struct {
		accusers, score int
		auditors        []format.Trust
		fits            bool
	}{
		{0, one, trusted, true},
		{0, one - 1, trusted, false},
		{1, 990_000, trusted, true},
		{1, 990_001, trusted, false},
		{1, 0, trusted, false},
		{1, one, demoted, true},
		{2, one, demoted, false},
	} {
		row := format.Provider{Challenges: 100, Accusers: tc.accusers, Silences: tc.accusers, Score: tc.score}
		if scoreIsRate(row, tc.auditors, 1) != tc.fits {
			t.Errorf("wrong for %+v", tc)
		}
	}
}
