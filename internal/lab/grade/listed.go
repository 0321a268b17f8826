package grade

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Clients have changed their routing once all but one of readsInWindow reads in a row show the change.
	readsInWindow = 100
	// shareWindow is the time over which a group's first tries are compared with its fair share.
	shareWindow = 10 * time.Second
)

// Group is how clients treated one group of providers. Times are in seconds.
//
// Each read shows which verdict and bulletin its client had, and so whom that client would have
// avoided. LastFirstTry and ThirdOfShare check that against the holders that reads really tried.
type Group struct {
	Providers int `json:"providers"`
	Suspended int `json:"suspended"` // in any bulletin
	// PerfectSuspended counts those of them that missed no read by their own conduct.
	// Of those, OverloadedSuspended were at a farm whose listen queue overflowed.
	PerfectSuspended    int `json:"perfect_suspended"`
	OverloadedSuspended int `json:"perfect_suspended_at_overloaded_farms"`

	// Listed runs from the start of each outage until 99% of reads avoided the provider.
	Listed Times `json:"time_listed_s"`
	// FirstMiss runs from the start of a provider's first outage until it logged a missed read.
	FirstMiss Times `json:"first_miss_s"`
	// LastFirstTry is the furthest into an outage that a read tried the provider before a sound holder.
	LastFirstTry float64 `json:"last_first_try_s"`
	// Back runs from the end of each outage that clients learnt of until 99% of reads no longer avoided the provider.
	Back Times `json:"time_back_s"`
	// ThirdOfShare is the time after their outages by which the providers together had a third of their share of first tries. It is 0 if they never had.
	ThirdOfShare float64 `json:"third_of_share_s"`

	// The shares of reads that did not avoid a provider: during its outages, and if it had none.
	DowntimeListed Share `json:"downtime_listed"`
	SoundListed    Share `json:"sound_listed"`

	// Auditors' connections a second: the mean for a machine, and the most for one home in one second.
	MeanConnections float64 `json:"connections_per_machine_mean"`
	PeakConnections int     `json:"connections_per_home_peak"`
	LongestQueue    float64 `json:"shared_line_wait_s_max"`

	tries []firstTries // by shareWindow since an outage's end
}

type firstTries struct{ got, fair float64 }

// Times sums up waits. One that was cut short counts with the time that it had lasted, and in Unfinished.
type Times struct {
	Count      int     `json:"count"`
	Unfinished int     `json:"unfinished"`
	Median     float64 `json:"median"`
	P99        float64 `json:"p99"`
	Max        float64 `json:"max"`

	all []float64
}

func (t *Times) add(took time.Duration, finished bool) {
	t.all = append(t.all, took.Seconds())
	if !finished {
		t.Unfinished++
	}
}

func (t *Times) sumUp() {
	t.Count, t.Median, t.P99, t.Max = len(t.all), record.Percentile(t.all, 50), record.Percentile(t.all, 99), record.Percentile(t.all, 100)
}

// Share is a part of a count.
type Share struct {
	Part int `json:"part"`
	Of   int `json:"of"`
}

func (s *Share) addListed(reads []read, p mesh.ProviderID) {
	s.Of += len(reads)
	for i := range reads {
		if !reads[i].avoids(p) {
			s.Part++
		}
	}
}

// groups measures each group of providers.
func (h *history) groups(rs *routes) map[string]*Group {
	var suspended bitset.BitSet
	for _, b := range rs.bulletins {
		suspended.InPlaceUnion(b.providers)
	}
	firstMiss := map[mesh.ProviderID]time.Time{}
	for _, e := range slices.Backward(h.entries[record.Missed]) {
		firstMiss[e.Provider] = e.Time
	}
	visits := map[string]record.Visits{}
	for _, e := range h.entries[record.Visited] {
		visits[e.Note] = visits[e.Note].Plus(*e.Visits)
	}
	groups, overflows := map[string]*Group{}, h.overflows()
	for p := range mesh.ProviderID(h.Providers) {
		name := h.ProviderGroup(p)
		if groups[name] == nil {
			groups[name] = new(Group)
		}
		g := groups[name]
		g.count(firstMiss[p], rs.outages[p])
		if suspended.Test(uint(p)) {
			unlogged := h.Generated && len(h.Conduct(p)) > 0
			g.countSuspended(firstMiss[p].IsZero() && !unlogged, overflows[fmt.Sprint("farm-", h.FarmOf(p))] > 0)
		}
		g.follow(rs, p, h.Ends())
	}
	for name, g := range groups {
		g.sumUp(visits[name], h.Ends().Sub(h.Begins()))
	}
	return groups
}

