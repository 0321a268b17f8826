package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The rules of promise 8: bulletins only reorder.

const (
	// cleanTime is how long a provider must have answered every honest read to be in no bulletin.
	cleanTime = 30 * time.Minute
	// staleAge is how far from a client's clock a bulletin's time may be.
	staleAge = 5 * time.Minute
)

// route is how one read's holders were ordered.
type route struct {
	*record.Route
	machine int
	ended   time.Time
}

// suspended returns the providers that the bulletin of an answer suspends, if it printed one.
func (a answer) suspended() (providers []int) {
	if a.Bulletin == nil {
		return nil
	}
	for _, e := range a.Bulletin.Entries {
		if e.Reason != "answering" {
			providers = append(providers, e.Provider)
		}
	}
	return providers
}

// addRouteOf adds the route of a read or job that printed a bulletin.
func (h *History) addRouteOf(c call) {
	b := c.answer.Bulletin
	if b == nil || c.Op != "get" && c.Op != "job run" {
		return
	}
	r := &record.Route{Began: c.Began, Client: c.Client, Epoch: c.answer.Epoch, Bulletin: &format.Serial{Epoch: b.Epoch, Millis: int(b.Time.UnixMilli())}}
	r.Suspended = c.answer.suspended()
	if c.Op == "get" && len(c.answer.Attempts) > 0 {
		r.Holders, r.Tried = h.foundingHolders(c.Args[0], c.answer.Epoch), []int{c.answer.Attempts[0].Provider}
	}
	h.routes = append(h.routes, route{r, c.machine, c.ended})
}

// foundingHolders returns an item's holders under a verdict, apart from those whose copy came later, and so may not be due.
func (h *History) foundingHolders(item string, epoch int) (holders []int) {
	v := h.verdicts[epoch]
	if v == nil || h.catalogs[v.After.Catalog] == nil {
		return nil
	}
	for holder, due := range h.catalogs[v.After.Catalog].Items[item].Due {
		if due == 0 {
			holders = append(holders, holder)
		}
	}
	return holders
}

func (h *History) reader(r route) string {
	return fmt.Sprintf("at %s, client %d of machine %d", h.when(r.Began), r.Client, r.machine)
}

func timeOf(s format.Serial) time.Time { return time.UnixMilli(int64(s.Millis)) }

// bulletinsFollowTerms wants each bulletin signed by the roster of the epoch after its own. validFiles checks the signature.
func bulletinsFollowTerms(h *History, r *Result) {
	for _, b := range h.bulletins {
		if b.Epoch <= h.run.Epochs {
			r.expect(b.Charter == h.charter(b.Epoch+1), "the bulletin of %s is not signed under the charter of epoch %d", h.when(timeOf(b.Serial)), b.Epoch+1)
		}
	}
}

// soundNeverSuspended wants a failed read, or trouble on the way to the provider, in the half hour before each suspension.
// A bulletin's time is that of the auditors' clocks, so it skips a run in which any was wrong.
func soundNeverSuspended(h *History, r *Result) {
	if slices.ContainsFunc(h.events, func(e record.Event) bool { return e.Pulse != nil && skewed(e.Pulse) }) || !h.conduct && h.run.Script == nil {
		return
	}
	own, ofFarm := h.misses()
	for _, b := range h.bulletins {
		at := timeOf(b.Serial)
		lately := func(t time.Time) bool { return t.Before(at.Add(slack)) && at.Sub(t) <= cleanTime+record.MissPace }
		for _, p := range b.Suspended {
			farm := h.farm(p)
			if p < len(h.script.Farms) {
				farm = h.script.Farms[p]
			}
			unlogged := h.run.Generated && slices.Contains(h.script.Misbehaving, p)
			r.expect(slices.ContainsFunc(own[p], lately) || slices.ContainsFunc(ofFarm[farm], lately) || unlogged,
				"the bulletin of %s suspends provider %d, which had failed no honest read for %v", h.when(at), p, cleanTime)
		}
	}
}

// misses returns when each provider failed a read, and when all those of a farm may have.
func (h *History) misses() (own, ofFarm map[int][]time.Time) {
	own, ofFarm = map[int][]time.Time{}, map[int][]time.Time{}
	for _, e := range h.events {
		switch {
		case e.Miss != nil && e.Miss.Farm != nil:
			ofFarm[*e.Miss.Farm] = append(ofFarm[*e.Miss.Farm], e.Time)
		case e.Miss != nil:
			own[e.Miss.Provider] = append(own[e.Miss.Provider], e.Time)
		case h.run.Script != nil: // the rest is of real runs
		case e.Conduct != nil:
			for _, a := range e.Conduct.Answers {
				if a.Refused+a.Slow > 0 {
					own[a.Provider] = append(own[a.Provider], e.Conduct.Since.Add(-h.g.Charter.AnswerTime()))
				}
			}
		default:
			for _, farm := range []int{h.farm(0), h.farm(1)} {
				if h.hinders(e, farm) {
					ofFarm[farm] = append(ofFarm[farm], e.Time)
				}
			}
		}
	}
	return own, ofFarm
}

