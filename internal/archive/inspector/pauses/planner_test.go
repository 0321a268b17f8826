package pauses

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

const answer = 5 * time.Second

var (
	served   = rule.Observation{Outcome: inspection.Passed, Awake: true, Asked: rule.Chunks, Served: rule.Chunks}
	borrowed = rule.Observation{Outcome: inspection.Borrowed, Awake: true, Asked: rule.Chunks}
	silent   = rule.Observation{Outcome: inspection.Absent}
)

// A town is a Mesh in which every provider is always due.
type town struct {
	Planner
	random   *rand.Rand
	groups   []Group
	urgency  []rule.Urgency
	holdings [][]Group
}

func newTown(seed uint64, providers, groups, holders, need int) *town {
	w := &town{Planner: Planner{Gap: 6 * answer, Answer: answer}, random: rand.New(rand.NewPCG(seed, 0)), holdings: make([][]Group, providers)}
	for range providers {
		w.Add(time.Now(), time.Now())
		w.urgency = append(w.urgency, rule.Routine)
	}
	for i := range groups {
		g := Group{Name: mesh.ItemID{byte(i)}, Need: need}
		for _, p := range w.random.Perm(providers)[:holders] {
			g.Copies = append(g.Copies, Copy{Provider: mesh.ProviderID(p), Item: g.Name, Owed: true, Obeys: true})
		}
		w.groups = append(w.groups, g)
		for _, c := range g.Copies {
			w.holdings[c.Provider] = append(w.holdings[c.Provider], g)
		}
	}
	return w
}

func (w *town) held(p mesh.ProviderID) []Group { return w.holdings[p] }

func (w *town) Draw(p mesh.ProviderID) (Group, bool) {
	if held := w.held(p); len(held) > 0 {
		return held[w.random.IntN(len(held))], true
	}
	return Group{}, false
}

func (w *town) GroupOf(c Copy) (Group, bool)           { return w.groups[c.Item[0]], true }
func (w *town) Copies(p mesh.ProviderID) uint64        { return uint64(len(w.held(p))) }
func (w *town) AllCopies() uint64                      { return uint64(len(w.groups) * len(w.groups[0].Copies)) }
func (w *town) Urgency(p mesh.ProviderID) rule.Urgency { return w.urgency[p] }

// run ends each pause at once, with what see says of each subject.
func (w *town) run(lasts time.Duration, began func(*Pause), see func(Subject) rule.Observation) {
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(answer / 2) {
		for _, p := range slices.Collect(w.Start(w, time.Now(), w.random)) {
			began(p)
			reached := false
			for _, s := range p.Subjects {
				o := see(s)
				reached = reached || o.Awake
				w.End(p, s, o, 0)
			}
			if !reached {
				w.Unsent(p)
			}
		}
	}
}

func TestRealDaemonsRefuseNoOrderOfAPlannerThatIsAlwaysBehind(t *testing.T) {
	for seed := range uint64(4) {
		bubble.Test(t, func(t *testing.T) {
			w, m, orders := newTown(seed, 8, 12+20*int(seed), 3, 1), meshtest.New(4), 0
			var desks []*inspected.Desk
			for p := range mesh.ProviderID(len(w.urgency)) {
				if p < 3 {
					w.urgency[p] = rule.Trial
				}
				desk := inspected.New(inspected.Config{
					Mesh: m.Genesis.ID(), Key: meshtest.Key(fmt.Sprint(p)).Public().Sign, Epoch: time.Hour, Copies: func() int { return int(w.Copies(p)) },
					Charter: func() (*mesh.Charter, bool, error) { return m.Genesis.Charter, true, nil },
				})
				defer desk.Close()
				desks = append(desks, desk)
			}
			w.run(time.Hour, func(p *Pause) {
				for _, id := range p.ordered {
					o := inspection.Order{Kind: inspection.Pause, Item: p.group, Issued: time.Now(), Lasts: 4 * answer}
					o.Sign(m.Archive, m.Genesis.ID(), meshtest.Key(fmt.Sprint(id)).Public().Sign)
					if err := desks[id].Take(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(o.Encode()))); err != nil {
						t.Fatalf("seed %d, order %d: %v", seed, orders, err)
					}
					orders++
				}
			}, func(s Subject) rule.Observation {
				if s.Item[0]%2 == 0 {
					return borrowed
				}
				return served
			})
			if orders < 300 {
				t.Errorf("seed %d: only %d orders went out", seed, orders)
			}
		})
	}
}