func (g *Group) countSuspended(perfect, overloaded bool) {
	g.Suspended++
	if perfect {
		g.PerfectSuspended++
	}
	if perfect && overloaded {
		g.OverloadedSuspended++
	}
}

// count adds what a provider logged.
func (g *Group) count(firstMiss time.Time, outages []world.Outage) {
	g.Providers++
	if len(outages) > 0 && outages[0].Covers(firstMiss) {
		g.FirstMiss.add(firstMiss.Sub(outages[0].From), true)
	}
}

// follow adds how clients treated a provider.
func (g *Group) follow(rs *routes, p mesh.ProviderID, end time.Time) {
	if len(rs.outages[p]) == 0 {
		g.SoundListed.addListed(rs.reads, p)
	}
	for _, o := range rs.outages[p] {
		if noticed := g.addOutage(rs, p, o); !noticed || !o.Until.Before(end) {
			continue
		}
		upUntil := end
		for _, next := range rs.outages[p] {
			if !next.From.Before(o.Until) && next.From.Before(upUntil) {
				upUntil = next.From
			}
		}
		g.addReturn(rs, p, o.Until, upUntil)
	}
}

func (g *Group) addOutage(rs *routes, p mesh.ProviderID, o world.Outage) (noticed bool) {
	reads := rs.between(o.From, o.Until)
	if len(reads) == 0 {
		return false
	}
	at, noticed := settled(reads, o.Until, func(r *read) bool { return r.avoids(p) })
	if o.From.After(rs.reads[0].at) { // clients read only once they have a verdict
		g.Listed.add(at.Sub(o.From), noticed)
	}
	g.DowntimeListed.addListed(reads, p)
	for i := range reads {
		if r := &reads[i]; r.Tried[0] == p && rs.soundHolders(r) > 0 {
			g.LastFirstTry = max(g.LastFirstTry, r.at.Sub(o.From).Seconds())
		}
	}
	return noticed
}

func (g *Group) addReturn(rs *routes, p mesh.ProviderID, from, until time.Time) {
	reads := rs.between(from, until)
	at, back := settled(reads, until, func(r *read) bool { return !r.avoids(p) })
	g.Back.add(at.Sub(from), back)
	for i := range reads {
		r := &reads[i]
		if !slices.Contains(r.Holders, p) {
			continue
		}
		window, rivals := int(r.at.Sub(from)/shareWindow), rs.soundHolders(r)
		if r.avoids(p) {
			rivals++
		}
		for len(g.tries) <= window {
			g.tries = append(g.tries, firstTries{})
		}
		g.tries[window].fair += 1 / float64(max(rivals, 1))
		if r.Tried[0] == p {
			g.tries[window].got++
		}
	}
}

// settled returns the time of the first read that shows a change, and begins a whole window in which 99% do.
// If there is none, it returns the end.
func settled(reads []read, end time.Time, changed func(*read) bool) (time.Time, bool) {
	unchanged := 0
	for last := range reads {
		if !changed(&reads[last]) {
			unchanged++
		}
		first := last + 1 - readsInWindow
		switch {
		case first < 0:
		case !changed(&reads[first]):
			unchanged--
		case unchanged <= 1:
			return reads[first].at, true
		}
	}
	return end, false
}

func (g *Group) sumUp(visits record.Visits, length time.Duration) {
	g.Listed.sumUp()
	g.FirstMiss.sumUp()
	g.Back.sumUp()
	reached := slices.IndexFunc(g.tries, func(t firstTries) bool { return t.got > 0 && 3*t.got >= t.fair })
	g.ThirdOfShare = float64(reached+1) * shareWindow.Seconds()
	g.MeanConnections = float64(visits.All) / float64(max(visits.Machines, 1)) / length.Seconds()
	g.PeakConnections, g.LongestQueue = visits.Peak, visits.Queued.Seconds()
}
