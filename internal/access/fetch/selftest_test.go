package fetch

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

const someV4, someV6 = "203.0.113.1", "2001:db8::1"

// machine is an auditor's, in a bubble. Every address serves.
type machine struct {
	*Fetcher
	t *testing.T

	mu      sync.Mutex
	records map[string][]string
	broken  bool // the resolver fails for any other name, and does not deny it
	dialed  []string
}

func onMachine(t *testing.T, records map[string][]string, test func(*machine)) {
	bubble.Test(t, func(t *testing.T) {
		m := &machine{t: t, records: records}
		serving := mover(0, func(bool) string { return serves }).config.Dial
		m.Fetcher = New(Config{
			OnlyIPv4: true, Allow: Anywhere,
			Resolve: func(_ context.Context, host string) (addrs []netip.Addr, _ error) {
				m.mu.Lock()
				defer m.mu.Unlock()
				for _, addr := range m.records[host] {
					addrs = append(addrs, netip.MustParseAddr(addr))
				}
				if addrs == nil {
					return nil, &net.DNSError{Err: "no answer", Name: host, IsNotFound: !m.broken}
				}
				return addrs, nil
			},
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.dialed = append(m.dialed, address)
				return serving(ctx, network, address)
			},
		})
		test(m)
	})
}

func (m *machine) breakResolver(cached map[string][]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records, m.broken = cached, true
}

func (m *machine) expect(host string, want mesh.Outcome) error {
	m.t.Helper()
	began := time.Now()
	_, got, err := m.Challenge(m.t.Context(), Source{URL: "http://" + host, Stock: true}, nineBytes, 9, 0, 9)
	if took := time.Since(began); got != want || took > DefaultTimeout {
		m.t.Errorf("a challenge of %s gave %v after %v, want %v: %v", host, got, took, want, err)
	}
	return err
}

func TestAProviderWithNoIPv4FailsAtEveryAuditor(t *testing.T) {
	onMachine(t, map[string][]string{"six.invalid": {someV6}, "both.invalid": {someV6, someV4}}, func(m *machine) {
		for _, host := range []string{"six.invalid", "[" + someV6 + "]"} {
			if err := m.expect(host, mesh.NoAnswer); !errors.Is(err, ErrNoIPv4) || !errors.Is(m.CheckIPv4(m.t.Context(), "http://"+host), ErrNoIPv4) {
				m.t.Errorf("%s: %v", host, err)
			}
		}
		err := errors.Join(m.expect("both.invalid", mesh.Pass), m.CheckIPv4(m.t.Context(), "https://both.invalid"))
		if err != nil || len(m.dialed) != 1 || m.dialed[0] != someV4+":80" {
			m.t.Errorf("it dialed %q: %v", m.dialed, err)
		}
	})
}

// Clients cannot find it, so its last address earns it nothing.
func TestAProviderWhoseNameServerIsDeadFailsAtOnce(t *testing.T) {
	onMachine(t, map[string][]string{"p.invalid": {someV4}}, func(m *machine) {
		_ = m.expect("p.invalid", mesh.Pass)
		m.breakResolver(nil)
		_ = m.expect("p.invalid", mesh.NoAnswer)
	})
}

func TestAResolverThatAnswersOnlyFromItsCacheFailsItsTest(t *testing.T) {
	cached := map[string][]string{"p.invalid": {someV4}}
	onMachine(t, cached, func(m *machine) {
		if !m.ResolverWorks(m.t.Context(), "invalid", time.Second) {
			m.t.Error("a resolver that denies a random name fails")
		}
		m.breakResolver(cached)
		began := time.Now()
		if m.ResolverWorks(m.t.Context(), "invalid", time.Second) || time.Since(began) > time.Second {
			m.t.Errorf("it passes, or the test took %v", time.Since(began))
		}
	})
}

func TestAProbeNeedsNoResolverOnceItKnowsThePeer(t *testing.T) {
	onMachine(t, map[string][]string{"auditor.invalid": {someV6}}, func(m *machine) {
		for _, when := range []string{"while the resolver works", "once it is broken"} {
			conn, err := m.Probe(m.t.Context(), "auditor.invalid:7400", time.Second)
			if err != nil {
				m.t.Fatalf("%s: %v", when, err)
			}
			_ = conn.Close()
			m.breakResolver(nil)
		}
	})
}

