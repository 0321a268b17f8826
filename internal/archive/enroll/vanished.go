package enroll

import (
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Idle returns the providers that hold nothing, and whose last request is older than the longest absence.
// One that has never made a request is left out, since it could not ask to return.
func (r *Register) Idle(now time.Time) (idle []catalog.Provider, err error) {
	for _, e := range r.entries {
		silence := now.Sub(time.UnixMilli(int64(e.LastRequest)))
		if e.Retired || e.Kind != catalog.Daemon || e.LastRequest == 0 || silence <= r.policy.LongestAbsence {
			continue
		}
		holds, err := r.version.HoldsAny(e.ID)
		if err != nil {
			return nil, err
		}
		if !holds {
			idle = append(idle, e.Provider)
		}
	}
	return idle, nil
}

// RetireVanished retires idle providers that did not answer, unless they have changed since. It returns their names.
func RetireVanished(a *archive.Archive, silent []catalog.Provider) (names []string, err error) {
	err = editRegister(a, func(r *Register) error {
		idle, err := r.Idle(a.Now())
		for _, p := range idle {
			if e := r.entries[p.ID]; slices.Contains(silent, p) {
				e.Retired, e.Vanished, e.AwayUntil = true, true, 0
				r.put(e)
				names = append(names, e.Name)
			}
		}
		return err
	})
	if errors.Is(err, archive.ErrNoChange) {
		err = nil
	}
	return names, err
}

// Retire takes a provider that holds nothing out of service, by a person's word. It then cannot return by itself, even if it had vanished or left.
func Retire(a *archive.Archive, name string) error {
	err := editRegister(a, func(r *Register) error {
		p, err := a.Provider(name)
		if err != nil {
			return err
		}
		e := r.entries[p.ID]
		if !e.Vanished && !e.Left {
			return archive.ErrNoChange
		}
		e.Retired, e.Vanished, e.Left = true, false, false
		r.put(e)
		return nil
	})
	if errors.Is(err, archive.ErrNoChange) {
		return a.EditProvider(name, func(p *catalog.Provider) { p.Retired = true })
	}
	return err
}
