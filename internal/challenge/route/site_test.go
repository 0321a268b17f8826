package route

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	siteProviders = 130
	siteSlot      = 6 * time.Second
	siteEpoch     = mesh.StandardSlots * siteSlot
	sitePatience  = 5 * time.Second
	siteChunks    = 10
	// repeatsPerRequest is how many repeats of queued requests can be dropped in the time that one is served.
	repeatsPerRequest = 6
	// siteTick divides no time to answer, so that no two timers ever ring together.
	siteTick = siteSlot / siteProviders
)

// site is one machine of many providers, in virtual time, and a Router that asks each once
// a slot. The machine does one chore at a time, and drops what its queues have no room for.
// No run ever ends, so failures shed none of its load.
type site struct {
	*Router
	view  audit.View
	id    mesh.ItemID
	item  content.Item
	began time.Time

	service          time.Duration // of a datagram; a connection takes five times as long
	room             int           // in each queue
	connectionsFirst bool          // or else in order of arrival
	stalled          func(at time.Duration) bool
	// These may be nil.
	loses     func(at time.Duration) bool // a datagram, in either direction
	ignores   func(chunk uint64) bool     // on both paths
	extras    func(at time.Duration) bool // whether each provider is due a make-up too
	lag       time.Duration               // of an answer over a connection
	answerLag time.Duration               // of one by datagram
	// sending is how long an answer takes on the uplink, which drops one that would wait for over uplinkRoom.
	sending, uplinkRoom time.Duration

	mu      sync.Mutex
	dialled []chore // since the last tick
	queues  [2][]chore
	free    time.Time // when the machine is done with its last chore
	sent    time.Time // when the uplink is done with its last answer
	answers []answerDue
	// offered is the work that was sent to the machine in each slot, in datagrams.
	offered  map[int]int
	outcomes []result
}

type answerDue struct {
	at       time.Time
	datagram []byte
}

type chore struct {
	arrived time.Time
	name    string
	takes   time.Duration
	do      func()
}

type result struct {
	at      time.Duration // when the read began
	read    audit.Read
	outcome mesh.Outcome
}

// siteCatalog is made outside any bubble. Its providers have one run each.
func siteCatalog(t *testing.T) *catalog.Version {
	providers := catalogtest.Providers(siteProviders)
	for p := range providers {
		providers[p].URL = fmt.Sprint("http://192.0.2.1/", p)
	}
	m := foundWith(4, 3)
	m.Genesis.Charter.Params.MinRuns = 4
	return catalogtest.Found(t, m, providers, catalogtest.Items(siteProviders, siteProviders, 1)).Version
}

// newSite returns a site that its plan keeps so busy, samples included.
func newSite(t *testing.T, version *catalog.Version, busy float64) *site {
	s := &site{view: audit.View{Catalog: version, Charter: version.Charter()}, began: time.Now(), room: 16, offered: map[int]int{}}
	s.service = time.Duration(busy * float64(siteTick) * sampleOdds / (sampleOdds - 1 + 5))
	s.id, s.item = content.InMemory(make([]byte, siteChunks*content.ChunkSize))
	network := &Network{Fetch: fetch.Config{Dial: s.dial, Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}}
	s.Router = New(Config{
		Network: network, Schedule: mesh.NewSchedule(s.began, siteEpoch), Log: slog.New(slog.DiscardHandler),
		Redirect: func(at netip.AddrPort) netip.AddrPort { return at },
	})
	s.datagrams = datagram.NewReaderOn[flight](siteNetwork{s})
	s.suspicion.schedule, s.suspicion.random = every(time.Second), rand.New(rand.NewPCG(1, 2)) // a rate that calls for cheap paths
	t.Cleanup(s.Close)
	return s
}

func (s *site) now() time.Duration { return time.Since(s.began) }

func (s *site) lost() bool { return s.loses != nil && s.loses(s.now()) }

// send queues an answer on the uplink, and returns how long it takes to get through.
func (s *site) send() time.Duration {
	wait := max(time.Until(s.sent), 0) + s.sending
	s.sent = time.Now().Add(wait)
	return wait
}

// siteNetwork speaks the format of docs/provider-protocol.md, but asks for no cookie.
type siteNetwork struct{ *site }

