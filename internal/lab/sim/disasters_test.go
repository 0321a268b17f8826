package sim

import (
	"fmt"
	"testing"
)

// TestPromisesHoldOnEverySeed runs disasters on many more seeds, under simcheck.
func TestNoRestoresLossesOrPlainWordsGiveAnEpochTwoRoots(t *testing.T) {
	count := uint64(24)
	if testing.Short() {
		count = 6
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := Run(Draw(seed, Size(seed, true)).WithDisasters(), nil); err != nil {
				t.Error(err)
			}
		})
	}
}
