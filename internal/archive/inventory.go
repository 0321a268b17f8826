package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Inventory says how to read an inventory.
type Inventory struct {
	// Provider is the provider that the file comes from. Rows may then leave it
	// out, and may not name another.
	Provider string
	// Copying gives the providers time to get the items; see Assign.
	Copying bool
	// DryRun checks and counts, but signs nothing.
	DryRun bool
	// TakenDown returns the items that are left out unless they are listed. It may be nil.
	TakenDown func() (map[mesh.ItemID]bool, error)
}

// Listed counts what an inventory adds.
type Listed struct {
	Rows          uint64     `json:"rows"`
	NewItems      uint64     `json:"new_items"`
	NewPlacements uint64     `json:"new_placements"`
	NewBytes      uint64     `json:"new_bytes"` // over the new placements
	Due           mesh.Epoch `json:"due"`
	// Dropped counts the items that were left out, since they had been dropped by their IDs.
	Dropped      uint64      `json:"dropped"`
	FirstDropped mesh.ItemID `json:"first_dropped,omitzero"`
}

// ImportInventory adds the placements that an inventory lists, in one change:
// all of them, or none if any line is wrong. It removes nothing.
func (a *Archive) ImportInventory(ctx context.Context, r io.Reader, how Inventory) (*Listed, error) {
	if !how.DryRun {
		if err := a.Ready(); err != nil {
			return nil, err
		}
	}
	sorter := inventory.NewSorter(a.Dir)
	defer sorter.Close()
	listed := new(Listed)
	var d catalog.Draft
	var records []recordRow
	copying, err := a.readInventory(ctx, r, how, sorter, &d, &records, listed)
	if err != nil {
		return nil, err
	}
	var takenDown map[mesh.ItemID]bool
	if how.TakenDown != nil {
		if takenDown, err = how.TakenDown(); err != nil {
			return nil, err
		}
	}
	if !how.DryRun {
		if err := a.Begin(); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(a.carry(records, &d), leaveOutListed(&d, a.Version)); err != nil {
		return nil, err
	}
	if copying {
		if d.NotBefore, listed.Due, err = a.copyTime(); err != nil {
			return listed, err
		}
	}
	var unchanged []mesh.ItemID
	merge := func(add func(catalog.Item) error) error {
		return sorter.Items(func(it catalog.Item, line int) error {
			if takenDown[it.ID] {
				if _, isBack, err := a.Version.Item(it.ID); !isBack {
					listed.Dropped, listed.FirstDropped = listed.Dropped+1, cmp.Or(listed.FirstDropped, it.ID)
					return err
				}
			}
			it, changed, err := a.mergeListed(it, listed)
			if err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
			if changed {
				err = add(it)
			} else {
				unchanged = append(unchanged, it.ID)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	if how.DryRun {
		return listed, merge(func(catalog.Item) error { return nil })
	}
	added := a.commitInventory(d, merge)
	if added != nil && !errors.Is(added, ErrNoChange) {
		return listed, added
	}
	if err := a.markInventoried(ctx, unchanged); !errors.Is(err, ErrNoChange) {
		return listed, err
	}
	return listed, added
}

// readInventory checks and sorts the rows, and reports whether any copy is still to be made. Stripes and layouts go to d, and other records to records.
func (a *Archive) readInventory(ctx context.Context, r io.Reader, how Inventory, sorter *inventory.Sorter, d *catalog.Draft, records *[]recordRow, listed *Listed) (copying bool, err error) {
	from := how.Provider
	if from != "" {
		if _, err := a.Provider(from); err != nil {
			return false, err
		}
	}
	markers, err := FindMarkers(a.Version)
	if err != nil {
		return false, err
	}
	named := byName(a.Version.Providers())
	var bytes uint64
	err = inventory.Read(r, func(row inventory.Row) error {
		name := cmp.Or(row.Provider, from)
		p := named[name]
		if p == nil {
			p = named[norm.NFC.String(name)]
		}
		switch {
		case row.Stripes != "" && from != "":
			return fmt.Errorf("it has a stripe, a layout or a record, which no inventory from provider %q may list", from)
		case row.Stripes != "":
			listed.Rows++
			return cmp.Or(ctx.Err(), readStripesRow(row, d, sorter, records))
		case name == "":
			return errors.New("it names no provider; add one, or give --provider")
		case p == nil:
			return fmt.Errorf("the catalog has no provider named %.140q", name)
		case from != "" && p.Name != from:
			return fmt.Errorf("it names provider %q, but the inventory is from %q", name, from)
		case p.Retired:
			return fmt.Errorf("provider %q is retired", name)
		case slices.ContainsFunc(markers, func(m Marker) bool { return m.mistakenFor(row.ID) }):
			return notAFileError(row.ID)
		default:
			row.Copying = row.Copying || how.Copying
			copying = copying || row.Copying
			if listed.Rows, bytes = listed.Rows+1, bytes+row.Size; listed.Rows%(1<<16) == 0 {
				a.Progress(listed.Rows, bytes)
			}
			return cmp.Or(ctx.Err(), sorter.Add(row, p.ID))
		}
	})
	return copying, cmp.Or(ctx.Err(), err)
}

// byName indexes providers by their names, and by the composed form of names
// with accents, which some systems save decomposed. A form that could mean two
// providers means neither.
func byName(providers []catalog.Provider) map[string]*catalog.Provider {
	named := make(map[string]*catalog.Provider, len(providers))
	for i, p := range providers {
		form := norm.NFC.String(p.Name)
		if _, taken := named[form]; taken {
			named[form] = nil
		} else {
			named[form] = &providers[i]
		}
	}
	for i, p := range providers {
		named[p.Name] = &providers[i]
	}
	return named
}

// mergeListed adds an inventory's holders of an item to those in the catalog.
func (a *Archive) mergeListed(it catalog.Item, listed *Listed) (merged catalog.Item, changed bool, err error) {
	merged, known, err := a.Version.Item(it.ID)
	merged.ID = it.ID
	if err := cmp.Or(err, checkHoldable(merged)); err != nil {
		return merged, false, err
	}
	if !known {
		merged = catalog.Item{ID: it.ID, Size: it.Size, Holders: make([]catalog.Holder, 0, len(it.Holders))}
		listed.NewItems, changed = listed.NewItems+1, true
	} else if merged.Size != it.Size {
		return merged, false, fmt.Errorf("item %s has %d bytes here, but %d in the catalog; if the catalog is wrong, import the file, or drop the item and give --bring-back", it.ID, it.Size, merged.Size)
	}
	for _, h := range it.Holders {
		if _, holds := merged.Holder(h.Provider); !holds {
			merged.Holders, changed = append(merged.Holders, catalog.Holder{Provider: h.Provider, Due: min(h.Due, listed.Due)}), true
			listed.NewPlacements++
			listed.NewBytes += it.Size
		}
	}
	return merged, changed, merged.Check()
}

// ExportInventory writes every placement as CSV or JSON Lines, by rising item ID.
// If any assigned copy is not due yet, a further column says which. If there are stripes or other records
// that an archive needs to start again, another has those.
func (a *Archive) ExportInventory(w io.Writer, asJSON bool) error {
	providers, now, anyCopying := a.Version.Providers(), a.Epoch(), false
	for _, p := range providers {
		due, errDue := a.Version.Holdings(p.ID, now)
		all, errAll := a.Version.Holdings(p.ID, catalog.Eventually)
		if err := cmp.Or(errDue, errAll); err != nil {
			return err
		}
		anyCopying = anyCopying || due.Placements < all.Placements
	}
	coded, err := stripe.Any(a.Version)
	if err != nil {
		return err
	}
	var records []inventory.Row
	if err := eachCarried(a.Version, func(r recordRow) error { records = append(records, r.row()); return nil }); err != nil {
		return err
	}
	out := inventory.NewWriter(w, asJSON)
	if coded || len(records) > 0 {
		out = inventory.NewStripesWriter(w, asJSON)
	} else if anyCopying {
		out = inventory.NewCopyingWriter(w, asJSON)
	}
	for _, row := range records {
		err = cmp.Or(err, out.WriteRow(row))
	}
	if err := cmp.Or(err, exportStripes(out, a.Version), exportDropped(out, a.Version)); err != nil {
		return err
	}
	err = a.Version.Items(func(it catalog.Item) error {
		for _, h := range it.Holders {
			if err := out.WriteRow(inventory.Row{ID: it.ID, Size: it.Size, Provider: providers[h.Provider].Name, Copying: h.Due > now}); err != nil {
				return err
			}
		}
		if !coded {
			return nil
		}
		return exportLayouts(out, a.Version, it)
	})
	return cmp.Or(err, out.Flush())
}
