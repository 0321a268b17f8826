package client_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestLatestKnowsItsAge(t *testing.T) {
	w := newWorld(t)
	c := w.open(client.Options{})
	_, err := c.Latest(t.Context())
	wantError(t, err, client.ErrNoVerdict)

	w.pass(2)
	v := must(c.Latest(t.Context()))
	if v.Epoch != 2 || v.Root != w.Last.Root() || v.Signers != 3 || v.RosterSize != 4 || v.Age() != time.Second || v.Late() || v.Unconfirmed != nil {
		t.Fatalf("got %+v, aged %v", v, v.Age())
	}
	w.skew.Store(int64(2 * time.Hour))
	if v = must(c.Latest(t.Context())); v.Epoch != 2 || !v.Late() || v.Unconfirmed != nil {
		t.Fatalf("while the mesh is stuck, got %+v", v)
	}
	for _, s := range w.auditors {
		s.stop()
	}
	if v = must(c.Latest(t.Context())); v.Epoch != 2 || v.Unconfirmed == nil {
		t.Fatalf("with no server, got %+v", v)
	}
}

func TestPromise5AClientNeverGoesBackEvenAfterARestart(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	options := client.Options{StateDir: filepath.Join(t.TempDir(), "new", "folder"), OnlyServers: true}
	first := w.open(options, w.auditors[0])
	must(first.Latest(t.Context()))
	if old := must(first.At(t.Context(), 1)); old.Epoch != 1 {
		t.Fatalf("history gave epoch %d", old.Epoch)
	}

	stale := w.offering(must(w.Published.Head(2)))
	restarted := w.open(options, stale)
	v := must(restarted.Latest(t.Context()))
	if v.Epoch != 3 || v.Unconfirmed == nil || !strings.Contains(v.Unconfirmed.Error(), "offers verdict 2, and 3 has been seen") {
		t.Fatalf("got epoch %d, %v", v.Epoch, v.Unconfirmed)
	}
	if v := must(restarted.Next(t.Context(), 0)); v.Epoch != 3 {
		t.Fatalf("Next gave epoch %d", v.Epoch)
	}

	must(0, os.RemoveAll(options.StateDir))
	if v, again := must(restarted.Latest(t.Context())), must(w.open(options, stale).Latest(t.Context())); v.Epoch != 3 || again.Epoch != 3 {
		t.Fatalf("with the record deleted under a running client, got epochs %d and %d", v.Epoch, again.Epoch)
	}
}

func TestAServerThatCannotRecordWaitsForItsDiskAndNeverGoesBack(t *testing.T) {
	w, dir := newWorld(t), t.TempDir()
	w.pass(1)
	only, lock := w.offering(must(w.Published.Head(1))), filepath.Join(dir, "lock")
	c := w.open(client.Options{StateDir: dir, OnlyServers: true}, only)
	must(c.Latest(t.Context()))
	must(0, errors.Join(os.Remove(lock), os.Symlink("missing/lock", lock)))
	w.pass(2)
	only.serve(w.Handler())
	wantError(t, second(c.Latest(t.Context())), client.ErrState)
	must(0, os.Remove(lock))
	for _, offered := range []client.Epoch{3, 2} {
		only.serve(*w.offering(must(w.Published.Head(offered))).handler.Load())
		if v := must(c.Latest(t.Context())); v.Epoch != 3 {
			t.Fatalf("offered verdict %d, it has %d", offered, v.Epoch)
		}
	}
}

func TestPromise5AVerdictThatCannotBeRecordedIsNotUsed(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	dir := t.TempDir()
	blocked := w.editing(func(_ *http.Request, honest []byte) []byte {
		must(0, os.MkdirAll(filepath.Join(dir, "highest", "in the way"), 0o755))
		return honest
	})
	if v, err := w.open(client.Options{StateDir: dir, OnlyServers: true}, blocked).Latest(t.Context()); v != nil || !strings.Contains(fmt.Sprint(err), "recording") {
		t.Fatalf("got %v, %v", v, err)
	}
}

