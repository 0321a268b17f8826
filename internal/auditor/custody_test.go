package auditor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestARestoreThatSkipsTheStampIsNoticed(t *testing.T) {
	cfg, seams := newCluster(t, nil).setup(0)
	n := newNode(cfg, seams, newMetrics())
	n.latest.Store(must(n.openDisk()))
	latest := n.shelf.Path(layout.Latest)
	after := func(step func() error) replica.Custody {
		time.Sleep(20 * time.Millisecond) // file times are coarse
		must(0, step())
		return must(n.loadKept()).Custody
	}
	publish := func() error { return durable.WriteFile(latest, []byte("a head")) }
	stamp := func() error { return n.stamp.Save(replica.Stamp{Final: 1}) }
	backdate := func() error { return os.Chtimes(latest, time.Time{}, time.Now().Add(-time.Hour)) }

	if after(publish); after(stamp) != replica.Kept {
		t.Skip("this file system keeps no times of birth")
	}
	if got := after(publish); got != replica.Unknown {
		t.Errorf("after a restore that keeps no times, custody is %d", got)
	}
	if got := after(backdate); got != replica.Copied {
		t.Errorf("after a restore that keeps times, custody is %d", got)
	}
	if got := after(stamp); got != replica.Kept {
		t.Errorf("once the stamp has recorded that, custody is %d", got)
	}
}

func TestAStartThatFailsOnceItHasMadeALogLeavesTheFolderMarked(t *testing.T) {
	cfg, seams := newCluster(t, nil).setup(0)
	for start := range 2 {
		n := newNode(cfg, seams, newMetrics())
		n.latest.Store(must(n.openDisk()).certified(new(verdict.Certificate)))
		if got := must(n.loadKept()).Custody; got != replica.Copied {
			t.Errorf("at start %d, custody is %d", start, got)
		}
		log, _, err := store.Open(filepath.Join(cfg.DataDir, RecordsDir))
		must(0, err)
		must(0, errors.Join(log.Commit(nil, 0), log.Close()))
	}
}

// A release without stamps signs a root and publishes no verdict. The restore then writes only what differs.
func TestARestoreThatRewritesNoUnchangedFileOrTimeIsNoticed(t *testing.T) {
	cfg, seams := newCluster(t, nil).setup(0)
	n := newNode(cfg, seams, newMetrics())
	n.latest.Store(must(n.openDisk()))
	start := func() replica.Custody {
		custody := must(n.loadKept()).Custody
		log, _, err := store.Open(filepath.Join(cfg.DataDir, RecordsDir))
		must(0, err)
		must(0, errors.Join(log.Close(), n.stamp.Save(replica.Stamp{Final: 1})))
		return custody
	}
	if start(); start() != replica.Kept {
		t.Skip("this file system keeps no times of birth")
	}
	time.Sleep(20 * time.Millisecond) // file times are coarse
	for _, hidden := range must(filepath.Glob(filepath.Join(cfg.DataDir, RecordsDir, ".*"))) {
		backup := must(os.ReadFile(hidden))
		must(0, os.Remove(hidden)) // as that release does when it starts
		must(0, os.WriteFile(hidden, backup, 0o644))
	}
	if first, second := start(), start(); first != replica.Copied || second != replica.Kept {
		t.Errorf("custody is %d, and %d once the stamp has recorded that", first, second)
	}
}
