package archive

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Groups returns the groups that can read private folders. It needs the root key.
func (a *Archive) Groups() ([]group.Group, error) {
	root, err := a.Root()
	if err != nil {
		return nil, err
	}
	return group.All(a.Version, root)
}

// GroupKeys returns the keys of the groups that a member is in. With no member it returns those of all, which needs the root key.
func (a *Archive) GroupKeys(member *keys.Secret) (all []group.Keys, err error) {
	if member != nil {
		return group.Granted(a.Version, member)
	}
	groups, err := a.Groups()
	for _, g := range groups {
		all = append(all, g.Keys)
	}
	return all, err
}

// CreateGroup signs a change that adds a group, unless one has its name and members already.
func (a *Archive) CreateGroup(made group.Group, members ...group.Member) error {
	return a.changeGroup(made.Name, func(g *group.Group, exists bool) error {
		if !exists {
			*g = made
			return addMembers(g, members)
		}
		before := len(g.Members)
		if err := addMembers(g, members); err != nil || len(g.Members) != before || before != len(members) {
			return fmt.Errorf("the archive has a group %q already; 'auditmesh archive group add' gives it more members", g.Name)
		}
		return ErrNoChange
	})
}

// AddMembers signs a change that lets members read all that a group has, and will have.
func (a *Archive) AddMembers(name string, members ...group.Member) error {
	return a.changeGroup(name, func(g *group.Group, exists bool) error {
		if !exists {
			return errNoGroup(name)
		}
		before := len(g.Members)
		if err := addMembers(g, members); err != nil || len(g.Members) > before {
			return err
		}
		return ErrNoChange
	})
}

func addMembers(g *group.Group, members []group.Member) error {
	for _, m := range members {
		i := slices.IndexFunc(g.Members, func(old group.Member) bool { return old.Name == m.Name || old.SameKey(m) })
		switch {
		case i < 0:
			g.Members = append(g.Members, m)
		case g.Members[i].Name != m.Name:
			return fmt.Errorf("%q has the key of %q, who is in group %q already", m.Name, g.Members[i].Name, g.Name)
		case !g.Members[i].SameKey(m):
			return fmt.Errorf("group %q has another key under the name %q; remove that member first", g.Name, m.Name)
		}
	}
	return nil
}

// RemoveMembers signs a change that takes members out of a group, and gives it a key that they never get.
func (a *Archive) RemoveMembers(name string, members ...string) error {
	return a.changeGroup(name, func(g *group.Group, exists bool) error {
		if !exists {
			return errNoGroup(name)
		}
		for _, member := range members {
			if !slices.ContainsFunc(g.Members, func(m group.Member) bool { return m.Name == member }) {
				return fmt.Errorf("group %q has no member %q; 'auditmesh archive group' lists them", name, member)
			}
		}
		g.Members = slices.DeleteFunc(g.Members, func(m group.Member) bool { return slices.Contains(members, m.Name) })
		g.Renew()
		return nil
	})
}

func errNoGroup(name string) error {
	return fmt.Errorf("the archive has no group %q; 'auditmesh archive group create' makes one", name)
}

// changeGroup signs, with the root, what edit does to the group with a name.
func (a *Archive) changeGroup(name string, edit func(g *group.Group, exists bool) error) error {
	defer func(working *keys.Secret) { a.Secret = working }(a.Secret)
	if err := a.ActAsRoot(); err != nil {
		return err
	}
	if err := a.Begin(); err != nil {
		return err
	}
	groups, err := group.All(a.Version, a.Secret)
	if err != nil {
		return err
	}
	var g group.Group
	i := slices.IndexFunc(groups, func(g group.Group) bool { return g.Name == name })
	if i >= 0 {
		g = groups[i]
	}
	former := slices.Clone(g.Members)
	if err := edit(&g, i >= 0); err != nil {
		return err
	}
	var d catalog.Draft
	if err := g.Put(&d, a.Version, a.Secret, former); err != nil {
		return err
	}
	return a.Commit(d)
}

// handGroupsOver makes a draft encrypt every group to a new root. Each gets a new key, since the old root may be stolen.
func (a *Archive) handGroupsOver(d *catalog.Draft, old, next *keys.Secret) error {
	groups, err := group.All(a.Version, old)
	for _, g := range groups {
		g.Renew()
		if err := g.Put(d, a.Version, next, g.Members); err != nil {
			return err
		}
	}
	return err
}
