package archive

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
)

// NamesKeys returns the keys that the archive's names may be encrypted under. The first encrypts
// new names. It loads the archive's key unless one is loaded, which may be a retired one.
func (a *Archive) NamesKeys() ([]sealed.Key, error) {
	if a.Secret == nil {
		if err := a.LoadKey(); err != nil {
			a.Secret = nil
			return nil, err
		}
	}
	all := []sealed.Key{sealed.KeyOf(a.Secret)}
	if first, err := a.Store.Header(1); err != nil || first.Signer == a.Secret.Public().Sign {
		return all, err // no key came before this one, so the catalog need not be read
	}
	notes, err := FindKeyNotes(a.Version)
	for i := 0; i < len(all); i++ {
		for _, note := range notes {
			if before, ok := all[i].OpenNote(note); ok && !slices.Contains(all, before) {
				all = append(all, before)
			}
		}
	}
	return all, err
}
