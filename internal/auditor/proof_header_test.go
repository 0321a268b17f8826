package auditor

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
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

// Auditor 0 has no verdict, and lacks the charter under which the asker's next epoch was signed.
func TestAnAuditorPassesOnTheHeadsThatTheAskerCanCheck(t *testing.T) {
	head := func(charter byte) *verdict.Head {
		h := &verdict.Head{Certificate: verdict.Certificate{Epoch: 9, Root: mesh.Hash{charter}, Signers: []byte{7}}}
		h.Epoch, h.Terms.Charter = 9, mesh.Hash{charter}
		return h
	}
	truth := head(1)
	for name, show := range map[string]func(*headInbox){
		"one that it cannot verify": func(in *headInbox) { in.Offered(remote.Server{URL: "mirror"}, truth) },
		"one among forged histories and false claims": func(in *headInbox) {
			for i := range byte(50) {
				claim := head(1)
				claim.Certificate.Root[1] = i + 1
				in.Offered(remote.Server{URL: fmt.Sprint("liar", i)}, claim)
				if in.Verified(&remote.Found{Head: head(i + 2), Path: new(verdict.Path)}); i == 25 {
					in.Verified(&remote.Found{Head: truth, Path: new(verdict.Path)})
				}
			}
		},
	} {
		virtual(t, func(t *testing.T) {
			c := newCluster(t, nil)
			c.start(0)
			show(c.handles[0].(*node).heads)
			cfg, seams := c.setup(1)
			must(0, cfg.complete())
			asker, base := newNode(cfg, seams, newMetrics()), new(verdict.Table)
			base.Epoch, base.Next = 8, truth.Terms
			asker.latest.Store(&held{table: base})
			must(0, asker.openNetwork(t.Context()))
			defer asker.network.Close()
			_, _ = remote.NewServer(testAuditor(0).URL, asker.rosterHTTP).Get(t.Context(), layout.Latest, verdict.MaxHeadBytes) // it is not ready
			_, offered := asker.heads.takeUnread()
			if !slices.ContainsFunc(offered, func(c *verdict.Certificate) bool { return c.Root == truth.Certificate.Root }) {
				t.Errorf("it does not pass on %s", name)
			}
		})
	}
}
