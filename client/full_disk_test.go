package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/gateway"
)

func TestARestartOnAFullDiskGoesBackToNoVerdictOrBulletin(t *testing.T) {
	w := newWorld(t)
	options := client.Options{StateDir: t.TempDir()}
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

// An unwritable is a state folder that has verdict 2 of 3. A lock that cannot be made stands for the disk.
type unwritable struct {
	*world
	lock string
}

func newUnwritable(t *testing.T) unwritable {
	u := unwritable{newWorld(t), filepath.Join(t.TempDir(), "lock")}
	u.pass(3)
	must(u.startAt(2))
	must(0, errors.Join(os.Remove(u.lock), os.Symlink("missing/lock", u.lock)))
	return u
}

// startAt starts a client whose only server has some verdict.
func (u unwritable) startAt(offered client.Epoch) (*client.Verdict, error) {
	options := client.Options{StateDir: filepath.Dir(u.lock), OnlyServers: true}
	return u.open(options, u.offering(must(u.Published.Head(offered)))).Poll(u.t.Context())
}

func TestAServerThatCanWriteNothingDoesNotGoBackAfterARestart(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour} {
		u := newUnwritable(t)
		u.skew.Store(int64(skew))
		wantError(t, second(u.startAt(3)), client.ErrState)
		wantError(t, second(u.startAt(2)), client.ErrState)
		must(0, os.Remove(u.lock))
		for _, step := range []struct{ offered, want client.Epoch }{{1, 2}, {3, 3}, {2, 3}} {
			if v := must(u.startAt(step.offered)); v.Epoch != step.want {
				t.Errorf("with the disk mended, and offered verdict %d, it uses %d", step.offered, v.Epoch)
			}
		}
	}
}

func TestAGatewayThatCanWriteNothingUsesNoVerdictThatARestartWouldForget(t *testing.T) {
	u := newUnwritable(t)
	u.skew.Store(int64(-time.Hour)) // so that no verdict is late
	options := client.Options{StateDir: filepath.Dir(u.lock), OnlyServers: true}
	served := gateway.NewMesh(u.open(options, u.offering(must(u.Published.Head(3)))))
	wantError(t, second(served.Current(t.Context())), client.ErrState)
}

func TestADiskThatFillsBeforeTheFirstVerdictHasRoomForItsRecord(t *testing.T) {
	w := newWorld(t)
	options := client.Options{StateDir: t.TempDir(), OnlyServers: true}
	wantError(t, second(w.open(options, w.auditors[0]).Poll(t.Context())), client.ErrNoVerdict)
	client.FillDisks(t)
	w.pass(2)
	must(w.open(options, w.auditors[0]).Poll(t.Context()))
	if v := must(w.open(options, w.offering(must(w.Published.Head(1)))).Poll(t.Context())); v.Epoch != 2 {
		t.Errorf("it went from verdict 2 to %d", v.Epoch)
	}
	options.StateDir = t.TempDir()
	wantError(t, second(w.open(options, w.auditors[0]).Poll(t.Context())), client.ErrState)
}

func TestAServerWithASpareFolderFollowsWhileEitherCanBeWritten(t *testing.T) {
	u := newUnwritable(t)
	options := client.Options{StateDir: filepath.Dir(u.lock), SpareStateDir: t.TempDir(), OnlyServers: true}
	expect := func(when string, offered, want client.Epoch) {
		t.Helper()
		if v, err := u.open(options, u.offering(must(u.Published.Head(offered)))).Poll(t.Context()); err != nil || v.Epoch != want {
			t.Fatalf("%s, and offered verdict %d, it has %v, %v", when, offered, v, err)
		}
	}
	expect("with only a record that cannot be written", 1, 2)
	expect("on a read-only disk", 3, 3)
	must(0, os.Remove(u.lock))
	expect("with the disk mended", 2, 3)
	must(0, os.RemoveAll(options.SpareStateDir))
	expect("with the spare folder lost", 2, 3)
	must(0, os.RemoveAll(options.StateDir))
	options.CheckStateDir = func() error { return os.ErrNotExist }
	expect("with the disk unmounted", 2, 3)

	older, newer := u.post(client.Down), u.post(client.Down, 1)
	must(u.open(options, newHost(t, u.replaying(newer))).Bulletin(t.Context()))
	wantError(t, second(u.open(options, newHost(t, u.replaying(older))).Bulletin(t.Context())), client.ErrNoBulletin)

	u.pass(1)
	client.FillDisks(t)
	options.SpareStateDir = t.TempDir()
	wantError(t, second(u.open(options, u.auditors[0]).Poll(t.Context())), client.ErrState)
}
