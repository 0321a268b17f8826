package publication

import (
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A Store keeps the items of the published names until providers hold them.
type Store interface {
	// OpenLog opens the log that some packs hold, to read it and to append to it.
	OpenLog(packs nametree.Packs) (Log, error)
	// SaveItem keeps a new item.
	SaveItem(data []byte) error
}

// A Log is an open log of a Store. What was appended is lost unless Save is called.
type Log interface {
	Read(into []byte, offset uint64) error
	Append(node []byte) (offset uint64, err error)
	// Save returns the packs of the whole log.
	Save() (nametree.Packs, error)
	Close()
}

// An edit makes the next tree. It is the only way to change one, so no path can leave without a binding.
type edit struct {
	old      nametree.Tree
	put      func(path string, value []byte) error // by rising path
	bindings []nametree.Binding                    // to add
}

// withdraw takes a path out, and binds it to the bytes that it had.
func (e *edit) withdraw(path string, f nametree.PublicFile) error {
	e.bindings = append(e.bindings, nametree.Bind(path, f.Content()))
	return e.put(path, nil)
}

// scan visits the published files whose paths have a prefix, as they were before the edit.
func (e *edit) scan(prefix string, visit func(path string, f nametree.PublicFile) error) error {
	return e.old.ScanPrefix(prefix, func(path string, value []byte) error {
		f, err := nametree.DecodePublicFile(value)
		if err != nil {
			return err
		}
		return visit(path, f)
	})
}

// EachFile visits the published files whose paths have a prefix, which has at least a public name and its slash.
func (s State) EachFile(store Store, prefix string, visit func(path string, f nametree.PublicFile) error) error {
	if name, _, _ := strings.Cut(prefix, "/"); s.Folders[name] == "" {
		return nil
	}
	log, err := store.OpenLog(s.Packs)
	if err != nil {
		return err
	}
	defer log.Close()
	return (&edit{old: nametree.Tree{Root: s.Root, Read: log.Read, Cache: new(nametree.Cache)}}).scan(prefix, visit)
}

// edited returns the state that has the given folders, and the tree that change makes. It saves the new items.
func (s State) edited(store Store, folders map[string]string, change func(*edit) error) (State, error) {
	log, err := store.OpenLog(s.Packs)
	if err != nil {
		return s, err
	}
	defer log.Close()

	e := &edit{old: nametree.Tree{Root: s.Root, Read: log.Read, Cache: new(nametree.Cache)}}
	root, err := e.old.Edit(log.Append, func(put func(string, []byte) error) error {
		e.put = put
		return change(e)
	})
	if err != nil {
		return s, err
	}
	if root, err = e.old.At(root).AddBindings(log.Append, e.bindings); err != nil {
		return s, err
	}
	if root == s.Root && maps.Equal(folders, s.Folders) {
		return s, nil
	}

	packs, err := log.Save()
	if err != nil {
		return s, err
	}
	next := State{Folders: folders, PublicHead: nametree.PublicHead{Packs: packs, Root: root}}
	return next, store.SaveItem(next.Encode())
}

// inPathOrder returns public names in the order of their paths, in which "a-b/" comes before "a/".
func inPathOrder(folders map[string]string) []string {
	return slices.SortedFunc(maps.Keys(folders), func(a, b string) int { return strings.Compare(a+"/", b+"/") })
}
