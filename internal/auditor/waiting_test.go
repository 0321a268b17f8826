package auditor

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAuditorsThatWaitServeTheirLastVerdictAndDenyNoLaterOne(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil)
		c.progress(0, 1, 2, 3)
		c.stop(0, 1, 2, 3)
		time.Sleep(10 * time.Second)
		c.start(0, 1, 2)
		c.eventually("it waits", func() bool { return c.status(0).Waits })
		last := c.status(0).Final
		for e, status := range map[mesh.Epoch]int{last: http.StatusOK, last + 1: http.StatusServiceUnavailable} {
			for _, path := range []string{layout.Head(e), layout.Table(e), layout.Inputs(e), layout.Proof(e) + "?provider=0"} {
				c.expect(status, http.MethodGet, 0, path, nil)
			}
		}
		c.expect(http.StatusServiceUnavailable, http.MethodGet, 0, layout.Latest, nil)
	})
}
