package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// MainKeyName is the name of the working key that the charter has as its Archive key.
const MainKeyName = "archive"

// A Duty is what a working key is for. Each has the rights that its work needs.
type Duty string

// The duties.
const (
	// Operator is that of the archive's main key, which may do all but what only the root may.
	Operator Duty = "operator"
	// Service makes and releases copies, repacks stripes, and answers providers. It cannot invite or set the policy, and drops only what a stripe names as its shards.
	Service Duty = "service"
	// Depositor imports, places and publishes. It can take no item or copy away, and edit no provider.
	Depositor Duty = "depositor"
	// Inspector gives daemons orders, and records its results in the tagged fields of providers.
	Inspector Duty = "inspector"
)

// grants has the rights and the usual daily limits of each duty.
var grants = map[Duty]mesh.WorkingKey{
	Operator: {
		Rights: mesh.AllRights, Kinds: mesh.KindsWhere(func(uint8) bool { return true }),
		DailyBytes: 4 << 30, DailyProviders: 10_000,
	},
	Service: {
		Rights: mesh.MayStore | mesh.MayRelease | mesh.MayRetire | mesh.MayEnroll | mesh.MayInspect | mesh.MayVouch, Kinds: mesh.KindsWhere(func(kind uint8) bool { return !settings.IsPolicy(kind) }),
		DailyBytes: 2 << 30, DailyProviders: 10_000,
	},
	Depositor: {
		Rights: mesh.MayStore, Kinds: mesh.KindsWhere(func(kind uint8) bool {
			return !settings.IsPolicy(kind) && !settings.IsAboutProviders(kind) && !settings.SaysWhatToKeep(kind)
		}),
		DailyBytes: 1 << 30,
	},
	Inspector: {
		Rights: mesh.MayInspect, Kinds: mesh.KindsWhere(func(kind uint8) bool { return settings.IsSchedule(kind) || kind == grounds.Kind() }),
		DailyBytes: 256 << 20, DailyProviders: 10_000,
	},
}

// Duties returns all duties, in alphabetical order.
func Duties() []Duty { return slices.Sorted(maps.Keys(grants)) }

// DutyOf returns the duty that has a key's rights, or "other" if a later release gave them.
func DutyOf(key mesh.WorkingKey) Duty {
	for duty, grant := range grants {
		if grant.Rights == key.Rights {
			return duty
		}
	}
	return "other"
}

// NewWorkingKey returns a working key with the rights of a duty.
func NewWorkingKey(name string, key keys.SignKey, duty Duty) (mesh.WorkingKey, error) {
	grant, known := grants[duty]
	if !known {
		return grant, fmt.Errorf("a key's duty is one of %v, and not %q", Duties(), duty)
	}
	grant.Name, grant.Key = name, key
	return grant, nil
}

// MakeRoot gives a charter that has no root key a new one, and makes main its one working key. It returns the
// recovery phrase, and keeps the root on this machine. The names stay readable if they were under one of earlier.
func MakeRoot(charter *mesh.Charter, main *keys.Secret, earlier []sealed.Key) (keys.Phrase, error) {
	phrase := keys.NewPhrase()
	root, operator := phrase.Root(), grants[Operator]
	operator.Name, operator.Key = MainKeyName, main.Public().Sign
	authority := mesh.Authority{Root: root.Public().Sign, Working: []mesh.WorkingKey{operator}}
	if err := newKeyring(sealed.KeyOf(main), earlier).sealFor(&authority); err != nil {
		return phrase, err
	}
	charter.Archive = operator.Key
	charter.SetAuthority(authority)
	return phrase, keepRoot(root)
}

// Divide adds to a draft what gives an archive of an earlier release a root key, and main in place of its one key.
// The draft must have a tagged charter. It returns the recovery phrase.
func (a *Archive) Divide(d *catalog.Draft, main *keys.Secret) (phrase keys.Phrase, networks *keys.Secret, err error) {
	earlier, err := a.NamesKeys()
	if err != nil {
		return phrase, nil, err
	}
	if phrase, err = MakeRoot(d.Charter, main, earlier); err != nil {
		return phrase, nil, err
	}
	authority, _ := d.Charter.Authority()
	ring, err := openKeyring(authority, main)
	return phrase, keys.FromSeed(ring.networks), err
}

// A KeyEdit is a change to the archive's keys in the making.
type KeyEdit struct {
	mesh.Authority
	// main is the charter's Archive key, and mainSecret its secret if this edit brings it.
	main       keys.SignKey
	mainSecret *keys.Secret
	// removed returns the working keys that the archive once had. Auditors may refuse them for good.
	removed func() (map[keys.SignKey]bool, error)
}

// Named returns the working key with a name, which the caller may edit.
func (e *KeyEdit) Named(name string) (*mesh.WorkingKey, error) {
	if i := slices.IndexFunc(e.Working, func(w mesh.WorkingKey) bool { return w.Name == name }); i >= 0 {
		return &e.Working[i], nil
	}
	return nil, fmt.Errorf("the archive has no working key named %q; 'auditmesh archive keys' lists them", name)
}

// ReplaceMain makes next the archive's main key. It takes the secret itself, so that somebody is sure to hold it.
func (e *KeyEdit) ReplaceMain(next *keys.Secret) {
	for i := range e.Working {
		if e.Working[i].Key == e.main {
			e.Working[i].Key = next.Public().Sign
		}
	}
	e.main, e.mainSecret = next.Public().Sign, next
}

