package auditor

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// setBack is a stopped cluster of four with a backup of each folder. The folders are two verdicts further on.
type setBack struct {
	*cluster
	backedUp mesh.Epoch
	head     []byte // of the second verdict after that
}

// newSetBack also sets the clocks of later starts back to the backups, and then lets edit change those starts.
func newSetBack(t *testing.T, edit func(mesh.AuditorID, *Config, *Seams)) *setBack {
	var slow atomic.Int64
	c := &setBack{cluster: running(t, func(id mesh.AuditorID, cfg *Config, seams *Seams) {
		if lag := time.Duration(slow.Load()); lag != 0 {
			seams.Now = func() time.Time { return time.Now().Add(-lag) }
			edit(id, cfg, seams)
		}
	})}
	c.backedUp = c.progress(0, 1, 2, 3)
	c.stop(0, 1, 2, 3)
	for id := range mesh.AuditorID(4) {
		must(0, os.CopyFS(c.dataDir(id)+".backup", os.DirFS(c.dataDir(id))))
	}
	c.start(0, 1, 2, 3)
	c.head = c.served(0, layout.Head(c.backedUp+2))
	c.stop(0, 1, 2, 3)
	slow.Store(int64(time.Since(c.Genesis.Schedule.Cutoff(c.backedUp))))
	return c
}

func (c *setBack) restore(ids ...mesh.AuditorID) {
	for _, id := range ids {
		must(0, errors.Join(os.RemoveAll(c.dataDir(id)), os.CopyFS(c.dataDir(id), os.DirFS(c.dataDir(id)+".backup"))))
	}
}

func TestAQuorumOfRecentBackupsThatReachNobodySignsNothing(t *testing.T) {
	for name, spoil := range map[string]func(stamp string) error{
		"whole":             func(string) error { return nil },
		"without the stamp": os.Remove,
		"without stamp and log": func(stamp string) error {
			return errors.Join(os.Remove(stamp), os.RemoveAll(filepath.Join(filepath.Dir(stamp), RecordsDir)))
		},
		"damaged stamp": func(stamp string) error { return os.Truncate(stamp, 50) },
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c := newSetBack(t, func(mesh.AuditorID, *Config, *Seams) {})
				for id := range mesh.AuditorID(3) {
					c.restore(id)
					must(0, spoil(c.dataDir(id, stampFile)))
				}
				c.start(0, 1, 2)
				c.expectNoSignature(replica.Waiting, 0, 1, 2)
			})
		})
	}
}

func TestAFolderThatIsEmptiedUnderARunningProcessIsMarked(t *testing.T) {
	cfg, seams := newCluster(t, nil).setup(0)
	n := newNode(cfg, seams, newMetrics())
	n.latest.Store(must(n.openDisk()))
	must(0, n.stamp.Save(replica.Stamp{Signed: 1}))
	must(n.loadKept())
	must(0, os.RemoveAll(cfg.DataDir))
	if got := must(n.loadKept()).Custody; got != replica.Copied {
		t.Errorf("its custody is %d", got)
	}
}

func TestAHeadWhoseTableIsLostIsPassedOnFromAFullDisk(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newSetBack(t, func(id mesh.AuditorID, _ *Config, seams *Seams) {
			if id == 0 {
				seams.OpenStore = func(string) (Store, store.Replay, error) { return nil, store.Replay{}, syscall.ENOSPC }
			}
		})
		c.restore(1, 2, 3)
		for e := c.backedUp + 1; e <= c.current(); e++ {
			must(0, os.RemoveAll(c.dataDir(0, PublicDir, layout.Table(e))))
		}
		c.start(0, 1, 2, 3)
		c.expectNoSignature(replica.CatchingUp, 1, 2, 3)
	})
}

func TestAStoredCertificateOutlastsDamageToTheLog(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newSetBack(t, func(_ mesh.AuditorID, cfg *Config, _ *Seams) { cfg.Bootstrap = []string{testAuditor(9).URL} })
		c.restore(0)
		mirror := c.serveHeadAfter(0, c.head)
		c.start(0)
		time.Sleep(time.Second) // it stores the head
		c.stop(0)
		must(0, mirror.Close())
		for _, path := range must(filepath.Glob(c.dataDir(0, RecordsDir, "*.log"))) {
			data := must(os.ReadFile(path))
			slices.Reverse(data[min(len(data), 24):])
			must(0, os.WriteFile(path, data, 0o644))
		}
		c.start(0)
		if c.expectNoSignature(replica.CatchingUp, 0); c.status(0).Shown != c.backedUp+2 || !c.status(0).LostState {
			t.Errorf("its status is %+v", c.status(0).Status)
		}
	})
}