func TestWherePausesAreScarceATrialGetsMoreAndNoScreeningStarves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, tests := newTown(1, 48, 72, 8, 2), make([]int, 48)
		w.urgency[0], w.urgency[1], w.urgency[2] = rule.Trial, rule.Trial, 0
		w.run(time.Hour, func(*Pause) {}, func(s Subject) rule.Observation { tests[s.Provider]++; return served })
		if screened := slices.Sorted(slices.Values(tests[3:])); min(tests[0], tests[1]) < screened[len(screened)/2]*4/3 || screened[0] < 30 || tests[2] > 0 {
			t.Errorf("the providers got %v tests", tests)
		}
	})
}

// Provider 0 can pause only so often, and has three-quarters of the suspect's items. The suspect borrows most of those.
func TestASuspectGainsNothingByKeepingTheItemsWhoseHoldersCanAlwaysPause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newTown(1, 52, 0, 0, 1)
		for i := range 200 {
			g, lender := Group{Name: mesh.ItemID{byte(i)}, Need: 1}, mesh.ProviderID(0)
			if i%4 == 0 {
				lender = mesh.ProviderID(2 + i/4)
			}
			for _, p := range []mesh.ProviderID{1, lender} {
				g.Copies = append(g.Copies, Copy{Provider: p, Item: g.Name, Owed: true, Obeys: true})
			}
			w.groups, w.holdings[1], w.holdings[lender] = append(w.groups, g), append(w.holdings[1], g), append(w.holdings[lender], g)
		}
		clear(w.urgency)
		w.urgency[1] = rule.Trial
		var failed, passed int
		w.run(2*time.Hour, func(*Pause) {}, func(s Subject) rule.Observation {
			o := served
			if s.Item[0]%4 > 1 {
				o = borrowed
			}
			if o.Foreseen = s.Repeated; o.Passed() {
				passed++
			} else if !s.Repeated {
				failed++
			}
			return o
		})
		if passed > 3*failed/2 {
			t.Errorf("it borrows half of its items, and of fresh copies failed %d and passed %d", failed, passed)
		}
	})
}

func TestAProviderThatDoesNotAnswerCostsItsLendersNothingAndIsTestedAtFullPace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, knocks, seen := newTown(1, 3, 1, 3, 1), 0, silent
		w.urgency = []rule.Urgency{rule.Trial, 0, 0}
		var last *Pause
		count := func(p *Pause) {
			if last = p; p.Knock {
				knocks++
			}
		}
		if w.run(50*answer, count, func(Subject) rule.Observation { return seen }); knocks != 99 {
			t.Fatalf("it got %d of 99 knocks", knocks)
		}
		seen = rule.Observation{Awake: true}
		if w.run(answer, count, func(Subject) rule.Observation { return seen }); last.Knock || len(last.Others) != 2 {
			t.Errorf("once it answers the plan is %+v", last)
		}
	})
}

func TestAPauseThatSentNoOrderLeavesItsItemFreeForTheNextTest(t *testing.T) {
	w, now := newTown(1, 3, 1, 3, 1), time.Now()
	next := func() (*Pause, obstacle) {
		now = now.Add((pauseLasts + 1) * answer)
		w.ledger.endBy(now)
		planned, obstacle := w.plan(w, waiting{urgency: rule.Routine}, now)
		if obstacle == none {
			w.ledger.spend(planned, now, answer)
		}
		return planned, obstacle
	}
	w.urgency[1], w.urgency[2] = 0, 0
	for range 100 {
		planned, obstacle := next()
		if obstacle != none || len(planned.Others) != 2 {
			t.Fatalf("after a refund the plan is %+v", planned)
		}
		w.Unsent(planned)
	}
	next()
	if _, obstacle := next(); obstacle != tired {
		t.Error("an item that was paused needs no rest")
	}
}

func TestACopyThatFailsIsTestedAgainOnlyOnceAnotherHasPassed(t *testing.T) {
	for name, c := range map[string]struct {
		fails       func(Subject) bool
		least, most float64 // repeats for each failure of a fresh copy
	}{
		"it borrows everything":              {func(Subject) bool { return true }, 0, 0},
		"it borrows a tenth of its items":    {func(s Subject) bool { return s.Item[0]%10 == 0 }, 2, repeats},
		"it fetches each that it has failed": {func(s Subject) bool { return s.Item[0]%10 == 0 && !s.Repeated }, 0.8, 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newTown(1, 2, 200, 2, 1)
			w.urgency = []rule.Urgency{rule.Trial, 0}
			var fresh, repeated float64
			w.run(3*time.Hour, func(*Pause) {}, func(s Subject) rule.Observation {
				if s.Repeated {
					repeated++
				} else if c.fails(s) {
					fresh++
				}
				o := served
				if c.fails(s) {
					o = borrowed
				}
				o.Foreseen = s.Repeated
				return o
			})
			if repeated < c.least*fresh || repeated > c.most*fresh || fresh == 0 {
				t.Errorf("%s: %v failures of fresh copies, and %v repeats", name, fresh, repeated)
			}
		})
	}
}
