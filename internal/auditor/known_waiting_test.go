package auditor

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Known issue (delay): Auditors that wait for the archive's word after a long outage serve no verdict's table, not
// even that of their last one.
// To avoid it: Use a mirror.
func TestKnownBugAuditorsThatWaitServeNoTable(t *testing.T) {
	var status int
	virtual(t, func(t *testing.T) {
		c := running(t, nil)
		c.progress(0, 1, 2, 3)
		c.stop(0, 1, 2, 3)
		time.Sleep(10 * time.Second)
		c.start(0, 1, 2)
		c.eventually("it waits", func() bool { return c.status(0).Waits })
		last := layout.Table(c.status(0).Final)
		status, _ = c.request(http.MethodGet, label(0, 2), last, nil)
		c.giveWord(0, 1, 2)
		if after, _ := c.request(http.MethodGet, label(0, 2), last, nil); after != http.StatusOK {
			t.Fatalf("after the archive's word, its table gives status %d", after)
		}
	})
	knownbug.Expect(t, status != http.StatusOK, "its last table gives status %d", status)
}
