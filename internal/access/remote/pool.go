// Package remote fetches published verdicts from auditors and mirrors, and
// checks all that it fetches. It gets past servers that are dead, slow, stale
// or lying. Clients, mirrors and auditors that catch up all use it.
package remote

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Options says where a Pool looks.
type Options struct {
	// Servers are base URLs that the user chose. They are tried first.
	Servers []string
	// Only leaves out the auditors that the charter lists.
	Only bool
	// Self, unless nil, tells an auditor's own seat. That is not asked, but counts towards the size of the roster.
	Self func(mesh.Auditor) bool
	// HTTP reaches Servers, and RosterHTTP the charter's URLs, which others
	// chose and so need an address guard. Both are required.
	HTTP, RosterHTTP *http.Client
	// Now defaults to time.Now. It decides how long to look for a newer
	// verdict, never what is valid.
	Now func() time.Time
	// Observer may be nil.
	Observer Observer
}

// An Observer hears of heads as they arrive, however the search for them ends. Its methods must not block.
type Observer interface {
	// Offered gives a server's latest head, which is not verified.
	Offered(Server, *verdict.Head)
	// OfferedHandover gives a handover that a server has sent. It is not verified, but claims a charter that the trusted verdict names.
	OfferedHandover(Server, *verdict.Head)
	// Verified gives a head that has been followed from a trusted one. If a walk fails, that is its last good handover.
	Verified(*Found)
}

type noObserver struct{}

func (noObserver) Offered(Server, *verdict.Head)         {}
func (noObserver) OfferedHandover(Server, *verdict.Head) {}
func (noObserver) Verified(*Found)                       {}

// Pool is the servers of one mesh, ranked by how they have behaved. It is safe
// for concurrent use.
type Pool struct {
	*verdict.Follower
	schedule mesh.Schedule
	options  Options
	mirror   atomic.Pointer[mirror] // the last that gave a proof
	checked  lastCheck
	tracked  tracked
	searched atomic.Pointer[searched]
	ahead    atomic.Int32 // charters that walks have fetched ahead
	hung     sync.Map     // by URL, the time.Time at which a server timed out
	roots    sync.Map     // by epoch, the mesh.Hash that a later verdict fixes
	claims   sync.Map     // by Server, the epoch that it gave a glance

	mu        sync.Mutex
	servers   []Server        // best first
	faulty    int             // of the roster
	rosters   int             // how often the set of servers has changed
	newcomers map[string]bool // by URL, the servers that are only announced; it is replaced whole
}

// New returns a pool of the given servers and the genesis roster.
func New(g *mesh.Genesis, o Options) *Pool {
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Observer == nil {
		o.Observer = noObserver{}
	}
	p := &Pool{Follower: verdict.NewFollower(g), schedule: g.Schedule, options: o}
	p.SetRoster(g.Charter.Roster)
	return p
}

// SetRoster replaces the auditors in the pool. Those that stay keep their
// rank. New ones come in random order, which spreads clients over the mesh.
// Announced ones, which a later roster will seat, are asked too.
// Several rosters may be joined. Each URL counts once towards the number that may lie.
func (p *Pool) SetRoster(roster mesh.Roster, announced ...mesh.Auditor) {
	newcomers := map[string]bool{}
	for _, a := range announced {
		newcomers[NewServer(a.URL, nil).URL] = true
	}
	roster = slices.Concat(roster, announced)
	faulty := faultyAmong(roster)
	if p.options.Self != nil {
		roster = slices.DeleteFunc(roster, p.options.Self)
	}
	var servers []Server
	listed := map[string]bool{}
	add := func(url string, client *http.Client) {
		if s := NewServer(url, client); !listed[s.URL] {
			servers, listed[s.URL] = append(servers, s), true
		}
	}
	for _, url := range p.options.Servers {
		add(url, p.options.HTTP)
		delete(newcomers, NewServer(url, nil).URL)
	}
	if !p.options.Only {
		for _, seat := range rand.Perm(len(roster)) {
			add(roster[seat].URL, p.options.RosterHTTP)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := map[string]int{}
	for i, s := range p.servers {
		rank[s.URL] = i - len(p.servers)
	}
	if len(servers) != len(p.servers) || slices.ContainsFunc(p.servers, func(s Server) bool { return !listed[s.URL] }) {
		p.rosters++
	}
	slices.SortStableFunc(servers, func(a, b Server) int { return cmp.Compare(rank[a.URL], rank[b.URL]) })
	p.servers, p.faulty, p.newcomers = servers, faulty, newcomers
}

// faultyAmong returns f for some joined rosters, which is at least the f of each.
func faultyAmong(auditors mesh.Roster) int {
	byURL := map[string]mesh.Auditor{}
	for _, a := range auditors {
		byURL[a.URL] = a
	}
	return mesh.Roster(slices.Collect(maps.Values(byURL))).Faulty()
}

// Now returns the time by the pool's clock.
func (p *Pool) Now() time.Time { return p.options.Now() }

// NewServer returns the server at a base URL.
func NewServer(url string, client *http.Client) Server {
	return Server{strings.TrimRight(url, "/"), client}
}

// Servers returns the servers, best first.
func (p *Pool) Servers() []Server {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.servers)
}

// rank moves a server to the front if it served well, and else to the back.
func (p *Pool) rank(s Server, good bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.servers, func(other Server) bool { return other.URL == s.URL })
	if i < 0 || good && i == 0 {
		return
	}
	to := len(p.servers) - 1
	if good {
		to = 0
	}
	p.servers = slices.Insert(slices.Delete(p.servers, i, i+1), to, s)
}
