package provider

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// startBeforeItsDisk restarts a daemon that holds data, while the disk of its items is not mounted.
func startBeforeItsDisk(t *testing.T) (d *daemon, data []byte, mount func()) {
	dir, notes, data := t.TempDir(), t.TempDir(), randomBytes(1, 50_000)
	d = serveAt(t, dir, notes)
	d.add(data)
	d.stop()
	mount = unmount(t, d.inStore(storage.ItemsDir))
	return serveAt(t, dir, notes), data, mount
}

func TestADiskThatHasTakenAnUploadIsNoLongerAwaited(t *testing.T) {
	d, data, mount := startBeforeItsDisk(t)
	if _, err := d.challenge(data, 0); err == nil || errors.Is(err, content.ErrNoStore) {
		t.Errorf("before the disk has come it says %q", err)
	}
	mount()
	d.add(randomBytes(2, 100))
	unmount(t, d.inStore(storage.ItemsDir))
	if _, err := d.challenge(data, 0); !errors.Is(err, content.ErrNoStore) {
		t.Errorf("after the disk has come and gone it says %q", err)
	}
}

func TestADaemonThatStartsBeforeItsDiskIsOnlyUnavailableAtFirst(t *testing.T) {
	d, data, _ := startBeforeItsDisk(t)
	for waited, says := range map[time.Duration]bool{0: false, 3 * time.Hour: true} {
		d.own.awaitedSince.Store(new(time.Now().Add(-waited)))
		if outcome, err := d.challenge(data, 0); outcome != mesh.NoAnswer || errors.Is(err, content.ErrNoStore) != says {
			t.Errorf("after %v it says %q", waited, err)
		}
	}
}
