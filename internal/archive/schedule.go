package archive

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Scheduled is parameters that are signed, and wait for their epoch.
//
// They are always the last change of the chain. Whatever is signed meanwhile
// undoes them, so that it can take force at once, and is followed by a change
// that schedules them again. Auditors pass over a change until it is due.
type Scheduled = settings.Scheduled

// Outlook is the terms of the epochs to come.
type Outlook struct {
	// Charter is the one that a change signed now starts from.
	Charter *mesh.Charter
	// Scheduled is nil if nothing is.
	Scheduled *Scheduled

	// NotBefore and Seq are those of the newest change that does not wait.
	NotBefore mesh.Epoch
	Seq       uint64
}

// Outlook tells the charter that is about to be in force from scheduled parameters.
// Those that an interrupted command still owes count as scheduled, since the next signs them.
func (a *Archive) Outlook() (Outlook, error) {
	o, err := a.SignedOutlook()
	if err != nil {
		return o, err
	}
	owed, err := a.Owed()
	for _, step := range owed.Params {
		if o.Scheduled != nil { // only the last step waits
			o.Charter.Params = o.Scheduled.Params
		}
		o.Scheduled = &step
	}
	return o, err
}

// SignedOutlook is Outlook without the parameters that are still owed.
func (a *Archive) SignedOutlook() (Outlook, error) {
	charter := *a.Version.Charter()
	o, seq := Outlook{Charter: &charter, NotBefore: a.Version.NotBefore()}, a.Version.Ref().Seq
	from := o.NotBefore
	for seq > 1 && o.NotBefore == catalog.Eventually || a.Genesis != nil && seq > a.Genesis.Catalog.Seq && o.NotBefore > a.Earliest() {
		seq--
		h, err := a.Store.Header(seq)
		if err != nil {
			return o, err
		}
		if o.NotBefore = h.NotBefore; from == catalog.Eventually { // see unlistBriefly
			from = h.NotBefore
		}
	}
	if o.Seq = seq; seq == a.Version.Ref().Seq {
		return o, nil
	}
	soon, _, err := a.Store.Charter(seq)
	if err == nil && soon.Params != charter.Params {
		o.Scheduled, charter.Params = &Scheduled{From: from, Params: charter.Params}, soon.Params
	}
	return o, err
}

// Commit signs a change that takes force as soon as it can.
func (a *Archive) Commit(d catalog.Draft) error {
	if d.Charter == nil && d.Items == nil && len(d.Providers)+len(d.Drop)+len(d.Records) == 0 {
		return ErrNoChange
	}
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	return a.commitBefore(o.Scheduled, o, d)
}

// commitStream is commit for the items that list adds, by rising ID. If it fails,
// or adds none and d drops none, nothing is signed.
func (a *Archive) commitStream(d catalog.Draft, list func(add func(catalog.Item) error) error) error {
	return a.Commit(streaming(d, list))
}

func streaming(d catalog.Draft, list func(add func(catalog.Item) error) error) catalog.Draft {
	var err error
	d.Err = func() error { return err }
	d.Items = func(yield func(catalog.Item) bool) {
		var ifNone error
		if len(d.Drop)+len(d.Records) == 0 {
			ifNone = ErrNoChange
		}
		err = list(func(it catalog.Item) error {
			if ifNone = nil; !yield(it) {
				return errors.New("the change was abandoned")
			}
			return nil
		})
		err = cmp.Or(err, ifNone)
	}
	return d
}

// commitBefore signs d, and then the parameters in later, if any.
func (a *Archive) commitBefore(later *Scheduled, o Outlook, d catalog.Draft) error {
	if d.NotBefore = max(d.NotBefore, o.NotBefore); o.Scheduled != nil {
		d.Charter = cmp.Or(d.Charter, o.Charter)
	}
	makeRoom(&d, o.Charter, len(a.Version.Providers()), later)
	owed := settings.Owed{Params: Steps(cmp.Or(d.Charter, o.Charter).Params, later)}
	if o.Scheduled != nil || len(owed.Params) > 0 || a.needsRoot(d) {
		d.Charter = WithPlan(cmp.Or(d.Charter, o.Charter), owed.Params)
	}
	if err := a.SignOwing(d, owed); err != nil || owed.IsZero() {
		return err
	}
	if err := a.LoadKey(); err != nil { // the change may have replaced the one that signed it
		return err
	}
	return a.Settle()
}

// Steps returns those of some parameters that are not nil, and that differ from the ones before.
func Steps(before mesh.Params, planned ...*Scheduled) (steps []Scheduled) {
	for _, s := range planned {
		if s != nil && s.Params != before {
			steps, before = append(steps, *s), s.Params
		}
	}
	return steps
}

// schedule signs a change for each step.
func (a *Archive) schedule(steps ...Scheduled) error {
	for i, s := range steps {
		charter := *WithPlan(a.Version.Charter(), steps[i:])
		charter.Params = s.Params
		if err := a.SignOwing(catalog.Draft{NotBefore: s.From, Charter: &charter}, settings.Owed{Params: steps[i+1:]}); err != nil {
			return fmt.Errorf("scheduling parameters for epoch %d: %w", s.From, err)
		}
	}
	return nil
}

// SetParams changes parameters as soon as possible if from is 0, in what is
// scheduled too. Otherwise it schedules them, in place of any that were.
func (a *Archive) SetParams(values map[string]uint64, from mesh.Epoch) error {
	if err := a.Begin(); err != nil {
		return err
	}
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	now, later := *o.Charter, &Scheduled{From: from, Params: o.Charter.Params}
	if from == 0 && o.Scheduled != nil {
		*later = *o.Scheduled
	}
	if err := SetParams(&later.Params, values); err != nil {
		return err
	}
	if from == 0 {
		err = SetParams(&now.Params, values)
	}
	if err == nil && later.From != 0 {
		err = a.checkScheduled(*later)
	}
	switch {
	case err != nil:
		return err
	case now.Params != o.Charter.Params, o.Scheduled != nil && *o.Scheduled != *later:
		return a.commitBefore(later, o, catalog.Draft{Charter: &now})
	case o.Scheduled == nil && later.Params != now.Params:
		return a.schedule(*later)
	}
	return ErrNoChange
}

// checkScheduled runs before anything is signed, since a schedule may be the
// second of two changes.
func (a *Archive) checkScheduled(s Scheduled) error {
	if a.Genesis == nil {
		return errors.New("the mesh is not founded yet, so there is no epoch to schedule for")
	}
	if earliest := a.Earliest(); s.From < earliest || s.From > earliest+maxLead {
		return fmt.Errorf("a change signed now can take force from epoch %d to %d, not in %d", earliest, earliest+maxLead, s.From)
	}
	return s.Params.Check(a.Genesis.Schedule, a.Genesis.Test)
}

// maxLead is how many epochs ahead parameters may be scheduled. It only catches
// slips, such as a date given for an epoch.
const maxLead = 100_000
