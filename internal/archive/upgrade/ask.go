package upgrade

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// askedAtOnce bounds the requests in flight. If a fifth of 40,000 daemons are silent, that takes a few minutes.
const askedAtOnce = 256

// A party is a daemon or a relay.
type party struct {
	name, url string
	// lacks is noAnswer or earlierRelease, or empty if it reads the newest formats.
	lacks string
}

// ask returns the parties, each with what it lacks.
func (r *run) ask(ctx context.Context, parties []party) []party {
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, p := range parties {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
			defer cancel()
			known, err := knownrules.Ask(ctx, r.http, p.url)
			if err != nil {
				parties[i].lacks = noAnswer
			} else if !rules.Of(known).Tagged {
				parties[i].lacks = earlierRelease
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return parties
}

func notUpgraded(parties []party) (names []string) {
	for _, p := range parties {
		if p.lacks != "" {
			names = append(names, p.name+p.lacks)
		}
	}
	return names
}
