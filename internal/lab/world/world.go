// Package world derives everything in a laboratory run from its scenario: keys,
// groups, addresses, the catalog, and what each provider does with a request.
// Every process, on every machine, derives the same world for itself.
package world

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/synth"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// Streams of synth.Uniform. Those from streamCopies up are one for each try.
const (
	streamSpread = iota
	streamLoss
	streamTarget
	streamCopies
)

// Streams for stripes, far from those of the copies.
const (
	streamShards = 1<<32 + iota
	streamCodedID
	streamCodedSize
)

// jobRunners is about how many providers run jobs, if there are that many.
const jobRunners = 400

// World is a scenario placed on some machines at some time.
type World struct {
	*scenario.Scenario
	Hosts    Hosts
	Schedule mesh.Schedule
	Content  *synth.Content
	// Founders is the number of providers at genesis. The others join late.
	Founders int

	auditorGroup, providerGroup []string
	// share[p] is the total weight of providers up to and including p.
	share []float64
	// farms returns the farm of each provider.
	farms     func() []int
	farmHosts []string // by farm
	// daemons says which providers follow verdicts.
	daemons     []bool
	daemonCount int
	// homes has the providers that share a line with others.
	homes map[mesh.ProviderID]Home
	// conduct lists what the providers of each group do.
	conduct map[string][]*scenario.Act
	// listed does so instead for the providers that some act lists by number.
	listed map[mesh.ProviderID][]*scenario.Act
	// known lists the groups of auditors that providers can tell apart.
	known []scenario.Group
}

// New returns the world whose first epoch begins at start.
func New(s *scenario.Scenario, hosts Hosts, start time.Time) *World {
	w := &World{Scenario: s, Hosts: hosts, Schedule: s.Schedule(start), Content: synth.New(s.Seed, s.LargePercent/100), Founders: s.Providers}
	if s.Stripes > 0 {
		w.Content = w.Content.WithShards(s.Items, scenario.StripeCode.N)
	}
	rng := rand.New(rand.NewPCG(s.Seed, 0))
	w.auditorGroup = deal(rng, s.AuditorGroups, s.Auditors)

	// Provider IDs are dense, so those who join late must have the highest.
	founding, late := maps.Clone(s.ProviderGroups), []string(nil)
	for _, join := range w.ActsOf(scenario.Join) {
		late = append(late, slices.Repeat([]string{string(join.Providers)}, founding[string(join.Providers)])...)
		delete(founding, string(join.Providers))
	}
	w.Founders -= len(late)
	w.providerGroup = append(deal(rng, founding, w.Founders), late...)

	total, weights := 0.0, []float64(nil)
	for p := range s.Providers {
		weight := math.Exp(rng.NormFloat64())
		if p%4000 == 3999 {
			weight = 1000 // times the median
		}
		total += weight
		w.share, weights = append(w.share, total), append(weights, weight)
	}
	if s.Largest != "" {
		w.giveLargest(s.Largest, weights)
	}
	w.farms = sync.OnceValue(w.spread)
	w.indexHomes()
	w.indexConduct()
	w.chooseDaemons()
	w.placeFarms()
	return w
}

