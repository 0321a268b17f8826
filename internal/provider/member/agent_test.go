package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var genesis, archiveKey, liar = meshtest.New(4).Genesis, meshtest.Key("archive"), meshtest.Key("liar")

// A faultyArchive grants requests in the order of their numbers, behind a reception that loses, delays, replays and lies.
type faultyArchive struct {
	meshID mesh.Hash
	faults *rand.Rand // nil once all is well
	seen   []request.Signed[request.Request]

	last     uint64
	url      string
	capacity uint64
}

func (f *faultyArchive) decide(signed request.Signed[request.Request]) request.Signed[request.Answer] {
	r, outcome := must(signed.Open(f.meshID)), request.Done
	if r.Number < f.last {
		outcome = request.Stale
	} else if r.Number > f.last {
		if f.last = r.Number; r.URL != nil {
			f.url = *r.URL
		}
		if r.Capacity != nil {
			f.capacity = *r.Capacity
		}
	}
	return must(request.Sign(archiveKey, f.meshID, request.Answer{Request: signed.ID(f.meshID), Outcome: outcome, Name: "ann", Last: f.last}))
}

func (f *faultyArchive) RoundTrip(r *http.Request) (*http.Response, error) {
	var signed request.Signed[request.Request]
	must(0, json.NewDecoder(r.Body).Decode(&signed))
	f.seen = append(f.seen, signed)
	w, fault := httptest.NewRecorder(), -1
	if f.faults != nil {
		fault = f.faults.IntN(7)
	}
	var reply any
	switch fault {
	case 0:
		w.WriteHeader(http.StatusAccepted)
	case 1:
		w.WriteHeader(http.StatusForbidden)
	case 2:
		f.decide(signed)
		return nil, errors.New("the answer is lost")
	case 3:
		reply = f.decide(f.seen[f.faults.IntN(len(f.seen))])
	case 4:
		reply = must(request.Sign(liar, f.meshID, request.Answer{Request: signed.ID(f.meshID), Outcome: request.Done}))
	default:
		reply = f.decide(signed)
	}
	must(0, json.NewEncoder(w).Encode(reply))
	return w.Result(), nil
}

func TestTheArchiveEndsWithTheLastWishesWhateverTheReceptionDoes(t *testing.T) {
	for seed := range uint64(8) {
		store := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			// Another machine, whose clock was ahead, has used the key before.
			archive := &faultyArchive{meshID: genesis.ID(), faults: r, last: uint64(time.Now().Add(time.Duration(seed%2)*time.Hour).UnixMilli()) - 1}
			folder, url, capacity := must(Create(store, genesis, nil)), "http://first", uint64(1)
			ask := func(r Request) { must(folder.Update(func(s *State) { s.Reception = "http://reception"; s.Ask(r) })) }
			runDaemon := func(span time.Duration) {
				agent := &Agent{Log: slog.New(slog.DiscardHandler), Watch: func(State) {}}
				agent.Sender = Sender{must(Open(store)), &http.Client{Transport: archive}, func(context.Context) *mesh.Charter { return genesis.Charter }}
				ctx, cancel := context.WithTimeout(t.Context(), span+time.Millisecond)
				defer cancel()
				agent.FoundAt(url)
				agent.Run(ctx)
			}
			ask(Request{Topic: Join, Change: request.Change{Join: new(request.Join), Capacity: &capacity}})
			for range 12 {
				if r.IntN(2) == 0 {
					url = fmt.Sprint("http://home", r.IntN(2))
				} else {
					capacity = r.Uint64()
					ask(Request{Topic: Capacity, Change: request.Change{Capacity: &capacity}})
				}
				runDaemon(time.Duration(r.IntN(8)) * time.Second)
			}
			archive.faults = nil
			runDaemon(time.Minute)
			for _, late := range archive.seen {
				archive.decide(late)
			}
			if state := must(folder.State()); archive.url != url || archive.capacity != capacity || state.URL != url {
				t.Errorf("seed %d: the archive has %s and %d, want %s and %d; the folder has %+v", seed, archive.url, archive.capacity, url, capacity, state)
			}
		})
	}
}

func TestTheDaemonLeavesAFixedAddressAlone(t *testing.T) {
	s := State{Name: "ann", URL: "http://attic.example.org", Fixed: true}
	if s.foundAt("http://203.0.113.7", time.Now()); len(s.Requests) != 0 {
		t.Fatalf("it asks for %+v", s.Requests)
	}
	s.UnfixURL()
	if s.foundAt("http://203.0.113.7", time.Now()); s.Last(Address) == nil {
		t.Error("it does not ask once the address is no longer fixed")
	}
}

func TestARelayedDaemonTellsTheArchiveOfANewNetwork(t *testing.T) {
	s := State{Name: "ann", URL: relayed.Address{Relays: []string{"relay.example.org:7700"}}.String()}
	for i, network := range []string{"203.0.113.0/24", "203.0.113.0/24", "198.51.100.0/24"} {
		if s.seenIn(netip.MustParsePrefix(network)); len(s.Requests) != i/2 {
			t.Fatalf("after look %d it asks for %+v", i, s.Requests)
		}
	}
}

func TestJoiningAgainReplacesNoKeyAndNoMesh(t *testing.T) {
	store := t.TempDir()
	first := must(Create(store, genesis, nil))
	_, otherKey := Create(store, genesis, liar)
	_, otherMesh := Create(store, meshtest.New(5).Genesis, nil)
	if again := must(Create(store, genesis, nil)); otherKey == nil || otherMesh == nil || again.Secret.Public() != first.Secret.Public() {
		t.Errorf("another key gave %v, and another mesh %v", otherKey, otherMesh)
	}
}

func TestOnlyTheArchiveCanSuggestRelays(t *testing.T) {
	for signer, want := range map[*keys.Secret]int{archiveKey: 1, liar: 0} {
		info := reception.Info{Relays: must(request.Sign(signer, genesis.ID(), request.Relays{Hosts: []string{"relay.example.org:7700"}}))}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { must(0, json.NewEncoder(w).Encode(info)) }))
		t.Cleanup(server.Close)
		ctx, giveUp := context.WithCancel(t.Context())
		sender := Sender{must(Create(t.TempDir(), genesis, nil)), server.Client(), func(context.Context) *mesh.Charter {
			giveUp()
			return genesis.Charter
		}}
		must(sender.Update(func(s *State) { s.Reception = server.URL }))
		if got, err := sender.Relays(ctx); len(got) != want || (err == nil) != (want > 0) {
			t.Errorf("got %v and %v, want %d relays", got, err, want)
		}
		server.Close()
		if _, err := sender.Relays(t.Context()); err == nil {
			t.Error("a reception that is down passes for one with no relays")
		}
	}
}

func TestOneThatIsRetiredUnaskedAsksToReturnButOnlyDailyIfRefused(t *testing.T) {
	s, now := State{Name: "ann", URL: "http://attic.example.org", URLIn: 5}, time.Now()
	if s.RetiredIn(4, now); s.Last(Address) != nil {
		t.Fatal("it asks because of a change from before its last request")
	}
	s.RetiredIn(6, now)
	s.number(s.Last(Address), now)
	s.answered(s.LastNumber, request.Answer{Outcome: request.Refused})
	for _, hours := range []time.Duration{23, 25} {
		if s.RetiredIn(7, now.Add(hours*time.Hour)); s.ready(*s.Last(Address)) != (hours > 24) {
			t.Errorf("after %d hours it has %+v", hours, s.Requests)
		}
	}
}
