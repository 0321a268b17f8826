package fetch

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// machine is an auditor's, in a bubble. It has no IPv6.
type machine struct {
	*Fetcher
	t *testing.T

	mu       sync.Mutex
	records  map[string]string // the resolver fails for any other name
	conduct  string            // of every provider
	lookedUp []string
}

func newMachine(t *testing.T, auditors ...string) *machine {
	m := &machine{t: t, records: map[string]string{}, conduct: serves}
	serving := mover(0, func(bool) string { return m.conduct }).config.Dial
	m.Fetcher = New(Config{
		Witnesses: func() []string { return auditors },
		Resolve: func(_ context.Context, host string) ([]netip.Addr, error) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.lookedUp = append(m.lookedUp, host)
			if addr, err := netip.ParseAddr(m.records[host]); err == nil {
				return []netip.Addr{addr}, nil
			}
			return nil, &net.DNSError{Err: "server misbehaving", Name: host, IsNotFound: m.records[host] == "none"}
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			m.mu.Lock()
			defer m.mu.Unlock()
			if address[0] == '[' {
				return nil, local(syscall.ENETUNREACH)
			}
			return serving(ctx, network, address)
		},
	})
	return m
}

func (m *machine) set(conduct string, records map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.conduct, m.records = conduct, records
}

// passesAtFirst lets the machine learn the address of p.invalid.
func (m *machine) passesAtFirst() {
	m.set(serves, map[string]string{"p.invalid": someV4})
	m.expect("at first", "p.invalid", mesh.Pass)
}

func (m *machine) expect(when, host string, want mesh.Outcome) {
	m.t.Helper()
	began := time.Now()
	_, got, err := m.Challenge(m.t.Context(), Source{URL: "http://" + host, Stock: true}, nineBytes, 9, 0, 9)
	if took := time.Since(began); got != want || took > DefaultTimeout {
		m.t.Errorf("%s, a challenge gave %v after %v, want %v: %v", when, got, took, want, err)
	}
}

const (
	someV4, someV6 = "203.0.113.1", "2001:db8::1"
	onlyAProxy     = "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"
)

func TestABrokenResolverAccusesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid", "http://203.0.113.9")
		m.expect("with a resolver that never worked", "p.invalid", mesh.NotAsked)
		m.set(serves, map[string]string{"p.invalid": someV4, "q.invalid": someV4})
		m.expect("while it works", "p.invalid", mesh.Pass)
		m.expect("while it works", "q.invalid", mesh.Pass)
		m.set(serves, nil)
		m.expect("once it has broken", "p.invalid", mesh.Pass)
		m.mu.Lock()
		defer m.mu.Unlock()
		if got := slices.Compact(slices.Sorted(slices.Values(m.lookedUp))); !slices.Equal(got, []string{"auditor.invalid", "p.invalid", "q.invalid"}) {
			t.Errorf("it looked up %q, which are not just the mesh's names", got)
		}
	})
}

func TestWhileTheResolverIsDownPassesCountAsFailuresDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid")
		m.passesAtFirst()
		m.set(refuses, nil)
		m.expect("when it refuses one read", "p.invalid", mesh.NoAnswer)
		m.set(serves, nil)
		data, got, err := m.Challenge(t.Context(), Source{URL: "http://p.invalid", Stock: true}, nineBytes, 9, 0, 9)
		if got != mesh.Pass || content.ID(data) != nineBytes {
			t.Errorf("the next gave %v and %q: %v", got, data, err)
		}
	})
}

// Nothing shows whose fault it is, so the name has the benefit of the doubt, but not for good.
func TestTheOnlyNameOfAMeshIsJudgedAtItsLastAddressUntilThatIsForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		m.passesAtFirst()
		forgotten := time.Now().Add(formerLifetime)
		m.set(refuses, nil)
		m.expect("when it refuses one read", "p.invalid", mesh.NoAnswer)
		m.set(serves, map[string]string{"p.invalid": "none"})
		m.expect("when there is no such name", "p.invalid", mesh.NoAnswer)
		m.set(serves, nil)
		for ; time.Until(forgotten) > time.Minute; time.Sleep(10 * time.Minute) {
			m.expect("while it serves at its last address", "p.invalid", mesh.Pass)
		}
		time.Sleep(time.Until(forgotten))
		m.expect("though it has passed there all along", "p.invalid", mesh.NoAnswer)
	})
}

func TestTwoNamesThatShareATestOfTheResolverBothPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		m.set(serves, map[string]string{"p.invalid": someV4, "q.invalid": someV4})
		m.expect("at first", "p.invalid", mesh.Pass)
		m.expect("at first", "q.invalid", mesh.Pass)
		m.set(serves, nil)
		var first sync.WaitGroup
		first.Go(func() { m.expect("for the name that began the test", "p.invalid", mesh.Pass) })
		time.Sleep(time.Millisecond)
		m.expect("for the name that joined it", "q.invalid", mesh.Pass)
		first.Wait()
	})
}

