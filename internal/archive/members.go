package archive

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/score"
)

// members is a change to the charter and the providers in the making.
type members struct {
	charter     *mesh.Charter
	nextAuditor mesh.AuditorID
	providers   []catalog.Provider
	providerIDs map[string]mesh.ProviderID
	edited      map[mesh.ProviderID]catalog.Provider
	nextKey     *keys.Secret // the archive's, if it is rotated
}

func newMembers(charter mesh.Charter, nextAuditor mesh.AuditorID, providers []catalog.Provider) *members {
	charter.Roster, charter.Clients = slices.Clone(charter.Roster), slices.Clone(charter.Clients)
	m := &members{&charter, nextAuditor, providers, map[string]mesh.ProviderID{}, map[mesh.ProviderID]catalog.Provider{}, nil}
	for _, p := range providers {
		m.providerIDs[p.Name] = p.ID
	}
	return m
}

// editMembers signs the change that edit makes, if it makes any.
func (a *Archive) editMembers(edit func(*members) error) error {
	if err := a.Begin(); err != nil {
		return err
	}
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	m := newMembers(*o.Charter, a.Version.NextAuditor(), a.Version.Providers())
	if err := edit(m); err != nil {
		return err
	}
	d := catalog.Draft{Providers: slices.Collect(maps.Values(m.edited))}
	if m.charter.Hash() != o.Charter.Hash() {
		d.Charter = m.charter
	} else if len(d.Providers) == 0 {
		return ErrNoChange
	}
	if !slices.Equal(m.charter.Roster, o.Charter.Roster) {
		if err := a.Guard(m.charter.Roster); err != nil {
			return err
		}
	}
	if m.nextKey != nil {
		if d.Items, err = a.keyNote(m.nextKey); err != nil {
			return err
		}
	}
	return a.commitBefore(o.Scheduled, o, d, cmp.Or(m.nextKey, a.Secret))
}

func (m *members) seat(name string) int {
	return slices.IndexFunc(m.charter.Roster, func(a mesh.Auditor) bool { return a.Name == name })
}

func (m *members) client(name string) int {
	return slices.IndexFunc(m.charter.Clients, func(c mesh.Client) bool { return c.Name == name })
}

func (m *members) has(role Role, name string) bool {
	switch role {
	case RoleAuditor:
		return m.seat(name) >= 0
	case RoleClient:
		return m.client(name) >= 0
	}
	_, ok := m.providerIDs[name]
	return ok
}

// put adds parties, or replaces their records. The two are kept apart so that
// a newcomer cannot take over a member by sending a record with its name.
func (m *members) put(records []Record, replace bool) error {
	for _, r := range records {
		if err := r.Check(); err != nil {
			return fmt.Errorf("record of %q: %w", r.Name, err)
		}
		switch known := m.has(r.Role, r.Name); {
		case r.Role == RoleArchive:
			return fmt.Errorf("%q is an archive's record, and a mesh has one archive", r.Name)
		case known && !replace:
			return fmt.Errorf("there already is one %s named %q; `archive update` replaces its record", r.Role, r.Name)
		case !known && replace:
			return fmt.Errorf("there is no %s named %q; `archive add` adds one", r.Role, r.Name)
		}
		m.putOne(r)
	}
	return nil
}

func (m *members) putOne(r Record) {
	c := m.charter
	switch r.Role {
	case RoleAuditor:
		if seat := m.seat(r.Name); seat >= 0 {
			c.Roster[seat] = r.Auditor(c.Roster[seat].ID)
			return
		}
		c.Roster = append(c.Roster, r.Auditor(m.nextAuditor))
		m.nextAuditor++
	case RoleClient:
		if i := m.client(r.Name); i >= 0 {
			c.Clients[i].Key = r.Keys.Sign
			return
		}
		c.Clients = append(c.Clients, mesh.Client{Name: r.Name, Key: r.Keys.Sign})
	default:
		if _, known := m.providerIDs[r.Name]; !known {
			m.providerIDs[r.Name] = mesh.ProviderID(len(m.providerIDs))
		}
		m.setProvider(r.provider(m.providerIDs[r.Name]))
	}
}

func (m *members) setProvider(p catalog.Provider) {
	if int(p.ID) >= len(m.providers) || m.providers[p.ID] != p {
		m.edited[p.ID] = p
	}
}

// Add admits auditors, providers and clients, in one change.
func (a *Archive) Add(records ...Record) error {
	return a.editMembers(func(m *members) error { return m.put(records, false) })
}

// Update replaces the records of members with the same roles and names: new
// keys, addresses or offers. They keep their IDs, and with them their history.
// A retired provider comes back into service.
func (a *Archive) Update(records ...Record) error {
	return a.editMembers(func(m *members) error { return m.put(records, true) })
}

// Remove takes auditors or clients out of the charter.
func (a *Archive) Remove(role Role, names ...string) error {
	return a.editMembers(func(m *members) error {
		for _, name := range names {
			if seat := m.seat(name); role == RoleAuditor && seat >= 0 {
				m.charter.Roster = slices.Delete(m.charter.Roster, seat, seat+1)
			} else if i := m.client(name); role == RoleClient && i >= 0 {
				m.charter.Clients = slices.Delete(m.charter.Clients, i, i+1)
			} else {
				return fmt.Errorf("the charter has no %s named %q", role, name)
			}
		}
		return nil
	})
}

// EditProvider changes a provider's address or offer, or retires it once it
// holds nothing.
func (a *Archive) EditProvider(name string, edit func(*catalog.Provider)) error {
	return a.editMembers(func(m *members) error {
		p, err := a.Provider(name)
		if err == nil {
			edit(&p)
			m.setProvider(p)
		}
		return err
	})
}

func SetParams(p *mesh.Params, values map[string]uint64) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if err := p.Set(name, values[name]); err != nil {
			return err
		}
	}
	if rules, set := values["rules"]; set && !score.Supports(rules) {
		return fmt.Errorf("this build does not know version %d of the scoring rules", rules)
	}
	return nil
}

// RotateKey hands the right to sign later changes to next. It takes the secret
// itself, since a key that nobody holds would end the chain for good.
func (a *Archive) RotateKey(next *keys.Secret) error {
	return a.editMembers(func(m *members) error {
		m.charter.Archive, m.nextKey = next.Public().Sign, next
		return nil
	})
}
