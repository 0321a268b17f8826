package client

import (
	"testing"
	"time"
)

// LeaveSilentHoldersAfter lasts until the test ends.
func LeaveSilentHoldersAfter(t *testing.T, silence time.Duration) {
	was := holderSilence
	holderSilence = silence
	t.Cleanup(func() { holderSilence = was })
}
