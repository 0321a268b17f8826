package place

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	townSize   = 5
	townCopies = 2
	// A daemon also counts its trees and its released copies, for which ample has room.
	ample = 1 << 30
)

// A town has real daemons whose requests the register decides, and an archive that repairs as the service does.
type town struct {
	*archivetest.Fixture
	random     *rand.Rand
	invitation *invitation.Invitation
	now        time.Time
	ids        []mesh.ItemID
	failed     []uint32 // for how many epochs each has been off
	log        []string
}

func newTown(t *testing.T, seed uint64) *town {
	w := &town{Fixture: archivetest.NewFixture(t, townSize), random: rand.New(rand.NewPCG(seed, 54)), now: time.Now(), failed: make([]uint32, townSize)}
	w.How.Random, w.How.Parallel = rand.NewPCG(seed, 1), 1
	for i, size := range []int{0, 9000, 20_000, 20_000, 120_000} {
		w.ids = append(w.ids, w.Write(fmt.Sprint(i), bytes.Repeat([]byte{byte(i), byte(seed)}, size/2)))
	}
	w.Reimport()
	must(Place(t.Context(), w.Archive, townCopies, w.How))
	must(founding.Found(w.Archive, founding.Founding{Name: "m"}))
	w.Now = func() time.Time { return w.now }
	check(t, enroll.SetPolicy(w.Archive, func(p *settings.Policy) { p.Reception = "http://join.example.org" }))
	var err error
	w.invitation, _, err = enroll.Invite(w.Archive, settings.Invitation{Open: true, Uses: 99, Expires: w.now.AddDate(9, 0, 0)})
	check(t, err)
	return w
}

func (w *town) provider(p mesh.ProviderID) catalog.Provider { return w.Version.Providers()[p] }

func (w *town) joining(p mesh.ProviderID) request.Change {
	return request.Change{Join: &request.Join{Pass: w.invitation.Pass(w.provider(p).Key)}, URL: new(w.provider(p).URL), Capacity: new(uint64(ample))}
}

// ask decides one batch. Every request must be granted, unless its provider is retired and does not ask to return.
func (w *town) ask(changes map[mesh.ProviderID]request.Change) {
	w.now = w.now.Add(time.Second)
	var batch []enroll.Asked
	var due []bool
	members := must(settings.Members(w.Version))
	for _, p := range w.Version.Providers() {
		if c, asks := changes[p.ID]; asks {
			batch = append(batch, enroll.Asked{Request: request.Request{Number: uint64(w.now.UnixMilli()), Change: c}, Key: p.Key, From: netip.MustParseAddr("203.0.113.7")})
			due = append(due, !p.Retired || c.Join != nil || c.URL != nil && members[p.ID].Vanished)
		}
	}
	answers, _, err := enroll.Apply(w.Archive, batch, w.now)
	if err != nil || len(answers) != len(batch) {
		w.T.Fatalf("%d of %d requests are answered, with %v, after %q", len(answers), len(batch), err, w.log)
	}
	for i, answer := range answers {
		if answer.Outcome != request.Done && (due[i] || answer.Reason == "") {
			w.T.Fatalf("a request gets %+v, after %q", answer, w.log)
		}
	}
}

// act has a volunteer, or the archive, do one thing. It returns the volunteer's request, if that makes one.
func (w *town) act(p mesh.ProviderID) (_ request.Change, asks bool) {
	kinds := []string{"join", "join", "new address", "shrink", "shrink", "vanish", "leave", "leave", "stay", "be emptied"}
	kind := kinds[w.random.IntN(len(kinds))]
	if w.failed[p] > 0 {
		kind = "return"
	}
	w.log = append(w.log, fmt.Sprintf("p%d: %s", p, kind))
	switch kind {
	case "join":
		return w.joining(p), true
	case "new address":
		server := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(w.provider(p).URL))))
		w.T.Cleanup(server.Close)
		return request.Change{URL: &server.URL}, true
	case "shrink":
		return request.Change{Capacity: new(5000 + w.random.Uint64N(150_000))}, true
	case "leave", "stay":
		return request.Change{Leave: new(kind == "leave")}, true
	case "return":
		w.failed[p] = 0
		w.SetDown(false, p)
		return request.Change{URL: new(w.provider(p).URL)}, true
	case "vanish":
		w.failed[p], w.now = forWeeks, w.now.Add(forWeeks*time.Hour)
		w.SetDown(true, p)
	default:
		if must(w.Version.HoldsAny(p)) {
			check(w.T, MoveLater(w.Archive, w.provider(p).Name, nil))
		}
	}
	return request.Change{}, false
}

// round is the service's work after one verdict.
func (w *town) round() *Copied {
	w.log = append(w.log, "verdict")
	got := repair(w.Fixture, archivetest.NewHealth(w.failed...))
	w.ask(nil)
	idle := must(must(enroll.OpenRegister(w.Archive)).Idle(w.now))
	must(enroll.RetireVanished(w.Archive, slices.DeleteFunc(idle, func(p catalog.Provider) bool { return w.failed[p.ID] == 0 })))
	return got
}

