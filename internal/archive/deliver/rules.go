package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

const (
	// ChosenFile notes the rules that the operator last asked for by number.
	ChosenFile = "rules.json"
	// raisedFile notes a raise by RaiseRules that the mesh is not yet known to have adopted.
	raisedFile = "raised.json"

	StatusPath     = "v1/status"
	maxStatusBytes = 1 << 20
	// statusGrace is how long the others are waited for, once a quorum has given its status.
	statusGrace = 2 * time.Second
)

type ChosenRules struct {
	Rules uint64 `json:"rules"`
	// Held says that newer ones were known then, so the mesh is to stay on these.
	Held bool `json:"held"`
}

type raisedRules struct {
	From uint64 `json:"from"`
	// Change was the newest once the raise was signed.
	Change uint64 `json:"change"`
}

// SeatStatus is the part of an auditor's status that concerns the rules.
type SeatStatus struct {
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
	// Restored says that the mesh adopted To before they were called off.
	Restored bool `json:"restored,omitempty"`
}

// RaiseRules signs the newest rules once every seat of the adopted and pending rosters
// knows them, and keeps them from holding up later changes. It returns nil if
// there is nothing to do, or the operator has scheduled other rules.
func RaiseRules(ctx context.Context, a *archive.Archive) (*Raise, error) {
	if raise, err := restoreRules(ctx, a); raise != nil || err != nil {
		return raise, err
	}
	if err := forgetAdoptedRaise(ctx, a); err != nil {
		return nil, err
	}
	if raise, err := DueRaise(a); raise == nil || raise.Held || err != nil {
		return raise, err
	}
	if err := a.Begin(); err != nil {
		return nil, err
	}
	raise, err := DueRaise(a) // Another command may have had the lock.
	if raise == nil || raise.Held || err != nil {
		return raise, err
	}
	if raise.Again {
		return RaiseAgain(a)
	}
	if raise.Lagging, err = lagging(ctx, a); len(raise.Lagging) > 0 || err != nil {
		return raise, err
	}
	return raise, noteRaise(a, raise, func() error { return setRules(a, raise.To) })
}

// DueRaise returns what RaiseRules would attempt, by the folder alone, or nil.
func DueRaise(a *archive.Archive) (*Raise, error) {
	o, err := a.Outlook()
	if err != nil {
		return nil, err
	}
	rules := o.Charter.Params.Rules
	if a.Genesis == nil || o.Scheduled != nil && o.Scheduled.Params.Rules != rules {
		return nil, nil
	}
	if rules < score.NewestRules {
		var chosen ChosenRules
		_, err := a.ReadNote(ChosenFile, &chosen)
		return &Raise{From: rules, To: score.NewestRules, Held: chosen.Held}, err
	}
	var raised raisedRules
	if found, err := a.ReadNote(raisedFile, &raised); !found || raised.Change == a.Version.Ref().Seq {
		return nil, err
	}
	return &Raise{From: raised.From, To: rules, Again: true}, nil
}

func setRules(a *archive.Archive, rules uint64) error {
	return a.SetParams(map[string]uint64{"rules": rules}, 0)
}

// noteRaise runs sign, and notes the raise both before, in case of a crash, and after.
func noteRaise(a *archive.Archive, raise *Raise, sign func() error) error {
	if err := a.WriteNote(raisedFile, raisedRules{From: raise.From}); err != nil {
		return err
	}
	if err := sign(); err != nil {
		return err
	}
	return a.WriteNote(raisedFile, raisedRules{raise.From, a.Version.Ref().Seq})
}

// RaiseAgain frees the changes that were signed after a raise, if that is not known to be adopted.
// It asks no auditor. Auditors adopt other rules only if they find each other ready, and every later
// change carries those rules. So it signs the old ones, and then the new ones again. Auditors that
// have adopted the raise pass over the first of these.
func RaiseAgain(a *archive.Archive) (*Raise, error) {
	if raise, err := DueRaise(a); raise == nil || !raise.Again || err != nil {
		return nil, err
	}
	if err := a.Begin(); err != nil {
		return nil, err
	}
	raise, err := DueRaise(a) // Another command may have had the lock.
	if raise == nil || !raise.Again || err != nil {
		return nil, err
	}
	o, err := a.Outlook()
	if err != nil {
		return nil, err
	}
	return raise, noteRaise(a, raise, func() error {
		old := *o.Charter
		old.Params.Rules = raise.From
		return a.CommitOwing(&archive.Scheduled{From: o.NotBefore, Params: o.Charter.Params}, o.Scheduled, o, catalog.Draft{Charter: &old}, a.Secret)
	})
}

