package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Difference is one field of a member that a change altered.
type Difference struct {
	Field string `json:"field"`
	From  string `json:"from"`
	To    string `json:"to"`
}

// Members is the roster, clients and providers of one version of the catalog.
type Members struct {
	charter   *mesh.Charter
	providers map[string]catalog.Provider
}

// Members returns those of the newest version that has been read.
func (a *Archive) Members() Members {
	m := Members{a.Version.Charter(), map[string]catalog.Provider{}}
	for _, p := range a.Version.Providers() {
		m.providers[p.Name] = p
	}
	return m
}

// Since returns how a member differs from what it was, or nothing if either version lacks it.
func (m Members) Since(before Members, role Role, name string) (differences []Difference) {
	was, now := before.fields(role, name), m.fields(role, name)
	for i := range min(len(was), len(now)) {
		if was[i].value != now[i].value {
			differences = append(differences, Difference{was[i].name, was[i].value, now[i].value})
		}
	}
	return differences
}

type field struct{ name, value string }

func (m Members) fields(role Role, name string) []field {
	if p, ok := m.providers[name]; ok && role == RoleProvider {
		return []field{
			{"key", fmt.Sprintf("%x", p.Key[:])}, {"url", p.URL}, {"kind", p.Kind.String()}, {"payee", cmp.Or(p.Payee, p.Name)},
			{"capacity", fmt.Sprint(p.Capacity)}, {"runs_jobs", fmt.Sprint(p.RunsJobs)}, {"retired", fmt.Sprint(p.Retired)},
		}
	}
	if i := slices.IndexFunc(m.charter.Roster, func(a mesh.Auditor) bool { return a.Name == name }); i >= 0 && role == RoleAuditor {
		a := m.charter.Roster[i]
		return []field{{"key", fmt.Sprintf("%x", a.Keys.Sign[:])}, {"url", a.URL}, {"peer", a.Peer}}
	}
	if i := slices.IndexFunc(m.charter.Clients, func(c mesh.Client) bool { return c.Name == name }); i >= 0 && role == RoleClient {
		return []field{{"key", fmt.Sprintf("%x", m.charter.Clients[i].Key[:])}}
	}
	return nil
}
