package deliver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// ChooseParams is SetParams at the operator's word. It refuses rules below those that the mesh
// has adopted, or that no quorum knows. A choice of older rules than the newest keeps RaiseRules from acting.
// unsent says that the change is not about to be submitted.
func ChooseParams(ctx context.Context, a *archive.Archive, values map[string]uint64, from mesh.Epoch, unsent bool) error {
	if err := a.Begin(); err != nil {
		return err
	}
	if rules, set := values["rules"]; set && a.Genesis != nil {
		waits := from != 0 || unsent
		err := checkLowering(ctx, a, rules, waits)
		if err == nil {
			err = checkKnown(ctx, a, rules)
		}
		if err != nil {
			return err
		}
	}
	err := a.SetParams(values, from)
	if err != nil && !errors.Is(err, archive.ErrNoChange) {
		return err
	}
	if signed, failed := KeepChosen(a, values); signed || failed != nil {
		return failed
	}
	return err
}

// KeepChosen notes a choice of rules in the folder. It leaves a trace of older ones
// in the chain too, for Recover: a change that repeats the charter and does nothing else.
func KeepChosen(a *archive.Archive, values map[string]uint64) (signed bool, err error) {
	rules, set := values["rules"]
	if !set {
		return false, nil
	}
	if err := NoteChosen(a, rules); err != nil || rules >= score.NewestRules {
		return false, err
	}
	if shown, err := showsChoice(a, rules); shown || err != nil {
		return false, err
	}
	return true, a.Sign(catalog.Draft{NotBefore: a.Version.NotBefore(), Charter: a.Version.Charter()})
}

func NoteChosen(a *archive.Archive, rules uint64) error {
	if err := ForgetRaise(a); err != nil {
		return err
	}
	return a.WriteNote(ChosenFile, ChosenRules{rules, rules < score.NewestRules})
}

// showsChoice reports whether the chain shows that some rules were chosen. Only the
// operator leaves the rules lower than they once were, or has a charter repeated for the same epoch.
// A repeat for an earlier epoch only brings scheduled parameters forward, and higher rules
// that were only scheduled go with any schedule that replaces them.
func showsChoice(a *archive.Archive, rules uint64) (bool, error) {
	var later *mesh.Charter
	for seq := a.Version.Ref().Seq; seq > 0; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return false, err
		}
		if later == nil && charter.Params.Rules > rules {
			return true, nil
		}
		if later != nil && (charter.Params.Rules > rules || charter.Params.Rules == rules && later.Hash() == charter.Hash()) {
			order, err := compareDue(a, seq)
			if shown := order == 0 || order < 0 && charter.Params.Rules > rules; shown || err != nil {
				return err == nil, err
			}
		}
		seq, later = since-1, charter
	}
	return false, nil
}

// compareDue compares the epoch from which a change is due with that of the next.
func compareDue(a *archive.Archive, seq uint64) (int, error) {
	h, err := a.Store.Header(seq)
	if err != nil {
		return 0, err
	}
	next, err := a.Store.Header(seq + 1)
	if err != nil {
		return 0, err
	}
	return cmp.Compare(h.NotBefore, next.NotBefore), nil
}

// RecallChosen notes a choice again that was lost with the folder.
func RecallChosen(a *archive.Archive) error {
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	rules := o.Charter.Params.Rules
	if o.Scheduled != nil {
		rules = o.Scheduled.Params.Rules
	}
	if rules >= score.NewestRules {
		return nil
	}
	if shown, err := showsChoice(a, rules); !shown || err != nil {
		return err
	}
	return NoteChosen(a, rules)
}

// checkKnown refuses to raise the rules, now or by schedule, unless a quorum of auditors say that they know them.
// Auditors name no change past one whose rules they lack, so that one could not even be called off.
func checkKnown(ctx context.Context, a *archive.Archive, rules uint64) error {
	o, err := a.Outlook()
	if err != nil || rules <= o.Charter.Params.Rules {
		return err
	}
	var lacking []string
	roster := o.Charter.Roster
	reported := statuses(ctx, a, roster)
	for _, auditor := range roster {
		if reported[auditor.URL].NewestRules < rules {
			lacking = append(lacking, auditor.Name)
		}
	}
	if len(roster)-len(lacking) < roster.Quorum() {
		return cmp.Or(ctx.Err(), fmt.Errorf("too many auditors lack rules %d or do not answer, and no later change could be adopted: %.300s; "+
			"have them upgraded first", rules, strings.Join(lacking, ", ")))
	}
	return nil
}

// checkLowering lets rules be lowered only to call off a raise that no verdict has adopted.
// A change that waits calls off nothing, since a verdict may adopt the raise first.
func checkLowering(ctx context.Context, a *archive.Archive, rules uint64, waits bool) error {
	o, err := a.Outlook()
	if err != nil || rules >= o.Charter.Params.Rules {
		return err
	}
	if waits {
		return fmt.Errorf("rules %d are signed, and only a change that is sent at once, without --from-epoch or --no-submit, can call them off", o.Charter.Params.Rules)
	}
	adopted, err := adoptedRules(ctx, a, o.Charter.Roster)
	if err != nil {
		return err
	}
	if len(adopted) < o.Charter.Roster.Quorum() {
		return fmt.Errorf("rules %d are signed, and too few auditors answer to show that they can still be called off", o.Charter.Params.Rules)
	}
	return checkNotBelow(rules, adopted)
}

// CheckRulesAnew refuses rules for a new genesis below those that the old mesh is known
// to have adopted. It needs no quorum, since that mesh cannot go on.
// The folder's own rules are no bound, since a call-off may have come too late.
func CheckRulesAnew(ctx context.Context, a *archive.Archive, rules uint64) error {
	o, err := a.Outlook()
	if err != nil || rules >= score.NewestRules {
		return err
	}
	adopted, err := adoptedRules(ctx, a, o.Charter.Roster)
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
