package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A keyring has the secrets that the archive's keys share. The charter carries it, encrypted to the root and
// to each working key that may store. It gets new secrets whenever a key is taken away, and keeps the old ones.
type keyring struct {
	// networks is the seed of the secret that encrypts the networks of providers.
	networks [32]byte
	// names has the keys of the names, newest first.
	names []sealed.Key
}

// newKeyring returns a keyring whose names are encrypted under a key, and were under some earlier ones.
func newKeyring(names sealed.Key, earlier []sealed.Key) keyring {
	k := keyring{names: slices.Concat([]sealed.Key{names}, earlier)}
	_, _ = rand.Read(k.networks[:]) // it never fails
	return k
}

// sealFor puts the keyring into an authority.
func (k keyring) sealFor(authority *mesh.Authority) (err error) {
	var w wire.Writer
	w.Fixed(k.networks[:])
	wire.WriteList(&w, k.names, func(key sealed.Key, w *wire.Writer) { w.Fixed(key[:]) })
	readers := []keys.SignKey{authority.Root}
	for _, working := range authority.Working {
		if working.Rights.Has(mesh.MayStore) {
			readers = append(readers, working.Key)
		}
	}
	authority.Keyring, err = keys.Encrypt(w.Buf, readers...)
	return err
}

func openKeyring(authority mesh.Authority, secret *keys.Secret) (k keyring, err error) {
	text, err := secret.Decrypt(authority.Keyring)
	if err != nil {
		return k, fmt.Errorf("the archive's keyring: %w", err)
	}
	r := wire.NewReader("keyring", text)
	r.Fixed(k.networks[:])
	k.names = wire.ReadList(r, math.MaxInt32, func(r *wire.Reader) (key sealed.Key) {
		r.Fixed(key[:])
		return key
	})
	return k, r.Close()
}

// NamesKeys returns the keys that the archive's names may be encrypted under. The first encrypts
// new names. It loads the archive's key unless one is loaded. A retired one gets the keys of its time.
func (a *Archive) NamesKeys() ([]sealed.Key, error) {
	if a.Secret == nil {
		if err := a.LoadKey(); err != nil {
			a.Secret = nil
			return nil, err
		}
	}
	for seq := a.Version.Ref().Seq; seq > 0; {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		authority, divided := charter.Authority()
		if !divided {
			break
		}
		if ring, err := openKeyring(authority, a.Secret); !errors.Is(err, keys.ErrNotRecipient) {
			return ring.names, err
		}
		seq = since - 1
	}
	return a.notedNamesKeys()
}

// notedNamesKeys is NamesKeys for a key from before there were keyrings. Each rotation then left a note for the next key.
func (a *Archive) notedNamesKeys() ([]sealed.Key, error) {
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

// NetworksKey returns the secret that encrypts the networks of providers. The archive's key must be loaded.
func (a *Archive) NetworksKey() (*keys.Secret, error) {
	authority, divided := a.Version.Charter().Authority()
	if !divided {
		return a.Secret, nil
	}
	ring, err := openKeyring(authority, a.Secret)
	if err != nil {
		return nil, err
	}
	return keys.FromSeed(ring.networks), nil
}

// Networks returns the network that each provider's last request came from. The archive's key must be loaded.
func (a *Archive) Networks() (map[mesh.ProviderID]netip.Prefix, error) {
	secret, err := a.NetworksKey()
	if err != nil {
		return nil, err
	}
	return settings.Networks(a.Version, secret)
}
