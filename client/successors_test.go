package client_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestAClientThatSawARosterAnnouncedFindsIt(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	old, founding := w.auditors, w.Genesis.Charter.Hash()
	w.reseat()
	tried := 0
	for e := client.Epoch(1); e <= w.Last.Epoch; e++ {
		if head := must(w.Published.Head(e)); head.Terms.Charter == founding && head.After.Charter != founding {
			options, source := client.Options{StateDir: t.TempDir()}, w.offering(head)
			must(w.open(options, source).At(t.Context(), e))
			source.stop()
			if v := must(w.open(options).Latest(t.Context())); v.Epoch != w.Last.Epoch {
				t.Errorf("from epoch %d, with all %d auditors gone, it stays at %d: %v", e, len(old), v.Epoch, v.Unconfirmed)
			}
			tried++
		}
	}
	if tried == 0 {
		t.Fatal("no verdict announced the roster")
	}
}
