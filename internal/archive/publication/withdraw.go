package publication

import (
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
			return e.withdraw(path, f.ID)
		})
	})
	return next, withdrawn, err
}

// Withdraw takes out the paths that a drop covers. It reads all paths of the published folders that concerns selects,
// and asks goes about each, by the imported path that it stands for. That path is a link's own if a link was published.
func (s State) Withdraw(store Store, concerns func(folder string) bool, goes func(imported string, id mesh.ItemID) (bool, error)) (State, error) {
	concerned := s.Published()
	maps.DeleteFunc(concerned, func(_, folder string) bool { return !concerns(folder) })
	if len(concerned) == 0 {
		return s, nil
	}
	return s.edited(store, s.Folders, func(e *edit) error {
		for _, name := range inPathOrder(concerned) {
			err := e.scan(name+"/", func(path string, f nametree.PublicFile) error {
				going, err := goes(inside(concerned[name])+path[len(name+"/"):], f.ID)
				if err != nil || !going {
					return err
				}
				return e.withdraw(path, f.ID)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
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
			if err := e.scan(name+"/", func(path string, f nametree.PublicFile) error { return e.withdraw(path, f.ID) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// closing returns the binding that closes a public name. No file has its path.
func closing(name string) nametree.Binding { return nametree.Bind(name+"/", mesh.ItemID{}) }
