package provider

import (
	"net/http"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// newLine returns the daemon's line, which it tests against the auditors if it knows them and may connect to others.
func newLine(config Config) *pace.Line {
	line := pace.Config{DownloadRate: config.DownloadRate, ReceiveRate: config.ReceiveRate}
	line.Untested = sync.OnceFunc(func() {
		config.Log.Warn("transfers are held to 1 Mbit/s, since no auditor is known or answers to test the line against; give --genesis, or --download-rate and --receive-rate")
	})
	if config.Authority != nil {
		line.Challenges = config.Authority.mostChallenges
	}
	if config.Authority != nil && config.Fetch != nil {
		line.Landmarks, line.Dial = config.Authority.auditors.Load, fetch.New(*config.Fetch).Dial
	}
	return pace.NewLine(line)
}

// mostChallenges returns how many the auditors may make of this provider in a second: three for each run and slot.
func (a *Authority) mostChallenges() float64 {
	if a.genesis == nil {
		return 0
	}
	charter := a.genesis.Charter
	if charters := a.charter.Load(); charters != nil {
		charter = charters.Next
	}
	runs := max(int(charter.Params.MinRuns), len(charter.Roster))
	if standing := a.standing.Load(); standing != nil && standing.Row != nil {
		runs = max(runs, int(standing.Row.Runs)*len(charter.Roster))
	}
	return 3 * float64(runs) / a.genesis.Schedule.SlotLength().Seconds()
}

// ServeHTTP answers a request. A short read first waits for its turn on the line. That comes before the
// tries of a relayed read are joined, so that each answer is counted and one that is no longer wanted is not sent.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.line.Crosses(r) {
		if want, ok := readOf(r); ok && !storage.GivesWay(want) {
			if s.line.InTurn(r, int(want.Length), func() { s.handler.ServeHTTP(w, r) }) != nil {
				panic(http.ErrAbortHandler)
			}
			return
		}
	}
	s.handler.ServeHTTP(w, r)
}

// readOf returns the range that a request reads, under a plain or a relayed URL.
func readOf(r *http.Request) (want content.Range, ok bool) {
	path := r.URL.Path
	if target, isRelayed := relayed.SplitPath(r.URL.EscapedPath()); isRelayed {
		path = target.Rest
	}
	_, want, err := content.ParseRead(path, r.URL.RawQuery)
	return want, err == nil
}

// Breadth returns what the daemon's traffic has shown of its uplink.
func (s *Server) Breadth() pace.Breadth { return s.line.Breadth() }
