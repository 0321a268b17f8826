package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Losses is what people have done in this folder, and what the chain lacks. It stays until it is done again or forgotten.
type Losses struct {
	entries []archive.Entry
	// repeat has the commands that a person must run again. The empty one stands for those of an earlier release.
	repeat []string
	// unsettled reports that 'archive place' has something to sign again.
	unsettled bool
}

// Lost returns the folder's losses.
func Lost(a *archive.Archive) (l Losses, _ error) {
	setAside, errSetAside := a.SetAside()
	overtaken, errOvertaken := a.Overtaken()
	note := func(e archive.Entry, byHand bool) {
		if e.Repeated || e.Unattended {
			return
		}
		l.entries, l.unsettled = append(l.entries, e), l.unsettled || !byHand
		if byHand && !slices.Contains(l.repeat, e.Command) {
			l.repeat = append(l.repeat, e.Command)
		}
	}
	for _, e := range slices.Concat(setAside, overtaken) {
		if e.Settled {
			note(e, true)
		}
	}
	for _, r := range rivalsOf(a, slices.DeleteFunc(setAside, func(e archive.Entry) bool { return e.Repeated || e.Unattended })) {
		for _, own := range r.entries {
			note(own.Entry, own.byHand)
		}
	}
	return l, errors.Join(errSetAside, errOvertaken)
}

// Count returns how many changes and edits are lost.
func (l Losses) Count() int { return len(l.entries) }

// HasDeposit reports whether an import under a lasting name must be run again. No later import makes up for that.
func (l Losses) HasDeposit() bool {
	return slices.ContainsFunc(l.repeat, func(command string) bool {
		return strings.HasPrefix(command, "import ") && strings.Contains(command, " --as ")
	})
}

// Err says what is lost and what to do. It is nil if nothing is.
func (l Losses) Err() error {
	if len(l.entries) == 0 {
		return nil
	}
	text := "another folder signed first, or a key was revoked, so some of this folder's changes are set aside in catalog/rivals"
	if l.unsettled {
		text += "; 'archive place' signs their imports, drops and copies again"
	}
	if named := slices.DeleteFunc(slices.Clone(l.repeat), func(command string) bool { return command == "" }); len(named) > 0 {
		text += fmt.Sprintf("; these did not stand, so run each again: %q", strings.Join(named, "; "))
	}
	if slices.ContainsFunc(l.entries, func(e archive.Entry) bool { return e.Input != mesh.Hash{} }) {
		text += "; a run counts only if its files have the contents that they had then"
	}
	if slices.Contains(l.repeat, "") {
		text += "; any other command whose change was unsent must be repeated"
	}
	return errors.New(text + "; 'archive submit --forget-lost' gives up what you no longer want")
}

// amend edits the entries, and writes those that change.
func (l Losses) amend(a *archive.Archive, edit func(*archive.Entry)) (err error) {
	for _, was := range l.entries {
		e := was
		if edit(&e); e != was {
			err = errors.Join(err, a.Enter(e))
		}
	}
	return err
}

// Tell returns the folder's losses, and notes that the caller names them. It reports whether that is news.
func Tell(a *archive.Archive) (l Losses, news bool, err error) {
	l, err = Lost(a)
	news = slices.ContainsFunc(l.entries, func(e archive.Entry) bool { return !e.Told })
	return l, news, errors.Join(err, l.amend(a, func(e *archive.Entry) { e.Told = true }))
}

// CheckNothingLost fails for as long as the folder has a loss.
func CheckNothingLost(a *archive.Archive) error {
	l, _, err := Tell(a)
	return errors.Join(err, l.Err(), names.CheckWithdrawals(a, false))
}

// ReportSetAside is CheckNothingLost for a command that has other work. It fails for a loss only if
// no command has named that before, and otherwise warns.
func ReportSetAside(a *archive.Archive) error {
	l, news, err := Tell(a)
	if news {
		err = errors.Join(err, l.Err())
	} else if l.Count() > 0 {
		a.Warn(l.Err().Error())
	}
	return errors.Join(err, names.CheckWithdrawals(a, false))
}

// ForgetLost gives up the folder's losses, and returns them. What the program signs again by itself is still signed again.
func ForgetLost(a *archive.Archive) (Losses, error) {
	l, err := Lost(a)
	return l, errors.Join(err, l.amend(a, func(e *archive.Entry) { e.Repeated = true }))
}

// forgetSetAside takes all changes that are set aside out of the journal, so that nothing of them is signed again.
func forgetSetAside(a *archive.Archive) error {
	entries, err := a.SetAside()
	return errors.Join(err, Losses{entries: entries}.amend(a, func(e *archive.Entry) { e.Settled, e.Repeated = true, true }))
}