func TestAProbeHasOneTryAndPassesTheGuard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dials, began := 0, time.Now()
		f := New(Config{Timeout: time.Second, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials++
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		if _, err := f.Probe(t.Context(), "10.0.0.1:7400", time.Second); !errors.Is(err, ErrForbidden) || dials != 0 {
			t.Errorf("a private address gave %v after %d dials", err, dials)
		}
		if _, err := f.Probe(t.Context(), someV4+":7400", time.Second); err == nil || dials != 1 || time.Since(began) != time.Second {
			t.Errorf("a silent address gave %v after %d dials and %v", err, dials, time.Since(began))
		}
	})
}

func TestTheZoneOfAPublicNameIsOneThatItsOwnerCannotInfluence(t *testing.T) {
	for url, want := range map[string]string{
		"https://store.Example.COM.:8443/a.b": "com",
		"http://attic.duckdns.org":            "org",
		"http://a.b.example.co.za":            "za",
		"http://пример.рф":                    "xn--p1ai",
		"http://p.team.svc.cluster.local":     "local",
		"http://nas":                          "",
		"http://" + someV4:                    "",
		"http://[" + someV6 + "]:80":          "",
	} {
		if got := Zone(url); got != want {
			t.Errorf("the zone of %s is %q, want %q", url, got, want)
		}
	}
}

func TestOnlyNamesThatThePublicDNSCanHaveAreNotPrivate(t *testing.T) {
	for host, want := range map[string]bool{
		"store.Example.COM.": false, "attic.duckdns.org": false, "a.example.co.za": false, "пример.рф": false, "10.0.0.7": false, "[fd00::1]": false,
		"nas": true, "nas.": true, "com": true, "localhost": true, "nas.LAN": true, "p.corp.internal": true, "p.team.svc.cluster.local": true, "nas.home.arpa": true, "p.attic": true,
	} {
		if got := HasPrivateName("http://" + host + ":7500"); got != want {
			t.Errorf("%s is private: %v", host, got)
		}
	}
}

type pipeSocket struct{ net.Conn }

func (pipeSocket) SetLinger(int) error { return nil }

func TestProbesLeaveFromTheDefaultAddressOnlyForPeersThatAWorkingSourceNeverReached(t *testing.T) {
	const provider, peer = someV4 + ":80", "10.8.0.2:7400"
	for _, silent := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			f := New(Config{Allow: Anywhere, Sources: []netip.Addr{netip.MustParseAddr("198.51.100.9")}})
			for _, step := range []struct {
				when                          string
				toProvider, toPeer, byDefault bool
				passes                        bool
			}{
				{when: "the source reaches nothing", byDefault: true},
				{when: "the peer is on a VPN", toProvider: true, byDefault: true, passes: true},
				{when: "the providers have died", byDefault: true, passes: true},
				{when: "no address reaches the peer", toProvider: true},
				{when: "the source reaches the peer", toProvider: true, toPeer: true, byDefault: true, passes: true},
				{when: "the source has lost its way", byDefault: true},
			} {
				f.dialer.connect = func(ctx context.Context, source, target netip.AddrPort, deadline time.Time) (Socket, error) {
					ctx, cancel := context.WithDeadline(ctx, deadline)
					defer cancel()
					open := step.byDefault
					if source.IsValid() {
						open = map[string]bool{provider: step.toProvider, peer: step.toPeer}[target.String()]
					}
					var handshake <-chan time.Time
					if open {
						handshake = time.After(900 * time.Millisecond)
					} else if !silent {
						return nil, net.ErrClosed
					}
					select {
					case <-handshake:
						conn, _ := net.Pipe()
						return pipeSocket{conn}, nil
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				}
				_, _ = f.dialer.dial(t.Context(), provider, time.Now().Add(time.Second))
				if _, err := f.Probe(t.Context(), peer, time.Second); (err == nil) != step.passes {
					t.Errorf("when %s, a probe gives %v", step.when, err)
				}
			}
		})
	}
}
