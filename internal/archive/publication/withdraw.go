package publication

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrNotPublished means that no folder is published under a name.
var ErrNotPublished = errors.New("nothing is published")

// Unpublish withdraws a public name, and counts its paths. Whoever has read them still knows them.
func (s State) Unpublish(store Store, name string) (next State, withdrawn uint64, err error) {
	if s.Folders[name] == "" {
		return s, 0, fmt.Errorf("%w as %q; 'auditmesh archive published' lists what is", ErrNotPublished, name)
	}
	next, err = s.edited(store, s.with(name, ""), func(e *edit) error {
		return e.scan(name+"/", func(path string, f nametree.PublicFile) error {
			withdrawn++
			return e.withdraw(path, f)
		})
	})
	return next, withdrawn, err
}

// A Drop says which published paths go. Its paths are the imported ones that those stand for.
type Drop struct {
	// Concerns selects the published folders. All their paths are read.
	Concerns func(folder string) bool
	// Goes is asked about each path, which is a link's own if a link was published.
	Goes func(imported string, id mesh.ItemID) (bool, error)
	// Links, if not nil, returns where a link that the drop leaves has led, newest first. A link that Goes
	// stays all the same if it leads to a published file which stays, and which has the link's bytes.
	Links func(imported string) ([]string, error)
}

// Withdraw takes out the paths that a drop covers.
func (s State) Withdraw(store Store, d Drop) (State, error) {
	concerned := s.Published()
	maps.DeleteFunc(concerned, func(_, folder string) bool { return !d.Concerns(folder) })
	if len(concerned) == 0 {
		return s, nil
	}
	return s.edited(store, s.Folders, func(e *edit) error {
		for _, name := range inPathOrder(concerned) {
			err := e.scan(name+"/", func(path string, f nametree.PublicFile) error {
				inFolder := path[len(name+"/"):]
				if going, err := d.Goes(inside(concerned[name])+inFolder, f.ID); err != nil || !going {
					return err
				}
				if stays, err := d.keepsLink(e, name, concerned[name], inFolder, f.ID); err != nil || stays {
					return err
				}
				return e.withdraw(path, f)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// keepsLink reports whether a path in a published folder is a link to a file there that stays published with an item.
func (d Drop) keepsLink(e *edit, name, folder, link string, id mesh.ItemID) (stays bool, _ error) {
	if d.Links == nil {
		return false, nil
	}
	targets, err := d.Links(inside(folder) + link)
	for i := 0; i < len(targets) && err == nil && !stays; i++ { // it may have been imported again since it was published
		file, found := resolve(func(path string) string {
			if path == link {
				return targets[i]
			}
			others, unread := d.Links(inside(folder) + path)
			err = cmp.Or(err, unread)
			return cmp.Or(others...)
		}, folder, link)
		if found && err == nil {
			stays, err = d.keepsFile(e, name+"/"+file, inside(folder)+file, id)
		}
	}
	return stays, err
}

func (d Drop) keepsFile(e *edit, path, imported string, id mesh.ItemID) (published bool, _ error) {
	if going, err := d.Goes(imported, id); err != nil || going {
		return false, err
	}
	err := e.scan(path, func(found string, f nametree.PublicFile) error {
		published = published || found == path && f.ID == id
		return nil
	})
	return published, err
}

// AfterLoss returns the state to go on with when s is not the newest, and the newest is lost.
//
// It publishes nothing, since paths of s may have been withdrawn since. The lost state may also have bound more
// paths, so each name of s is closed: it takes back only the paths that s knows, with their bytes.
// If the tree of s cannot be read either, pass readable as false, and the names take back none.
func (s State) AfterLoss(store Store, readable bool) (State, error) {
	if !readable {
		s.PublicHead = nametree.PublicHead{}
	}
	folders := map[string]string{}
	for name := range s.Folders {
		folders[name] = ""
	}
	return s.edited(store, folders, func(e *edit) error {
		for _, name := range inPathOrder(folders) {
			e.bindings = append(e.bindings, closing(name))
			if err := e.scan(name+"/", func(path string, f nametree.PublicFile) error { return e.withdraw(path, f) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// closing returns the binding that closes a public name. No file has its path.
func closing(name string) nametree.Binding { return nametree.Bind(name+"/", mesh.ItemID{}) }