// Add adds working keys. One that is there already, with the same name and rights, stays as it is.
func (e *KeyEdit) Add(added ...mesh.WorkingKey) error {
	removed, err := e.removed()
	if err != nil {
		return err
	}
	for _, key := range added {
		switch old, _ := e.Named(key.Name); {
		case removed[key.Key]:
			return fmt.Errorf("key %q has been revoked or replaced; make a new one", key.Name)
		case old == nil:
			e.Working = append(e.Working, key)
		case old.Key != key.Key || old.Rights != key.Rights:
			return fmt.Errorf("the archive has another working key named %q; revoke that one, or choose another name", key.Name)
		}
	}
	return nil
}

// Remove takes working keys away.
func (e *KeyEdit) Remove(gone ...keys.SignKey) {
	e.Working = slices.DeleteFunc(e.Working, func(w mesh.WorkingKey) bool { return slices.Contains(gone, w.Key) })
}

// EditKeys adds to a draft what edit does to the archive's keys, or returns ErrNoChange. The caller has called ActAsRoot,
// and holds the folder. If a key is taken away, what is encrypted from then on is hidden from it.
func (a *Archive) EditKeys(d *catalog.Draft, edit func(*KeyEdit) error) error {
	o, err := a.Outlook()
	if err != nil {
		return err
	}
	before, divided := o.Charter.Authority()
	if !divided {
		return errors.New("this archive has no root key yet; 'auditmesh archive upgrade' makes one")
	}
	e := &KeyEdit{Authority: before, main: o.Charter.Archive, removed: a.removedKeys}
	e.Working = slices.Clone(e.Working)
	if err := edit(e); err != nil {
		return err
	}
	if e.Root == before.Root && slices.Equal(e.Working, before.Working) && len(e.Undone) == len(before.Undone) {
		return ErrNoChange
	}
	charter := *o.Charter
	charter.Archive = e.main
	charter.SetAuthority(e.Authority)
	ring, err := openKeyring(before, a.Secret)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(o.Charter.KeysThat(0), func(key keys.SignKey) bool { return !charter.MaySign(key) }) {
		if ring, err = a.renew(d, ring, e.mainSecret); err != nil {
			return err
		}
	}
	if err := ring.sealFor(&e.Authority); err != nil {
		return err
	}
	charter.SetAuthority(e.Authority)
	d.Charter = &charter
	return nil
}

// removedKeys returns the keys that an earlier charter lists, and the newest does not.
func (a *Archive) removedKeys() (map[keys.SignKey]bool, error) {
	removed, newest := map[keys.SignKey]bool{}, a.Version.Charter()
	for seq := a.Store.Head().Seq; seq > 0; seq-- {
		charter, since, err := a.Store.Charter(seq)
		if err != nil {
			return nil, err
		}
		for _, key := range charter.KeysThat(0) {
			removed[key] = !newest.MaySign(key)
		}
		seq = since
	}
	return removed, nil
}

// renew returns the keyring that follows old, and makes a draft encrypt the networks for it. main may be nil.
func (a *Archive) renew(d *catalog.Draft, old keyring, main *keys.Secret) (keyring, error) {
	names := sealed.RandomKey()
	if main != nil {
		names = sealed.KeyOf(main) // so that an archive that starts again with this key can read them
	}
	ring := newKeyring(names, old.names)
	return ring, settings.Rekey(d, a.Version, keys.FromSeed(old.networks), keys.FromSeed(ring.networks))
}

// ChangeKeys signs a change to the archive's keys, with the root.
func (a *Archive) ChangeKeys(edit func(*KeyEdit) error) error {
	return a.changeKeys(func(e *KeyEdit, _ *catalog.Draft) error { return edit(e) })
}

// changeKeys is ChangeKeys for an edit that adds more to the change.
func (a *Archive) changeKeys(edit func(*KeyEdit, *catalog.Draft) error) error {
	defer func(working *keys.Secret) { a.Secret = working }(a.Secret)
	if err := a.ActAsRoot(); err != nil {
		return err
	}
	if err := a.Begin(); err != nil {
		return err
	}
	var d catalog.Draft
	if err := a.EditKeys(&d, func(e *KeyEdit) error { return edit(e, &d) }); err != nil {
		return err
	}
	return a.Commit(d)
}

// RotateKey makes next the archive's main key, in place of one that is lost or old. Changes that the old key has signed stay.
func (a *Archive) RotateKey(next *keys.Secret) error {
	err := a.ChangeKeys(func(e *KeyEdit) error {
		e.ReplaceMain(next)
		return nil
	})
	if err == nil {
		a.Secret = next
	}
	return err
}

// ReplaceRoot signs a change that makes a phrase the recovery phrase. If the old root is kept on this machine, the new one takes its place.
func (a *Archive) ReplaceRoot(phrase keys.Phrase) error {
	root := phrase.Root()
	if a.KeepsRoot() {
		if err := keepRoot(root); err != nil {
			return err
		}
	}
	return a.changeKeys(func(e *KeyEdit, d *catalog.Draft) error {
		e.Root = root.Public().Sign
		return a.handGroupsOver(d, a.Secret, root)
	})
}
