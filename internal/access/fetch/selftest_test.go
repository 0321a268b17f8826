package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"regexp"
	"strings"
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
		if !new(ResolverTest).Passes(m.t.Context(), m.Fetcher, nil, "invalid", time.Second) {
			m.t.Error("a resolver that denies a random name fails")
		}
		m.breakResolver(cached)
		began := time.Now()
		if new(ResolverTest).Passes(m.t.Context(), m.Fetcher, nil, "invalid", time.Second) || time.Since(began) > time.Second {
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
		"http://p.team.svc.cluster.local":     "team.svc.cluster.local",
		"http://nas.lan":                      privateZone,
		"http://" + someV4:                    "",
		"http://[" + someV6 + "]:80":          "",
	} {
		if got := NewZones([]string{"http://p.team.svc.cluster.local", "http://q.team.svc.cluster.local", "http://nas.lan"}, nil).Of(url); got != want {
			t.Errorf("the zone of %s is %q, want %q", url, got, want)
		}
	}
}

func TestANameWithNoDotIsTestedInItsSearchDomain(t *testing.T) {
	for query, want := range map[string]string{
		"nas.team.svc.cluster.local.": "team.svc.cluster.local",
		"nas.corp.example.com.":       "corp.example.com",
		"nas.":                        bareZone, // there is no search list, or ndots is 0
		"":                            "",       // it is in the hosts file
	} {
		if got := new(Zones).of("http://nas:7500", func(string) string { return query }); got != want {
			t.Errorf("where it is looked up as %q, its zone is %q, want %q", query, got, want)
		}
	}
}

// site is one auditor's view of a mesh's names.
type site struct {
	t     *testing.T
	zones *Zones
	test  ResolverTest
}

func onSite(t *testing.T, providers, peers string, test func(*site)) {
	var urls []string
	for host := range strings.FieldsSeq(providers) {
		urls = append(urls, "http://"+host)
	}
	firstQuery("p0") // Package net makes a channel at its first lookup, which must not belong to a bubble.
	bubble.Test(t, func(t *testing.T) { test(&site{t: t, zones: NewZones(urls, strings.Fields(peers))}) })
}

// counts reports whether a read of host counts, with no search list, while the resolver answers only for names that match a pattern.
func (s *site) counts(host, pattern string) bool {
	f := New(Config{Resolve: func(_ context.Context, name string) ([]netip.Addr, error) {
		return nil, &net.DNSError{Err: "no answer", Name: name, IsNotFound: regexp.MustCompile(pattern).MatchString(name)}
	}})
	defer time.Sleep(time.Second) // for the lookups that are left
	zone := s.zones.of("http://"+host, Absolute)
	return zone == "" || s.test.Passes(s.t.Context(), f, s.zones, zone, time.Second)
}

const noName = "^$"

// The first provider goes down and up with its name server, and the resolver breaks and mends, in a random order.
func TestReadsOfPrivateNamesCountExactlyWhileTheResolverWorks(t *testing.T) {
	for name, c := range map[string]struct{ providers, peers, up, down, broken string }{
		"its own zone":                  {"p.attic.internal", "", ".", `com$|^\w+\.internal$`, noName},
		"its own top-level domain":      {"p.attic q.barn", "", ".", "com$|barn$", noName},
		"half of the providers":         {"p.attic q.attic r.org s.org", "", ".", "com$|org$", noName},
		"no public DNS":                 {"p.attic.internal", "", "internal$", `^\w+\.internal$`, noName},
		"only providers' zones":         {"p.attic.internal q.barn.internal", "", `\.attic|\.barn`, `\.barn`, noName},
		"only its zone and the peers'":  {"p.attic.internal", "a.hq.internal:7400", `\.attic|\.hq`, `\.hq`, noName},
		"no dot":                        {"p0 p1", "", ".", "^p1$|...", noName},
		"no dot, and unknown ones fail": {"p0", "", `^p0$|\.com$`, `\.com$`, noName},
		"no dot, and only containers":   {"p0", "a0:7400", "^(p0|a0)$", "^a0$", noName},
		"no dot, and the hosts file":    {"p0 p1", "localhost:7400", "^p.$|localhost", "^p1$|localhost", "localhost"},
	} {
		onSite(t, c.providers, c.peers, func(s *site) {
			for seed := range uint64(10) {
				s.test = ResolverTest{}
				r := rand.New(rand.NewPCG(seed, 0))
				for step := range 30 {
					pattern := []string{c.up, c.down, c.broken}[r.IntN(3)]
					if got := s.counts(strings.Fields(c.providers)[0], pattern); got != (pattern != c.broken) {
						s.t.Errorf("%s, seed %d, step %d: while %q resolves, the read counts: %v", name, seed, step, pattern, got)
						return
					}
				}
			}
		})
	}
}

