package auditor

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The mirror lacks the new charter, so its latest head cannot be checked. Their own roster signed the handover.
func TestRestoredAuditorsKeepAHandoverWhoseHeadCannotBeChecked(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var slow atomic.Int64
		c := running(t, func(_ mesh.AuditorID, cfg *Config, seams *Seams) {
			if lag := time.Duration(slow.Load()); lag != 0 {
				cfg.Bootstrap = []string{testAuditor(9).URL}
				seams.Now = func() time.Time { return time.Now().Add(-lag) }
			}
		})
		backedUp := c.progress(0, 1, 2, 3)
		c.stop(0, 1, 2, 3)
		for id := range mesh.AuditorID(4) {
			must(0, os.CopyFS(c.dataDir(id)+".backup", os.DirFS(c.dataDir(id))))
		}
		c.start(0, 1, 2, 3, 4)
		charter := c.seat(1, 2, 3, 4)
		c.eventually("the new roster signs", func() bool { return c.head(1).Terms.Charter == charter })
		first := c.head(1).Terms.CharterSince
		files := fstest.MapFS{
			layout.Latest:          {Data: c.served(1, layout.Head(first))},
			layout.Head(first - 1): {Data: c.served(1, layout.Head(first-1))},
		}
		c.stop(0, 1, 2, 3, 4)
		for id := range mesh.AuditorID(4) {
			must(0, errors.Join(os.RemoveAll(c.dataDir(id)), os.Rename(c.dataDir(id)+".backup", c.dataDir(id))))
		}

		mirror := &http.Server{Handler: http.FileServerFS(files)}
		go mirror.Serve(must(c.listen(t.Context(), label(9, 2)))) //nolint:errcheck // it ends when it is closed
		defer mirror.Close()
		slow.Store(int64(time.Since(c.Genesis.Schedule.Cutoff(backedUp))))
		c.start(0, 1, 2, 3)
		c.expectNoSignature(replica.CatchingUp, 0, 1, 2, 3)
	})
}

// Auditor 1 is restored from before a handover, and verifies a head after it. The others are restored
// from the handover itself, so only that head is news to them. They reach only its HTTP port, and it cannot download from them.
func TestARestoredAuditorPassesOnAHeadThatItVerifiedThroughAHandover(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var slow atomic.Int64
		c := running(t, func(id mesh.AuditorID, cfg *Config, seams *Seams) {
			lag := time.Duration(slow.Load())
			if lag == 0 {
				return
			}
			seams.Now = func() time.Time { return time.Now().Add(-lag) }
			seams.Incoming = func(from mesh.AuditorID, _ []byte) bool { return from != 1 && id != 1 }
			if dial := seams.DialAuditor; id == 1 {
				cfg.Bootstrap = []string{testAuditor(9).URL}
				seams.DialAuditor = func(ctx context.Context, network, address string) (net.Conn, error) {
					if address != label(9, 2) {
						return nil, errors.New("blocked")
					}
					return dial(ctx, network, address)
				}
			}
		})
		backUp := func(ids ...mesh.AuditorID) {
			c.stop(ids...)
			for _, id := range ids {
				must(0, os.CopyFS(c.dataDir(id)+".backup", os.DirFS(c.dataDir(id))))
			}
			c.start(ids...)
		}
		c.progress(0, 1, 2, 3)
		backUp(1)
		c.start(4)
		charter := c.seat(1, 2, 3, 4)
		c.eventually("the new roster signs", func() bool { return c.head(1).Terms.Charter == charter })
		backedUp := c.progress(1, 2, 3, 4)
		backUp(2, 3, 4)
		files := fstest.MapFS{layout.Latest: {Data: c.served(1, layout.Head(backedUp+2))}}
		for _, name := range []string{layout.Head(c.head(1).Terms.CharterSince - 1), layout.Charter(charter)} {
			files[name] = &fstest.MapFile{Data: c.served(1, name)}
		}
		c.stop(0, 1, 2, 3, 4)
		for _, id := range []mesh.AuditorID{1, 2, 3, 4} {
			must(0, errors.Join(os.RemoveAll(c.dataDir(id)), os.Rename(c.dataDir(id)+".backup", c.dataDir(id))))
		}

		mirror := &http.Server{Handler: http.FileServerFS(files)}
		go mirror.Serve(must(c.listen(t.Context(), label(9, 2)))) //nolint:errcheck // it ends when it is closed
		defer mirror.Close()
		slow.Store(int64(time.Since(c.Genesis.Schedule.Cutoff(backedUp))))
		c.start(1)
		time.Sleep(time.Second) // it verifies the head
		c.start(2, 3, 4)
		c.expectNoSignature(replica.CatchingUp, 1, 2, 3, 4)
	})
}