func TestADamagedRecordIsReportedNotForgotten(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	options := client.Options{StateDir: t.TempDir()}
	must(w.open(options).Latest(t.Context()))
	path := filepath.Join(options.StateDir, "highest")
	good := must(os.ReadFile(path))
	for _, at := range []int{0, 36, len(good) - 40} { // the version, the epoch, the signature
		bad := append([]byte{}, good...)
		bad[at] ^= 2
		must(0, os.WriteFile(path, bad, 0o644))
		if _, err := w.open(options).Latest(t.Context()); !strings.Contains(fmt.Sprint(err), path+" is damaged") {
			t.Errorf("damage at %d: %v", at, err)
		}
	}
}

// Each client has its own file handles, so they exclude each other just as
// processes do. Each call must see at least what any had returned before it began.
func TestPromise5ClientsThatShareAFolderShareTheirEpoch(t *testing.T) {
	w := newWorld(t)
	w.pass(8)
	options := client.Options{StateDir: t.TempDir(), OnlyServers: true}
	var returned atomic.Uint64
	var clients sync.WaitGroup
	for e := range client.Epoch(8) {
		c := w.open(options, w.offering(must(w.Published.Head(e+1))))
		clients.Go(func() {
			for range 10 {
				floor := returned.Load()
				got := uint64(must(c.Latest(t.Context())).Epoch)
				if got < floor {
					t.Errorf("got epoch %d after %d", got, floor)
				}
				for floor < got && !returned.CompareAndSwap(floor, got) {
					floor = returned.Load()
				}
			}
		})
	}
	clients.Wait()
	if v := must(w.open(options, w.offering(must(w.Published.Head(1)))).Latest(t.Context())); v.Epoch != 8 {
		t.Errorf("the record ends at epoch %d", v.Epoch)
	}
}

func TestNextWaitsPastServersThatHoldBack(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	holder := newHost(t, w.Handler())
	c := w.open(client.Options{}, holder)
	must(c.Latest(t.Context()))

	short, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := c.Next(short, 1)
	wantError(t, err, context.DeadlineExceeded)

	holder.serve(silent)
	w.skew.Store(int64(time.Hour)) // the cutoff has passed
	got := make(chan *client.Verdict)
	go func() { got <- must(c.Next(t.Context(), 1)) }()
	w.pass(1)
	if v := <-got; v.Epoch != 2 {
		t.Fatalf("got epoch %d", v.Epoch)
	}
}

func TestNextIsNotFedOldVerdictsOneAtATime(t *testing.T) {
	w := newWorld(t)
	w.pass(4)
	if v := must(w.open(client.Options{}, w.offering(must(w.Published.Head(2)))).Next(t.Context(), 1)); v.Epoch != 4 {
		t.Fatalf("got epoch %d", v.Epoch)
	}
}

func TestAClientThatSleptThroughThreeRostersCatchesUpAndLearnsTheirAddresses(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	options := client.Options{StateDir: t.TempDir()}
	must(w.open(options).Latest(t.Context()))
	for range 3 {
		w.reseat()
	}
	for _, o := range []client.Options{options, {}} {
		if v := must(w.open(o, w.auditors[0]).Latest(t.Context())); v.Root != w.Last.Root() || must(v.Auditor(t.Context(), 15)).Name != "auditor-15" {
			t.Fatalf("got %+v", v)
		}
	}
	w.auditors[0].stop()
	w.pass(1)
	v := must(w.open(options).Latest(t.Context())) // every address that it was ever given is dead
	if v.Root != w.Last.Root() {
		t.Fatalf("got %+v", v)
	}
	checked := must(client.CheckEvidence(w.Genesis, must(v.Prove(t.Context(), client.Question{Kind: client.AskProvider, Provider: 2}))))
	if checked.Root != v.Root || checked.Answers[0].Provider.ID != 2 {
		t.Fatalf("the evidence shows %+v", checked)
	}
}

