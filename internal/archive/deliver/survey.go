package deliver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stragglerWait is how long a survey goes on once a quorum has answered.
const stragglerWait = 300 * time.Millisecond

// silenceLasts is how long a command that has waited in vain for a quorum signs without asking them again.
const silenceLasts = time.Minute

// ErrStale means that auditors hold changes that the archive's folder lacks.
var ErrStale = errors.New("this folder is out of date")

// A survey is what the auditors said when asked about the archive's chain.
type survey struct {
	rosters []mesh.Roster  // the newest first
	targets []mesh.Auditor // one for each URL, so an auditor that is moving is here twice
	errs    []error        // by target; nil if it holds nothing that the folder lacks
}

// Vet returns the reason, if any, why a change that leaves the mesh with the given
// roster must not be signed: the folder is stale, or the roster is a new one of
// which no quorum runs. Auditors that do not answer are no reason otherwise.
func Vet(ctx context.Context, a *archive.Archive, roster mesh.Roster) error {
	if a.Genesis == nil {
		return nil
	}
	unchanged := slices.Equal(roster, a.Version.Charter().Roster)
	if unchanged && time.Since(a.Unanswered) < silenceLasts {
		return nil
	}
	s, err := newSurvey(ctx, a, roster)
	if err == nil && !s.quorum(roster) && slices.ContainsFunc(s.errs, line.TimedOut) {
		a.Unanswered = time.Now()
	}
	if err != nil || unchanged || s.canAdopt(ctx, a, roster) {
		return err
	}
	up, down := s.auditors(func(err error) bool { return err == nil }), []string{}
	for _, auditor := range roster {
		if !up[auditor.URL] {
			down = append(down, auditor.Name)
		}
	}
	return fmt.Errorf("verdicts would stop: the new roster needs %d of its %d auditors, and only %d answer; start %.300s, or remove those that are down first",
		roster.Quorum(), len(roster), len(roster)-len(down), strings.Join(down, ", "))
}

// Unsent reports whether so many auditors say that they lack the newest change that no quorum can have it.
func Unsent(ctx context.Context, a *archive.Archive) bool {
	roster, lacking := a.Version.Charter().Roster, new(atomic.Int64)
	s := &survey{rosters: []mesh.Roster{roster}, targets: roster}
	s.ask(ctx, func() time.Duration { return stragglerWait }, func(ctx context.Context, url string) error {
		has, err := NewCourier(a, url).Has(ctx, a.Store.Head().Seq)
		if !has && err == nil {
			lacking.Add(1)
		}
		return err
	})
	return len(roster)-int(lacking.Load()) < roster.Quorum()
}

// newSurvey asks the auditors of a roster, and of those before it that may be in office. It fails with ErrStale.
func newSurvey(ctx context.Context, a *archive.Archive, roster mesh.Roster) (*survey, error) {
	rosters, err := rosters(ctx, a, roster)
	if err != nil {
		return nil, err
	}
	s := surveyOf(rosters)
	var clocks clockPoll
	s.ask(ctx, func() time.Duration { return stragglerWait }, func(ctx context.Context, url string) error {
		c := NewCourier(a, url)
		c.clocks = &clocks
		return c.compare(ctx)
	})
	if skew, known := clocks.skew(roster); known {
		a.Skew.Store(int64(skew))
	}
	stale := s.stale(ctx, a)
	if stale == nil {
		return s, nil
	}
	// Another command may have signed in this very folder since it was read.
	head := a.Store.Head()
	if err := a.Reload(); err != nil {
		return nil, err
	} else if a.Store.Head() != head {
		return newSurvey(ctx, a, a.Version.Charter().Roster)
	}
	return nil, staleBy(stale)
}

// surveyOf returns a survey of the auditors of some rosters, which has asked nobody yet.
func surveyOf(rosters []mesh.Roster) *survey {
	s := &survey{rosters: rosters, targets: slices.Concat(rosters...)}
	slices.SortStableFunc(s.targets, func(x, y mesh.Auditor) int { return strings.Compare(x.URL, y.URL) })
	s.targets = slices.CompactFunc(s.targets, func(x, y mesh.Auditor) bool { return x.URL == y.URL })
	return s
}

// ask calls all targets at once, and records how each call ends. Those that are left
// once a quorum has succeeded are cancelled after a grace.
func (s *survey) ask(ctx context.Context, grace func() time.Duration, call func(ctx context.Context, url string) error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	type answer struct {
		target int
		err    error
	}
	answers := make(chan answer)
	s.errs = nil
	for i, target := range s.targets {
		s.errs = append(s.errs, context.Canceled)
		go func() { answers <- answer{i, call(ctx, target.URL)} }()
	}
	var ending *time.Timer
	for range s.targets {
		got := <-answers
		if s.errs[got.target] = got.err; ending == nil && s.quorum(s.rosters[0]) {
			ending = time.AfterFunc(grace(), stop)
		}
	}
}

// stale returns a change that shows the folder to be behind: one that follows its
// newest, or a rival that so many hold that the folder's cannot reach a quorum.
func (s *survey) stale(ctx context.Context, a *archive.Archive) error {
	rivals := s.auditors(func(err error) bool { return errors.Is(err, catalog.ErrConflict) })
	outvotes := func(r mesh.Roster) bool { return len(r)-seated(r, rivals) < r.Quorum() && !s.canAdopt(ctx, a, r) }
	outvoted := outvotes(s.rosters[0]) || slices.ContainsFunc(s.rosters[1:], outvotes) && !isInOffice(ctx, a, s.rosters[0])
	for i, err := range s.errs {
		if errors.Is(err, errAhead) || outvoted && errors.Is(err, catalog.ErrConflict) {
			return fmt.Errorf("auditor %q: %w", s.targets[i].Name, err)
		}
	}
	return nil
}

// quorum reports whether a quorum of r answered with no error.
func (s *survey) quorum(r mesh.Roster) bool {
	return seated(r, s.auditors(func(err error) bool { return err == nil })) >= r.Quorum()
}

// auditors returns the URLs that gave a certain answer. A seat counts by its own
// URL, since a machine that it is leaving says nothing about the one it moves to.
func (s *survey) auditors(answered func(error) bool) map[string]bool {
	urls := map[string]bool{}
	for i, target := range s.targets {
		if answered(s.errs[i]) {
			urls[target.URL] = true
		}
	}
	return urls
}

func seated(r mesh.Roster, urls map[string]bool) (count int) {
	for _, auditor := range r {
		if urls[auditor.URL] {
			count++
		}
	}
	return count
}