// deal returns the group of each of n members.
func deal(rng *rand.Rand, groups map[string]int, n int) []string {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		members = append(members, slices.Repeat([]string{name}, groups[name])...)
	}
	members = append(members, slices.Repeat([]string{scenario.Rest}, n-len(members))...)
	rng.Shuffle(n, func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// giveLargest moves a group's places to the founders with the most copies.
func (w *World) giveLargest(group string, weights []float64) {
	order := make([]int, w.Founders)
	for p := range order {
		order[p] = p
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	for i, p := range order[:w.ProviderGroups[group]] {
		if at := slices.IndexFunc(order[i:], func(q int) bool { return w.providerGroup[q] == group }); at >= 0 {
			w.providerGroup[order[i+at]], w.providerGroup[p] = w.providerGroup[p], group
		}
	}
}

// AuditorIn reports whether auditor a is in a group.
func (w *World) AuditorIn(a mesh.AuditorID, g scenario.Group) bool {
	return g.Has(int(a), w.auditorGroup[a])
}

// ProviderIn reports whether provider p is in a group.
func (w *World) ProviderIn(p mesh.ProviderID, g scenario.Group) bool {
	return g.Has(int(p), w.providerGroup[p])
}

// AuditorsIn returns the members of a group of auditors. A list may also name the providers' machines of a real run.
func (w *World) AuditorsIn(g scenario.Group) []int { return members(g, w.auditorGroup) }

// ProvidersIn returns the members of a group of providers.
func (w *World) ProvidersIn(g scenario.Group) []int { return members(g, w.providerGroup) }

func members(g scenario.Group, groups []string) []int {
	numbers := g.Numbers()
	for number, group := range groups {
		if g.Covers(group) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// ProviderGroup returns the name of p's group.
func (w *World) ProviderGroup(p mesh.ProviderID) string { return w.providerGroup[p] }

// Opposes reports whether auditor a is on the far side of an act.
func (w *World) Opposes(act *scenario.Act, a mesh.AuditorID) bool {
	return !w.AuditorIn(a, act.Auditors) && (act.Others == "" || w.AuditorIn(a, act.Others))
}

// Targets reports whether an auditor's act is aimed at provider p.
func (w *World) Targets(act *scenario.Act, p mesh.ProviderID) bool {
	return (act.Providers == "" || w.ProviderIn(p, act.Providers)) && synth.Uniform(w.Seed, streamTarget, uint64(p)) < act.Share()
}

// ActsOf returns the acts with any of the given verbs.
func (w *World) ActsOf(verbs ...scenario.Verb) (acts []*scenario.Act) {
	for i := range w.Acts {
		if slices.Contains(verbs, w.Acts[i].Do) {
			acts = append(acts, &w.Acts[i])
		}
	}
	return acts
}

// ActsBy returns what auditor a does or suffers.
func (w *World) ActsBy(a mesh.AuditorID) (acts []*scenario.Act) {
	for i := range w.Acts {
		if act := &w.Acts[i]; act.Do.Role() != scenario.ByProvider && w.AuditorIn(a, act.Auditors) {
			acts = append(acts, act)
		}
	}
	return acts
}

// Honest reports whether auditor a never lies or attacks.
func (w *World) Honest(a mesh.AuditorID) bool {
	return !slices.ContainsFunc(w.ActsBy(a), func(act *scenario.Act) bool { return act.Do.Role() != scenario.Trouble })
}

// IsProfiled reports whether auditor a is among the first honest ones, of which the scenario wants profiles.
func (w *World) IsProfiled(a mesh.AuditorID) bool {
	earlier := 0
	for other := range a {
		if w.Honest(other) {
			earlier++
		}
	}
	return earlier < w.Profiled && w.Honest(a)
}

// LastEpoch returns the epoch whose verdict ends the run.
func (w *World) LastEpoch() mesh.Epoch { return mesh.Epoch(w.Epochs) }

// Holders appends the providers of item n by rising ID, late joiners too.
func (w *World) Holders(holders []mesh.ProviderID, n int) []mesh.ProviderID {
	for try := uint64(0); len(holders) < w.Copies; try++ {
		if p := w.drawProvider(synth.Uniform(w.Seed, streamCopies+try, uint64(n))); !slices.Contains(holders, p) {
			holders = append(holders, p)
		}
	}
	slices.Sort(holders)
	return holders
}

// drawProvider turns a uniform number below 1 into a provider, in proportion to their sizes.
func (w *World) drawProvider(uniform float64) mesh.ProviderID {
	return mesh.ProviderID(sort.SearchFloat64s(w.share, uniform*w.share[len(w.share)-1]))
}

// RunsJobs reports whether the catalog marks p as running jobs.
func (w *World) RunsJobs(p mesh.ProviderID) bool {
	return int(p)%max(w.Providers/jobRunners, 1) == 0 || w.Does(p, scenario.WrongJobs)
}

// ProviderKey returns the secret of a provider that runs jobs or is a daemon.
func ProviderKey(p mesh.ProviderID) *keys.Secret { return meshtest.Key(ProviderName(p)) }

// ProviderName returns p's name in the catalog.
func ProviderName(p mesh.ProviderID) string { return fmt.Sprintf("provider-%d", p) }

// ClientKey returns the secret that all clients submit jobs with.
func ClientKey() *keys.Secret { return meshtest.Key("client") }

// ArchiveKey returns the secret that signs changes.
func ArchiveKey() *keys.Secret { return meshtest.Key("archive") }

// Survives reports whether auditor a is honest and all its trouble ends, so
// that it must reach the last verdict.
func (w *World) Survives(a mesh.AuditorID) bool {
	return w.Honest(a) && !slices.ContainsFunc(w.ActsBy(a), func(act *scenario.Act) bool {
		return !act.Until.Set() && act.Do != scenario.Lossy && act.Do != scenario.BadMemory
	})
}
