package auditor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Any start may be from a backup, so every session asks all servers for a later verdict, whatever
// its clock says. The machine decides what follows from the answers: see replica/vouching.go.

const (
	// The pause between searches doubles between these.
	minSearchPause = 500 * time.Millisecond
	maxSearchPause = time.Minute
	// maxSearchTime bounds a search, so that a server that drips its answer cannot hold back the others'.
	maxSearchTime = time.Minute
	// sampledServers is how many auditors a search asks after one that found nothing, so that a large mesh that restarts is not flooded.
	sampledServers = 16
)

const troubleHistories trouble = "the servers show two histories of the mesh"

// A finding is the outcome of one search.
type finding struct {
	later    bool  // a server has a verdict after ours
	conflict error // the answers prove two histories, so none can be followed
}

// empty reports whether no server had anything later. Only then has each been waited for,
// since a search that finds a later head does not wait for slow servers.
func (f finding) empty() bool { return !f.later && f.conflict == nil }

func (s *session) startSearching() {
	ctx, stop := context.WithCancel(s.ctx)
	findings := make(chan finding)
	s.findings, s.stopSearching = findings, stop
	s.tasks.Go(func() { s.keepSearching(ctx, findings) })
}

// searchAgain starts over from a verdict that was just published, if the machine still needs a search.
func (s *session) searchAgain() {
	if s.findings != nil && s.machine.AwaitsSearch() {
		s.stopSearching()
		s.startSearching()
	}
}

// endSearchIfCurrent stops the search once this session has seen a new verdict become final.
func (s *session) endSearchIfCurrent() {
	if s.findings != nil && s.machine.Current() {
		s.findings = nil
		s.stopSearching()
		s.report(troubleHistories, nil)
	}
}

// keepSearching asks for the latest verdict again and again, until ctx ends. The servers are
// those of --bootstrap, of the last verdict's rosters, and of the catalog's newest roster.
func (n *node) keepSearching(ctx context.Context, findings chan<- finding) {
	askAll := true
	for pause := minSearchPause; ; pause = min(2*pause, maxSearchPause) {
		f := n.search(ctx, askAll)
		if ctx.Err() != nil {
			return // it has not heard every server
		}
		askAll = !f.empty() // a sample could miss a yet later verdict, or one of two histories
		select {
		case findings <- f:
		case <-ctx.Done():
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}

// search returns once all servers have answered or failed, or else those of --bootstrap and a sample of the rest.
func (n *node) search(ctx context.Context, askAll bool) (f finding) {
	ctx, cancel := context.WithTimeout(ctx, maxSearchTime)
	defer cancel()
	latest := n.latest.Load()
	base, servers := &latest.table.Header, n.serversFor(latest)
	var found *remote.Found
	var err error
	if askAll {
		found, err = n.pool.Latest(ctx, base, servers...)
	} else {
		rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		sample := slices.DeleteFunc(servers, func(s remote.Server) bool { return slices.Contains(n.pool.Named(), s) })
		found, err = n.pool.Survey(ctx, base, 1, slices.Concat(n.pool.Named(), sample[:min(len(sample), sampledServers)])...)
	}
	f.later = found != nil
	if errors.Is(err, remote.ErrTwoHistories) {
		f.conflict = err
	}
	return f
}

// serversFor returns the pool's servers, and any that a verdict names and the pool has yet to learn.
func (n *node) serversFor(h *held) []remote.Server {
	servers := n.pool.Servers()
	for _, a := range slices.Concat(h.next.Roster, h.after.Roster) {
		s := remote.NewServer(a.URL, n.rosterHTTP)
		if !n.isSelf(a) && !slices.ContainsFunc(servers, func(known remote.Server) bool { return known.URL == s.URL }) {
			servers = append(servers, s)
		}
	}
	return servers
}

func (s *session) hearFinding(f finding) {
	s.report(troubleHistories, f.conflict)
	s.hearHeads()
	// A verdict that is still being written may name servers that this search did not ask.
	if f.empty() && s.final.table.Epoch == s.latest.Load().table.Epoch {
		s.apply(s.machine.Searched(s.now()))
	}
}
