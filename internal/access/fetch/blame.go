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

// A name can be of no use through its owner's fault or this machine's: the resolver
// fails, or the name leads only to IPv6, which this machine lacks. To excuse that would
// let a provider hide each outage behind its name, so it takes evidence either way.

const (
	// witnesses is how many other names are looked up to test the resolver.
	witnesses = 3
	// formerLifetime is for how long after a lookup its addresses count as a name's last known.
	formerLifetime = 2 * maxNameLifetime
)

// addresses is names.lookup. For an auditor, a lookup that fails without saying that there is
// no such name is this machine's trouble, unless the resolver answers for another name of
// the mesh meanwhile, or the provider is down where it was last known to be.
func (d *dialer) addresses(ctx context.Context, host string, port uint16, deadline time.Time) ([]netip.Addr, error) {
	if addrs := d.names.atHand(host); addrs != nil {
		return addrs, nil
	} else if d.config.Witnesses == nil {
		return d.names.lookup(ctx, host, deadline)
	}
	quarter, blamed := time.Until(deadline)/4, make(chan bool, 1)
	inquiry, cancel := context.WithCancel(ctx)
	defer cancel()
	begin := time.AfterFunc(quarter, func() {
		// The last quarter is left for a resolver that has only just recovered to answer the lookup itself.
		works := make(chan bool, 1)
		go func() { works <- d.names.works(inquiry, host, d.config.Witnesses, 2*quarter) }()
		blamed <- d.down(inquiry, d.names.lastKnown(host).addrs, port, deadline) || <-works
	})
	defer begin.Stop()
	addrs, err := d.names.lookup(ctx, host, deadline)
	if dns, ok := errors.AsType[*net.DNSError](err); !ok || dns.IsNotFound || exhausted(err) || !begin.Stop() && <-blamed {
		return addrs, err
	}
	return nil, local(fmt.Errorf("nothing shows that this machine's resolver works: %w", err))
}

// hiding reports whether a name has lately dropped its IPv4 addresses, and the provider is
// down at those. Err must say that this machine cannot reach the IPv6 ones.
func (d *dialer) hiding(ctx context.Context, host string, targets []netip.AddrPort, err error, deadline time.Time) bool {
	lacks := slices.ContainsFunc([]error{errNoSource, syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT},
		func(lack error) bool { return errors.Is(err, lack) })
	return lacks && !targets[0].Addr().Is4() && d.down(ctx, d.names.lastKnown(host).v4, targets[0].Port(), deadline)
}

// down reports whether this machine can try some of the addresses, and none takes a connection.
func (d *dialer) down(ctx context.Context, addrs []netip.Addr, port uint16, deadline time.Time) bool {
	targets := d.permitted(addrs, port)
	if len(targets) == 0 {
		return false
	}
	conn, err := d.race(ctx, targets, deadline)
	if err == nil {
		reset(conn)
	}
	return OutcomeOf(err) == mesh.NoAnswer && ctx.Err() == nil
}

// sighting is what a name has lately led to: its last addresses, and its last of IPv4.
type sighting struct {
	addrs, v4 []netip.Addr
	at, v4At  time.Time
}

func (s sighting) with(addrs []netip.Addr, now time.Time) sighting {
	s.addrs, s.at = addrs, now
	if v4 := slices.DeleteFunc(slices.Clone(addrs), netip.Addr.Is6); len(v4) > 0 {
		s.v4, s.v4At = v4, now
	}
	return s
}

// lastKnown returns what is recent enough of a name's sighting.
func (n *names) lastKnown(host string) sighting {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.known[host].seen
	if time.Since(s.at) > formerLifetime {
		s.addrs = nil
	}
	if time.Since(s.v4At) > formerLifetime {
		s.v4 = nil
	}
	return s
}

// works reports whether a name server answers for another name than host, within a time. It
// asks only for names that one has given before, and for those of the given URLs.
func (n *names) works(ctx context.Context, host string, urls func() []string, within time.Duration) bool {
	// Lookups that fail together share one test.
	result := n.testing.DoChan("", func() (any, error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		asked, answers := n.others(host, urls()), make(chan string, 2*witnesses)
		for _, name := range asked {
			go func() {
				if found, err := n.insist(ctx, name, time.Now().Add(within)); err != nil || found.local {
					name = ""
				}
				answers <- name
			}()
		}
		for range asked {
			if name := <-answers; name != "" {
				return name, nil
			}
		}
		return "", nil
	})
	select {
	case r := <-result:
		return r.Val != "" && r.Val != host
	case <-ctx.Done():
		return false
	}
}

// others returns a few names that a name server has given, and a few of those in the URLs, at random.
func (n *names) others(host string, urls []string) (others []string) {
	n.mu.Lock()
	for name, known := range n.known {
		if name != host && !known.local {
			if others = append(others, name); len(others) == witnesses {
				break
			}
		}
	}
	n.mu.Unlock()
	most := len(others) + witnesses
	for _, i := range rand.Perm(len(urls)) {
		if place, err := ParsePlace(urls[i]); err == nil && place.Named() && place.host != host && len(others) < most {
			others = append(others, place.host)
		}
	}
	return others
}
