package link

import (
	"maps"
	"slices"
	"time"
)

const (
	// lookupsPerAnswer is the most lookups in one zone in one time to answer.
	lookupsPerAnswer = 10
	// lookupShare of the time to answer is allowed for a lookup. A resolver that is
	// slower would leave a provider too little of it.
	lookupShare = 0.4
	// reportedFailures is how many lookups in a row must fail before the operator is told.
	reportedFailures = 2
)

// resolver tests the auditor's DNS resolver, in each zone that it reads from.
//
// A provider's name can fail through its owner's fault or the auditor's, and the
// owner can make it fail whenever the provider is down. So the test is the lookup of a
// random name, which no cache has and no provider controls. A read counts only if the
// first such lookup from its beginning on passes. A zone with no reads costs nothing.
type resolver map[string]*zone

type zone struct {
	wanted  bool     // a read has begun since the latest lookup
	lookups []lookup // oldest first
}

type lookup struct {
	sent   time.Time
	result Finding
}

func (r resolver) want(zones []string) {
	for _, name := range zones {
		if r[name] == nil {
			r[name] = new(zone)
		}
		r[name].wanted = true
	}
}

// lookups appends those that are due, in the order of their zones.
func (r resolver) lookups(now time.Time, answer time.Duration, checks []Check) []Check {
	var due []string
	for name, z := range r {
		if last := len(z.lookups) - 1; z.wanted && (last < 0 || now.Sub(z.lookups[last].sent) >= answer/lookupsPerAnswer) {
			due = append(due, name)
		}
	}
	slices.Sort(due)
	for _, name := range due {
		z := r[name]
		z.wanted, z.lookups = false, append(z.lookups, lookup{sent: now})
		checks = append(checks, Check{Zone: name, Within: time.Duration(lookupShare * float64(answer)), sent: now})
	}
	return checks
}

// from returns the lookups that were sent at t or later.
func (z *zone) from(t time.Time) []lookup {
	i, _ := slices.BinarySearchFunc(z.lookups, t, func(l lookup, t time.Time) int { return l.sent.Compare(t) })
	return z.lookups[i:]
}

func (r resolver) note(c Check, passed bool) {
	z := r[c.Zone]
	if z == nil {
		return
	}
	if later := z.from(c.sent); len(later) > 0 && later[0].sent.Equal(c.sent) {
		later[0].result = Unresolved
		if passed {
			later[0].result = Counts
		}
	}
}

func (r resolver) count(began time.Time, zones []string) Finding {
	for _, name := range zones {
		z := r[name]
		if z == nil {
			return Unresolved
		}
		switch later := z.from(began); {
		case len(later) == 0 && z.wanted:
			return Pending
		case len(later) == 0:
			return Unresolved
		case later[0].result != Counts:
			return later[0].result
		}
	}
	return Counts
}

// pending reports whether a read that began by t may still await its lookup.
func (r resolver) pending(t time.Time) bool {
	for _, z := range r {
		later := z.from(t)
		needed := z.lookups[:len(z.lookups)-max(0, len(later)-1)]
		if z.wanted && len(later) == 0 || slices.ContainsFunc(needed, func(l lookup) bool { return l.result == Pending }) {
			return true
		}
	}
	return false
}

// workedSince reports whether every lookup that reads from t on need has passed.
func (r resolver) workedSince(t time.Time) bool {
	for _, z := range r {
		if z.wanted || slices.ContainsFunc(z.from(t), func(l lookup) bool { return l.result != Counts }) {
			return false
		}
	}
	return true
}

// interrupt keeps the lookups in order if the clock has gone back.
func (r resolver) interrupt(now time.Time) {
	for _, z := range r {
		z.lookups = slices.DeleteFunc(z.lookups, func(l lookup) bool { return l.sent.After(now) })
	}
}

func (r resolver) forget(t time.Time) {
	maps.DeleteFunc(r, func(_ string, z *zone) bool {
		z.lookups = z.from(t)
		return len(z.lookups) == 0 && !z.wanted
	})
}

// failing returns the zones whose latest lookups failed.
func (r resolver) failing() (zones []string) {
	for name, z := range r {
		failures := 0
		for _, l := range slices.Backward(z.lookups) {
			if l.result == Counts || failures == reportedFailures {
				break
			} else if l.result == Unresolved {
				failures++
			}
		}
		if failures == reportedFailures {
			zones = append(zones, name)
		}
	}
	slices.Sort(zones)
	return zones
}
