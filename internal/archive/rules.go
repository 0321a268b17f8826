package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

const (
	// chosenFile notes the rules that the operator last asked for by number.
	chosenFile = "rules.json"
	// raisedFile notes a raise by RaiseRules that the mesh is not yet known to have adopted.
	raisedFile = "raised.json"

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

type raisedRules struct {
	From uint64 `json:"from"`
	// Change was the newest once the raise was signed.
	Change uint64 `json:"change"`
}

// seatStatus is the part of an auditor's status that concerns the rules.
type seatStatus struct {
	Genesis     mesh.Hash `json:"genesis"`
	NewestRules uint64    `json:"newest_rules"`
	Adopted     uint64    `json:"adopted_change"`
}

// A Raise is an attempt to move the mesh to the newest rules. They are signed unless some auditors lag, or they are held.
type Raise struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Lagging names the auditors that did not say that they know them.
	Lagging []string `json:"lagging,omitempty"`
	// Held says that the operator has chosen to stay on From.
	Held bool `json:"held,omitempty"`
	// Again says that they were signed before, and still wait for the auditors.
	Again bool `json:"again,omitempty"`
}

// RaiseRules signs the newest rules once every seat of the adopted and pending rosters
// knows them, and keeps them from holding up later changes. It returns nil if
// there is nothing to do, or the operator has scheduled other rules.
func (a *Archive) RaiseRules(ctx context.Context) (*Raise, error) {
	if raise, err := a.DueRaise(); raise == nil || raise.Held || err != nil {
		return raise, err
	}
	if err := a.begin(); err != nil {
		return nil, err
	}
	raise, err := a.DueRaise() // Another command may have had the lock.
	if raise == nil || raise.Held || err != nil {
		return raise, err
	}
	if raise.Again {
		return a.raiseAgain(ctx, raise)
	}
	if raise.Lagging, err = a.lagging(ctx); len(raise.Lagging) > 0 || err != nil {
		return raise, err
	}
	return raise, a.noteRaise(raise, func() error { return a.setRules(raise.To) })
}

// DueRaise returns what RaiseRules would attempt, by the folder alone, or nil.
func (a *Archive) DueRaise() (*Raise, error) {
	o, err := a.Outlook()
	if err != nil {
		return nil, err
	}
	rules := o.Charter.Params.Rules
	if a.Genesis == nil || o.Scheduled != nil && o.Scheduled.Params.Rules != rules {
		return nil, nil
	}
	if rules < score.NewestRules {
		var chosen chosenRules
		_, err := a.readNote(chosenFile, &chosen)
		return &Raise{From: rules, To: score.NewestRules, Held: chosen.Held}, err
	}
	var raised raisedRules
	if found, err := a.readNote(raisedFile, &raised); !found || raised.Change == a.Version.Ref().Seq {
		return nil, err
	}
	return &Raise{From: raised.From, To: rules, Again: true}, nil
}

func (a *Archive) setRules(rules uint64) error {
	return a.SetParams(map[string]uint64{"rules": rules}, 0)
}

// noteRaise runs sign, and notes the raise both before, in case of a crash, and after.
func (a *Archive) noteRaise(raise *Raise, sign func() error) error {
	if err := a.writeNote(raisedFile, raisedRules{From: raise.From}); err != nil {
		return err
	}
	if err := sign(); err != nil {
		return err
	}
	return a.writeNote(raisedFile, raisedRules{raise.From, a.Version.Ref().Seq})
}

// raiseAgain frees the changes that were signed after a raise, unless that is adopted. Auditors
// adopt other rules only if they find each other ready, and every later change carries those
// rules. So it signs the old ones, and then the new ones again. Auditors take the newest
// change that they can, so the rules do not fall if a verdict adopts the raise meanwhile.
func (a *Archive) raiseAgain(ctx context.Context, raise *Raise) (*Raise, error) {
	o, err := a.Outlook()
	if err != nil {
		return nil, err
	}
	adopted, err := a.adoptedRules(ctx, o.Charter.Roster)
	if err != nil || len(adopted) < o.Charter.Roster.Quorum() {
		return nil, err
	}
	if adopted[len(adopted)-1-o.Charter.Roster.Faulty()] >= raise.To { // by an honest auditor's word
		return nil, a.removeNote(raisedFile)
	}
	return raise, a.noteRaise(raise, func() error {
		if o.Scheduled != nil { // Each of these schedules it again.
			return errors.Join(a.setRules(raise.From), a.setRules(raise.To))
		}
		old := *o.Charter
		old.Params.Rules = raise.From
		return a.commitBefore(&Scheduled{o.notBefore, o.Charter.Params}, o, catalog.Draft{Charter: &old}, a.secret)
	})
}

