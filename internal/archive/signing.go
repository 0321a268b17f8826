package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// formerSuffix is added to the name of a key file when another key takes its place.
// The former key goes on signing for as long as the charter lacks the new one.
const formerSuffix = ".former"

// LoadKey makes Secret a key that may sign the next change.
func (a *Archive) LoadKey() error {
	current := func(s *keys.Secret) bool { return a.Version == nil || a.Version.Charter().MaySign(s.Public().Sign) }
	if a.Secret != nil && current(a.Secret) {
		return nil
	}
	secret, err := keys.Load(a.KeyPath)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; put the archive's key there, or give --archive-secret", err)
	} else if err != nil {
		return err
	}
	a.Secret = secret
	if current(secret) {
		return nil
	}
	if former, err := keys.Load(a.KeyPath + formerSuffix); err == nil && current(former) {
		a.Secret = former
		return nil
	}
	return fmt.Errorf("%s is not the archive's current key, whose public half is %x, nor another of its working keys", a.KeyPath, a.Version.Charter().Archive)
}

// HasCurrentKey reports whether the key that is loaded may sign the next change.
func (a *Archive) HasCurrentKey() bool { return a.Version.Charter().MaySign(a.Secret.Public().Sign) }

// May reports whether the key that is loaded has some rights.
func (a *Archive) May(rights mesh.Rights) bool {
	return a.Version.Charter().Allows(a.Secret.Public().Sign, rights)
}

// ReplaceKeyFile writes a new key to the archive's key file, before a change names it. If the
// file has the charter's Archive key, that is kept beside it. Another working key is replaced only if it is one of those that are revoked.
func (a *Archive) ReplaceKeyFile(next *keys.Secret, revoked ...keys.SignKey) error {
	charter := a.Version.Charter()
	old, err := keys.Load(a.KeyPath)
	switch {
	case err != nil && keys.IsFile(a.KeyPath): // its wrapping secret may yet be found
		err = osfile.Rename(a.KeyPath, a.KeyPath+formerSuffix)
	case err != nil:
		err = IgnoreAbsent(err)
	case slices.Contains(revoked, old.Public().Sign):
	case old.Public().Sign == charter.Archive:
		err = saveOver(old, a.KeyPath+formerSuffix)
	case charter.MaySign(old.Public().Sign):
		err = fmt.Errorf("%s has another working key; name a file for the archive's new key with --archive-secret", a.KeyPath)
	}
	if err != nil {
		return err
	}
	return saveOver(next, a.KeyPath)
}

// saveOver is SaveWrapped that replaces a file, so that a crash leaves the old one or the new.
func saveOver(secret *keys.Secret, path string) error {
	draft := path + ".new"
	if err := IgnoreAbsent(osfile.Remove(draft)); err != nil {
		return err
	}
	if err := secret.SaveWrapped(draft); err != nil {
		return err
	}
	if err := osfile.Rename(draft, path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// needsRoot reports whether a draft changes the charter as no working key may.
func (a *Archive) needsRoot(d catalog.Draft) bool {
	if a.Version == nil || d.Charter == nil {
		return false
	}
	providers := len(a.Version.Providers())
	for _, p := range d.Providers {
		providers = max(providers, int(p.ID)+1)
	}
	return !a.Version.Charter().AllowsWorkingKeyToSet(d.Charter, providers)
}

func editsRootsRecords(d catalog.Draft) bool {
	for key := range d.Records {
		if catalog.OnlyRootEdits(key.Kind) {
			return true
		}
	}
	return false
}

// Sign commits the next change, with the root key if no working key may sign it. Old versions are of no use to the archive.
//
// A commit that fails may be on disk all the same. The folder is then given up, so
// that the next change reads it afresh.
func (a *Archive) Sign(d catalog.Draft) error {
	signer := a.Secret
	if a.needsRoot(d) || editsRootsRecords(d) {
		var err error
		if signer, err = a.Root(); err != nil {
			return err
		}
	}
	d.BeforeCommit = a.enterSigned
	v, err := a.Store.Commit(signer, d)
	if errors.Is(err, ErrNoChange) {
		return err
	} else if err != nil {
		return errors.Join(err, a.Close())
	}
	a.Version, a.Signed = v, true
	a.noteOwn(v.Ref())
	return a.Store.Prune(v.Ref().Seq)
}

// SignersOfWord yields the keys that may be able to give the archive's word, to be tried in turn, or why there are no more.
// The working key comes first, so that nobody is asked for the phrase without need. Only the root vouches for a marked folder.
func (a *Archive) SignersOfWord(marked bool) iter.Seq2[*keys.Secret, error] {
	return func(yield func(*keys.Secret, error) bool) {
		switch {
		case marked:
		case a.LoadKey() == nil:
			if a.May(mesh.MayVouch) && !yield(a.Secret, nil) {
				return
			}
		case !a.HasRoot(): // the key may be kept away on purpose, so a root that this machine keeps stands in only if the user gives the phrase
			if _, err := a.Phrase(); err != nil {
				yield(nil, err)
				return
			}
		}
		root, err := a.Root()
		if err == nil && !yield(root, nil) {
			return
		}
		if former := a.formerRoot(); former != nil {
			yield(former, nil)
		} else if err != nil {
			yield(nil, err)
		}
	}
}
