package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestARestartOnAFullDiskGoesBackToNoVerdictOrBulletin(t *testing.T) {
	w := newWorld(t)
	options := client.Options{StateDir: t.TempDir(), Unrecorded: func(error) {}}
	w.pass(1)
	w.reseat()
	oldHead := w.Published.Latest()
	w.post(client.Down)
	must(w.open(options, w.auditors[0]).Bulletin(t.Context()))

	client.FillDisks(t)
	lastFiled := w.auditors
	w.reseatBeside()
	w.post(client.Down, 0)
	must(w.open(options).Bulletin(t.Context()))
	for _, auditor := range w.auditors {
		auditor.stop()
	}
	for _, auditor := range lastFiled {
		auditor.serve(*w.offering(oldHead).handler.Load())
	}
	if v := must(w.open(options).Latest(t.Context())); v.Epoch != w.Last.Epoch {
		t.Errorf("it went from verdict %d to %d", w.Last.Epoch, v.Epoch)
	}

	oldBulletin := w.post(client.Down)
	newer := w.post(client.Down, 1)
	options.OnlyServers = true
	must(w.open(options, newHost(t, w.replaying(newer))).Bulletin(t.Context()))
	wantError(t, second(w.open(options, newHost(t, w.replaying(oldBulletin))).Bulletin(t.Context())), client.ErrNoBulletin)
}

// Daemons and relays set Unrecorded. A lock that cannot be made stands for the disk. See journal/limit-unwritable-state.md.
//
// Known issue (harm): A daemon or relay that can write nothing to its state folder, as on a read-only disk or a full
// copy-on-write one, can go back to an older verdict after a restart, if all servers that it reaches are behind.
// To avoid it: Heed its warning, and mend the disk a verdict before you restart it.
func TestKnownBugAServerThatCanWriteNothingGoesBackAfterARestart(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	startAt := func(offered client.Epoch, unrecorded func(error)) (*client.Verdict, error) {
		options := client.Options{StateDir: dir, OnlyServers: true, Unrecorded: unrecorded}
		return w.open(options, w.offering(must(w.Published.Head(offered)))).Latest(t.Context())
	}
	w.pass(3)
	must(startAt(2, nil))
	must(0, errors.Join(os.Remove(filepath.Join(dir, "lock")), os.Symlink("missing/lock", filepath.Join(dir, "lock"))))
	wantError(t, second(startAt(3, nil)), client.ErrState) // as in a gateway
	first, again := must(startAt(3, func(error) {})), must(startAt(2, func(error) {}))
	knownbug.Expect(t, again.Epoch < first.Epoch, "it used verdict %d, and then %d", first.Epoch, again.Epoch)
}
