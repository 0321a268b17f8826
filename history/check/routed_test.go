package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

// Provider 1 passes and provider 2 has failed. An attempt with no error has won a race, or lost one.
func TestAFailedHolderMayRaceOnlyAPassingOneThatIsSuspended(t *testing.T) {
	holders := []holder{{"passing", format.Provider{ID: 1}}, {"provider-failed", format.Provider{ID: 2}}}
	race := []attempt{{Provider: 1}, {Provider: 2}}
	for what, c := range map[string]struct {
		attempts  []attempt
		suspended []int
		right     bool
	}{
		"the passing one is suspended":   {race, []int{1}, true},
		"nobody is suspended":            {race, nil, false},
		"the failed one is suspended":    {race, []int{2}, false},
		"the passing one gave an error":  {[]attempt{{1, "no answer"}, {Provider: 2}}, nil, true},
		"a suspended stranger was asked": {[]attempt{{Provider: 3}}, []int{1, 3}, false},
	} {
		if routed(c.attempts, holders, c.suspended) != c.right {
			t.Errorf("%s: the read is taken for right: %v", what, !c.right)
		}
	}
}