// forgetAdoptedRaise removes the note of a raise once the mesh has adopted it.
func forgetAdoptedRaise(ctx context.Context, a *archive.Archive) error {
	var raised raisedRules
	if found, err := a.ReadNote(raisedFile, &raised); !found || err != nil {
		return err
	}
	if adopted, err := surelyAdopted(ctx, a); adopted < score.NewestRules || err != nil {
		return err
	}
	return ForgetRaise(a)
}

func ForgetRaise(a *archive.Archive) error {
	if err := a.RemoveNote(raisedFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RecallRaise notes a raise again that was lost with the folder, if it follows the adopted change.
func RecallRaise(a *archive.Archive, adopted uint64) error {
	o, err := a.Outlook()
	if err != nil || o.Charter.Params.Rules < score.NewestRules {
		return err
	}
	if found, err := a.ReadNote(raisedFile, new(raisedRules)); found || err != nil {
		return err
	}
	for seq := a.Version.Ref().Seq; seq >= adopted; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return err
		}
		if rules := charter.Params.Rules; rules < score.NewestRules {
			return a.WriteNote(raisedFile, raisedRules{rules, a.Version.Ref().Seq})
		}
		seq = since - 1
	}
	return nil
}

// restoreRules signs the adopted rules again, if a call-off came too late for the verdict
// that adopted them. Auditors adopt no change with lower ones. Otherwise it returns nil.
func restoreRules(ctx context.Context, a *archive.Archive) (*Raise, error) {
	o, err := a.Outlook()
	if err != nil || a.Genesis == nil || o.Charter.Params.Rules >= score.NewestRules {
		return nil, err
	}
	adopted, err := surelyAdopted(ctx, a)
	if err != nil || o.Charter.Params.MayFollow(adopted) {
		return nil, err
	}
	if err := setRules(a, adopted); err != nil && !errors.Is(err, archive.ErrNoChange) {
		return nil, err
	}
	return &Raise{From: o.Charter.Params.Rules, To: adopted, Restored: true}, NoteChosen(a, adopted)
}

// surelyAdopted returns the highest rules that are adopted by an honest auditor's word, or 0.
func surelyAdopted(ctx context.Context, a *archive.Archive) (uint64, error) {
	roster := a.Version.Charter().Roster
	adopted, err := adoptedRules(ctx, a, roster)
	if err != nil || len(adopted) <= roster.Faulty() {
		return 0, err
	}
	return adopted[len(adopted)-1-roster.Faulty()], nil
}

// adoptedRules returns, rising, the rules that each auditor that answers has adopted.
func adoptedRules(ctx context.Context, a *archive.Archive, roster mesh.Roster) (rules []uint64, err error) {
	byChange := map[uint64]uint64{}
	for _, status := range statuses(ctx, a, roster) {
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
func lagging(ctx context.Context, a *archive.Archive) (names []string, err error) {
	adopted := a.Version.Ref().Seq
	var asked mesh.Roster
	for seq := adopted; seq >= adopted && len(names) == 0; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		if !slices.Equal(charter.Roster, asked) {
			asked = charter.Roster
			statuses := statuses(ctx, a, asked)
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
func statuses(ctx context.Context, a *archive.Archive, roster mesh.Roster) map[string]SeatStatus {
	var mu sync.Mutex
	statuses, meshID := map[string]SeatStatus{}, a.Genesis.ID()
	s := &survey{rosters: []mesh.Roster{roster}, targets: roster}
	s.ask(ctx, func() time.Duration { return statusGrace }, func(ctx context.Context, url string) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
		defer cancel()
		data, err := remote.NewServer(url, AuditorClient).Get(ctx, StatusPath, maxStatusBytes)
		if err != nil {
			return err
		}
		var status SeatStatus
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
