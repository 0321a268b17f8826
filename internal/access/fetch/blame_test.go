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

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// machine is an auditor's, in a bubble. It has no IPv6.
type machine struct {
	*Fetcher
	t *testing.T

	mu       sync.Mutex
	records  map[string]string // the resolver fails for any other name
	dead     bool              // every provider is
	lookedUp []string
}

func newMachine(t *testing.T, auditors ...string) *machine {
	m := &machine{t: t, records: map[string]string{}}
	serving := mover(0, func(bool) string { return serves }).config.Dial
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
			switch {
			case address[0] == '[':
				return nil, local(syscall.ENETUNREACH)
			case m.dead:
				return nil, syscall.ECONNREFUSED
			}
			return serving(ctx, network, address)
		},
	})
	return m
}

func (m *machine) set(dead bool, records map[string]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dead, m.records = dead, records
}

func (m *machine) expect(when, host string, want mesh.Outcome) {
	m.t.Helper()
	began := time.Now()
	_, got, err := m.Challenge(m.t.Context(), Source{URL: "http://" + host, Stock: true}, nineBytes, 9, 0, 9)
	if took := time.Since(began); got != want || took > DefaultTimeout {
		m.t.Errorf("%s, a challenge gave %v after %v, want %v: %v", when, got, took, want, err)
	}
}

const someV4, someV6 = "203.0.113.1", "2001:db8::1"

func TestABrokenResolverAccusesNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid", "http://203.0.113.9")
		m.expect("with a resolver that never worked", "p.invalid", mesh.NotAsked)
		m.set(false, map[string]string{"p.invalid": someV4, "q.invalid": someV4})
		m.expect("while it works", "p.invalid", mesh.Pass)
		m.expect("while it works", "q.invalid", mesh.Pass)
		m.set(false, nil)
		m.expect("once it has broken", "p.invalid", mesh.NotAsked)
		m.mu.Lock()
		defer m.mu.Unlock()
		if got := slices.Compact(slices.Sorted(slices.Values(m.lookedUp))); !slices.Equal(got, []string{"auditor.invalid", "p.invalid", "q.invalid"}) {
			t.Errorf("it looked up %q, which are not just the mesh's names", got)
		}
	})
}

func TestAProviderCannotHideBehindItsNameServer(t *testing.T) {
	for name, prepare := range map[string]func(*machine){
		"an auditor's name resolves": func(m *machine) { m.set(false, map[string]string{"auditor.invalid": someV4}) },
		"another provider's name resolves": func(m *machine) {
			m.set(false, map[string]string{"q.invalid": someV4})
			m.expect("before", "q.invalid", mesh.Pass)
		},
		"there is no such name": func(m *machine) { m.set(false, map[string]string{"p.invalid": "none"}) },
		"it is down at its last address": func(m *machine) {
			m.set(false, map[string]string{"p.invalid": someV4})
			m.expect("before", "p.invalid", mesh.Pass)
			m.set(true, nil)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			m := newMachine(t, "https://auditor.invalid")
			prepare(m)
			m.expect("when "+name, "p.invalid", mesh.NoAnswer)
		})
	}
}

func TestANameFromTheHostsFileDoesNotClearTheResolver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t, "https://auditor.invalid")
		m.set(false, map[string]string{"auditor.invalid": someV4})
		resolve := m.dialer.names.resolve
		m.dialer.names.resolve = func(ctx context.Context, host string, patience time.Duration) (record, error) {
			found, err := resolve(ctx, host, patience)
			found.local = true
			return found, err
		}
		m.expect("with only that", "p.invalid", mesh.NotAsked)
	})
}

func TestALackOfIPv6AccusesOnlyAProviderThatHidesThere(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := newMachine(t)
		four, six := map[string]string{"p.invalid": someV4}, map[string]string{"p.invalid": someV6}
		m.set(false, six)
		m.expect("with a name that never had IPv4", "p.invalid", mesh.NotAsked)
		m.expect("with a literal address", "["+someV6+"]", mesh.NotAsked)
		m.set(false, four)
		m.expect("with IPv4", "p.invalid", mesh.Pass)
		m.set(false, six)
		m.expect("while it is still up there", "p.invalid", mesh.NotAsked)
		m.set(true, six)
		m.expect("once it is down there", "p.invalid", mesh.NoAnswer)
		time.Sleep(formerLifetime + time.Second)
		m.expect("long after it left", "p.invalid", mesh.NotAsked)
	})
}
