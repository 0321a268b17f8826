// Package upgrade moves an archive and its mesh to the newest rules and formats. It is the
// one place where what an earlier release stored is converted.
//
// One signed change switches the charter and converts the catalog, so no crash leaves a mesh half way.
// The work before and after that change can be repeated, and a run that was killed is simply run again.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// Options are the operator's choices.
type Options struct {
	// Fetcher reaches relays and providers.
	Fetcher *fetch.Fetcher
	// Say hears what is being done, a sentence at a time. It may be nil.
	Say func(text string)
	// ShowPhrase gives the operator the new recovery phrase. Nothing is signed if it fails.
	ShowPhrase func(keys.Phrase) error

	// RemoveAuditors and RemoveRelays name those that stay away. The switch takes them out.
	RemoveAuditors, RemoveRelays []string
	// AcceptLittleRoom goes ahead although upgraded daemons lack room for repair.
	AcceptLittleRoom bool
	// AcceptLostNames goes ahead although some names cannot be read, or were never sent.
	AcceptLostNames bool
	// Anew says that the mesh cannot go on and will be founded anew, so nobody is asked.
	Anew bool
	// Check stops after the checks.
	Check bool
}

// Result says which rules the archive had, and which it has.
type Result struct {
	From uint64 `json:"from_rules"`
	To   uint64 `json:"to_rules"`
}

// A step is one part of the upgrade. Any of its functions may be nil, and each must be safe to run again.
type step struct {
	name string
	// check refuses, and says what to do. It changes nothing.
	check func(context.Context, *run) error
	// prepare does what must come before the switch. It may sign changes in the old format.
	prepare func(context.Context, *run) error
	// convert adds to the change that switches the charter. It signs nothing, and the folder is held.
	convert func(context.Context, *run, *catalog.Draft) error
	// finish runs once that change is signed, and whenever the command is run after that.
	finish func(context.Context, *run) error
}

// A run is one execution of the command.
type run struct {
	Archive *archive.Archive
	Options Options

	http    *http.Client
	listed  []catalog.Item
	dropped []mesh.ItemID
}

// List makes the switch add or replace an item.
func (r *run) List(it catalog.Item) { r.listed = append(r.listed, it) }

// Drop makes the switch drop an item.
func (r *run) Drop(id mesh.ItemID) { r.dropped = append(r.dropped, id) }

// Say tells the operator something.
func (r *run) Say(format string, args ...any) {
	if r.Options.Say != nil {
		r.Options.Say(fmt.Sprintf(format, args...))
	}
}

// asksMesh reports whether there is a running mesh that must be ready.
func (r *run) asksMesh() bool { return r.Archive.Genesis != nil && !r.Options.Anew }

// Run upgrades the archive, or finishes an upgrade that was interrupted. The caller sends the changes that it signs.
func Run(ctx context.Context, a *archive.Archive, options Options) (Result, error) {
	return (&run{Archive: a, Options: options}).through(ctx, steps)
}

func (r *run) through(ctx context.Context, steps []step) (Result, error) {
	a := r.Archive
	a.Upgrading, r.http = true, r.Options.Fetcher.HTTPClient()
	defer r.http.CloseIdleConnections()
	defer func() { a.Upgrading = false }()
	if err := a.Ready(); err != nil {
		return Result{}, err
	}
	result := Result{From: a.Version.Charter().Params.Rules, To: rules.Newest}
	if result.From < result.To {
		steps := steps
		if a.Version.Charter().Tagged() {
			steps = rulesSteps
		}
		if err := r.check(ctx, steps); err != nil || r.Options.Check {
			return result, err
		}
		if err := r.each(ctx, steps, func(s step) phase { return s.prepare }); err != nil {
			return result, err
		}
		if err := r.switchCharter(ctx, steps); err != nil {
			return result, err
		}
	}
	if r.Options.Check {
		return result, nil
	}
	return result, r.each(ctx, steps, func(s step) phase { return s.finish })
}

// check runs every step's check, so that the operator hears of all that is missing at once.
func (r *run) check(ctx context.Context, steps []step) error {
	var refusals []error
	for _, s := range steps {
		if s.check != nil {
			refusals = append(refusals, s.check(ctx, r))
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := errors.Join(refusals...); err != nil {
		return fmt.Errorf("the mesh is not ready, and stays as it is:\n%w", err)
	}
	return nil
}

type phase = func(context.Context, *run) error

// each runs one phase of every step, until one fails.
func (r *run) each(ctx context.Context, steps []step, of func(step) phase) error {
	for _, s := range steps {
		if of(s) == nil {
			continue
		}
		if err := of(s)(ctx, r); err != nil {
			return fmt.Errorf("upgrading %s: %w", s.name, err)
		}
	}
	return ctx.Err()
}

// switchCharter signs the one change that has the new charter and all conversions.
func (r *run) switchCharter(ctx context.Context, steps []step) error {
	a := r.Archive
	if err := a.Begin(); err != nil {
		return err
	}
	o, err := a.Outlook()
	if err != nil || o.Charter.Params.Rules >= rules.Newest { // another run may have had the folder
		return err
	}
	d := catalog.Draft{Charter: new(*o.Charter)}
	d.Charter.Roster, d.Charter.Params = slices.Clone(o.Charter.Roster), o.Charter.Params.Upgraded()
	for _, s := range steps {
		if s.convert == nil {
			continue
		}
		if err := s.convert(ctx, r, &d); err != nil {
			return fmt.Errorf("upgrading %s: %w", s.name, err)
		}
	}
	if d.Items != nil {
		for it := range d.Items {
			r.List(catalog.Item{ID: it.ID, Size: it.Size, Holders: slices.Clone(it.Holders)})
		}
	}
	d.Items, d.Drop = catalog.Sorted(r.listed...), append(d.Drop, r.dropped...)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return a.CommitUpgrade(d)
}
