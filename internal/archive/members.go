package archive

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// members is a change to the charter and the providers in the making.
type members struct {
	charter     *mesh.Charter
	nextAuditor mesh.AuditorID
	providers   []catalog.Provider
	providerIDs map[string]mesh.ProviderID
	edited      map[mesh.ProviderID]catalog.Provider
}

func newMembers(charter mesh.Charter, nextAuditor mesh.AuditorID, providers []catalog.Provider) *members {
	charter.Roster, charter.Clients = slices.Clone(charter.Roster), slices.Clone(charter.Clients)
	m := &members{&charter, nextAuditor, providers, map[string]mesh.ProviderID{}, map[mesh.ProviderID]catalog.Provider{}}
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
	for _, p := range d.Providers {
		if err := CheckPublicNames(p); err != nil && m.arrives(p) && a.RefusesPrivateNames() {
			return err
		}
	}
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
	return a.commitBefore(o.Scheduled, o, d)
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
	given := map[[2]string]bool{}
	for _, r := range records {
		if err := r.Check(); err != nil {
			return fmt.Errorf("record of %q: %w", r.Name, err)
		}
		member := [2]string{string(r.Role), r.Name}
		if given[member] {
			return fmt.Errorf("two of these records are of %s %q; give only the right one, or ask one sender for another name", r.Role, r.Name)
		}
		given[member] = true
		switch known := m.has(r.Role, r.Name); {
		case r.Role == RoleArchive:
			return fmt.Errorf("%q is an archive's record, and a mesh has one archive", r.Name)
		case known && !replace:
			return m.nameTaken(r)
		case !known && r.Role == RoleProvider && strings.TrimSpace(r.Name) != r.Name:
			return fmt.Errorf("provider %q has a space at the start or end of its name, so no inventory could name it", r.Name)
		case !known && replace:
			return fmt.Errorf("there is no %s named %q; `archive add` adds one", r.Role, r.Name)
		}
		m.putOne(r)
	}
	return m.checkAddresses()
}

// nameTaken explains why a record cannot be added under a member's name. Only the same key shows
// that it is the same party: an update would give anyone else the member's copies and pay.
func (m *members) nameTaken(r Record) error {
	var key keys.SignKey
	switch r.Role {
	case RoleAuditor:
		key = m.charter.Roster[m.seat(r.Name)].Keys.Sign
	case RoleClient:
		key = m.charter.Clients[m.client(r.Name)].Key
	default:
		key = m.provider(m.providerIDs[r.Name]).Key
	}
	if key == r.Keys.Sign && key != (keys.SignKey{}) {
		return fmt.Errorf("there already is one %s named %q, with this key; `archive update` changes its record", r.Role, r.Name)
	}
	return fmt.Errorf("there already is one %s named %q, and this record does not have its key; ask the sender for a record with another name", r.Role, r.Name)
}

// checkAddresses refuses to put a provider at another's address, where it would be paid for that one's copies,
// or at one that the auditors may misread.
func (m *members) checkAddresses() error {
	if len(m.edited) == 0 {
		return nil
	}
	users := map[string]catalog.Provider{}
	for id := range mesh.ProviderID(len(m.providerIDs)) {
		p := m.provider(id)
		if p.Retired {
			continue
		}
		address := AddressOf(p.URL)
		if other, taken := users[address]; taken && (m.arrives(p) || m.arrives(other)) {
			return fmt.Errorf("providers %q and %q would both be at %s, and each needs an address of its own", other.Name, p.Name, p.URL)
		}
		users[address] = p
	}
	return nil
}

// arrives reports whether this change puts a provider into service at its address.
func (m *members) arrives(p catalog.Provider) bool {
	return int(p.ID) >= len(m.providers) || m.providers[p.ID].URL != p.URL || m.providers[p.ID].Retired
}

// provider returns a provider as this change leaves it so far. A new one has only its ID.
func (m *members) provider(id mesh.ProviderID) catalog.Provider {
	if p, ok := m.edited[id]; ok {
		return p
	}
	if int(id) < len(m.providers) {
		return m.providers[id]
	}
	return catalog.Provider{ID: id}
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
		m.setProvider(r.applyTo(m.provider(m.providerIDs[r.Name])))
	}
}

func (m *members) setProvider(p catalog.Provider) {
	if int(p.ID) >= len(m.providers) || m.providers[p.ID] != p {
		m.edited[p.ID] = p
	} else {
		delete(m.edited, p.ID)
	}
}

// Add admits auditors, providers and clients, in one change.
func (a *Archive) Add(records ...Record) error {
	return a.editMembers(func(m *members) error { return m.put(records, false) })
}

// Update gives members with the same roles and names the keys, addresses and terms that the
// records state. They keep their IDs, and with them their history. A retired provider comes
// back into service.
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
		if err != nil {
			return err
		}
		edit(&p)
		if m.arrives(p) && !p.Retired {
			if err := cmp.Or(p.Check(), CheckProviderURL(p)); err != nil {
				return err
			}
		}
		m.setProvider(p)
		return m.checkAddresses()
	})
}

// SetParams gives parameters the values that the operator named.
func SetParams(p *mesh.Params, values map[string]uint64) error {
	if version, set := values["rules"]; set && version != p.Rules {
		return fmt.Errorf("the rules are of version %d, and cannot be set to version %d; only 'auditmesh archive upgrade' changes them", p.Rules, version)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if err := p.Set(name, values[name]); err != nil {
			return err
		}
	}
	return nil
}
