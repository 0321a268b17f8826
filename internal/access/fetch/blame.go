package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A name can be of no use through its owner's fault or this machine's. Its owner can make
// it so whenever the provider is down, so it is excused only by evidence that no provider
// can give while it is down: the right bytes, or a failure of the auditors' own names.

const (
	// witnesses is how many other names of each kind are looked up to test the resolver.
	witnesses = 3
	// formerLifetime is for how long after a lookup its addresses count as a name's last known.
	formerLifetime = 2 * maxNameLifetime
)

// A detour is how one read may do without a lookup. Either part may be nil.
type detour struct {
	addrs []netip.Addr // are used instead
	// try makes the same read at the given addresses, or the start of a long one.
	try func(context.Context, []netip.Addr) error
}

// The excuses for a failed lookup.
var (
	errResolver = errors.New("this machine's resolver seems to be at fault")
	// errDetoured says that no other name resolves, and that detour.try has passed. That counts as the
	// read, since its failure would have: otherwise a provider would be judged on its failures alone.
	// It does not renew the address, so a name that stays useless fails after formerLifetime.
	errDetoured = fmt.Errorf("%w, and the provider serves at its last address", errResolver)
)

// addresses is names.lookup. In an auditor's read, a lookup that fails without saying that
// there is no such name may be excused, as this machine's trouble.
func (d *dialer) addresses(ctx context.Context, host string, way detour, deadline time.Time) ([]netip.Addr, error) {
	if way.addrs != nil {
		return way.addrs, nil
	} else if addrs := d.names.atHand(host); addrs != nil {
		return addrs, nil
	} else if way.try == nil {
		return d.names.lookup(ctx, host, deadline)
	}
	quarter, excused := time.Until(deadline)/4, make(chan error, 1)
	inquiry, cancel := context.WithCancel(ctx)
	defer cancel()
	// The last quarter is left for a resolver that has only just recovered to answer the lookup itself.
	begin := time.AfterFunc(quarter, func() { excused <- d.excuses(inquiry, host, way, 2*quarter) })
	defer begin.Stop()
	addrs, err := d.names.lookup(ctx, host, deadline)
	if !unanswered(err) {
		return addrs, err
	}
	excuse := errResolver
	if !begin.Stop() {
		excuse = <-excused
	}
	if excuse == nil {
		return nil, err
	}
	return nil, local(fmt.Errorf("%w: %w", excuse, err))
}

// unanswered reports whether a lookup failed for want of a name server's answer.
func unanswered(err error) bool {
	dns, ok := errors.AsType[*net.DNSError](err)
	return ok && !dns.IsNotFound && !exhausted(err)
}

// excuses returns an excuse if no other name of the mesh resolves, and the provider serves at
// its last known address. If it has none, the auditors' names must fail instead.
func (d *dialer) excuses(ctx context.Context, host string, way detour, within time.Duration) error {
	former := d.names.lastKnown(host)
	if former == nil {
		if d.names.test(ctx, d.config.Witnesses, host, within).broken {
			return errResolver
		}
		return nil
	}
	tested := make(chan resolverTest, 1)
	go func() { tested <- d.names.test(ctx, d.config.Witnesses, host, within) }()
	outcome := OutcomeOf(way.try(ctx, former))
	if outcome.Failed() {
		return nil
	}
	switch test := <-tested; {
	case test.answered != "" && test.answered != host:
		return nil
	case outcome == mesh.Pass:
		return errDetoured
	}
	return errResolver
}

// evasive reports whether a name leads only to IPv6, which err says that this
// machine lacks. That is held against the provider: it can point its name there
// whenever it is down, and would then go unasked and keep its standing.
func evasive(host string, targets []netip.AddrPort, err error) bool {
	if _, notLiteral := netip.ParseAddr(host); notLiteral == nil || targets[0].Addr().Is4() {
		return false
	}
	return slices.ContainsFunc([]error{errNoSource, syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT},
		func(lack error) bool { return errors.Is(err, lack) })
}

// lastKnown returns the addresses that a name has lately led to, or nil.
func (n *names) lastKnown(host string) []netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	if known := n.known[host]; time.Since(known.at) <= formerLifetime {
		return known.addrs
	}
	return nil
}

// resolverTest is what lookups of the mesh's other names have shown.
type resolverTest struct {
	answered string // a name that a name server gave, if any
	broken   bool   // it gave none, and each of the auditors' names that was tried went unanswered
}

// test looks up other names than host, within a time. It asks only for names that a
// name server has given before, and for those in the auditors' URLs.
func (n *names) test(ctx context.Context, auditors func() []string, host string, within time.Duration) resolverTest {
	// Lookups that fail together share one test.
	result := n.testing.DoChan("", func() (any, error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		theirs, enough := namesIn(auditors())
		asked, answers := append(n.others(host), theirs...), make(chan resolverTest, 2*witnesses)
		for _, name := range asked {
			go func() {
				if found, err := n.insist(ctx, name, time.Now().Add(within)); err == nil && !found.local {
					answers <- resolverTest{answered: name}
				} else {
					answers <- resolverTest{broken: unanswered(err) || !slices.Contains(theirs, name)}
				}
			}()
		}
		all := resolverTest{broken: enough}
		for range asked {
			one := <-answers
			if one.answered != "" {
				return one, nil
			}
			all.broken = all.broken && one.broken
		}
		return all, nil
	})
	select {
	case r := <-result:
		return r.Val.(resolverTest)
	case <-ctx.Done():
		return resolverTest{broken: true} // the read is called off
	}
}

// others returns a few names that a name server has given.
func (n *names) others(host string) (others []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, known := range n.known {
		if name != host && !known.local {
			if others = append(others, name); len(others) == witnesses {
				break
			}
		}
	}
	return others
}

// namesIn returns a few of the names in the auditors' URLs, at random, and whether
// more auditors have one than may be liars.
func namesIn(urls []string) (some []string, enough bool) {
	for _, i := range rand.Perm(len(urls)) {
		if place, err := ParsePlace(urls[i]); err == nil && place.Named() {
			some = append(some, place.host)
		}
	}
	return some[:min(len(some), witnesses)], len(some) > 0 && len(some) > mesh.Faulty(len(urls))
}
