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
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

// stampedFolder returns the records of an auditor that has run, and a function that starts and stops it.
func stampedFolder(t *testing.T) (records string, start func() replica.Custody) {
	cfg, seams := newCluster(t, nil).setup(0)
	n := newNode(cfg, seams, newMetrics())
	n.latest.Store(must(n.openDisk()))
	start = func() replica.Custody {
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
	return filepath.Join(cfg.DataDir, RecordsDir), start
}

// A release without stamps signs a root and publishes no verdict. The restore then writes only what differs.
func TestARestoreThatRewritesNoUnchangedFileOrTimeIsNoticed(t *testing.T) {
	records, start := stampedFolder(t)
	for _, hidden := range must(filepath.Glob(filepath.Join(records, ".*"))) {
		backup := must(os.ReadFile(hidden))
		must(0, os.Remove(hidden)) // as that release does when it starts
		must(0, os.WriteFile(hidden, backup, 0o644))
	}
	if first, second := start(), start(); first != replica.Copied || second != replica.Kept {
		t.Errorf("custody is %d, and %d once the stamp has recorded that", first, second)
	}
}

// A release without stamps deletes the hidden files and signs. The restore then takes its records away. See journal/bugs/providers/restore-by-checksum.md.
//
// Known issue (harm): If an earlier release ran last in an auditor's folder, a restore with `rsync -r --checksum` goes unnoticed if the backup is recent,
// and was made under that release or without hidden files. A quorum of such auditors can sign an epoch again.
// To avoid it: Restore into an empty folder.
func TestKnownBugARestoreByChecksumWithoutHiddenFilesGoesUnnoticed(t *testing.T) {
	records, start := stampedFolder(t)
	for _, hidden := range must(filepath.Glob(filepath.Join(records, ".*"))) {
		must(0, os.Remove(hidden))
	}
	for _, path := range must(filepath.Glob(filepath.Join(records, "*"))) {
		backup := must(os.ReadFile(path))
		must(0, errors.Join(os.Remove(path), os.WriteFile(path, backup, 0o644)))
	}
	custody := start()
	knownbug.Expect(t, custody != replica.Copied, "every file of the log is a copy, and custody is %d", custody)
}
