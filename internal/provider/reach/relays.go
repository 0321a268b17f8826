package reach

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// leastRelays is how many relays stay listed even if one is spent, and how many a daemon wants behind a direct way.
	leastRelays = 2
	// A replaced relay keeps its link for formerTime, because a new URL takes some epochs to come into force.
	formerTime = 24 * time.Hour
	// maxHost is the longest host:port of which three fit in a URL beside a direct way.
	maxHost = 128
	// sideBySide is how many suggestions are tried at once after one has failed.
	sideBySide = 16
)

var errNoRelay = errors.New("no relay is known")

// relaySet chooses a daemon's relays, and replaces those that fail.
type relaySet struct {
	*Listener
	listed  []*link
	former  []formerLink // oldest first
	lacking error        // why no further relay was found

	hasDirect bool
	untried   []string // of the last list of suggestions
	asked     time.Time
	askFailed bool
	early     map[string]*link // to some of those, opened ahead of their turn
}

type formerLink struct {
	*link
	until time.Time
}

func newRelaySet(l *Listener, listed []string) *relaySet {
	s := &relaySet{Listener: l, lacking: errNoRelay, early: map[string]*link{}}
	if len(l.config.Pinned) > 0 {
		listed = l.config.Pinned
	}
	for _, relay := range listed {
		s.listed = append(s.listed, l.link(relay))
	}
	return s
}

func (s *relaySet) hosts() (hosts []string) {
	for _, k := range s.listed {
		hosts = append(hosts, k.relay)
	}
	return hosts
}

// tend adds relays until there are enough, and replaces those that are spent.
func (s *relaySet) tend(hasDirect bool) {
	if len(s.config.Pinned) > 0 || s.config.Relays == nil {
		return
	}
	want := relayed.MaxRelays
	if s.hasDirect = hasDirect; hasDirect {
		want = max(leastRelays, len(s.listed))
	}
	for len(s.listed)-len(s.spent()) < want && s.recruit() { //nolint:revive // recruit does the work
	}
	for _, k := range s.early {
		k.close()
	}
	clear(s.early)
	if len(s.spent()) > 0 && (len(s.listed) > leastRelays || s.listed[0].spent() || slices.ContainsFunc(s.spent(), s.isUngranted)) {
		s.dropSpent()
	}
	for ; len(s.listed) > want; s.listed = s.listed[:len(s.listed)-1] {
		s.listed[len(s.listed)-1].close() // the one that it was to replace has recovered
	}
	for len(s.former) > relayed.MaxRelays || len(s.former) > 0 && time.Now().After(s.former[0].until) {
		s.former[0].close()
		s.former = s.former[1:]
	}
}

func (s *relaySet) spent() []*link {
	return slices.DeleteFunc(slices.Clone(s.listed), func(k *link) bool { return !k.spent() })
}

// dropSpent takes spent relays off the list, or moves them to its end if too few are left. It does so only
// if another works. The daemon's own line may have been down until just now, so they first get a last chance.
func (s *relaySet) dropSpent() {
	if !slices.ContainsFunc(s.listed, (*link).works) {
		return
	}
	wait.For(s.ctx, s.config.checkPause())
	spent := s.spent()
	s.listed = slices.DeleteFunc(s.listed, func(k *link) bool { return slices.Contains(spent, k) })
	for _, k := range spent {
		if len(s.listed) < leastRelays && !s.isUngranted(k) {
			s.listed = append(s.listed, k)
		} else {
			s.former = append(s.former, formerLink{k, time.Now().Add(formerTime)})
		}
	}
}

// isUngranted reports whether a relay is new to the archive, which lists no URL with a new way that does not answer.
func (s *relaySet) isUngranted(k *link) bool {
	return s.config.Granted != nil && !slices.Contains(relayed.Relays(s.config.Granted()), k.relay)
}

// recruit lists one more relay that works, and reports whether it found one.
func (s *relaySet) recruit() bool {
	s.askForSuggestions()
	for len(s.untried) > 0 && s.ctx.Err() == nil {
		i := max(slices.IndexFunc(s.untried, s.isNewMachine), 0)
		relay := s.untried[i]
		s.untried = slices.Delete(s.untried, i, i+1)
		if slices.Contains(s.hosts(), relay) || len(relay) > maxHost {
			continue
		}
		err := s.try(relay)
		if err == nil {
			return true
		}
		s.lacking = fmt.Errorf("relay %s: %w", relay, err)
		s.openEarly()
	}
	return false
}

// openEarly tries the next suggestions side by side, so that those that hang cost one time limit together.
func (s *relaySet) openEarly() {
	for _, relay := range s.untried[:min(len(s.untried), sideBySide)] {
		linked := s.early[relay] != nil || slices.Contains(s.hosts(), relay) || s.formerIndex(relay) >= 0
		if !linked && relayed.CheckHost(relay) == nil {
			s.early[relay] = s.link(relay)
		}
	}
}

func (s *relaySet) formerIndex(relay string) int {
	return slices.IndexFunc(s.former, func(f formerLink) bool { return f.relay == relay })
}

// try lists a relay if it works.
func (s *relaySet) try(relay string) error {
	if err := relayed.CheckHost(relay); err != nil {
		return err
	}
	if i := s.formerIndex(relay); i >= 0 {
		_, err := s.former[i].trouble()
		if err == nil {
			s.listed = append(s.listed, s.former[i].link)
			s.former = slices.Delete(s.former, i, i+1)
		}
		return err
	}
	k := s.early[relay]
	if delete(s.early, relay); k == nil {
		k = s.link(relay)
	}
	if _, err := k.trouble(); err != nil {
		k.close()
		return err
	}
	s.listed = append(s.listed, k)
	return nil
}

// askForSuggestions asks the sooner, the fewer relays work. The order is random, so that providers spread over all relays.
func (s *relaySet) askForSuggestions() {
	pause := s.config.calmPause()
	if !slices.ContainsFunc(s.listed, (*link).works) && !s.hasDirect {
		pause = s.config.checkPause()
		if s.askFailed {
			pause = s.config.retryPause()
		}
	} else if len(s.spent()) > 0 || len(s.listed) == 0 || s.askFailed {
		pause = s.config.Patience
	}
	if time.Since(s.asked) < pause {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, askLimit)
	defer cancel()
	suggested, err := s.config.Relays(ctx)
	if err != nil {
		s.lacking = fmt.Errorf("cannot ask which relays there are: %w", err)
	} else if s.askFailed {
		s.lacking = errNoRelay
	}
	s.untried, s.asked, s.askFailed = slices.Clone(suggested), time.Now(), err != nil
	rand.Shuffle(len(s.untried), func(i, j int) { s.untried[i], s.untried[j] = s.untried[j], s.untried[i] })
}

// isNewMachine reports whether a relay differs from each listed one in more than its port.
func (s *relaySet) isNewMachine(relay string) bool {
	machine, _, _ := net.SplitHostPort(relay)
	return !slices.ContainsFunc(s.listed, func(k *link) bool {
		other, _, _ := net.SplitHostPort(k.relay)
		return other == machine
	})
}
