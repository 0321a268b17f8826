package providercmd

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/upkeep/webhook"
)

// A followingDaemon is provider 0 of a mesh with short slots. Its clock stands just after the latest cutoff.
type followingDaemon struct {
	*providerServeFlags
	published *publishtest.Mesh
	auditors  []*httptest.Server
	t         *testing.T
}

func newFollowingDaemon(t *testing.T) followingDaemon {
	founders := meshtest.New(4)
	founders.Genesis.Schedule = mesh.NewSchedule(time.Now(), 5*time.Second)
	founders.Genesis.Charter.Params.MinRuns, founders.Genesis.Charter.Params.AnswerMillis = 8, 200
	var m *publishtest.Mesh
	var auditors []*httptest.Server
	for i := range founders.Genesis.Charter.Roster {
		auditors = append(auditors, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.Handler().ServeHTTP(w, r) })))
		t.Cleanup(auditors[i].Close)
		founders.Genesis.Charter.Roster[i].URL = auditors[i].URL
	}
	m = publishtest.New(t, catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(2)), catalogtest.Items(2, 2, 1)))
	d := followingDaemon{new(providerServeFlags), m, auditors, t}
	c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{auditors[0].URL}, OnlyServers: true, Now: d.now})
	d.need(err)
	t.Cleanup(c.Close)
	d.verdicts, d.config.Log = &ownVerdicts{client: c}, slog.New(slog.DiscardHandler)
	return d
}

func (d followingDaemon) need(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d followingDaemon) now() time.Time {
	return d.published.Genesis.Schedule.Cutoff(d.published.Published.Latest().Epoch).Add(time.Second)
}

// nextVerdict closes an epoch, and tells the daemon.
func (d followingDaemon) nextVerdict() *client.Provider {
	d.published.Close(publishtest.Epoch{})
	return d.learnVerdict()
}

func (d followingDaemon) learnVerdict() *client.Provider {
	v, err := d.verdicts.client.Latest(d.t.Context())
	d.need(err)
	row, err := v.Provider(d.t.Context(), 0)
	d.need(err)
	d.onVerdict(v, row)
	return row
}

// A bulletin stops listing a provider once its verdict has failed it, and the daemon reads bulletins more often than verdicts.
func TestTheWebhookSaysFailedWhenASuspendedProviderFails(t *testing.T) {
	d, events := newFollowingDaemon(t), make(chan webhook.Event, 9)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event webhook.Event
		if err := json.NewDecoder(r.Body).Decode(&event); err != nil {
			t.Error(err)
		}
		events <- event
	}))
	defer receiver.Close()
	hook := webhook.New(receiver.URL, "")
	d.need(hook.Tell(t.Context(), webhook.News{Epoch: 1, Row: d.nextVerdict(), Bulletin: new(client.Down)}))
	<-events
	d.published.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		return []mesh.Outcome{mesh.NoAnswer, mesh.Pass}[target.Provider]
	}})
	d.published.Published.Bulletins.Post(d.published.Bulletin(d.now()))

	d.need(d.tellHook(t.Context(), hook))
	d.learnVerdict()
	d.need(d.tellHook(t.Context(), hook))
	if len(events) != 1 {
		t.Fatalf("the hook is called %d times", len(events))
	}
	if event := <-events; event.State != webhook.Failed {
		t.Errorf("the hook is told %+v", event)
	}
}

// newDisplacedDaemon returns a member that has run for so many verdicts when the next lists another address.
// status is what its reception answers to a test, and asksToMove lets the daemon act.
func newDisplacedDaemon(t *testing.T, verdicts int) (d followingDaemon, running *memberNews, status *atomic.Int32, asksToMove func(*memberNews) bool) {
	d, status = newFollowingDaemon(t), new(atomic.Int32)
	home := d.nextVerdict()
	status.Store(http.StatusBadGateway)
	reception := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
		_, _ = w.Write([]byte("{}"))
	}))
	t.Cleanup(reception.Close)
	var err error
	d.member, err = member.Create(t.TempDir(), d.published.Genesis, catalogtest.ProviderKey(0))
	d.need(err)
	_, err = d.member.Update(func(s *member.State) { s.Name, s.URL, s.Reception = home.Name, home.URL, reception.URL })
	d.need(err)
	asksToMove = func(news *memberNews) (asks bool) {
		for range 2 { // one look to see the verdict, and one to act on it
			ctx, stop := context.WithCancel(t.Context())
			agent := &member.Agent{Sender: member.Sender{Folder: d.member, HTTP: reception.Client()}, Log: d.config.Log, Watch: func(s member.State) {
				news.watch(ctx, s)
				asks = s.Last(member.Address) != nil
				stop()
			}}
			d.agent = agent
			agent.FoundAt(home.URL)
			agent.Run(ctx)
		}
		return asks
	}
	running = &memberNews{providerServeFlags: d.providerServeFlags}
	if asksToMove(running) {
		t.Fatal("it asks for the address that is listed")
	}
	for range verdicts - 1 {
		d.nextVerdict()
	}
	moved := d.published.Version.Providers()[0]
	moved.URL = "http://closed.invalid"
	d.published.Change(t, catalog.Draft{Providers: []catalog.Provider{moved}})
	d.nextVerdict()
	return d, running, status, asksToMove
}

func TestAForgottenDaemonLeavesTheAddressToAMachineThatReboots(t *testing.T) {
	for verdicts, firstTest := range map[int]int32{1: http.StatusOK, 5: http.StatusBadRequest} {
		d, running, status, asksToMove := newDisplacedDaemon(t, verdicts)
		status.Store(firstTest)
		asksToMove(running)
		status.Store(http.StatusBadRequest)
		if d.nextVerdict(); asksToMove(running) {
			t.Errorf("it had run for %d verdicts before the move, and asks for its own address", verdicts)
		}
	}
}

func TestADaemonThatMovedBackAsksForItsAddress(t *testing.T) {
	d, running, status, asksToMove := newDisplacedDaemon(t, 1)
	if asksToMove(running) {
		t.Fatal("it asks although the reception is down, and another daemon may be at the listed address")
	}
	status.Store(http.StatusBadRequest) // the reception has tried that address in vain
	d.nextVerdict()
	asks := asksToMove(running)
	if !asksToMove(&memberNews{providerServeFlags: d.providerServeFlags}) {
		t.Fatal("it does not ask after a restart either")
	}
	if !asks {
		t.Error("it does not ask for its own address, and the verdict lists another")
	}
}

func TestADaemonThatMovedBackAsksThoughItStartedWithAnOldVerdict(t *testing.T) {
	d, _, status, asksToMove := newDisplacedDaemon(t, 1)
	for range 2 * reclaimVerdicts {
		d.published.Close(publishtest.Epoch{})
	}
	booted := &memberNews{providerServeFlags: d.providerServeFlags}
	asksToMove(booted)
	status.Store(http.StatusBadRequest)
	_, err := d.member.Update(func(s *member.State) { s.URL, s.Requests = catalogtest.Providers(1)[0].URL, nil }) // as a verdict from before the move leaves it
	d.need(err)
	if d.learnVerdict(); !asksToMove(booted) {
		t.Error("it does not ask for its own address, and the verdict lists another")
	}
}
