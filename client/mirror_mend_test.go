package client_test

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

func TestAFollowingMirrorMendsItsGenesis(t *testing.T) {
	w, dir, passes := newWorld(t), t.TempDir(), 0
	w.pass(1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c := w.open(client.Options{})
	_, err := c.Mirror(ctx, dir, client.MirrorOptions{Follow: func(client.MirrorResult, error) {
		if passes++; passes == 1 {
			flipLastBit(filepath.Join(dir, layout.Genesis))
			flipLastBit(filepath.Join(dir, layout.Table(1)))
		}
		if passes == 30 {
			stop()
		} else {
			w.pass(1)
		}
	}})
	wantError(t, err, context.Canceled)
	mended := func(name string) bool { return bytes.Equal(published(dir)[name], published(w.Root)[name]) }
	if !mended(layout.Table(1)) {
		t.Fatal("a table is not mended either")
	}
	following := mended(layout.Genesis)
	if _, err := c.Mirror(t.Context(), dir, client.MirrorOptions{}); !mended(layout.Genesis) {
		t.Fatal("a restart does not mend it either:", err)
	}
	if !following {
		t.Errorf("the genesis is still damaged after %d verdicts", passes)
	}
}
