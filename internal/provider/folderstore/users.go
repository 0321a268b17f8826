package folderstore

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A User is a provider, mesh or archive that a folder has been served for. Each has an
// empty file, since what one has released another may still need.
type User string

const keyPrefix = "provider-"

// KeyUser is the provider with a key.
func KeyUser(key keys.SignKey) User { return User(keyPrefix + hex.EncodeToString(key[:])) }

// ArchiveUser is the archive with a key, which uploads to a daemon that follows no mesh.
func ArchiveUser(key keys.SignKey) User { return User("archive-" + hex.EncodeToString(key[:])) }

// MeshUser is the mesh with a name, which it keeps when it is founded again.
func MeshUser(name string) User { return User("mesh-" + mesh.Sum("store user", []byte(name)).Short()) }

// Keyless is a daemon that was run with no key. Any mesh may list it.
const Keyless User = "keyless"

// userPrefix begins the name of a user's file. That lies beside the identity, so that it comes and goes with the items.
const userPrefix = "user-"

// usersDir has a second file for each user. Earlier releases look only there, and it needs no identity.
const usersDir = "v1/state/users"

// ErrUnrecorded is wrapped by the errors of Enter.
var ErrUnrecorded = errors.New("so others could prune this daemon's copies")

// Enter records users in usersDir, unless the store knows them. It does nothing while the store is not there.
func (f *Folder) Enter(users ...User) (err error) {
	if f.CheckOwn() == nil {
		known, _ := UsersOf(f.root) // those that cannot be read are written
		for _, u := range users {
			if known[u] == nil {
				err = cmp.Or(err, f.enter(u))
			}
		}
	}
	return err
}

// EnterIfPruned is Enter for a store that records a provider's key. No other is pruned, so it may be served read-only.
func (f *Folder) EnterIfPruned(users ...User) error {
	known, _ := UsersOf(f.root) // a failing disk is no reason to stop
	if len(known.Keys()) == 0 {
		return nil
	}
	return f.Enter(slices.DeleteFunc(slices.Clone(users), func(u User) bool { return known[u] != nil })...)
}

func (f *Folder) enter(u User) error {
	path := f.path(usersDir + "/" + string(u))
	err := cmp.Or(makeFolder(f.StateDir()), makeFolder(f.path(usersDir)))
	if err == nil {
		err = durable.Ensure(path, nil)
	}
	if err != nil {
		return fmt.Errorf("cannot make the empty file %s, %w: %w", path, ErrUnrecorded, err)
	}
	return nil
}

// Note records a user of the store, which must have an identity, in both places.
func (f *Folder) Note(u User) error {
	if err := f.CheckOwn(); err != nil {
		return err
	}
	return cmp.Or(durable.Ensure(f.path(storage.ItemsDir+"/"+userPrefix+string(u)), nil), f.enter(u))
}

// Users has the paths of each user's files.
type Users map[User][]string

// UsersOf returns those of the store in a folder.
func UsersOf(store string) (Users, error) {
	users := Users{}
	for dir, prefix := range map[string]string{storage.ItemsDir: userPrefix, usersDir: ""} {
		names, err := someNames(filepath.Join(store, dir), -1)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if user, ok := strings.CutPrefix(name, prefix); ok && name[0] != '.' {
				users[User(user)] = append(users[User(user)], filepath.Join(store, dir, name))
			}
		}
	}
	return users, nil
}

// Keys returns those of the users that are providers.
func (u Users) Keys() (found []keys.SignKey) {
	for user := range u {
		var key keys.SignKey
		if text, ok := strings.CutPrefix(string(user), keyPrefix); ok && key.UnmarshalText([]byte(text)) == nil {
			found = append(found, key)
		}
	}
	return found
}

// Only returns an error if there is any other user than these.
func (u Users) Only(users ...User) error {
	others := maps.Clone(u)
	for _, user := range users {
		delete(others, user)
	}
	if paths := slices.Concat(slices.Collect(maps.Values(others))...); len(paths) > 0 {
		slices.Sort(paths)
		return fmt.Errorf("this folder has also been served for another provider key or mesh, or another archive, or with no key, and those copies could be deleted; if that is over, remove %s",
			strings.Join(paths, " "))
	}
	return nil
}

// OnlyFor is Users.Only for the folder's users, with the earlier keys of any archive among those given.
func (f *Folder) OnlyFor(users ...User) error {
	all, err := UsersOf(f.root)
	return cmp.Or(err, all.Only(WithEarlierKeys(f.root, users)...))
}

// CheckKeyed returns an error if the store records no provider's key, so that EnterIfPruned lets a daemon serve it unrecorded.
func (f *Folder) CheckKeyed() error {
	all, err := UsersOf(f.root)
	if err == nil && len(all.Keys()) == 0 {
		return errors.New("this folder records no provider's key, so a daemon may be serving it for another mesh unseen; if none is, serve it with --key first")
	}
	return err
}

// onlyOneDaemon returns an error if the folder has been served under two keys, or with none.
func (u Users) onlyOneDaemon() error {
	daemons := Users{}
	if u[Keyless] != nil {
		daemons[Keyless] = u[Keyless]
	}
	if keys := u.Keys(); len(keys) > 1 {
		for _, key := range keys {
			daemons[KeyUser(key)] = u[KeyUser(key)]
		}
	}
	return daemons.Only()
}
