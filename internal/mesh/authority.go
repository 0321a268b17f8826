package mesh

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Limits on an Authority.
const (
	MaxWorkingKeys  = 256
	MaxUndone       = 4096
	maxKeyringBytes = 1 << 20
)

// Authority divides the archive's power between a root key, which stays offline, and working
// keys. A charter from before there were root keys has none, and its Archive key may do everything.
type Authority struct {
	// Root may sign any change. Only it may change the charter, with the two exceptions of Charter.AllowsWorkingKeyToSet.
	Root keys.SignKey
	// Working has the working keys. The charter's Archive key is one of them.
	Working []WorkingKey
	// Keyring is an age file with the keys of the archive's names. Only the archive reads it.
	Keyring []byte
	// Planned has the parameters from before and after a scheduled change, or none.
	Planned []Params
	// Undone lists the times that the root has undone what stolen keys did, oldest first.
	Undone []Undo
}

// A WorkingKey may sign some kinds of change, in limited amounts.
type WorkingKey struct {
	Name   string       `json:"name"`
	Key    keys.SignKey `json:"key"`
	Rights Rights       `json:"rights"`
	// Kinds has the kinds of typed record that it may write and delete.
	Kinds KindSet `json:"-"`
	// DailyBytes bounds the size of its changes of one day, and DailyProviders the records of providers in them.
	DailyBytes     uint64 `json:"daily_bytes"`
	DailyProviders uint64 `json:"daily_providers"`
}

// An Undo says that the root's change number Change undid what some stolen keys had signed since change After.
type Undo struct {
	After, Change uint64
	Keys          []keys.SignKey
	// The stolen keys listed the providers with these IDs, which rise.
	Listed []ProviderID
}

// Rights is a set of things that a working key may do.
type Rights uint32

// The rights.
const (
	MayStore   Rights = 1 << iota // list items and copies, upload, and order daemons to fetch
	MayRelease                    // take copies off their holders
	MayDrop                       // take items out of the catalog
	MayEnroll                     // add and edit providers, and answer their requests
	MayInspect                    // edit the tagged fields of providers, and give daemons orders
	MayVouch                      // give the archive's word to auditors whose folders are not marked
	MayRetire                     // delete a stripe, and drop its shards in the same change

	// AllRights includes those that a later release may define.
	AllRights = ^Rights(0)
)

// Has reports whether r includes all of some rights.
func (r Rights) Has(rights Rights) bool { return r&rights == rights }

// A KindSet is a set of kinds of typed record.
type KindSet [32]byte

// Has reports whether a kind is in the set.
func (s KindSet) Has(kind uint8) bool { return s[kind/8]>>(kind%8)&1 == 1 }

// KindsWhere returns the set of the kinds that pass a test.
func KindsWhere(test func(kind uint8) bool) (s KindSet) {
	for kind := range 8 * len(s) {
		if test(uint8(kind)) {
			s[kind/8] |= 1 << (kind % 8)
		}
	}
	return s
}

var authorityField = wire.Required(charterFields, 45, "archive's keys", Authority.write, readAuthority)

// Authority returns the charter's, and whether it has one. It decodes it at each call.
func (c *Charter) Authority() (Authority, bool) { return authorityField.Get(c.Fields) }

// Stolen returns the keys whose changes the root has undone.
func (c *Charter) Stolen() (stolen []keys.SignKey) {
	a, _ := c.Authority()
	for _, u := range a.Undone {
		stolen = append(stolen, u.Keys...)
	}
	return stolen
}

// SetAuthority replaces the charter's.
func (c *Charter) SetAuthority(a Authority) { authorityField.Set(&c.Fields, a) }

// ClearAuthority gives all power to the Archive key, as rules without tagged fields need.
func (c *Charter) ClearAuthority() { authorityField.Clear(&c.Fields) }

// Root returns the key that may do everything. In a charter with no Authority that is the Archive key.
func (c *Charter) Root() keys.SignKey {
	if a, divided := c.Authority(); divided {
		return a.Root
	}
	return c.Archive
}

// WorkingKey returns what a key may do, and whether it is a working key.
func (c *Charter) WorkingKey(key keys.SignKey) (WorkingKey, bool) {
	a, _ := c.Authority()
	if i := slices.IndexFunc(a.Working, func(w WorkingKey) bool { return w.Key == key }); i >= 0 {
		return a.Working[i], true
	}
	return WorkingKey{}, false
}

// KeysThat returns the root, and the working keys that have some rights.
func (c *Charter) KeysThat(rights Rights) []keys.SignKey {
	a, divided := c.Authority()
	if !divided {
		return []keys.SignKey{c.Archive}
	}
	found := []keys.SignKey{a.Root}
	for _, w := range a.Working {
		if w.Rights.Has(rights) {
			found = append(found, w.Key)
		}
	}
	return found
}

// Allows reports whether a key is the root, or a working key with some rights.
func (c *Charter) Allows(key keys.SignKey, rights Rights) bool {
	return slices.Contains(c.KeysThat(rights), key)
}

// MaySign reports whether a key may sign the next change. What that change may do is for the catalog to check.
func (c *Charter) MaySign(key keys.SignKey) bool { return c.Allows(key, 0) }

