package publication

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// Wanted is what would be published without a theft: an earlier state, and the later edits of the keys that are not stolen.
type Wanted struct {
	Earlier State
	// Folders is as in State, after those edits.
	Folders map[string]string
	// edits has the last value that they gave each path, which is nil if they withdrew it.
	edits map[string][]byte
}

// WantedIn begins with the state from before a theft.
func WantedIn(earlier State) Wanted {
	w := Wanted{earlier, map[string]string{}, map[string][]byte{}}
	maps.Copy(w.Folders, earlier.Folders)
	return w
}

// Follow takes in the edit that led from one state to the next. It calls published for each path that the edit adds, with its public name.
func (w Wanted) Follow(store Store, before, after State, published func(name, path string)) error {
	for name, folder := range after.Folders {
		if before.Folders[name] != folder {
			w.Folders[name] = folder
		}
	}
	return before.read(store, func(was nametree.Tree) error {
		return after.read(store, func(is nametree.Tree) error {
			return nametree.Diff(was, is, func(path string, _, value []byte) error {
				if nametree.IsBinding(path) {
					return nil
				}
				if w.edits[path] = slices.Clone(value); value != nil {
					published(nameOf(path), path)
				}
				return nil
			})
		})
	})
}

// Restore publishes again the wanted paths that a thief has withdrawn or altered, if they pass a test. What was published or bound since stays.
func (s State) Restore(store Store, w Wanted, test func(name, path string, f nametree.PublicFile) bool) (State, error) {
	published := State{Folders: w.Folders}.Published()
	folders := map[string]string{}
	maps.Copy(folders, w.Folders)
	maps.Copy(folders, s.Folders)
	maps.Copy(folders, published)
	return s.edited(store, folders, func(e *edit) error {
		missing := map[string][]byte{}
		consider := func(path string, value []byte) error {
			if value == nil || published[nameOf(path)] == "" {
				return nil
			}
			now, errNow := e.old.Get(path)
			f, err := nametree.DecodePublicFile(value)
			if err = cmp.Or(errNow, err); err == nil && !bytes.Equal(now, value) && test(nameOf(path), path, f) {
				missing[path] = slices.Clone(value)
			}
			return err
		}
		err := w.Earlier.read(store, func(earlier nametree.Tree) error {
			return earlier.List("", "", "", func(path string, value []byte) error {
				if _, edited := w.edits[path]; edited {
					return nil
				}
				return consider(path, value)
			})
		})
		for _, path := range slices.Sorted(maps.Keys(w.edits)) {
			err = cmp.Or(err, consider(path, w.edits[path]))
		}
		for _, path := range slices.Sorted(maps.Keys(missing)) {
			err = cmp.Or(err, e.put(path, missing[path]))
		}
		return err
	})
}

// read calls use with the state's tree.
func (s State) read(store Store, use func(nametree.Tree) error) error {
	log, err := store.OpenLog(s.Packs)
	if err != nil {
		return err
	}
	defer log.Close()
	return use(nametree.Tree{Root: s.Root, Read: log.Read, Cache: new(nametree.Cache)})
}

// nameOf returns the public name that a path begins with.
func nameOf(path string) string {
	name, _, _ := strings.Cut(path, "/")
	return name
}
