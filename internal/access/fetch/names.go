package fetch

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	// lookupsPerAnswer is how many lookups of one name may start, evenly spaced,
	// within the time to answer. Go's resolver repeats a query only after 5 s.
	lookupsPerAnswer = 8
	// maxNameLifetime caps how long a record is reused, whatever its own lifetime.
	maxNameLifetime = time.Hour
	// unstatedLifetime is that of an address from the hosts file.
	unstatedLifetime = time.Second
	// maxNames bounds the cache of names.
	maxNames = 1 << 16
	// maxAddresses is how many addresses of each family are kept for one name.
	maxAddresses = 6
	// lengthBytes come before each DNS message over TCP.
	lengthBytes = 2
)

// names resolves host names. It reuses a record only for the lifetime that the
// name's owner gave it.
type names struct {
	// resolve makes one lookup. If patience is not zero, it gives each name
	// server only that long before it turns to the next.
	resolve func(ctx context.Context, host string, patience time.Duration) (record, error)
	gap     time.Duration // between the lookups of one name

	mu    sync.Mutex
	known map[string]record
}

type record struct {
	addrs []netip.Addr
	until time.Time // zero if it is not to be reused
}

func newNames(config Config) *names {
	n := &names{resolve: nameServers(new(net.Dialer).DialContext), gap: config.Timeout / lookupsPerAnswer, known: map[string]record{}}
	if config.Resolve != nil {
		n.resolve = func(ctx context.Context, host string, _ time.Duration) (record, error) {
			addrs, err := config.Resolve(ctx, host)
			return record{addrs: addrs}, err
		}
	}
	return n
}

// lookup returns the addresses of a name or a literal address, IPv4 first.
func (n *names) lookup(ctx context.Context, host string, deadline time.Time) ([]netip.Addr, error) {
	if addrs := n.atHand(host); addrs != nil {
		return addrs, nil
	}
	found, err := n.insist(ctx, host, deadline)
	if err != nil {
		return nil, err
	}
	found.addrs = firstOfEachFamily(found.addrs)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.known) >= maxNames {
		clear(n.known)
	}
	n.known[host] = found
	return found.addrs, nil
}

// lastKnown returns the addresses that a name last led to, however long ago, or nil.
func (n *names) lastKnown(host string) []netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.known[host].addrs
}

// atHand returns what lookup would if that takes no query, or else nil.
func (n *names) atHand(host string) []netip.Addr {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr.Unmap()}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if known := n.known[host]; time.Now().Before(known.until) {
		return known.addrs
	}
	return nil
}

// insist starts a further lookup after every gap, until one finds the name, one
// learns that there is none, or the deadline comes. The first is left running,
// since a slow answer is still an answer.
func (n *names) insist(ctx context.Context, host string, deadline time.Time) (record, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	type result struct {
		record
		err error
	}
	results := make(chan result)
	start := func(patience time.Duration) {
		found, err := n.resolve(ctx, host, patience)
		select {
		case results <- result{found, err}:
		case <-ctx.Done():
		}
	}
	go start(0)
	again := time.NewTicker(n.gap)
	defer again.Stop()
	var failure error
	for {
		select {
		case <-again.C:
			go start(n.gap)
		case r := <-results:
			if dns, ok := errors.AsType[*net.DNSError](r.err); !ok || dns.IsNotFound || exhausted(r.err) {
				return r.record, r.err
			}
			failure = r.err
		case <-ctx.Done():
			return record{}, errors.Join(&net.DNSError{Err: "no answer", Name: host, UnwrapErr: ctx.Err()}, failure)
		}
	}
}

func firstOfEachFamily(addrs []netip.Addr) []netip.Addr {
	var v4, v6 []netip.Addr
	for _, addr := range addrs {
		if addr = addr.Unmap(); addr.Is4() {
			v4 = append(v4, addr)
		} else {
			v6 = append(v6, addr)
		}
	}
	return slices.Concat(v4[:min(len(v4), maxAddresses)], v6[:min(len(v6), maxAddresses)])
}

