package auditor

import (
	"context"
	"errors"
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

// keepSearching asks every server for its latest verdict, again and again, until ctx ends.
func (n *node) keepSearching(ctx context.Context, findings chan<- finding) {
	for pause := minSearchPause; ; pause = min(2*pause, maxSearchPause) {
		f := n.search(ctx)
		if ctx.Err() != nil {
			return // it has not heard every server
		}
		select {
		case findings <- f:
		case <-ctx.Done():
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}

// search returns once each server has answered or failed. The servers are those
// of --bootstrap, of the last verdict's rosters, and of the catalog's newest roster.
func (n *node) search(ctx context.Context) (f finding) {
	ctx, cancel := context.WithTimeout(ctx, maxSearchTime)
	defer cancel()
	found, err := n.pool.Latest(ctx, &n.latest.Load().table.Header, n.pool.Servers()...)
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
