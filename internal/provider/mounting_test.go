package provider

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestADaemonThatStartsBeforeItsDiskIsOnlyUnavailableAtFirst(t *testing.T) {
	d := start(t, nil)
	data := randomBytes(1, 50_000)
	d.add(data)
	unmount(t, d.inStore(storage.ItemsDir))
	for waited, says := range map[time.Duration]bool{0: false, 3 * time.Hour: true} {
		d.own.awaitedSince.Store(new(time.Now().Add(-waited)))
		if outcome, err := d.challenge(data, 0); outcome != mesh.NoAnswer || errors.Is(err, content.ErrNoStore) != says {
			t.Errorf("after %v it says %q", waited, err)
		}
	}
}
