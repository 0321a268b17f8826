package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/tunnel"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

const (
	// A newcomer is a daemon whose key the catalog does not list. It gets
	// a tunnel so that the archive can dial it back, and little else.
	maxNewcomers                = 64
	newcomerRate, newcomerBurst = 2, 10   // requests a second, and at once
	newcomerBytes               = 2 << 10 // in one answer, with its header

	// streamsPerSource is how many short requests one reader may have in a tunnel. Its
	// others wait at the relay, so its flood puts only 0.2 s of answers on a line of 2 Mbit/s.
	streamsPerSource = 16
)

var errFull = errors.New("this relay has no room for another provider")

// A tenant is a daemon that has a tunnel here.
type tenant struct {
	conn      net.Conn
	allowance *rate.Limiter // while it is a newcomer
	opened    chan struct{}
	tunnel    *tunnel.Tunnel // set when opened is closed; nil if the handshake failed

	// The lock of tenants guards these two.
	key      keys.SignKey
	newcomer *crowd.Guest // nil for a listed provider

	streams *crowd.Places // by reader
}

func newTenant(conn net.Conn) *tenant {
	return &tenant{conn: conn, allowance: rate.NewLimiter(newcomerRate, newcomerBurst), opened: make(chan struct{}), streams: crowd.NewPlaces(streamsPerSource)}
}

func (t *tenant) open(opened *tunnel.Tunnel) {
	t.tunnel = opened
	close(t.opened)
}

// inTurn calls forward once the reader has fewer than streamsPerSource under way, unless ctx ends first.
func (t *tenant) inTurn(ctx context.Context, reader netip.Prefix, forward func()) {
	_ = t.streams.Do(ctx, reader, func() error { forward(); return nil }) // a reader that has gone needs no answer
}

// tenants has at most one tenant for each key. It is safe for concurrent use.
type tenants struct {
	limit     int
	newcomers *crowd.Room

	mu        sync.Mutex
	listed    map[keys.SignKey]bool // nil until the mesh's providers are known
	byKey     map[keys.SignKey]*tenant
	providers int // the tenants that are no newcomers
}

func newTenants(limit int) *tenants {
	return &tenants{limit: limit, newcomers: crowd.NewRoom(maxNewcomers), byKey: map[keys.SignKey]*tenant{}}
}

// add replaces any older tunnel of the key, which may be left from the home's last address.
func (ts *tenants) add(key keys.SignKey, t *tenant) error {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if old := ts.byKey[key]; old != nil {
		ts.drop(old)
	}
	switch {
	case ts.providers >= ts.limit:
		return errFull
	case ts.listed[key]:
		ts.providers++
	default:
		t.newcomer = ts.newcomers.Admit(t.conn)
	}
	t.key, ts.byKey[key] = key, t
	return nil
}

func (ts *tenants) remove(t *tenant) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byKey[t.key] == t {
		ts.drop(t)
	}
}

// drop closes a tenant's tunnel. The caller holds the lock.
func (ts *tenants) drop(t *tenant) {
	_ = t.conn.Close()
	delete(ts.byKey, t.key)
	if t.newcomer != nil {
		t.newcomer.Leave()
	} else {
		ts.providers--
	}
}

func (ts *tenants) closeAll() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.byKey {
		ts.drop(t)
	}
}

// find returns the key's tenant, or nil.
func (ts *tenants) find(key keys.SignKey) (t *tenant, listed bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.byKey[key], ts.listed[key]
}

func (ts *tenants) count() (providers, newcomers int, known bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.providers, len(ts.byKey) - ts.providers, ts.listed != nil
}

// SetProviders gives the relay the keys of the mesh's providers. The caller must not change the map afterwards.
func (r *Relay) SetProviders(listed map[keys.SignKey]bool) {
	ts := r.tenants
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.listed = listed
	for key, t := range ts.byKey {
		switch wasListed := t.newcomer == nil; {
		case wasListed == listed[key]:
		case wasListed || ts.providers >= ts.limit:
			ts.drop(t)
		default:
			t.newcomer.Leave()
			t.newcomer = nil
			ts.providers++
		}
	}
}