func TestAResolverThatLosesItsUpstreamFailsNoPrivateName(t *testing.T) {
	onSite(t, "p.attic.test", "", func(s *site) {
		if !s.counts("p.attic.test", ".") || s.counts("p.attic.test", `^\w+\.test$`) {
			s.t.Error("a domain that the resolver denies by itself passes the test, or a sound resolver fails it")
		}
	})
	onSite(t, "p0 p1", "", func(s *site) {
		if !s.counts("p0", ".") || s.counts("p0", "^p1$") {
			s.t.Error("a cached name passes the test, or a sound resolver fails it")
		}
	})
}

// Every lookup meets what it would in a closed network of containers where p0 has died.
// See journal/bugs/auditing/private-zone.md.
//
// Known issue (harm): A resolver that loses only some private names looks like the death of their providers, which fail if most auditors share it.
// That takes domains with at most half of the providers each, while another answers or most providers need none, or a resolver that has not answered for public names since the auditor started.
// To avoid it: Put private names in one domain, or list the providers by address.
func TestKnownBugAResolverThatWasHalfBrokenFromTheStartFailsPrivateNames(t *testing.T) {
	onSite(t, "p0 p1", "", func(s *site) {
		if !s.counts("p0", "^p1$") {
			s.t.Fatal("the known bug did not show")
		}
	})
	if !t.Failed() {
		t.Skip("known bug: its reads count")
	}
}

func TestLosingTheZoneOfMostProvidersFailsNobody(t *testing.T) {
	onSite(t, "p.corp.internal q.corp.internal r.attic.internal", "", func(s *site) {
		if s.counts("p.corp.internal", "com$") || !s.counts("r.attic.internal", "com$") || !s.counts("p.corp.internal", `\.corp`) {
			s.t.Error("the shared zone does not decide for its providers, and for them alone")
		}
	})
}

// The resolver keeps the public DNS, whose root denies any name under "internal".
func TestLosingAllPrivateDomainsFailsNobodyIfTheyHoldMostProviders(t *testing.T) {
	const public = `com$|^\w+\.internal$`
	for _, providers := range []string{
		"nas.east.corp.internal nas.west.corp.internal nas.north.corp.internal",
		"p.east.internal q.east.internal r.west.internal s.example.org",
	} {
		onSite(t, providers, "", func(s *site) {
			r := rand.New(rand.NewPCG(1, 0))
			for step := range 100 {
				if step%10 == 0 { // a restart
					s.test = ResolverTest{}
				}
				pattern := []string{".", public + `|\.west`, public}[r.IntN(3)]
				if got := s.counts(strings.Fields(providers)[0], pattern); got != (pattern != public) {
					s.t.Errorf("%s, step %d: while %q resolves, the read counts: %v", providers, step, pattern, got)
					return
				}
			}
		})
	}
}

// Every lookup meets what it would if the provider were sound and the auditor's resolver broken.
// See journal/bugs/auditing/private-zone.md.
//
// Known issue (harm): If a provider's machine is the only name server of a private domain that holds most providers, of the auditors' search domain, or of all that their resolvers know,
// its outages look like a broken resolver. It does not fail, but stays unverified and then becomes unproven.
// To avoid it: Give that domain a second name server, or list the provider by address.
func TestKnownBugAProviderThatServesTheWholeMeshsNamesIsOnlyUnverified(t *testing.T) {
	for providers, otherNames := range map[string]string{"p.attic.internal q.attic.internal r.org": "com$|org$", "p.attic.internal": noName} {
		onSite(t, providers, "", func(s *site) {
			if s.counts("p.attic.internal", otherNames) {
				s.t.Fatal("the known bug did not show")
			}
		})
	}
	if !t.Failed() {
		t.Skip("known bug: its reads do not count")
	}
}

func TestPrivateNamesThatDoNotNeedThePublicDNSAreJudgedWithoutIt(t *testing.T) {
	onSite(t, "p.east.internal q.west.internal", "", func(s *site) {
		settlesAt := func(pattern string) (counts bool) {
			for range 2 * retryBetter {
				counts = s.counts("p.east.internal", pattern)
			}
			return counts
		}
		if !settlesAt(".") || settlesAt(`\.west`) {
			s.t.Error("a read counts, though its domain was lost with the public DNS")
		}
		if !settlesAt("internal$") {
			s.t.Error("no read counts, though all private domains answer")
		}
		if !s.counts("p.east.internal", `\.west`) || s.counts("p.east.internal", noName) {
			s.t.Error("a provider can then hide with its name server, or a dead resolver passes")
		}
	})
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
