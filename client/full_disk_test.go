package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/gateway"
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

// An unwritable is a state folder that has verdict 2 of 3. A lock that cannot be made stands for the disk.
type unwritable struct {
	*world
	lock string
}

func newUnwritable(t *testing.T) unwritable {
	u := unwritable{newWorld(t), filepath.Join(t.TempDir(), "lock")}
	u.pass(3)
	must(u.startAt(2, nil))
	must(0, errors.Join(os.Remove(u.lock), os.Symlink("missing/lock", u.lock)))
	return u
}

// startAt starts a client whose only server has some verdict. Daemons and relays set unrecorded.
func (u unwritable) startAt(offered client.Epoch, unrecorded func(error)) (*client.Verdict, error) {
	options := client.Options{StateDir: filepath.Dir(u.lock), OnlyServers: true, Unrecorded: unrecorded}
	return u.open(options, u.offering(must(u.Published.Head(offered)))).Latest(u.t.Context())
}

func TestAServerThatCanWriteNothingDoesNotGoBackAfterARestart(t *testing.T) {
	u := newUnwritable(t)
	wantError(t, second(u.startAt(3, nil)), client.ErrState) // as in a gateway
	must(u.startAt(3, func(error) {}))
	wantError(t, second(u.startAt(2, func(error) {})), client.ErrMayGoBack)
}

func TestAGatewayThatCanWriteNothingUsesNoVerdictThatARestartWouldForget(t *testing.T) {
	u := newUnwritable(t)
	u.skew.Store(int64(-time.Hour)) // so that no verdict is late
	options := client.Options{StateDir: filepath.Dir(u.lock), OnlyServers: true}
	served := gateway.NewMesh(u.open(options, u.offering(must(u.Published.Head(3)))))
	wantError(t, second(served.Current(t.Context())), client.ErrState)
}

func TestAServerThatStartsWithNoRoomForARecordNeedsAQuorumsWordOnce(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	w.skew.Store(int64(5 * time.Hour))
	client.FillDisks(t)
	c := w.open(client.Options{Unrecorded: func(error) {}})
	for step, up := range []int{2, 3, 1} {
		for i, auditor := range w.auditors {
			if auditor.serve(http.NotFoundHandler()); i < up {
				auditor.serve(w.Handler())
			}
		}
		for _, search := range []func(context.Context) (*client.Verdict, error){c.Poll, c.Latest, c.Recent} {
			if _, err := search(t.Context()); step == 0 {
				wantError(t, err, client.ErrMayGoBack)
			} else {
				wantError(t, err, nil)
			}
		}
	}
}

// See journal/limits/unwritable-state.md.
//
// Known issue (harm): A daemon or relay that could write nothing to its state folder can go back to an older verdict,
// if the disk is mended as it restarts, and all servers that it then reaches are behind.
// To avoid it: Heed its warning, and mend the disk a verdict before you restart it.
func TestKnownBugAServerWhoseDiskIsMendedAsItRestartsGoesBack(t *testing.T) {
	u := newUnwritable(t)
	first := must(u.startAt(3, func(error) {}))
	must(0, os.Remove(u.lock))
	again := must(u.startAt(2, func(error) {}))
	knownbug.Expect(t, again.Epoch < first.Epoch, "it used verdict %d, and then %d", first.Epoch, again.Epoch)
}

// Known issue (harm): A daemon or relay that can write nothing to its state folder can go back to an older verdict after
// a restart, if its clock is so slow that this verdict seems current, and all servers that it reaches are behind
// and tell no later time.
// To avoid it: Heed its warning, and set the clock before you restart it.
func TestKnownBugAServerThatCanWriteNothingGoesBackUnderASlowClock(t *testing.T) {
	u := newUnwritable(t)
	first := must(u.startAt(3, func(error) {}))
	date, behind := u.now().UTC().Format(http.TimeFormat), *u.offering(must(u.Published.Head(2))).handler.Load()
	u.skew.Store(int64(-time.Hour))
	stale := newHost(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", date)
		behind.ServeHTTP(w, r)
	}))
	options := client.Options{StateDir: filepath.Dir(u.lock), OnlyServers: true, Unrecorded: func(error) {}}
	wantError(t, second(u.open(options, stale).Latest(t.Context())), client.ErrMayGoBack)
	date = u.now().UTC().Format(http.TimeFormat)
	again, err := u.open(options, stale).Latest(t.Context())
	knownbug.Expect(t, err == nil && again.Epoch < first.Epoch, "after verdict %d, verdict 2 gives the error %v", first.Epoch, err)
}
