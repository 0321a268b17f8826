package auditor

import (
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// All four are restored. Only auditor 0 is shown a later head, and it restarts before the others start.
func TestAnAuditorThatStartsOnAFullDiskPassesOnItsStoredCertificates(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var slow atomic.Int64
		var full atomic.Bool
		c := running(t, func(id mesh.AuditorID, cfg *Config, seams *Seams) {
			lag := time.Duration(slow.Load())
			seams.Now = func() time.Time { return time.Now().Add(-lag) }
			if id == 0 && full.Load() {
				seams.OpenStore = func(string) (Store, store.Replay, error) { return nil, store.Replay{}, syscall.ENOSPC }
			} else if id == 0 && lag != 0 {
				cfg.Bootstrap = []string{testAuditor(9).URL}
			}
		})
		backedUp := c.progress(0, 1, 2, 3)
		c.stop(0, 1, 2, 3)
		for id := range mesh.AuditorID(4) {
			must(0, os.CopyFS(c.dataDir(id)+".backup", os.DirFS(c.dataDir(id))))
		}
		c.start(0, 1, 2, 3)
		files := fstest.MapFS{layout.Latest: {Data: c.served(1, layout.Head(backedUp+2))}}
		c.stop(0, 1, 2, 3)
		for id := range mesh.AuditorID(4) {
			must(0, errors.Join(os.RemoveAll(c.dataDir(id)), os.Rename(c.dataDir(id)+".backup", c.dataDir(id))))
		}

		mirror := &http.Server{Handler: http.FileServerFS(files)}
		go mirror.Serve(must(c.listen(t.Context(), label(9, 2)))) //nolint:errcheck // it ends when it is closed
		defer mirror.Close()
		slow.Store(int64(time.Since(c.Genesis.Schedule.Cutoff(backedUp))))
		c.start(0)
		time.Sleep(time.Second) // it stores the head
		c.stop(0)
		full.Store(true)
		c.start(0, 1, 2, 3)
		c.expectNoSignature(replica.CatchingUp, 1, 2, 3)
	})
}