// adoptedRules returns, rising, the rules that each auditor that answers has adopted.
func (a *Archive) adoptedRules(ctx context.Context, roster mesh.Roster) (rules []uint64, err error) {
	byChange := map[uint64]uint64{}
	for _, status := range a.statuses(ctx, roster) {
		seq := min(max(status.Adopted, a.Genesis.Catalog.Seq), a.Version.Ref().Seq)
		if byChange[seq] == 0 {
			charter, _, err := a.Store.Charter(seq)
			if err != nil {
				return nil, err
			}
			byChange[seq] = charter.Params.Rules
		}
		rules = append(rules, byChange[seq])
	}
	slices.Sort(rules)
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
// unsent says that the change is not about to be submitted.
func (a *Archive) ChooseParams(ctx context.Context, values map[string]uint64, from mesh.Epoch, unsent bool) error {
	if err := a.begin(); err != nil {
		return err
	}
	if rules, set := values["rules"]; set && a.Genesis != nil {
		if err := a.checkLowering(ctx, rules, from != 0 || unsent); err != nil {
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
	if err := a.removeNote(raisedFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.writeNote(chosenFile, chosenRules{rules, rules < score.NewestRules})
}

// recallChosen notes a choice again that was lost with the folder, if the chain
// shows it: only the operator leaves the rules lower than they once were.
func (a *Archive) recallChosen() error {
	raise, err := a.DueRaise()
	if raise == nil || raise.Held || raise.Again || err != nil {
		return err
	}
	for seq := a.Version.Ref().Seq; seq > 0; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return err
		}
		if charter.Params.Rules > raise.From {
			return a.noteChosen(map[string]uint64{"rules": raise.From})
		}
		seq = since - 1
	}
	return nil
}

// checkLowering lets rules be lowered only to call off a raise that no verdict has adopted.
// A change that waits calls off nothing, since a verdict may adopt the raise first.
func (a *Archive) checkLowering(ctx context.Context, rules uint64, waits bool) error {
	o, err := a.Outlook()
	if err != nil || rules >= o.Charter.Params.Rules {
		return err
	}
	if waits {
		return fmt.Errorf("rules %d are signed, and only a change that is sent at once, without --from-epoch or --no-submit, can call them off", o.Charter.Params.Rules)
	}
	adopted, err := a.adoptedRules(ctx, o.Charter.Roster)
	if err != nil {
		return err
	}
	if len(adopted) < o.Charter.Roster.Quorum() {
		return fmt.Errorf("rules %d are signed, and too few auditors answer to show that they can still be called off", o.Charter.Params.Rules)
	}
	return checkNotBelow(rules, adopted)
}

// checkRulesAnew refuses rules for a new genesis below those that the old mesh is known
// to have adopted. It needs no quorum, since that mesh cannot go on.
func (a *Archive) checkRulesAnew(ctx context.Context, rules uint64) error {
	o, err := a.Outlook()
	if err != nil || rules >= o.Charter.Params.Rules {
		return err
	}
	adopted, err := a.adoptedRules(ctx, o.Charter.Roster)
	if err != nil {
		return err
	}
	return checkNotBelow(rules, append(adopted, a.Genesis.Charter.Params.Rules))
}

// checkNotBelow goes by the highest, since verdicts are never undone and some auditors may be behind.
func checkNotBelow(rules uint64, adopted []uint64) error {
	if highest := slices.Max(adopted); rules < highest {
		return fmt.Errorf("the mesh has adopted rules %d, and rules %d lack fixes that its promises need", highest, rules)
	}
	return nil
}