// nameServers resolves through the system's name servers, which it reaches with
// dial. The resolver does not report lifetimes, so they are read off its socket.
func nameServers(dial func(ctx context.Context, network, address string) (net.Conn, error)) func(context.Context, string, time.Duration) (record, error) {
	return func(ctx context.Context, host string, patience time.Duration) (record, error) {
		seen := &transcript{open: map[string]bool{}}
		resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if socket, ok := conn.(*net.UDPConn); ok {
				return &nameSocket{socket, seen, patience}, nil
			} else if err != nil {
				return nil, err
			}
			return &nameStream{Conn: conn, seen: seen}, nil
		}}
		addrs, err := resolver.LookupNetIP(ctx, "ip", Absolute(host))
		seen.mu.Lock()
		defer seen.mu.Unlock()
		// When a query for IPv4 fails, Go may report only the answer about IPv6, or about the next
		// name of the search list. That does not show that the name has no IPv4 address.
		dns, failed := errors.AsType[*net.DNSError](err)
		if hasIPv4 := slices.ContainsFunc(addrs, func(a netip.Addr) bool { return a.Unmap().Is4() }); !hasIPv4 && len(seen.open) > 0 && (err == nil || failed && dns.IsNotFound) {
			return record{}, &net.DNSError{Err: "the name server gave no answer about IPv4", Name: host, IsTemporary: true}
		}
		return record{addrs: addrs, until: cmp.Or(seen.expiry, time.Now().Add(unstatedLifetime))}, err
	}
}

// Absolute returns a host name in the form that the resolver looks up as it is. Otherwise a
// search domain with a wildcard record could answer for it. A name with no dot is
// meant for the search list, and a literal address is no name, so those are unchanged.
func Absolute(host string) string {
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") || strings.HasSuffix(host, ".") {
		return host
	}
	return host + "."
}

// transcript has what Go's resolver does not report about one lookup.
type transcript struct {
	mu     sync.Mutex
	expiry time.Time       // of the shortest-lived record
	open   map[string]bool // the names whose query for IPv4 no server has answered
}

// note takes a query or a reply. It ignores one that is not whole.
func (t *transcript) note(packed []byte) {
	var message dnsmessage.Message
	if message.Unpack(packed) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, q := range message.Questions {
		switch name := strings.ToLower(q.Name.String()); {
		case q.Type != dnsmessage.TypeA:
		case !message.Response:
			t.open[name] = true
		case message.RCode == dnsmessage.RCodeSuccess, message.RCode == dnsmessage.RCodeNameError:
			delete(t.open, name)
		}
	}
	for _, r := range message.Answers {
		until := time.Now().Add(min(time.Duration(r.Header.TTL)*time.Second, maxNameLifetime))
		if t.expiry.IsZero() || until.Before(t.expiry) {
			t.expiry = until
		}
	}
}

// nameSocket carries one query to one name server.
type nameSocket struct {
	*net.UDPConn
	seen     *transcript
	patience time.Duration
}

func (s *nameSocket) SetDeadline(t time.Time) error {
	if s.patience > 0 {
		t = time.Now().Add(s.patience)
	}
	return s.UDPConn.SetDeadline(t)
}

func (s *nameSocket) Write(p []byte) (int, error) {
	s.seen.note(p)
	return s.UDPConn.Write(p)
}

func (s *nameSocket) Read(p []byte) (int, error) {
	n, err := s.UDPConn.Read(p)
	s.seen.note(p[:n])
	return n, err
}

// nameStream carries one query over TCP, where a message follows two bytes of length.
type nameStream struct {
	net.Conn
	seen     *transcript
	received []byte
}

func (s *nameStream) Write(p []byte) (int, error) {
	s.seen.note(p[min(lengthBytes, len(p)):])
	return s.Conn.Write(p)
}

func (s *nameStream) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.received = append(s.received, p[:n]...); len(s.received) > lengthBytes {
		s.seen.note(s.received[lengthBytes:])
	}
	return n, err
}
