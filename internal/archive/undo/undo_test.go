package undo

import (
	"context"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
)

// The service does that in a folder that it shares, while the auditors still hold a change of the thief's.
func TestAnUndoGoesOnAfterAnotherCommandHasSetItsChangeAside(t *testing.T) {
	r := newRobbed(t, 0)
	must(founding.Found(r.Archive, founding.Founding{Name: "m"}))
	r.beginTheft()
	r.undo()
	must(0, must(archive.Open(r.Dir, "")).Store.GoBack(r.after))

	ended, cancel := context.WithCancel(t.Context()) // so that it asks no auditor
	cancel()
	obstacle := must((&run{archive: r.Archive}).try(ended))
	if !strings.Contains(obstacle, "too few auditors have taken the revocation") {
		t.Errorf("it does not get as far as the auditors: %s", obstacle)
	}
}