// hinders reports whether an event of a real run shows that reads may not have reached a machine of providers.
func (h *History) hinders(e record.Event, farm int) bool {
	switch p := e.Pulse; {
	case e.Fault != nil:
		return e.Fault.Do == "partition"
	case p == nil || e.Time.Before(h.g.Start(h.g.Schedule.FirstEpoch)):
		return false
	case e.Machine == farm:
		return p.Choked || p.Stall > h.g.Charter.Tolerance()
	default:
		return !slices.Contains(p.Heard, farm)
	}
}

// bulletinsOnlyReorder wants no failed or suspended provider tried first, while the item has a holder
// that passes, is not suspended, and has lost no copy. That a bulletin changes no verdict follows from recomputes.
func bulletinsOnlyReorder(h *History, r *Result) {
	for _, v := range h.whole() {
		rows, damaged := v.table.Providers, map[int]bool{}
		for held := range v.table.Lost {
			damaged[held.Provider] = true
		}
		for _, read := range h.routes {
			sound := func(p int) bool {
				return p < len(rows) && rows[p].Standing == "passing" && !damaged[p] && !slices.Contains(read.Suspended, p)
			}
			if read.Epoch != v.Epoch || len(read.Tried) == 0 || !slices.ContainsFunc(read.Holders, sound) {
				continue
			}
			first := read.Tried[0]
			failed := first < len(rows) && rows[first].Failed()
			r.expect(!failed && !slices.Contains(read.Suspended, first), "%s tried the failed or suspended provider %d before a sound one", h.reader(read), first)
		}
	}
}

// clientsReadBulletins compares what a client took a bulletin to say with the file, if that is in the record.
// A lying proposer can have two lists signed for one time, and either will do.
func clientsReadBulletins(h *History, r *Result) {
	files := map[format.Serial][]*format.Bulletin{}
	for _, b := range h.bulletins {
		files[b.Serial] = append(files[b.Serial], b)
	}
	for _, read := range h.routes {
		if read.Bulletin == nil || files[*read.Bulletin] == nil {
			continue
		}
		agrees := func(b *format.Bulletin) bool {
			return !slices.ContainsFunc(slices.Concat(read.Holders, read.Suspended), func(p int) bool {
				_, suspended := slices.BinarySearch(b.Suspended, p)
				return suspended != slices.Contains(read.Suspended, p)
			})
		}
		r.expect(slices.ContainsFunc(files[*read.Bulletin], agrees), "%s took the holders %v to be suspended, and its bulletin says otherwise", h.reader(read), read.Suspended)
	}
}

// bulletinsNeverBack orders the reads of a state folder in real time: one that begins
// after another has ended must not use an older bulletin.
func bulletinsNeverBack(h *History, r *Result) {
	type mark struct {
		since  time.Time
		newest format.Serial
	}
	marks := map[[2]int][]mark{} // by state folder; each is later and newer than the one before
	for _, read := range h.routes {
		if read.Bulletin == nil || read.Client < 0 {
			continue
		}
		state := [2]int{read.machine, read.Client}
		var floor, newest format.Serial
		for _, m := range marks[state] {
			newest = m.newest
			if m.since.Before(read.Began) {
				floor = m.newest
			}
		}
		r.expect(!read.Bulletin.Before(floor), "%s used bulletin %v after %v", h.reader(read), *read.Bulletin, floor)
		if newest.Before(*read.Bulletin) {
			marks[state] = append(marks[state], mark{read.ended, *read.Bulletin})
		}
	}
}

// staleIsNotUsed wants each read's bulletin to have been fresh at some time during the read, unless the client's clock was wrong.
func staleIsNotUsed(h *History, r *Result) {
	for _, read := range h.routes {
		if read.Bulletin != nil && !h.ever(read.machine, read.Began, read.ended, skewed) {
			at := timeOf(*read.Bulletin)
			r.expect(read.Began.Sub(at) <= staleAge && at.Sub(read.ended) <= staleAge, "%s used the stale bulletin of %s", h.reader(read), h.when(at))
		}
	}
}