func (s siteNetwork) Send(_ netip.AddrPort, request []byte) error {
	s.offered[int(s.now()/siteSlot)]++
	head, chunk := slices.Concat([]byte{0x80}, request[1:17], []byte{0, 0}), binary.BigEndian.Uint64(request[51:])
	name := string(request[1:9])
	switch {
	case s.lost():
	case slices.ContainsFunc(s.queues[0], func(j chore) bool { return j.name == name }):
		s.enqueue(0, chore{time.Now(), "", s.service / repeatsPerRequest, func() {}})
	default:
		s.enqueue(0, chore{arrived: time.Now(), name: name, takes: s.service, do: func() {
			if (s.ignores == nil || !s.ignores(chunk)) && !s.lost() && time.Until(s.sent) <= s.uplinkRoom {
				s.answers = append(s.answers, answerDue{time.Now().Add(s.answerLag + s.send()), must(s.item.AppendChunkProof(head, chunk))})
			}
		}})
	}
	return nil
}

func (s siteNetwork) Receive(take func([]byte)) {
	for ; len(s.answers) > 0 && time.Until(s.answers[0].at) <= 0; s.answers = s.answers[1:] {
		take(s.answers[0].datagram)
	}
}

func (siteNetwork) Close() {}

func (s *site) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		request, err := http.ReadRequest(bufio.NewReaderSize(far, 256))
		if err != nil {
			return
		}
		path := request.URL.Path
		_, want, _ := content.ParseRead(path[1+bytes.IndexByte([]byte(path[1:]), '/'):], request.URL.RawQuery)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dialled = append(s.dialled, chore{time.Now(), path, 5 * s.service, func() {
			if s.ignores == nil || !s.ignores(want.Offset/content.ChunkSize) {
				var body bytes.Buffer
				_ = s.item.WriteSlice(&body, want)
				time.AfterFunc(s.lag+s.send(), func() { _, _ = fmt.Fprintf(far, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", body.Len(), &body) })
			}
		}})
	}()
	return near, nil
}

func (s *site) enqueue(queue int, j chore) {
	if len(s.queues[queue]) < s.room {
		s.queues[queue] = append(s.queues[queue], j)
	}
}

// work does the jobs that the machine gets to in this tick.
func (s *site) work() {
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortFunc(s.dialled, func(a, b chore) int { return cmp.Compare(a.name, b.name) })
	for _, j := range s.dialled {
		s.offered[int(s.now()/siteSlot)] += 5
		s.enqueue(1, j)
	}
	s.dialled = nil
	if now := time.Now(); s.free.Before(now) {
		s.free = now
	}
	for q := &s.queues; len(q[0])+len(q[1]) > 0 && time.Until(s.free) < siteTick && (s.stalled == nil || !s.stalled(s.now())); {
		next := 0
		if len(q[0]) == 0 || len(q[1]) > 0 && (s.connectionsFirst || q[1][0].arrived.Before(q[0][0].arrived)) {
			next = 1
		}
		q[next][0].do()
		q[next], s.free = q[next][1:], s.free.Add(q[next][0].takes)
	}
}

// run audits for some epochs, and then waits for the last answers.
func (s *site) run(t *testing.T, epochs int) {
	var plan *challenge.Plan
	ticks := epochs * mesh.StandardSlots * siteProviders
	for tick := range ticks + 2*siteProviders {
		var reads []audit.Read
		ask := func(kind audit.Kind, p int) {
			target := batch.Target{Provider: mesh.ProviderID(p % len(s.view.Catalog.Providers())), Item: s.id, Size: s.item.Size}
			chunk := uint64(tick+tick/siteProviders) % siteChunks
			read := audit.Read{ID: audit.ReadID(len(s.outcomes)), Kind: kind, View: &s.view, Target: target.Around(chunk*content.ChunkSize, 1), Patience: sitePatience}
			reads, s.outcomes = append(reads, read), append(s.outcomes, result{at: s.now(), read: read})
		}
		if slot := tick / siteProviders; tick < ticks {
			if tick%siteProviders == 0 {
				plan = must(challenge.NewPlan(s.view.Catalog, mesh.Epoch(1+slot/mesh.StandardSlots)))
				s.Open(mesh.Slot(slot%mesh.StandardSlots), plan, noneFailed)
			}
			if ask(audit.Planned, tick); s.extras != nil && s.extras(s.now()) {
				ask(audit.MakeUp, tick+siteProviders/2)
			}
		}
		s.Begin(t.Context(), reads)
		synctest.Wait()
		s.work()
		s.Wait(t.Context(), siteTick, func(id audit.ReadID, outcome mesh.Outcome, _ []byte) { s.outcomes[id].outcome = outcome })
	}
}

// count returns how many planned reads that began in a period had each outcome.
func (s *site) count(from, to time.Duration) map[mesh.Outcome]int {
	counts := map[mesh.Outcome]int{}
	for _, r := range s.outcomes {
		if r.read.Kind == audit.Planned && r.at >= from && r.at < to {
			counts[r.outcome]++
		}
	}
	return counts
}

func between(from, to time.Duration) func(time.Duration) bool {
	return func(at time.Duration) bool { return at >= from && at < to }
}
