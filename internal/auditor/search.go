package auditor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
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
	// sampledServers is how many auditors each search after the first asks, so that a large mesh that restarts is not flooded.
	sampledServers = 16
)

const troubleHistories trouble = "the servers show two histories of the mesh"

// A finding is the outcome of one search.
type finding struct {
	later    *verdict.Certificate // of the latest head after ours, or nil
	conflict error                // the answers prove two histories, so none can be followed
}

func (s *session) startSearching() {
	ctx, stop := context.WithCancel(s.ctx)
	findings := make(chan finding)
	s.findings, s.stopSearching = findings, stop
	s.tasks.Go(func() { s.keepSearching(ctx, findings) })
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
		askAll = f.conflict != nil // a sample could miss one of the two histories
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
	base, servers := &n.latest.Load().table.Header, n.pool.Servers()
	var found *remote.Found
	var err error
	if askAll {
		found, err = n.pool.Latest(ctx, base, servers...)
	} else {
		rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		sample := slices.DeleteFunc(servers, func(s remote.Server) bool { return slices.Contains(n.pool.Named(), s) })
		found, err = n.pool.Survey(ctx, base, 1, slices.Concat(n.pool.Named(), sample[:min(len(sample), sampledServers)])...)
	}
	if found != nil {
		f.later = &found.Head.Certificate
	} else if errors.Is(err, remote.ErrTwoHistories) {
		f.conflict = err
	}
	return f
}

func (s *session) hearFinding(f finding) {
	if s.report(troubleHistories, f.conflict); f.conflict != nil {
		return
	}
	if f.later != nil {
		s.apply(s.machine.Prove(s.now(), f.later))
	}
	s.apply(s.machine.Searched(s.now()))
}