// AllowsWorkingKeyToSet reports whether a working key may replace c by next, in a catalog with so many providers.
//
// It may switch between the planned parameters, since each change that overtakes a scheduled one must take
// that back and sign it again. And it may make room in batches for the providers that have joined.
func (c *Charter) AllowsWorkingKeyToSet(next *Charter, providers int) bool {
	if !c.EqualButForParams(next) {
		return false
	}
	a, _ := c.Authority()
	allowed := []Params{c.Params}
	if slices.ContainsFunc(a.Planned, c.Params.EqualButForRoom) {
		allowed = append(allowed, a.Planned...)
	}
	room, least := next.Params.BatchProviders, uint64(providers)
	sameRoom := func(p Params) bool { return p.BatchProviders == room }
	return slices.ContainsFunc(allowed, next.Params.EqualButForRoom) &&
		(slices.ContainsFunc(allowed, sameRoom) || least <= room && room <= RoomFor(least))
}

// EqualButForParams reports whether c and other differ at most in their parameters.
func (c *Charter) EqualButForParams(other *Charter) bool {
	rest := *other
	rest.Params = c.Params
	return rest.Hash() == c.Hash()
}

// RoomFor returns the batch_providers that a mesh with so many providers is given.
// It has a quarter to spare: every client must follow each new charter, but liars can fill all room.
func RoomFor(providers uint64) uint64 { return providers + providers/4 }

// EqualButForRoom reports whether p and other differ at most in batch_providers.
func (p Params) EqualButForRoom(other Params) bool {
	p.BatchProviders = other.BatchProviders
	return p == other
}

// checkAuthority refuses keys that could not be told apart, or for which anyone can sign.
func (c *Charter) checkAuthority() error {
	a, divided := c.Authority()
	if !divided {
		return nil
	}
	if _, found := c.WorkingKey(c.Archive); !found {
		return errors.New("the archive's key is none of the working keys")
	}
	taken := map[any]bool{a.Root: true}
	for _, w := range a.Working {
		if err := CheckName(w.Name); err != nil {
			return fmt.Errorf("working key %x: %w", w.Key, err)
		}
		if taken[w.Name] || taken[w.Key] {
			return fmt.Errorf("working key %q: another of the archive's keys has that name or key", w.Name)
		}
		taken[w.Name], taken[w.Key] = true, true
	}
	return nil
}

func (a Authority) write(w *wire.Writer) {
	w.Fixed(a.Root[:])
	wire.WriteList(w, a.Working, WorkingKey.write)
	w.Bytes(a.Keyring)
	wire.WriteList(w, a.Planned, Params.WriteTagged)
	wire.WriteList(w, a.Undone, Undo.write)
}

func readAuthority(r *wire.Reader) (a Authority) {
	r.Fixed(a.Root[:])
	a.Working = wire.ReadList(r, MaxWorkingKeys, readWorkingKey)
	a.Keyring = r.Bytes(maxKeyringBytes)
	a.Planned = wire.ReadList(r, 2, readPlanned)
	a.Undone = wire.ReadList(r, MaxUndone, readUndo)
	return a
}

// readPlanned is ReadTaggedParams that takes no other field, so that an Authority cannot nest.
func readPlanned(r *wire.Reader) Params {
	p, rest := cutParams(plannedFields.Read(r))
	if !rest.IsZero() {
		r.Failf("planned parameters have a field that is no parameter")
	}
	return p
}

var plannedFields = func() *wire.Schema {
	schema := wire.NewSchema("planned parameters")
	for _, p := range new(Params).table() {
		wire.Required(schema, p.field, p.name, wire.WriteUint[uint64], wire.ReadNonzero)
	}
	return schema
}()

func (k WorkingKey) write(w *wire.Writer) {
	w.Text(k.Name)
	w.Fixed(k.Key[:])
	w.Uint(uint64(k.Rights))
	w.Fixed(k.Kinds[:])
	w.Uint(k.DailyBytes)
	w.Uint(k.DailyProviders)
}

func readWorkingKey(r *wire.Reader) (k WorkingKey) {
	k.Name = r.Text(MaxName)
	r.Fixed(k.Key[:])
	k.Rights = Rights(r.Uint32())
	r.Fixed(k.Kinds[:])
	k.DailyBytes, k.DailyProviders = r.Uint(), r.Uint()
	return k
}

func (u Undo) write(w *wire.Writer) {
	w.Uint(u.After)
	w.Uint(u.Change)
	wire.WriteList(w, u.Keys, func(key keys.SignKey, w *wire.Writer) { w.Fixed(key[:]) })
	wire.WriteList(w, u.Listed, wire.WriteUint[ProviderID])
}

func readUndo(r *wire.Reader) (u Undo) {
	const mostProviders = 1 << 19
	u.After, u.Change = r.Uint(), r.Uint()
	u.Keys = wire.ReadList(r, MaxWorkingKeys, func(r *wire.Reader) (key keys.SignKey) {
		r.Fixed(key[:])
		return key
	})
	u.Listed = wire.ReadList(r, mostProviders, func(r *wire.Reader) ProviderID { return ProviderID(r.Uint32()) })
	return u
}
