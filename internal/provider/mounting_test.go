package provider

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestADaemonThatStartsBeforeItsDiskIsOnlyUnavailableAtFirst(t *testing.T) {
	d := start(t, nil)
	id := d.add(randomBytes(1, 50_000)).ID
	unmount(t, d.folder.path(itemsDir))
	for waited, says := range map[time.Duration]bool{0: false, 3 * time.Hour: true} {
		d.own.awaitedSince.Store(new(time.Now().Add(-waited)))
		if _, err := d.AwaitChunkProof(t.Context(), nil, id, 0); !errors.Is(err, errUnavailable) || errors.Is(err, content.ErrNoStore) != says {
			t.Errorf("after %v it says %q", waited, err)
		}
	}
}