func TestAProviderCannotHideBehindItsNameServer(t *testing.T) {
	for name, prepare := range map[string]func(*machine){
		"an auditor's name resolves": func(m *machine) { m.set(serves, map[string]string{"auditor.invalid": someV4}) },
		"another provider's name resolves": func(m *machine) {
			m.set(serves, map[string]string{"q.invalid": someV4})
			m.expect("before", "q.invalid", mesh.Pass)
		},
		"there is no such name": func(m *machine) { m.set(serves, map[string]string{"p.invalid": "none"}) },
		"it is down at its last address": func(m *machine) {
			m.passesAtFirst()
			m.set(refuses, nil)
		},
		"only a proxy is up at its last address": func(m *machine) {
			m.passesAtFirst()
			m.set(onlyAProxy, nil)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			m := newMachine(t, "https://auditor.invalid")
			prepare(m)
			m.expect("when "+name, "p.invalid", mesh.NoAnswer)
		})
	}
}

// No auditor but a liar need have a name, and a provider's other names may die with it.
func TestPromise4AProviderThatDiesWithItsNameServerKeepsFailing(t *testing.T) {
	for _, auditors := range [][]string{nil, {"http://203.0.113.7", "http://203.0.113.8", "http://203.0.113.9", "https://liar.invalid"}} {
		bubble.Test(t, func(t *testing.T) {
			m := newMachine(t, auditors...)
			m.expect("after a restart", "p.invalid", mesh.NoAnswer)
			m.set(serves, map[string]string{"q.invalid": someV4})
			m.expect("at first", "q.invalid", mesh.Pass)
			m.passesAtFirst()
			m.set(refuses, nil)
			time.Sleep(formerLifetime + time.Second)
			m.expect("once its address is forgotten", "p.invalid", mesh.NoAnswer)
		})
	}
}

func TestANameFromTheHostsFileSaysNothingOfTheResolver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid")
		m.set(serves, map[string]string{"auditor.invalid": someV4})
		resolve := m.dialer.names.resolve
		m.dialer.names.resolve = func(ctx context.Context, host string, patience time.Duration) (record, error) {
			found, err := resolve(ctx, host, patience)
			found.local = host == "auditor.invalid"
			return found, err
		}
		m.expect("with no known address", "p.invalid", mesh.NoAnswer)
		m.passesAtFirst()
		m.set(serves, map[string]string{"auditor.invalid": someV4})
		m.expect("while it serves at its last address", "p.invalid", mesh.Pass)
	})
}

func TestPromise4AProviderCannotHideAtIPv6(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m, six := newMachine(t), map[string]string{"p.invalid": someV6}
		m.set(refuses, six)
		m.expect("after a restart", "p.invalid", mesh.NoAnswer)
		m.passesAtFirst()
		m.set(onlyAProxy, six)
		m.expect("with a proxy left at its IPv4 address", "p.invalid", mesh.NoAnswer)
		m.set(refuses, six)
		time.Sleep(formerLifetime + time.Second)
		m.expect("long after it died", "p.invalid", mesh.NoAnswer)
	})
}

// Known issue (harm): Auditors that lack IPv6 fail a sound provider whose name has only IPv6.
// To avoid it: Give the name an IPv4 address, or the auditors IPv6.
func TestKnownBugAnAuditorWithNoIPv6AccusesAProviderWhoseNameHasOnlyThat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		m.set(serves, map[string]string{"p.invalid": someV6})
		m.expect("the known bug did not show", "p.invalid", mesh.NoAnswer)
	})
	t.Skip("known bug: the provider may be sound, which this auditor cannot tell")
}

// Known issue (harm): Auditors whose resolver answers only from its cache fail a sound provider.
// To avoid it: Give auditors different resolvers.
func TestKnownBugAResolverThatAnswersOnlyFromItsCacheAccusesASoundProvider(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid")
		m.passesAtFirst()
		m.set(serves, map[string]string{"auditor.invalid": someV4})
		m.expect("the known bug did not show", "p.invalid", mesh.NoAnswer)
	})
	t.Skip("known bug: a cached answer is taken to show that the resolver works")
}

// Known issue (harm): If `f` or fewer auditors have names, one with a broken resolver accuses named providers after
// two hours, or after a restart.
// To avoid it: Give auditors names.
func TestKnownBugABrokenResolverAccusesOnceNoAddressIsKnownIfAuditorsHaveNoNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "http://203.0.113.9")
		m.passesAtFirst()
		m.set(serves, nil)
		time.Sleep(formerLifetime + time.Second)
		m.expect("the known bug did not show", "p.invalid", mesh.NoAnswer)
	})
	t.Skip("known bug: the provider may be sound, which this auditor cannot tell")
}

// This looks the same as a fault of the auditor's own resolver. See journal/bug-own-network-accuses.md.
//
// Known issue (harm): A provider that has the mesh's only name passes for two hours after its name server dies,
// though clients cannot find it.
// To avoid it: Give auditors names.
func TestKnownBugTheOnlyNameOfAMeshPassesWhileItsNameServerIsDead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		m.passesAtFirst()
		m.set(serves, nil)
		time.Sleep(time.Hour)
		m.expect("the known bug did not show", "p.invalid", mesh.Pass)
	})
	t.Skip("known bug: it passes, though clients cannot find it")
}
