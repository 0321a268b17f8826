// Package member is a provider's side of its requests to the archive.
//
// A request is written to the store's folder before it is sent, and is repeated until the
// archive's signed answer is final. The daemon and the provider's commands may both send.
package member

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// The folder inside a store, and its files.
const (
	FolderName   = folderstore.MemberDir
	KeyFile      = folderstore.MemberKey
	GenesisFile  = "genesis.json"
	SettingsFile = "settings.yaml"
	stateFile    = "requests.json"
	lockFile     = "requests.lock"
)

// ErrNotJoined means that a store has no member's folder.
var ErrNotJoined = errors.New("`auditmesh provider join` has not been run in this folder, or its disk is not mounted")

// A Folder has all that a daemon needs to start again: its key, its mesh and its requests.
type Folder struct {
	Secret  *keys.Secret
	Genesis *mesh.Genesis
	dir     string
	keyText []byte // of KeyFile, when the folder was opened
}

// Open opens the folder inside a store.
func Open(store string) (f *Folder, err error) {
	f = &Folder{dir: filepath.Join(store, FolderName)}
	if f.Genesis, err = mesh.LoadGenesis(f.Path(GenesisFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", store, ErrNotJoined)
	} else if err != nil {
		return nil, err
	}
	if f.Secret, err = keys.Load(f.Path(KeyFile)); err != nil {
		return nil, err
	}
	f.keyText, err = osfile.ReadFile(f.Path(KeyFile))
	return f, err
}

// checkOwn returns an error if another provider's disk has taken the folder's place.
func (f *Folder) checkOwn() error {
	if now, err := osfile.ReadFile(f.Path(KeyFile)); err == nil && !bytes.Equal(now, f.keyText) {
		return fmt.Errorf("%s has changed; mount the right disk, or restart the daemon", f.Path(KeyFile))
	}
	return nil
}

// Create makes the folder, or opens one that is there. It replaces no key and no genesis.
// With a nil secret, a new folder gets a new key.
func Create(store string, genesis *mesh.Genesis, secret *keys.Secret) (*Folder, error) {
	f := &Folder{dir: filepath.Join(store, FolderName)}
	if err := durable.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	if err := f.locked(func() error { return f.fill(genesis, secret) }); err != nil {
		return nil, err
	}
	f, err := Open(store)
	switch {
	case err != nil:
		return nil, err
	case f.Genesis.ID() != genesis.ID():
		return nil, fmt.Errorf("%s is for another mesh, %q; give each mesh a folder of its own", store, f.Genesis.Name)
	case secret != nil && secret.Public() != f.Secret.Public():
		return nil, fmt.Errorf("%s already has another key", store)
	}
	return f, nil
}

// fill writes the genesis last, since Open takes that to mean that the folder is whole.
func (f *Folder) fill(genesis *mesh.Genesis, secret *keys.Secret) error {
	if secret == nil {
		secret = keys.Generate()
	}
	if _, err := os.Lstat(f.Path(KeyFile)); errors.Is(err, fs.ErrNotExist) {
		if err := secret.Save(f.Path(KeyFile)); err != nil {
			return err
		}
	}
	if _, err := os.Lstat(f.Path(GenesisFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.WriteFile(f.Path(GenesisFile), genesis.Encode())
}

// Path returns the path of one of the folder's files.
func (f *Folder) Path(name string) string { return filepath.Join(f.dir, name) }

func (f *Folder) locked(work func() error) error {
	lock := flock.New(f.Path(lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(work(), lock.Close())
}

// State returns the state as it is now.
func (f *Folder) State() (State, error) { return f.Update(func(*State) {}) }

// Update changes the state, and returns it once it is on disk. Other processes wait meanwhile.
func (f *Folder) Update(change func(*State)) (s State, err error) {
	if err := f.checkOwn(); err != nil {
		return s, err
	}
	err = f.locked(func() error {
		data, err := osfile.ReadFile(f.Path(stateFile))
		if err == nil {
			err = json.Unmarshal(data, &s)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s: %w", f.Path(stateFile), err)
		}
		s.inMesh(f.Genesis.ID(), f.Genesis.Schedule.Start(f.Genesis.Schedule.First))
		change(&s)
		s.date(time.Now())
		changed, err := json.MarshalIndent(s, "", "  ")
		if err != nil || string(changed) == string(data) {
			return err
		}
		return durable.WriteFile(f.Path(stateFile), changed)
	})
	return s, err
}
