package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

// The root key is derived from the recovery phrase, and normally exists only on paper. But founding a mesh takes
// several commands that need it. So the user's configuration folder keeps it until the mesh has started,
// and for good if that is a test mesh.

// ErrNeedsRoot means that only the root key may do something, and that it is not at hand.
var ErrNeedsRoot = errors.New("this needs the archive's root key; run the command at a terminal, or give the recovery phrase with --phrase-file")

// ErrOtherPhrase means that a phrase is well formed, and does not give the root key.
var ErrOtherPhrase = errors.New("that is the recovery phrase of another archive, or one that this archive has replaced or never took")

// keptRootPath returns the file in which a root key is kept.
func keptRootPath(root keys.SignKey) (string, error) {
	dir, err := userconfig.Dir()
	return filepath.Join(dir, fmt.Sprintf("root-%x.key", root[:8])), err
}

// keepRoot keeps a root key on this machine, until ForgetRoot.
func keepRoot(root *keys.Secret) error {
	path, err := keptRootPath(root.Public().Sign)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return root.SaveWrapped(path)
}

// KeepsRoot reports whether the root key is on this machine.
func (a *Archive) KeepsRoot() bool {
	path, err := keptRootPath(a.Version.Charter().Root())
	return err == nil && keys.IsFile(path)
}

// HasRoot reports whether this process has been given the root key.
func (a *Archive) HasRoot() bool { return a.root != nil }

// ForgetRoot deletes the root key from this machine. From then on only the recovery phrase gives it.
func (a *Archive) ForgetRoot() error {
	path, err := keptRootPath(a.Version.Charter().Root())
	if err != nil {
		return err
	}
	return IgnoreAbsent(osfile.Remove(path))
}

// Root returns the root key: the one that this machine keeps, or else that of the phrase which Phrase gives.
func (a *Archive) Root() (*keys.Secret, error) {
	want := a.Version.Charter().Root()
	if _, divided := a.Version.Charter().Authority(); !divided {
		if err := a.LoadKey(); err != nil {
			return nil, err
		}
		return a.Secret, nil
	}
	if a.root != nil && a.root.Public().Sign == want {
		return a.root, nil
	}
	root, err := a.findRoot(want)
	if err != nil {
		return nil, err
	}
	if root.Public().Sign != want {
		return nil, ErrOtherPhrase
	}
	a.root = root
	return root, nil
}

// formerRoot returns the root key that an unadopted change of the folder replaces, if that is at hand. Auditors may know no other.
func (a *Archive) formerRoot() *keys.Secret {
	if a.Genesis == nil {
		return nil
	}
	for seq := a.Store.Head().Seq; seq >= max(a.lastAdopted(), a.Genesis.Catalog.Seq); seq-- {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil
		}
		if want := charter.Root(); want != a.Version.Charter().Root() {
			if root, err := a.findRoot(want); err == nil && root.Public().Sign == want {
				return root
			}
		}
		seq = since
	}
	return nil
}

func (a *Archive) findRoot(want keys.SignKey) (*keys.Secret, error) {
	if path, err := keptRootPath(want); err == nil {
		if root, err := keys.Load(path); !errors.Is(err, fs.ErrNotExist) {
			return root, err
		}
	}
	phrase, err := a.Phrase()
	if err != nil {
		return nil, err
	}
	return phrase.Root(), nil
}

// ActAsRoot makes the root key sign all that follows, so that no working key is needed.
func (a *Archive) ActAsRoot() error {
	root, err := a.Root()
	if err == nil {
		a.Secret = root
	}
	return err
}