// reviewRound does two rounds, and checks that no item is lost. A provider that still has copies to give up must be reported, and none of them may have anywhere to go.
func (w *town) reviewRound() {
	w.round() // a move that ends in this one may leave room for another in the next
	members, moves := must(settings.Members(w.Version)), must(settings.Read(w.Version)).Moves
	got := w.round()
	emptying := func(p mesh.ProviderID) bool { return members[p].Leaving || moves[settings.Move{From: p}] }
	used := func(p mesh.ProviderID) uint64 { return must(w.Version.Holdings(p, catalog.Eventually)).Bytes }
	fits := func(p catalog.Provider, more uint64) bool { return p.Capacity == 0 || used(p.ID)+more <= p.Capacity }
	problems, status := slices.Concat(got.Stuck.First, got.Failed.First), stuckByStatus(w.Fixture, archivetest.NewHealth(w.failed...), w.ids...)
	// Only a daemon knows that released copies still fill it, and the status asks none.
	refused := slices.ContainsFunc(problems, func(p archive.Problem) bool { return !strings.Contains(p.Why, errNoTarget.Error()) })
	for _, p := range w.Version.Providers() {
		if w.failed[p.ID] > 0 || fits(p, 0) && (!emptying(p.ID) || !must(w.Version.HoldsAny(p.ID))) {
			continue
		}
		asked, reported := members[p.ID].Leaving || !fits(p, 0), false
		check(w.T, w.Version.HeldBy(p.ID, func(held catalog.Placement) error {
			reported = reported || slices.ContainsFunc(problems, func(p archive.Problem) bool { return p.What == held.Item.String() })
			homes := slices.DeleteFunc(slices.Clone(w.Version.Providers()), func(to catalog.Provider) bool {
				_, holds := w.Item(held.Item).Holder(to.ID)
				spared := !asked && used(to.ID) == 0 && !leavingProviders(w.Archive)[to.ID].IsZero()
				takes := !spared && fits(to, held.Size) && (!refused || fits(to, ample/2))
				return to.Retired || w.failed[to.ID] > 0 || emptying(to.ID) || !fits(to, 0) || !holds && !takes
			})
			if len(homes) >= townCopies && (held.Size > 0 || emptying(p.ID)) {
				return fmt.Errorf("%s keeps %d bytes that could move, with %+v, after %q", p.Name, held.Size, got, w.log)
			}
			return nil
		}))
		if !reported || !refused && status.Count == 0 {
			w.T.Fatalf("%s waits. Repair reports %+v, and the status %+v, after %q", p.Name, got, status, w.log)
		}
	}
	for _, id := range w.ids {
		if len(wholeAt(w.Fixture, id)) < townCopies {
			w.T.Fatalf("an item is whole only at %v, after %q", wholeAt(w.Fixture, id), w.log)
		}
	}
}

func TestInAnyOrderOfVolunteersStepsEveryRequestIsAnsweredAndEveryMoveEndsOrIsReported(t *testing.T) {
	t.Parallel()
	seeds := uint64(16)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, seed)
			for p := range mesh.ProviderID(townSize * (seed % 2)) { // in every second town, room is short from the start
				w.ask(map[mesh.ProviderID]request.Change{p: {Capacity: new(60_000 + w.random.Uint64N(80_000))}})
			}
			for range 8 {
				changes := map[mesh.ProviderID]request.Change{}
				for _, p := range w.random.Perm(townSize)[:2] {
					if c, asks := w.act(mesh.ProviderID(p)); asks {
						changes[mesh.ProviderID(p)] = c
					}
				}
				if w.ask(changes); w.random.IntN(4) > 0 {
					w.reviewRound()
				}
			}
		})
	}
}

func TestAProviderThatReturnsFromRetirementGetsItsFirstCopiesOnce(t *testing.T) {
	t.Parallel()
	w := newTown(t, 0)
	p := w.Item(w.ids[1]).Holders[0].Provider
	w.ask(map[mesh.ProviderID]request.Change{p: w.joining(p)})
	w.failed[p], w.now = forWeeks, w.now.Add(forWeeks*time.Hour)
	if w.round(); !w.provider(p).Retired {
		t.Fatal("it has vanished, and is not retired")
	}
	back, _ := w.act(p)
	w.ask(map[mesh.ProviderID]request.Change{p: back})
	if w.round(); held(w.Fixture, p) == 0 {
		t.Fatal("it is back, and gets no copy")
	}
	check(t, MoveLater(w.Archive, w.provider(p).Name, nil))
	w.round()
	if w.round(); held(w.Fixture, p) > 0 {
		t.Error("a move has emptied it, and it is filled again")
	}
}