func TestPromise5EpochsContinueUpwardsInAMeshFoundedAnew(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	found := func(first client.Epoch) func() (*client.Verdict, error) {
		founders := meshtest.New(4)
		founders.Genesis.Test, founders.Genesis.Schedule.First = false, first
		m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(1), nil))
		m.Close(publishtest.Epoch{})
		options := client.Options{Servers: []string{newHost(t, m.Handler()).URL}, OnlyServers: true}
		return func() (*client.Verdict, error) { return must(client.New(m.Genesis, options)).Latest(t.Context()) }
	}
	old, anew, tooLow := found(5), found(6), found(4)
	if before, after := must(old()), must(anew()); before.Epoch != 5 || after.Epoch != 6 {
		t.Fatalf("got epochs %d and %d", before.Epoch, after.Epoch)
	}
	for _, latest := range []func() (*client.Verdict, error){old, tooLow} {
		if v, err := latest(); !strings.Contains(fmt.Sprint(err), "has seen epoch 6, under another genesis") {
			t.Errorf("got %v, %v", v, err)
		}
	}
}

func TestARealMeshCannotSteerAClientToLoopback(t *testing.T) {
	server := newHost(t, http.NotFoundHandler())
	g := meshtest.New(4).Genesis
	g.Test = false
	for i := range g.Charter.Roster {
		g.Charter.Roster[i].URL = server.URL
	}
	_, err := must(client.New(g, client.Options{StateDir: t.TempDir()})).Latest(t.Context())
	if !strings.Contains(fmt.Sprint(err), "not allowed") || server.requests.Load() != 0 {
		t.Fatalf("%d requests got through: %v", server.requests.Load(), err)
	}
}

func TestAnAnswerComesWithTheVerdictAndIsCheckedLikeAnyOther(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.Close(failing(1))
	attaching := func(path string) *host {
		return newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			_, wrong := w.honest(path)
			out.Header().Set(layout.ProofHeader, base64.StdEncoding.EncodeToString(wrong))
			_, body := w.honest(strings.Split(r.URL.RequestURI()[1:], "&")[0])
			_, _ = out.Write(body)
		}))
	}
	for name, c := range map[string]struct {
		server   *host
		requests int32
	}{
		"honest":        {newHost(t, w.Handler()), 1},
		"none attached": {w.editing(func(_ *http.Request, honest []byte) []byte { return honest }), 2},
		"an old row":    {attaching(layout.Proof(1) + "?provider=1"), 2},
		"another row":   {attaching(layout.Proof(2) + "?provider=3"), 2},
	} {
		v, answer, err := w.open(client.Options{OnlyServers: true}, c.server).NextAnswer(t.Context(), 1, client.Question{Kind: client.AskProvider, Provider: 1})
		if err != nil || v.Epoch != 2 || answer.Provider.ID != 1 || !answer.Provider.Standing.Failed() || c.server.requests.Load() != c.requests {
			t.Errorf("%s: got %+v, %v after %d requests", name, answer, err, c.server.requests.Load())
		}
	}
}

func TestOnlyAQuorumConfirmsAnOverdueVerdict(t *testing.T) {
	w := newWorld(t)
	w.pass(2)
	c := w.open(client.Options{}, w.offering(must(w.Published.Head(2))))
	must(c.Confirmed(t.Context()))
	w.pass(1)
	w.skew.Store(int64(2 * time.Hour))
	if v := must(c.Confirmed(t.Context())); v.Epoch != 3 {
		t.Fatalf("verdict %d was confirmed, though there is a later one", v.Epoch)
	}

	c = w.open(client.Options{}, newHost(t, w.Handler()), newHost(t, w.Handler()))
	for stopped, auditor := range w.auditors {
		if _, err := c.Confirmed(t.Context()); (err == nil) != (stopped <= 1) {
			t.Errorf("with two mirrors, and %d of 4 auditors out of reach, the error is %v", stopped, err)
		}
		auditor.stop()
	}
	w.skew.Store(0)
	if _, err := c.Confirmed(t.Context()); err != nil {
		t.Errorf("a verdict that is not overdue needed servers: %v", err)
	}
}
