package publication

import (
	"bytes"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Restore publishes again the paths that an earlier state published, after a thief has withdrawn or altered them.
// It leaves out those whose items fail a test. What was published or bound since stays.
func (s State) Restore(store Store, earlier State, wanted func(mesh.ItemID) bool) (State, error) {
	log, err := store.OpenLog(earlier.Packs)
	if err != nil {
		return s, err
	}
	defer log.Close()
	was := &edit{old: nametree.Tree{Root: earlier.Root, Read: log.Read, Cache: new(nametree.Cache)}}

	folders := map[string]string{}
	maps.Copy(folders, earlier.Folders)
	maps.Copy(folders, s.Folders)
	maps.Copy(folders, earlier.Published())
	return s.edited(store, folders, func(e *edit) error {
		for _, name := range inPathOrder(earlier.Published()) {
			err := was.scan(name+"/", func(path string, f nametree.PublicFile) error {
				now, err := e.old.Get(path)
				if err != nil || bytes.Equal(now, f.Encode()) || !wanted(f.ID) {
					return err
				}
				return e.put(path, f.Encode())
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
