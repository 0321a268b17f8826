package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

const (
	// chosenFile notes the rules that the operator last asked for by number.
	chosenFile = "rules.json"

	statusPath     = "v1/status"
	maxStatusBytes = 1 << 20
	// statusGrace is how long the others are waited for, once a quorum has given its status.
	statusGrace = 2 * time.Second
)

type chosenRules struct {
	Rules uint64 `json:"rules"`
	// Held says that newer ones were known then, so the mesh is to stay on these.
	Held bool `json:"held"`
}

// seatStatus is the part of an auditor's status that concerns the rules.
type seatStatus struct {
	Genesis     mesh.Hash `json:"genesis"`
	NewestRules uint64    `json:"newest_rules"`
	Adopted     uint64    `json:"adopted_change"`
}

// A Raise is an attempt to move the mesh to the newest rules. They are signed unless some auditors lag.
type Raise struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Lagging names the auditors that did not say that they know them.
	Lagging []string `json:"lagging,omitempty"`
}

// RaiseRules signs the newest rules once every seat of the adopted and pending rosters
// knows them. It returns nil if the mesh has them, or the operator has chosen or scheduled others.
func (a *Archive) RaiseRules(ctx context.Context) (*Raise, error) {
	if from, err := a.rulesToRaise(); from == 0 || err != nil {
		return nil, err
	}
	if err := a.begin(); err != nil {
		return nil, err
	}
	from, err := a.rulesToRaise() // Another command may have had the lock.
	if from == 0 || err != nil {
		return nil, err
	}
	raise := &Raise{From: from, To: score.NewestRules}
	if raise.Lagging, err = a.lagging(ctx); len(raise.Lagging) > 0 || err != nil {
		return raise, err
	}
	return raise, a.SetParams(map[string]uint64{"rules": raise.To}, 0)
}

// rulesToRaise returns the mesh's rules, or 0 if they are to be left alone.
func (a *Archive) rulesToRaise() (uint64, error) {
	o, err := a.Outlook()
	if err != nil {
		return 0, err
	}
	rules := o.Charter.Params.Rules
	if a.Genesis == nil || rules >= score.NewestRules || o.Scheduled != nil && o.Scheduled.Params.Rules != rules {
		return 0, nil
	}
	var chosen chosenRules
	if _, err := a.readNote(chosenFile, &chosen); err != nil || chosen.Held {
		return 0, err
	}
	return rules, nil
}

// lagging names the seats of the adopted and pending rosters that do not report the newest rules.
func (a *Archive) lagging(ctx context.Context) (names []string, err error) {
	adopted := a.Version.Ref().Seq
	var asked mesh.Roster
	for seq := adopted; seq >= adopted && len(names) == 0; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(charter.Roster, asked) {
			asked = charter.Roster
			statuses := a.statuses(ctx, asked)
			for _, auditor := range asked {
				if status := statuses[auditor.URL]; status.NewestRules < score.NewestRules {
					names = append(names, auditor.Name)
				} else {
					adopted = min(adopted, max(status.Adopted, a.Genesis.Catalog.Seq))
				}
			}
		}
		seq = since - 1
	}
	return names, ctx.Err()
}

// statuses returns, by URL, those that a roster's auditors give as members of this mesh.
func (a *Archive) statuses(ctx context.Context, roster mesh.Roster) map[string]seatStatus {
	var mu sync.Mutex
	statuses, meshID := map[string]seatStatus{}, a.Genesis.ID()
	s := &survey{rosters: []mesh.Roster{roster}, targets: roster}
	s.ask(ctx, func() time.Duration { return statusGrace }, func(ctx context.Context, url string) error {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		data, err := remote.NewServer(url, auditorClient).Get(ctx, statusPath, maxStatusBytes)
		if err != nil {
			return err
		}
		var status seatStatus
		if json.Unmarshal(data, &status) != nil || status.Genesis != meshID {
			return errors.New("it is no auditor of this mesh")
		}
		mu.Lock()
		defer mu.Unlock()
		statuses[url] = status
		return nil
	})
	return statuses
}

// ChooseParams is SetParams at the operator's word. It refuses rules below those that the
// mesh has adopted, and a choice of older rules than the newest keeps RaiseRules from acting.
func (a *Archive) ChooseParams(ctx context.Context, values map[string]uint64, from mesh.Epoch) error {
	if err := a.begin(); err != nil {
		return err
	}
	if rules, set := values["rules"]; set && a.Genesis != nil {
		if err := a.checkLowering(ctx, rules); err != nil {
			return err
		}
	}
	err := a.SetParams(values, from)
	if err != nil && !errors.Is(err, ErrNoChange) {
		return err
	}
	if failed := a.noteChosen(values); failed != nil {
		return failed
	}
	return err
}

func (a *Archive) noteChosen(values map[string]uint64) error {
	rules, set := values["rules"]
	if !set {
		return nil
	}
	return a.writeNote(chosenFile, chosenRules{rules, rules < score.NewestRules})
}

// checkLowering lets rules be lowered only to call off a raise that no verdict has adopted.
func (a *Archive) checkLowering(ctx context.Context, rules uint64) error {
	o, err := a.Outlook()
	if err != nil || rules >= o.Charter.Params.Rules {
		return err
	}
	var adopted []uint64
	for _, status := range a.statuses(ctx, o.Charter.Roster) {
		adopted = append(adopted, min(max(status.Adopted, a.Genesis.Catalog.Seq), a.Version.Ref().Seq))
	}
	if len(adopted) < o.Charter.Roster.Quorum() {
		return fmt.Errorf("rules %d are signed, and too few auditors answer to show that they can still be called off", o.Charter.Params.Rules)
	}
	// The highest counts, since verdicts are never undone and some auditors may be behind.
	charter, _, err := a.Store.Charter(slices.Max(adopted))
	if err == nil && rules < charter.Params.Rules {
		err = fmt.Errorf("the mesh has adopted rules %d, and rules %d lack fixes that its promises need", charter.Params.Rules, rules)
	}
	return err
}
