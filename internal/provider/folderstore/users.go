package folderstore

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A User is a provider, mesh or archive that a folder has been served for. Each has an
// empty file, since what one has released another may still need.
type User string

// KeyUser is the provider with a key.
func KeyUser(key keys.SignKey) User { return User("provider-" + hex.EncodeToString(key[:])) }

// ArchiveUser is the archive with a key, which uploads to a daemon that follows no mesh.
func ArchiveUser(key keys.SignKey) User { return User("archive-" + hex.EncodeToString(key[:])) }

// MeshUser is the mesh with a name, which it keeps when it is founded again.
func MeshUser(name string) User { return User("mesh-" + mesh.Sum("store user", []byte(name)).Short()) }

func (f *Folder) users() string { return filepath.Join(f.StateDir(), "users") }

// Note records a user of the folder.
func (f *Folder) Note(u User) error { return durable.Ensure(filepath.Join(f.users(), string(u)), nil) }

// OnlyFor returns an error if the folder has had any other user than these.
func (f *Folder) OnlyFor(users ...User) error {
	entries, err := os.ReadDir(f.users())
	for _, entry := range entries {
		if name := entry.Name(); name[0] != '.' && !slices.Contains(users, User(name)) {
			return fmt.Errorf("this folder has also been served for another provider key or mesh, or another archive, whose copies could be deleted; if that is over, remove %s",
				filepath.Join(f.users(), name))
		}
	}
	return fault.IgnoreMissing(err)
}
