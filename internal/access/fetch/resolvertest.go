package fetch

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The levels of a resolver's test, best first. No provider has a say in the first two.
const (
	inZone      = iota // a random name in the zone itself
	inPublicDNS        // a random name under com
	inMesh             // any of the mesh's own names and domains. This fails only if all of them do.
)

const (
	// meshSample is how many of the mesh's names one test adds to the one that answered last.
	meshSample = 8
	// retryBetter is how often the levels that have never passed are tried, in times that a test may take.
	retryBetter = 5
	// anyDomain stands for the test that one of Zones.domains answers.
	anyDomain = "any provider's domain"
)

// ResolverTest tests an auditor's DNS resolver. Its zero value is ready, and is safe for concurrent use.
//
// A zone that is a domain is tested by a random name in it. No cache has that name, and "no such name" is an answer.
//
// For privateZone and bareZone there is no name that every sound resolver answers: one
// may have no way to the public DNS, or fail for unknown names with no dot. So they are
// tested at the best level that has ever passed, unless private names prove to work without it.
//
// A resolver can also lose its private domains and keep the public DNS. So where those hold
// most providers, one of them must answer too. See journal/bugs/auditing/private-zone.md.
type ResolverTest struct {
	mu      sync.Mutex
	learned map[string]*learned // by zone
}

type learned struct {
	level    int       // the best that has passed, or inMesh
	name     string    // the one that last passed at that level
	next     int       // where among the mesh's names the last sample ended
	retried  time.Time // when the better levels were last tried
	surveyed time.Time // when all private domains were last tried
}

// question is one lookup of a test. A "*" in its name stands for a random label.
type question struct {
	level int
	name  string
	delay time.Duration
}

// Passes reports whether f's resolver works, within the given time, for a zone that Zones.Of returned.
func (r *ResolverTest) Passes(ctx context.Context, f *Fetcher, zones *Zones, zone string, within time.Duration) bool {
	deadline := time.Now().Add(within)
	if zone != privateZone && zone != bareZone {
		return f.answers(ctx, "*."+zone, deadline)
	}
	passes := r.ask(ctx, f, zone, r.questions(zones.names, zone, within), deadline)
	if !passes && zone == privateZone {
		r.doWithoutPublicDNS(ctx, f, zones.nearest, within)
	}
	if passes && zone == privateZone && len(zones.domains) > 0 {
		return r.ask(ctx, f, anyDomain, r.questions(zones.domains, anyDomain, within), deadline)
	}
	return passes
}

// doWithoutPublicDNS has private names tested by the mesh's own again, if every domain that is read from answers
// while the public DNS does not. None of them can then depend on it. It takes two domains, or a
// provider that serves the only one could fail the test whenever it is down.
func (r *ResolverTest) doWithoutPublicDNS(ctx context.Context, f *Fetcher, domains []string, within time.Duration) {
	r.mu.Lock()
	l := r.learned[privateZone]
	due := len(domains) > 1 && l.level == inPublicDNS && time.Since(l.surveyed) >= retryBetter*within
	if due {
		l.surveyed = time.Now()
	}
	r.mu.Unlock()
	if due && f.allAnswer(ctx, domains, time.Now().Add(within)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		l.level, l.name = inMesh, ""
	}
}

var errNoAnswer = errors.New("no name server answered")

// allAnswer reports whether a name server answers for each of the names. It stops at the first that fails.
func (f *Fetcher) allAnswer(ctx context.Context, names []string, deadline time.Time) bool {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(meshSample)
	for _, name := range names {
		lookups.Go(func() error {
			if ctx.Err() != nil || !f.answers(ctx, name, deadline) {
				return errNoAnswer
			}
			return nil
		})
	}
	return lookups.Wait() == nil
}

// ask reports whether any of the questions is answered, at the best level that has ever passed.
func (r *ResolverTest) ask(ctx context.Context, f *Fetcher, zone string, questions []question, deadline time.Time) bool {
	results, done := make(chan bool, len(questions)), make(chan struct{})
	defer close(done)
	for _, q := range questions {
		// A lookup that has begun runs to its end, so that a better level is found even if it is slower.
		go func() {
			if q.delay > 0 {
				select {
				case <-time.After(q.delay):
				case <-done:
					return
				}
			}
			results <- f.answers(ctx, q.name, deadline) && r.accept(zone, q)
		}()
	}
	for range questions {
		if <-results {
			return true
		}
	}
	return false
}

// questions returns the lookups of one test.
func (r *ResolverTest) questions(names []string, zone string, within time.Duration) (questions []question) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.learned == nil {
		r.learned = map[string]*learned{privateZone: {level: inMesh}, bareZone: {level: inMesh}, anyDomain: {level: inMesh}}
	}
	l := r.learned[zone]
	retry := l.name == "" || time.Since(l.retried) >= retryBetter*within
	if retry {
		l.retried = time.Now()
	}
	if retry && l.level > inZone && zone == bareZone {
		questions = append(questions, question{level: inZone, name: "*"})
	}
	if retry && l.level > inPublicDNS && zone != anyDomain {
		questions = append(questions, question{level: inPublicDNS, name: "*.com"})
	}
	var headStart time.Duration
	if l.name != "" {
		questions, headStart = append(questions, question{level: l.level, name: l.name}), within/4
	}
	if l.level == inMesh {
		for range min(meshSample, len(names)) {
			l.next = (l.next + 1) % len(names)
			questions = append(questions, question{inMesh, names[l.next], headStart})
		}
	}
	return questions
}

// accept notes that a question was answered. It reports whether no better level has ever passed.
func (r *ResolverTest) accept(zone string, q question) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.learned[zone]
	if q.level > l.level {
		return false
	}
	l.level, l.name = q.level, q.name
	return true
}

// answers reports whether a name server answers for a name, even if only that there is none.
func (f *Fetcher) answers(ctx context.Context, name string, deadline time.Time) bool {
	if domain, random := strings.CutPrefix(name, "*"); random {
		name = strings.ToLower(rand.Text()) + domain
	} else if firstQuery(name) == "" { // the hosts file has it
		return false
	}
	_, err := f.dialer.names.insist(ctx, name, deadline)
	dns, failed := errors.AsType[*net.DNSError](err)
	return err == nil || failed && dns.IsNotFound
}
