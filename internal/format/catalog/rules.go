package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A transition takes a change's edits one by one, refusing those that break a
// rule, and keeps the state that results. It touches no file.
type transition struct {
	header      *Header
	charter     *mesh.Charter
	nextAuditor uint64
	providers   []Provider
	totals      Totals
}

// anySchedule is the most lenient schedule, for charters that no genesis binds.
var anySchedule = mesh.NewSchedule(time.Unix(0, 0), 30*24*time.Hour)

// setCharter replaces the charter, unless data is empty. g may be nil.
func (t *transition) setCharter(data []byte, g *mesh.Genesis) error {
	if len(data) == 0 && t.charter != nil {
		return nil
	}
	if len(data) == 0 {
		return refuse("the first change must carry a charter")
	}
	charter, err := mesh.DecodeCharter(data)
	if err != nil {
		return refuse("%w", err)
	}
	schedule, test := anySchedule, true
	schedule.GraceMillis = schedule.EpochMillis / 3
	if g != nil && t.header.Seq > g.Catalog.Seq {
		schedule, test = g.Schedule, g.Test
	}
	if err := charter.Check(schedule, test); err != nil {
		return refuse("%w", err)
	}
	if t.charter == nil && charter.Archive != t.header.Signer {
		return refuse("the first change must be signed by the archive key that it names")
	}
	if err := t.checkNewcomers(charter.Roster); err != nil {
		return err
	}
	t.charter = charter
	t.nextAuditor = max(t.nextAuditor, uint64(charter.Roster[len(charter.Roster)-1].ID)+1)
	return nil
}

func (t *transition) checkNewcomers(roster mesh.Roster) error {
	var old mesh.Roster
	if t.charter != nil {
		old = t.charter.Roster
	}
	for _, a := range roster {
		seat, sitting := old.Seat(a.ID)
		if !sitting && (uint64(a.ID) < t.nextAuditor || a.ID == math.MaxUint32) {
			return refuse("auditor %q: ID %d is not free; the next is %d", a.Name, a.ID, t.nextAuditor)
		}
		if sitting && old[seat].Keys == a.Keys {
			continue
		}
		if err := a.Keys.Check(); err != nil {
			return refuse("auditor %q: %w", a.Name, err)
		}
	}
	return nil
}

// setProviders applies the providers' part of a change, which trie.CheckEdits accepted.
func (t *transition) setProviders(part []byte) error {
	edits, records := cutProviders(part)
	if len(records) > 0 && !t.charter.Tagged() {
		return refuse("typed records need rules %d; run 'auditmesh archive upgrade'", mesh.FirstTaggedRules)
	}
	if len(edits) == 0 {
		return nil
	}
	t.providers = slices.Clone(t.providers)
	editedNames := map[string]bool{} // any other name is known to be unique
	for r, rest, ok := trie.CutRecord(edits); ok; r, rest, ok = trie.CutRecord(rest) {
		p, err := decodeProvider(r.Key, r.Value)
		if err == nil {
			err = p.Check()
		}
		switch next := len(t.providers); {
		case err != nil:
			return refuse("%w", err)
		case !p.Fields.IsZero() && !t.charter.Tagged():
			return refuse("provider %q: tagged fields need rules %d", p.Name, mesh.FirstTaggedRules)
		case int(p.ID) > next:
			return refuse("provider %q has ID %d, but the next free ID is %d", p.Name, p.ID, next)
		case int(p.ID) == next:
			t.providers = append(t.providers, p)
		default:
			t.providers[p.ID] = p
		}
		editedNames[p.Name] = true
	}
	named := make(map[string]mesh.ProviderID, len(editedNames))
	for _, p := range t.providers {
		if !editedNames[p.Name] {
			continue
		}
		if other, taken := named[p.Name]; taken {
			return refuse("providers %d and %d are both named %q", other, p.ID, p.Name)
		}
		named[p.Name] = p.ID
	}
	return nil
}

// cutProviders divides the providers' part of a change where its typed records begin.
func cutProviders(part []byte) (providers, records []byte) {
	records = part
	for r, rest, ok := trie.CutRecord(records); ok && !isRecord(r.Key); r, rest, ok = trie.CutRecord(records) {
		records = rest
	}
	return part[:len(part)-len(records)], records
}

// setItem replaces old by next. Either is nil if the item is not listed.
func (t *transition) setItem(id mesh.ItemID, old, next *Item) error {
	if old == nil && next == nil {
		return refuse("item %s cannot be dropped: it is not in the catalog", id)
	}
	if old != nil {
		t.totals.Items--
		t.totals.Placements -= uint64(len(old.Holders))
		t.totals.Bytes -= uint64(len(old.Holders)) * old.Size
	}
	if next == nil {
		return nil
	}
	t.totals.Items++
	t.totals.Placements += uint64(len(next.Holders))
	t.totals.Bytes += uint64(len(next.Holders)) * next.Size
	if t.totals.Bytes > MaxTotalBytes {
		return refuse("the catalog would pass the limit of %d bytes placed", uint64(MaxTotalBytes))
	}
	if err := next.Check(); err != nil {
		return refuse("item %s: %w", id, err)
	}
	if old == nil {
		return t.checkHolders(Item{}, *next)
	}
	if old.Size != next.Size {
		return refuse("item %s has %d bytes, not %d; to correct its size, drop it first", id, old.Size, next.Size)
	}
	return t.checkHolders(*old, *next)
}

// checkHolders bounds the time for copying, in which a copy is not audited.
func (t *transition) checkHolders(old, next Item) error {
	latest := t.header.NotBefore + mesh.Epoch(t.charter.Params.CopyEpochs)
	for _, h := range next.Holders {
		was, held := old.Holder(h.Provider)
		switch {
		case int(h.Provider) >= len(t.providers):
			return refuse("item %s: there is no provider %d", next.ID, h.Provider)
		case t.providers[h.Provider].Retired:
			return refuse("item %s: provider %q is retired", next.ID, t.providers[h.Provider].Name)
		case held && h.Due > was.Due:
			return refuse("item %s: the time for provider %d to copy it cannot be extended", next.ID, h.Provider)
		case !held && h.Due > latest:
			return refuse("item %s: a copy is due in epoch %d, but the time for copying ends in epoch %d (not-before plus copy_epochs)",
				next.ID, h.Due, latest)
		}
	}
	return nil
}
