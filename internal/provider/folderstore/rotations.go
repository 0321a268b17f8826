package folderstore

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A mesh that is founded anew shows none of its archive's earlier keys, so their records would look like another
// archive's. So rotationsDir has an empty file for each rotation, named for the later user and then the earlier.
const rotationsDir, replaces = "v1/state/rotations", "-replaces-"

// NoteRotation records that a verdict has shown an archive's key to be replaced.
func (f *Folder) NoteRotation(from, to keys.SignKey) error {
	if err := f.CheckOwn(); err != nil {
		return err
	}
	if err := cmp.Or(makeFolder(f.StateDir()), makeFolder(f.path(rotationsDir))); err != nil {
		return err
	}
	return durable.Ensure(f.path(rotationsDir+"/"+string(ArchiveUser(to)+replaces+ArchiveUser(from))), nil)
}

// WithEarlierKeys returns users, and every key that the store in a folder has seen an archive among them replace.
func WithEarlierKeys(store string, users []User) []User {
	rotations, _ := someNames(filepath.Join(store, rotationsDir), -1) // without them, copies are only kept
	all := slices.Clone(users)
	for i := 0; i < len(all); i++ {
		for _, name := range rotations {
			if earlier, ok := strings.CutPrefix(name, string(all[i])+replaces); ok && !slices.Contains(all, User(earlier)) {
				all = append(all, User(earlier))
			}
		}
	}
	return all
}
